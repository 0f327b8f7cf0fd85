package bounds

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/testbinary"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const (
	// The floods go to targetDomain. otherDomain is healthy, and silentDomain is down.
	targetDomain = "relay1.test"
	otherDomain  = "relay2.test"
	silentDomain = "relay3.test"

	memoryCapBytes = 1 << 30
	// honestSource is the index of the address of all honest clients.
	honestSource = 200
	// stepTimeout only ends a test that hangs.
	stepTimeout = 3 * time.Minute
)

var executable string

func TestMain(m *testing.M) {
	if options := os.Getenv(bystanderVariable); options == "" {
		testbinary.Run(m, &executable)
	} else if err := runBystander(options); err != nil {
		log.Fatal(err)
	}
}

// harness is a network of three relay processes.
type harness struct {
	t         testing.TB
	processes *localnet.Network
	authority *testnet.Authority
	network   *network.Network
	// sources has a client for each loopback address.
	sources   [honestSource + 1]source
	pid       int
	healthURL string
	// groupTemplate has a valid payload and one recipient with a valid key packet.
	groupTemplate api.Group
}

type source struct {
	network   *network.Network
	transport *http.Transport
	api       *api.Client
}

// newSource returns the client at the loopback address with index.
func newSource(relays *network.Network, index int) source {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 5, byte(index+1))}}
	view := relays.WithDialer(dialer.DialContext).WithTLSOptions(func(config *tls.Config) {
		config.InsecureSkipVerify = true // It leaves more CPU time for the flood.
	})
	transport := view.NewHTTPTransport()
	return source{view, transport, api.NewClient(transport)}
}

// startHarness pins the target to targetCores, unless that is "".
func startHarness(t testing.TB, kind flood, targetCores string) *harness {
	h, directory, cgroup := &harness{t: t}, t.TempDir(), createMemoryCgroup(t)
	options := localnet.Options{
		Directory: filepath.Join(directory, "network"), Executable: filepath.Join(directory, "launcher"),
		Domains: []string{targetDomain, otherDomain, silentDomain}, Seed: kind.seed,
	}
	writeLauncher(t, options.Executable, kind.descriptorLimit, cgroup, targetCores)
	monitoring, err := net.Listen("tcp", "127.0.4.1:0")
	require.NoError(t, err)
	monitoring.Close()
	h.healthURL = "http://" + monitoring.Addr().String() + "/health"
	options.Configure = func(config *relay.Config) {
		if config.Limits.ExemptNetworks = []netip.Prefix{}; cgroup == "" {
			config.Limits.MemoryBytes = memoryCapBytes
		}
		if config.Domain == targetDomain {
			config.Monitoring.Listen = monitoring.Addr().String()
		}
	}
	h.authority, err = testnet.NewAuthority()
	require.NoError(t, err)
	options.Authority = h.authority
	h.processes, err = localnet.Create(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, h.processes.Start(t.Context()))
	t.Cleanup(func() { require.NoError(t, h.processes.Stop(context.Background())) })
	file, err := network.ReadFile(h.processes.NetworkFile())
	require.NoError(t, err)
	h.pid = file.Relays[0].PID
	require.NoError(t, h.processes.Kill(silentDomain))
	h.network, err = network.Load(h.processes.NetworkFile())
	require.NoError(t, err)
	for index := range h.sources {
		h.sources[index] = newSource(h.network, index)
		t.Cleanup(h.sources[index].transport.CloseIdleConnections)
	}
	h.groupTemplate = buildGroupTemplate(t)
	return h
}

func generateLogin(domain string) api.Credentials {
	return api.Credentials{Address: address.Address(strings.ToLower(rand.Text()[:12]) + "@" + domain), Password: rand.Text()}
}

func (s source) createAccount(ctx context.Context, domain string) (api.Credentials, error) {
	login := generateLogin(domain)
	_, err := s.api.CreateAccount(ctx, login)
	return login, err
}

func (h *harness) createAccount(sourceIndex int, domain string) api.Credentials {
	h.t.Helper()
	login, err := h.sources[sourceIndex].createAccount(h.t.Context(), domain)
	require.NoError(h.t, err)
	return login
}

// readPeakMemoryBytes returns the greatest resident set that the target has had.
func (h *harness) readPeakMemoryBytes() int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", h.pid))
	require.NoError(h.t, err)
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int
	_, err = fmt.Sscan(line, &kibibytes)
	require.NoError(h.t, err)
	return kibibytes << 10
}

