package interop

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay/relaytest"
)

const (
	callTimeout = time.Minute
	// selfContactID is the core's contact ID for the account's owner.
	selfContactID = 1
	// connectivityConnected means that every mailbox has been read to its end.
	connectivityConnected = 4000
)

// coreProcess is a deltachat-rpc-server, which speaks JSON-RPC, one object per line.
type coreProcess struct {
	mutex   sync.Mutex
	input   io.WriteCloser
	nextID  int
	pending map[int]chan rpcResponse
	exited  chan struct{}
	// selectedCount counts the transports whose mailbox the core has selected at least once.
	selectedCount atomic.Int32
}

type rpcResponse struct {
	ID     int             `json:"id"`
	Result json.RawMessage `json:"result"`
	Error  json.RawMessage `json:"error"`
}

// startCore starts a core whose log is printed if the test fails.
func startCore(t *testing.T) *coreProcess {
	t.Helper()
	command := exec.Command(findProgram(t, "deltachat-rpc-server", "DELTACHAT_RPC_SERVER"))
	command.Env = append(os.Environ(), "DC_ACCOUNTS_PATH="+t.TempDir())
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	process := &coreProcess{input: input, pending: map[int]chan rpcResponse{}, exited: make(chan struct{})}
	go process.readResponses(output)
	log := make(chan string)
	go func() { log <- process.collectLog() }()
	t.Cleanup(func() {
		require.NoError(t, command.Process.Kill())
		if text := <-log; t.Failed() {
			t.Logf("Delta Chat's log:\n%s", text)
		}
		_ = command.Wait() // It reports the kill.
	})
	return process
}

func (p *coreProcess) readResponses(output io.Reader) {
	defer close(p.exited)
	for decoder := json.NewDecoder(bufio.NewReader(output)); ; {
		var response rpcResponse
		if decoder.Decode(&response) != nil {
			return
		}
		p.mutex.Lock()
		p.pending[response.ID] <- response
		delete(p.pending, response.ID)
		p.mutex.Unlock()
	}
}

