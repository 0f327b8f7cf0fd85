package smtpd

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/testnet"
)

const (
	testPassword    = "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"
	maxMessageBytes = 64 << 10

	alice address.Address = "alice@one.test"
	bob   address.Address = "bob@two.test"
	carol address.Address = "carol@three.test"
)

// fixture runs the relays of alice, bob and carol, who have accounts.
type fixture struct {
	t       testing.TB
	network *network.Network
	clock   *clock.Clock
	relays  map[string]*testRelay
}

type testRelay struct {
	Options
	signer  *mailauth.Signer
	inbound *Server
}

func newFixture(t testing.TB) *fixture {
	t.Helper()
	f := &fixture{t: t, clock: clock.System(), relays: map[string]*testRelay{}}
	authority, err := testnet.NewAuthority()
	require.NoError(t, err)
	signingKey, err := mailauth.GenerateKey()
	require.NoError(t, err)
	file := network.File{CAFile: filepath.Join(t.TempDir(), "ca.pem"), TXTRecords: map[string]string{}}
	require.NoError(t, os.WriteFile(file.CAFile, authority.CertificatePEM(), 0o600))
	listeners := map[string][2]net.Listener{}
	for _, user := range []address.Address{alice, bob, carol} {
		domain := user.Domain()
		relay := &testRelay{Options: Options{Domain: domain, Clock: f.clock, MaxMessageBytes: maxMessageBytes}}
		relay.signer, err = mailauth.NewSigner(domain, mailauth.DefaultSelector, signingKey)
		require.NoError(t, err)
		name, value := relay.signer.GetRecord()
		file.TXTRecords[name] = value
		certificatePEM, keyPEM, err := authority.Issue(domain)
		require.NoError(t, err)
		certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
		require.NoError(t, err)
		relay.TLSConfig = &tls.Config{Certificates: []tls.Certificate{certificate}}
		var pair [2]net.Listener
		for index := range pair {
			pair[index], err = net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
		}
		file.Relays = append(file.Relays, network.Node{
			Domain: domain, Host: "127.0.0.1",
			SMTPPort: pair[0].Addr().(*net.TCPAddr).Port, SubmissionPort: pair[1].Addr().(*net.TCPAddr).Port,
		})
		f.relays[domain], listeners[domain] = relay, pair
	}
	f.network, err = network.FromFile(file)
	require.NoError(t, err)
	for domain, relay := range f.relays {
		f.startRelay(relay, listeners[domain][0], listeners[domain][1])
	}
	for _, user := range []address.Address{alice, bob, carol} {
		f.createAccount(user)
	}
	return f
}

func (f *fixture) startRelay(relay *testRelay, inboundListener, submissionListener net.Listener) {
	ctx, cancel := context.WithCancel(context.Background())
	var err error
	relay.Store, err = store.Open("store", store.Options{FS: vfs.NewMem(), MemTableBytes: 1 << 20})
	require.NoError(f.t, err)
	relay.Accounts = account.New(account.Dependencies{Store: relay.Store, Clock: f.clock, Domain: relay.Domain})
	relay.Mailboxes = mailbox.New(mailbox.Dependencies{
		Store: relay.Store, Accounts: relay.Accounts, Clock: f.clock, Limits: mailbox.Limits{ChatQuotaBytes: maxMessageBytes},
	})
	transport := federation.New(federation.Options{Domain: relay.Domain, Network: f.network, Peers: peer.New(peer.Options{Domain: relay.Domain, Network: f.network}), HTTP: f.network.NewHTTPTransport(),
		Signer: relay.signer})
	relay.Queue, err = queue.New(ctx, queue.Options{
		Domain: relay.Domain, Store: relay.Store, Mailboxes: relay.Mailboxes, Transport: transport, Clock: f.clock,
	})
	require.NoError(f.t, err)
	relay.LookupTXT = f.network.LookupTXT
	relay.Memory = budget.New(64 << 20)
	relay.Gate = admission.New(relay.Store, f.clock, relay.Memory, admission.Limits{})
	relay.inbound = NewInbound(relay.Options)
	submission := NewSubmission(relay.Options)
	var running sync.WaitGroup
	var runErrors [3]error
	running.Go(func() { runErrors[0] = relay.Queue.Run(ctx) })
	running.Go(func() { runErrors[1] = relay.inbound.Serve(inboundListener) })
	running.Go(func() { runErrors[2] = submission.Serve(tls.NewListener(submissionListener, relay.TLSConfig)) })
	f.t.Cleanup(func() {
		cancel()
		closeErr := errors.Join(relay.inbound.Close(), submission.Close())
		running.Wait()
		if held := relay.Memory.GetStats().Held; held != 0 {
			f.t.Errorf("%d bytes are still reserved", held)
		}
		transport.Close()
		require.NoError(f.t, errors.Join(closeErr, errors.Join(runErrors[:]...), relay.Store.Close()))
	})
}

