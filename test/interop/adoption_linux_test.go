package interop

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/internal/testnet/stock"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// startPortForward stands for the DNS: its port leads to whatever targetPort holds.
func startPortForward(t *testing.T, targetPort *atomic.Int32) int {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	copyAndClose := func(to, from net.Conn) {
		_, _ = io.Copy(to, from) // Either end may drop the connection.
		to.Close()
	}
	go func() {
		for client, err := socket.Accept(); err == nil; client, err = socket.Accept() {
			if target, err := net.Dial("tcp", "127.0.0.1:"+strconv.Itoa(int(targetPort.Load()))); err != nil {
				client.Close()
			} else {
				go copyAndClose(target, client)
				go copyAndClose(client, target)
			}
		}
	}()
	return socket.Addr().(*net.TCPAddr).Port
}

// operator runs the binary on the directory of the first relay.
type operator struct {
	t      *testing.T
	binary string
	relays *relaytest.Network
}

func (o operator) runCommand(result any, arguments ...string) {
	o.t.Helper()
	command := exec.CommandContext(o.t.Context(), o.binary, append([]string{"relay", "--json", "--dir", o.relays.Config(0).Directory}, arguments...)...)
	command.Dir, command.Stderr = o.t.TempDir(), o.t.Output()
	output, err := command.Output()
	if err != nil || json.Unmarshal(output, result) != nil {
		o.t.Fatalf("vostok relay %v printed %s and returned %v", arguments, output, err)
	}
}

// startRelay runs the binary on free ports, which it stores in ports by their
// keys in relay.toml. The returned function stops it.
func (o operator) startRelay(networkFile string, ports map[string]*atomic.Int32) (stopRelay func()) {
	o.t.Helper()
	directory := o.relays.Config(0).Directory
	configFile := filepath.Join(directory, "relay.toml")
	config, err := os.ReadFile(configFile)
	require.NoError(o.t, err)
	for key, port := range ports {
		reserved, err := testnet.ReservePort()
		require.NoError(o.t, err)
		port.Store(int32(reserved))
		config = regexp.MustCompile(`(?m)^\s*`+key+` = .*$`).ReplaceAll(config, []byte(key+" = '127.0.0.1:"+strconv.Itoa(reserved)+"'"))
	}
	require.NoError(o.t, os.WriteFile(configFile, config, 0o600))
	command := exec.Command(o.binary, "relay", "run", "--dir", directory, "--network", networkFile)
	command.Dir, command.Stderr = o.t.TempDir(), o.t.Output()
	require.NoError(o.t, command.Start())
	stopRelay = sync.OnceFunc(func() {
		if err := errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()); err != nil {
			o.t.Errorf("stop vostok relay run: %v", err)
		}
	})
	o.t.Cleanup(stopRelay)
	o.relays.WaitUntil("the relay answers", func() bool {
		return exec.CommandContext(o.t.Context(), o.binary, "relay", "account", "list", "--dir", directory).Run() == nil
	})
	return stopRelay
}

// writePasswordFile does what a stock relay's authentication service does at a first login.
func writePasswordFile(t *testing.T, mailboxesDirectory string, login api.Credentials) {
	hash, err := exec.CommandContext(t.Context(), "doveadm", "-c", os.DevNull, "pw", "-s", "SHA512-CRYPT", "-p", login.Password).Output()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(mailboxesDirectory, login.Address.String(), "password"), hash, 0o600))
}

func (u *deltaChatUser) reconnect() {
	u.callMethod(nil, "stop_io")
	u.callMethod(nil, "start_io")
}