// sendRequest ignores write errors: they mean that the process has exited, which
// callers see on p.exited.
func (p *coreProcess) sendRequest(method string, parameters ...any) <-chan rpcResponse {
	response := make(chan rpcResponse, 1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nextID++
	p.pending[p.nextID] = response
	_ = json.NewEncoder(p.input).Encode(map[string]any{"jsonrpc": "2.0", "id": p.nextID, "method": method, "params": append([]any{}, parameters...)})
	return response
}

// collectLog returns the log events once the process has exited.
func (p *coreProcess) collectLog() string {
	var log strings.Builder
	for {
		select {
		case response := <-p.sendRequest("get_next_event"):
			var result struct{ Event struct{ Kind, Msg string } }
			if json.Unmarshal(response.Result, &result) == nil && result.Event.Msg != "" {
				log.WriteString(result.Event.Kind + ": " + result.Event.Msg + "\n")
			}
			if strings.Contains(result.Event.Msg, "INBOX changed from 0/0") {
				p.selectedCount.Add(1)
			}
		case <-p.exited:
			return log.String()
		}
	}
}

// callMethod decodes the result into result, unless that is nil.
func (p *coreProcess) callMethod(t *testing.T, result any, method string, parameters ...any) {
	t.Helper()
	select {
	case response := <-p.sendRequest(method, parameters...):
		if response.Error != nil {
			t.Fatalf("Delta Chat: %s: %s", method, response.Error)
		}
		if result != nil {
			require.NoError(t, json.Unmarshal(response.Result, result))
		}
	case <-p.exited:
		t.Fatalf("Delta Chat exited during %s", method)
	case <-time.After(callTimeout):
		t.Fatalf("Delta Chat: %s: timeout after %v", method, callTimeout)
	}
}

// deltaChatUser is one profile in its own core process.
type deltaChatUser struct {
	t         *testing.T
	relays    *relaytest.Network
	process   *coreProcess
	accountID int
	// login is the profile's first account.
	login api.Credentials
}

func newDeltaChatUser(t *testing.T, relays *relaytest.Network, relayIndex int, name string) *deltaChatUser {
	t.Helper()
	return newDeltaChatUserOn(t, relays, findNode(t, relays, relays.Domain(relayIndex)), name)
}

func findNode(t *testing.T, relays *relaytest.Network, domain string) network.Node {
	t.Helper()
	file, err := network.ReadFile(relays.NetworkFile())
	require.NoError(t, err)
	return file.Relays[slices.IndexFunc(file.Relays, func(node network.Node) bool { return node.Domain == domain })]
}

func newDeltaChatUserOn(t *testing.T, relays *relaytest.Network, node network.Node, name string) *deltaChatUser {
	t.Helper()
	user := newDeltaChatProfile(t, relays, name)
	user.login = user.addTransport(node)
	return user
}

// newDeltaChatProfile returns a profile without a transport.
func newDeltaChatProfile(t *testing.T, relays *relaytest.Network, name string) *deltaChatUser {
	t.Helper()
	user := &deltaChatUser{t: t, relays: relays, process: startCore(t)}
	user.process.callMethod(t, &user.accountID, "add_account")
	// The first three settings, with explicit servers, keep the core on loopback.
	for key, value := range map[string]string{
		"autorelay": "0", "stats_sending": "0", "webxdc_realtime_enabled": "0",
		"keyupdate_debounce": "1", "displayname": name,
	} {
		user.callMethod(nil, "set_config", key, value)
	}
	return user
}

func (u *deltaChatUser) callMethod(result any, method string, parameters ...any) {
	u.t.Helper()
	u.process.callMethod(u.t, result, method, append([]any{u.accountID}, parameters...)...)
}

// addTransport creates an account by logging in, as on any chatmail relay. The
// core cannot be given the test's certificate authority.
func (u *deltaChatUser) addTransport(node network.Node) api.Credentials {
	u.t.Helper()
	return u.logIn(node, generateLogin(node.Domain))
}

func (u *deltaChatUser) logIn(node network.Node, login api.Credentials) api.Credentials {
	u.t.Helper()
	selectedCount := u.process.selectedCount.Load()
	u.callMethod(nil, "add_or_update_transport", map[string]any{
		"addr": login.Address, "password": login.Password, "certificateChecks": "acceptInvalidCertificates",
		"imapServer": "127.0.0.1", "imapPort": node.IMAPPort, "imapSecurity": "ssl",
		"smtpServer": "127.0.0.1", "smtpPort": node.SubmissionPort, "smtpSecurity": "ssl",
	})
	// The core skips the mail that precedes its first SELECT, and reports its best transport's connectivity.
	u.relays.WaitUntil("Delta Chat is connected", func() bool {
		var connectivity int
		u.callMethod(&connectivity, "get_connectivity")
		return connectivity == connectivityConnected && u.process.selectedCount.Load() > selectedCount
	})
	return login
}

func (u *deltaChatUser) exportCard() []byte {
	u.t.Helper()
	var card string
	u.callMethod(&card, "make_vcard", []int{selfContactID})
	return []byte(card)
}

// importCard returns the IDs of the contact and of the chat with it.
func (u *deltaChatUser) importCard(card []byte) (contactID, chatID int) {
	u.t.Helper()
	var contactIDs []int
	if u.callMethod(&contactIDs, "import_vcard_contents", string(card)); len(contactIDs) != 1 {
		u.t.Fatalf("Delta Chat imported %d contacts from %s", len(contactIDs), card)
	}
	u.callMethod(&chatID, "create_chat_by_contact_id", contactIDs[0])
	return contactIDs[0], chatID
}

func (u *deltaChatUser) sendText(chatID int, text string) {
	u.t.Helper()
	u.callMethod(nil, "misc_send_text_message", chatID, text)
}

type deltaChatMessage struct {
	Kind        string
	Text        string
	File        string
	FileName    string
	FromID      int
	IsInfo      bool
	ShowPadlock bool
}

// listMessages returns the incoming messages of a chat, which must be encrypted
// and signed.
func (u *deltaChatUser) listMessages(chatID int) []deltaChatMessage {
	u.t.Helper()
	var messageIDs []int
	u.callMethod(&messageIDs, "get_message_ids", chatID, false, false)
	slices.Sort(messageIDs)
	var loaded map[int]deltaChatMessage
	u.callMethod(&loaded, "get_messages", messageIDs)
	var messages []deltaChatMessage
	for _, messageID := range messageIDs {
		// The core may have deleted a status line since the first call.
		message := loaded[messageID]
		if message.Kind != "message" || message.IsInfo || message.FromID == selfContactID {
			continue
		}
		if !message.ShowPadlock {
			u.t.Fatalf("Delta Chat shows %q as not encrypted", message.Text)
		}
		messages = append(messages, message)
	}
	return messages
}

// waitForTexts waits until the incoming messages of a chat are exactly expected.
func (u *deltaChatUser) waitForTexts(chatID int, expected ...string) {
	u.t.Helper()
	waitForTexts(u.t, u.relays, "Delta Chat", func() (texts []string) {
		for _, message := range u.listMessages(chatID) {
			texts = append(texts, message.Text)
		}
		return texts
	}, expected)
}

func (u *deltaChatUser) listChats() []int {
	u.t.Helper()
	var chatIDs []int
	u.callMethod(&chatIDs, "get_chatlist_entries", nil, nil, nil)
	slices.Sort(chatIDs)
	return chatIDs
}

// listAddresses returns the relay list that the core stores for a contact.
func (u *deltaChatUser) listAddresses(contactID int) []address.Address {
	u.t.Helper()
	var info string
	u.callMethod(&info, "get_contact_encryption_info", contactID)
	_, list, _ := strings.Cut(info, "Relays:")
	var addresses []address.Address
	for entry := range strings.FieldsSeq(list) {
		addresses = append(addresses, address.Address(entry))
	}
	return addresses
}

func (u *deltaChatUser) waitForAddresses(contactID int, expected ...address.Address) {
	u.t.Helper()
	u.relays.WaitUntil("Delta Chat has stored the new relay list", func() bool { return slices.Equal(u.listAddresses(contactID), expected) })
}