func (f *fixture) createAccount(user address.Address) {
	require.NoError(f.t, f.relays[user.Domain()].Accounts.Authenticate(f.t.Context(), user, testPassword))
}

func (f *fixture) dialSubmission(domain string) *smtp.Client {
	connection, err := f.network.DialTLS(f.t.Context(), domain, network.Submission)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	return smtp.NewClient(connection)
}

func (f *fixture) logIn(user address.Address) *smtp.Client {
	client := f.dialSubmission(user.Domain())
	require.NoError(f.t, client.Auth(sasl.NewPlainClient("", user.String(), testPassword)))
	return client
}

func (f *fixture) dialInbound(domain string) *smtp.Client {
	connection, err := f.network.Dial(f.t.Context(), domain, network.SMTP)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	client, err := smtp.NewClientStartTLS(connection, f.network.TLSConfig(domain))
	require.NoError(f.t, err)
	return client
}

// sendMail runs one transaction and returns the code that ended it.
func (f *fixture) sendMail(client *smtp.Client, from address.Address, data string, recipients ...address.Address) int {
	f.t.Helper()
	return getReplyCode(f.t, client.SendMail(from.String(), strings.Fields(address.Join(recipients, " ")), strings.NewReader(data)))
}

func getReplyCode(t testing.TB, err error) int {
	t.Helper()
	if reply, isReply := errors.AsType[*smtp.SMTPError](err); isReply {
		return reply.Code
	}
	require.NoError(t, err)
	return 250
}

// buildMessage returns mail that has the structure of an encrypted message.
func buildMessage(from address.Address, messageID string, paddingBytes int) string {
	length := 1 + paddingBytes
	payload := []byte{0xd2, 0xff, 0, byte(length >> 16), byte(length >> 8), byte(length), 1}
	return string(pgpmime.Envelope{
		From: from, MessageID: messageID,
		KeyPackets: [][]byte{{0xc1, 1, 3}}, Payload: append(payload, make([]byte, paddingBytes)...),
	}.Encode())
}

func (f *fixture) signMessage(domain, data string) string {
	signature, err := f.relays[domain].signer.Sign([]byte(data))
	require.NoError(f.t, err)
	return signature + data
}

func (f *fixture) readMailbox(owner address.Address) (messages []envelope.Envelope) {
	relay := f.relays[owner.Domain()]
	require.NoError(f.t, relay.Store.View(f.t.Context(), func(reader store.Reader) error {
		return relay.Mailboxes.Scan(reader, owner, 1, func(message mailbox.Message) (bool, error) {
			data, err := relay.Mailboxes.ReadMessage(reader, message)
			messages = append(messages, envelope.Envelope{From: message.From, Class: message.Class, Data: data})
			return true, err
		})
	}))
	return messages
}

// waitForMail returns owner's mailbox once it has count messages, and jumps the
// clock by step while it waits.
func (f *fixture) waitForMail(owner address.Address, count int, step time.Duration) []envelope.Envelope {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		if messages := f.readMailbox(owner); len(messages) >= count {
			return messages
		}
		f.clock.Jump(step)
	}
	f.t.Fatalf("timeout waiting for %d messages in the mailbox of %s", count, owner)
	return nil
}