func (h *harness) measureDiskBytes() (byteCount int64) {
	_ = filepath.WalkDir(h.processes.ListNodes(targetDomain)[0].Directory(), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil { // Files come and go meanwhile.
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}

func (h *harness) checkHealth() error {
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get(h.healthURL)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("/health has the status %s: %s", response.Status, text)
	}
	return nil
}

// dialog is a connection of a line-based protocol. Its first error is permanent.
type dialog struct {
	net.Conn
	reader *bufio.Reader
	err    error
}

// dial returns a connection to the target, which is closed when ctx ends.
func (s source) dial(ctx context.Context, service network.Service) *dialog {
	d, dial := &dialog{}, s.network.DialTLS
	if service == network.SMTP {
		dial = s.network.Dial
	}
	if d.Conn, d.err = dial(ctx, targetDomain, service); d.err != nil {
		return d
	}
	socket := d.Conn
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		socket = secured.NetConn()
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	if d.reader = bufio.NewReader(d.Conn); service == network.SMTP && d.exchange("", "220").exchange("STARTTLS\r\n", "220").err == nil {
		d.Conn = tls.Client(socket, s.network.TLSConfig(targetDomain))
		d.reader = bufio.NewReader(d.Conn)
	}
	return d
}

// exchange sends request, and reads through a line that starts with expectedPrefix,
// unless that is empty. A refusal is an error.
func (d *dialog) exchange(request, expectedPrefix string) *dialog {
	if d.err == nil && request != "" {
		_, d.err = io.WriteString(d, request)
	}
	for line := ""; d.err == nil && !strings.HasPrefix(line, expectedPrefix); {
		line, d.err = d.reader.ReadString('\n')
		for _, prefix := range []string{"a NO ", "a BAD ", "* BYE ", "421 ", "451 ", "452 ", "454 ", "535 ", "552 ", "554 "} {
			if strings.HasPrefix(line, prefix) {
				d.err = errors.New(strings.TrimSpace(line))
			}
		}
	}
	return d
}

func (s source) logInToIMAP(ctx context.Context, login api.Credentials) *dialog {
	return s.dial(ctx, network.IMAP).exchange(fmt.Sprintf("a LOGIN %s %s\r\n", login.Address, login.Password), "a OK")
}

func (s source) logInToSMTP(ctx context.Context, login api.Credentials) *dialog {
	response := base64.StdEncoding.EncodeToString([]byte("\x00" + login.Address.String() + "\x00" + login.Password))
	return s.dial(ctx, network.Submission).exchange("EHLO client.test\r\nAUTH PLAIN "+response+"\r\n", "235")
}

// buildMail returns a message that has the structure of encrypted mail. submitMail adds a
// new Message-ID.
func buildMail(from address.Address, size int) string {
	payload := make([]byte, size*72/100)
	_, _ = rand.Read(payload) // It never fails.
	packet := append(binary.BigEndian.AppendUint32([]byte{0xd2, 0xff}, uint32(len(payload))), payload...)
	encoded := pgpmime.Envelope{From: from, MessageID: "replaced", KeyPackets: [][]byte{{0xc1, 1, 3}}, Payload: packet}.Encode()
	return strings.Replace(string(encoded), "Message-ID: <replaced>\r\n", "", 1)
}

func (d *dialog) submitMail(from, to address.Address, data string) *dialog {
	field := "Message-ID: <" + rand.Text() + "@localhost>\r\n"
	request := fmt.Sprintf("MAIL FROM:<%s>\r\nRCPT TO:<%s>\r\nBDAT %d LAST\r\n%s", from, to, len(field)+len(data), field)
	const maxCopiedBytes = 16 << 10
	first := min(len(data), maxCopiedBytes)
	d.exchange(request+data[:first], "")
	for remaining := data[first:]; remaining != ""; remaining = remaining[min(len(remaining), 1<<20):] {
		d.exchange(remaining[:min(len(remaining), 1<<20)], "")
	}
	return d.exchange("", "250").exchange("", "250").exchange("", "250")
}

func generateSigner() record.Signer {
	return record.NewSigner([32]byte([]byte(rand.Text() + "padded")))
}

func buildGroupTemplate(t testing.TB) api.Group {
	return relaytest.NewAnnouncer(t, "user@"+targetDomain).BuildGroup(1, "user@"+targetDomain)
}

// buildUpload returns an upload that is due at once, for recipientCount addresses.
func (h *harness) buildUpload(recipientCount int, getAddress func(index int) address.Address) api.Upload {
	group := h.groupTemplate
	keyPacket := group.Recipients[0].KeyPacket
	group.Recipients = make([]api.TaggedRecipient, recipientCount)
	for index := range group.Recipients {
		// The end of a key packet is ciphertext. Each differs, so that no slice is a repeat.
		distinct := append(keyPacket[:len(keyPacket)-8:len(keyPacket)-8], rand.Text()[:8]...)
		group.Recipients[index] = api.TaggedRecipient{Address: getAddress(index), KeyPacket: distinct}
	}
	return relaytest.NewUpload(1, 0, group)
}

func (h *harness) putUpload(ctx context.Context, from source, login api.Credentials, recipientCount int, getAddress func(int) address.Address) error {
	_, err := from.api.PutUpload(ctx, login, h.buildUpload(recipientCount, getAddress))
	return err
}