// markAllSeen does what the app does while it shows a chat.
func TestOperatorSwitchesFromAStockRelayAndCarriesItsUsersThroughAShutdown(t *testing.T) {
	if err := stock.CheckRequirements(); err != nil {
		skipOutsideCI(t, err.Error())
	}
	t.Parallel()
	const domain = "relay1.test"
	var old *stock.Relay
	ports := map[string]*atomic.Int32{"smtp": {}, "submission": {}, "imap": {}, "https": {}}
	relays := relaytest.Start(t, 2, relaytest.Options{EditNetworkFile: func(file *network.File, authority *testnet.Authority) {
		var err error
		old, err = stock.Start(t.Context(), stock.Options{Domain: domain, Authority: authority, MaxLifetime: 10 * time.Minute})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, old.Close()) })
		// Only the stock relay's key is published, so mail passes only if it is imported.
		delete(file.TXTRecords, "vostok._domainkey."+domain)
		file.TXTRecords[old.DKIMName] = old.DKIMRecord
		node := &file.Relays[0]
		node.SMTPPort, node.SubmissionPort = startPortForward(t, ports["smtp"]), startPortForward(t, ports["submission"])
		node.IMAPPort, node.HTTPSPort = startPortForward(t, ports["imap"]), startPortForward(t, ports["https"])
	}})
	relays.Stop(0)
	admin := operator{t, filepath.Join(t.TempDir(), "vostok"), relays}
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", admin.binary, "../../cmd/vostok").CombinedOutput(); err != nil {
		t.Fatalf("build the binary: %v: %s", err, output)
	}

	// Users chat on Postfix and Dovecot.
	ports["imap"].Store(int32(old.Node.IMAPPort))
	ports["submission"].Store(int32(old.Node.SubmissionPort))
	entry := findNode(t, relays, domain)
	alice, bob := newDeltaChatUserOn(t, relays, entry, "Alice"), newDeltaChatUserOn(t, relays, entry, "Bob")
	_, aliceToBob := alice.importCard(bob.exportCard())
	_, bobToAlice := bob.importCard(alice.exportCard())
	alice.sendText(aliceToBob, "fetched from Dovecot")
	bob.waitForTexts(bobToAlice, "fetched from Dovecot")
	bob.callMethod(nil, "stop_io")
	var mailboxesDirectory string
	sendToStock := func(text string) {
		alice.submitText(aliceToBob, text)
		relays.WaitUntil("Dovecot has stored "+text, func() bool {
			isEmpty, _ := old.IsQueueEmpty()
			paths, _ := old.ListMailFiles(bob.login.Address)
			if len(paths) > 0 {
				mailboxesDirectory = filepath.Dir(filepath.Dir(filepath.Dir(paths[0])))
			}
			return isEmpty && len(paths) > 0
		})
	}
	sendToStock("before the first import")

	// The operator imports twice, and switches.
	writePasswordFile(t, mailboxesDirectory, alice.login)
	writePasswordFile(t, mailboxesDirectory, bob.login)
	keyFile := filepath.Join(t.TempDir(), "opendkim.private")
	require.NoError(t, os.Symlink(filepath.Join(mailboxesDirectory, "../dkim.pem"), keyFile))
	var summary relay.ImportSummary
	admin.runCommand(&summary, "import", "--dkim-key", keyFile, mailboxesDirectory)
	sendToStock("before the last import")
	require.NoError(t, old.Stop())
	if admin.runCommand(&summary, "import", "--dkim-key", keyFile, mailboxesDirectory); summary.Accounts != 2 || summary.NewAccounts != 0 {
		t.Fatalf("the last import reports %+v, expected the same 2 accounts", summary)
	}
	stopRelay := admin.startRelay(relays.NetworkFile(), ports)
	alice.reconnect()
	bob.reconnect()
	alice.sendText(aliceToBob, "after the switch")
	bob.waitForTexts(bobToAlice, "fetched from Dovecot", "before the first import", "before the last import", "after the switch")

	// The operator announces the shutdown. Alice has added a relay before she subscribes.
	var announced relay.ShutdownResult
	admin.runCommand(&announced, "shutdown", "--date", "2099-03-04")
	alice.addTransport(findNode(t, relays, relays.Domain(1)))
	aliceToRelay, bobToRelay := alice.subscribeToNotices(), bob.subscribeToNotices()
	alice.waitForTexts(aliceToRelay, notice.FormatChallenge(alice.login.Address))
	alice.markAllSeen(aliceToRelay)
	alice.waitForTexts(aliceToRelay, notice.FormatChallenge(alice.login.Address), notice.FormatConfirmation(alice.login.Address, announced.Notice))
	bob.waitForTexts(bobToRelay, notice.FormatConfirmation(bob.login.Address, announced.Notice))

	// Carol is a stranger to Bob's app, so no update reaches her.
	carol := newDeltaChatUser(t, relays, 1, "Carol")
	oldCard := bob.exportCard()
	_, carolToBob := carol.importCard(oldCard)
	bob.addTransport(findNode(t, relays, relays.Domain(1)))
	for _, user := range []*deltaChatUser{alice, bob} {
		user.callMethod(nil, "delete_transport", user.login.Address)
		relays.WaitUntil("the drain has started by itself", func() bool {
			var info struct{ State string }
			admin.runCommand(&info, "account", "show", user.login.Address.String())
			return info.State == "draining"
		})
	}
	carol.sendText(carolToBob, "to the old address")
	_, bobToCarol := bob.importCard(carol.exportCard())
	bob.waitForTexts(bobToCarol, "to the old address")
	var status relay.Status
	relays.WaitUntil("the old relay is settled", func() bool {
		status = relay.Status{}
		admin.runCommand(&status, "status")
		return status.IsSettled()
	})
	relays.WaitUntilSettled()
	bob.waitForTexts(bobToCarol, "to the old address")
	if admin.runCommand(&status, "status"); status.Verdict.IsSafeToStop || status.Census.MovedUsers != 2 {
		t.Fatalf("while the drains run, the verdict is %+v and the census %+v, expected 2 moved users and no stop", status.Verdict, status.Census)
	}
	stopRelay()
	laterNetwork, err := network.ReadFile(relays.NetworkFile())
	require.NoError(t, err)
	// Drains count only running time, so the jumps must continue past a slow start.
	for index := range 60 {
		laterNetwork.ClockJumps = append(laterNetwork.ClockJumps, clock.Jump{At: time.Now().Add(time.Duration(index) * time.Second), By: 8 * 24 * time.Hour})
	}
	laterFile := filepath.Join(t.TempDir(), "network.json")
	require.NoError(t, laterNetwork.Write(laterFile))
	admin.startRelay(laterFile, ports)
	relays.WaitUntil("it is safe to stop", func() bool {
		admin.runCommand(&status, "status")
		return status.Verdict.IsSafeToStop
	})
}

func TestDeltaChatUserWhoReturnsFindsTheNoticeOnAMinimalRelay(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	alice, bob := newDeltaChatUser(t, relays, 1, "Alice"), newDeltaChatUser(t, relays, 0, "Bob")
	_, aliceToBob := alice.importCard(bob.exportCard())
	_, bobToAlice := bob.importCard(alice.exportCard())
	chatID := bob.subscribeToNotices()
	bob.waitForTexts(chatID, notice.FormatConfirmation(bob.login.Address, nil))
	bob.callMethod(nil, "stop_io")
	alice.submitText(aliceToBob, "never fetched")
	relays.WaitUntilSettled()
	result, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: time.Now().Add(time.Hour), SuggestedRelays: []string{relays.Domain(1)}})
	require.NoError(t, err)
	relays.Stop(0)
	target := filepath.Join(t.TempDir(), "minimal")
	summary, err := relay.Minimize(t.Context(), relays.Config(0).Directory, target, relay.MinimizeOptions{})
	if err != nil || summary.Accounts != 1 || summary.Messages == 0 {
		t.Fatalf("summary is %+v with error %v, expected 1 account with mail", summary, err)
	}
	loaded, err := relay.LoadConfig(target)
	require.NoError(t, err)
	relays.Reconfigure(0, func(config *relay.Config) { *config = loaded })
	relays.Clock().Jump(400 * 24 * time.Hour)
	bob.callMethod(nil, "start_io")
	bob.waitForTexts(bob.findNoticeChannel(), notice.FormatChannelIntroduction("relay1.test"), notice.FormatClosed("relay1.test", result.Notice))
	bob.waitForTexts(bobToAlice, "never fetched")
	if err := relays.SubmitMail(bob.login, relaytest.NewMail(t, bob.login.Address), alice.login.Address); err == nil || relaytest.FindMoveLink(err.Error()) == "" {
		t.Errorf("a submission returned %v, expected a refusal with the move link", err)
	}
}
