package engine

import (
	"crypto/tls"
	"io"
	"log"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/emersion/go-smtp"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay/relaytest"
)

// refusingSession is that of a mail server without mailboxes.
type refusingSession struct{}

func (refusingSession) Reset()                               {}
func (refusingSession) Logout() error                        { return nil }
func (refusingSession) Mail(string, *smtp.MailOptions) error { return nil }
func (refusingSession) Data(io.Reader) error                 { return nil }
func (refusingSession) Rcpt(string, *smtp.RcptOptions) error {
	return &smtp.SMTPError{Code: 550, EnhancedCode: smtp.EnhancedCode{5, 1, 1}, Message: "user unknown"}
}

// startRelaysWithForeignServer starts three relays. Another mail server answers on the SMTP port of the first.
func startRelaysWithForeignServer(t *testing.T) *relaytest.Network {
	t.Parallel()
	return relaytest.Start(t, 3, relaytest.Options{EditNetworkFile: func(file *network.File, authority *testnet.Authority) {
		certificatePEM, keyPEM, err := authority.Issue(file.Relays[0].Domain)
		requireNoError(t, err)
		certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
		requireNoError(t, err)
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		foreign := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return refusingSession{}, nil }))
		foreign.TLSConfig, foreign.ErrorLog = &tls.Config{Certificates: []tls.Certificate{certificate}}, log.New(io.Discard, "", 0)
		go func() { _ = foreign.Serve(socket) }()
		t.Cleanup(func() { _ = foreign.Close() })
		file.Relays[0].SMTPPort = socket.Addr().(*net.TCPAddr).Port
	}})
}

// replacement describes the sender of chat that dies with the first relay.
type replacement struct {
	senderRelayIndex int
	// returnsOnSibling is true if the sending device stays offline.
	returnsOnSibling bool
	absence          time.Duration
}

// isChatRepeated lets the users of the first relay move after its death.
func (r replacement) isChatRepeated(t *testing.T) bool {
	relays := startRelaysWithForeignServer(t)
	alice, bob := createTestDevice(t, relays, r.senderRelayIndex), createTestDevice(t, relays, 0)
	alice.importDevice(bob)
	returning := alice
	if r.returnsOnSibling {
		returning = alice.linkSibling()
	}
	alice.sendText(bob, "confirmed", chat.MessageStateSubmitted)
	syncInTurn(alice, returning)
	relays.Clock().Jump(time.Hour)
	syncInTurn(alice, returning)
	relays.Stop(0)
	relays.Clock().Jump(r.absence)
	bob.moveTo(1)
	if r.senderRelayIndex == 0 {
		returning.moveTo(2)
	}
	returning.importDevice(bob)
	observer, domain := relays.CreateAccount(2), relays.Domain(0)
	for range 4 {
		relays.Clock().Jump(15 * time.Minute)
		relays.WaitUntil("the other mail server has answered", func() bool {
			report, err := relays.API().GetProgress(t.Context(), observer, api.ProgressRequest{Domains: []string{domain}})
			return err == nil && report.Destinations[domain].IsConnected
		})
		syncDevices(returning)
	}
	// A repeat precedes this message in the queue.
	returning.sendText(bob, "later", chat.MessageStateSubmitted)
	relays.WaitUntil("the later message has arrived", func() bool {
		syncDevices(bob)
		return slices.Contains(bob.listInbox(), "later")
	})
	return slices.Contains(bob.listInbox(), "confirmed")
}

func TestChatIsSentAgainIfAnotherServerReplacesTheCommonRelay(t *testing.T) {
	if !(replacement{}).isChatRepeated(t) {
		t.Error("the chat that died with the relay has not arrived")
	}
}

func TestKnownIssueSiblingMissesTheReplacementOfARelay(t *testing.T) {
	knownissue.ExpectFailure(t, replacement{returnsOnSibling: true}.isChatRepeated(t), "the chat that died with the relay has not arrived")
}

func TestKnownIssueLateSenderMissesTheReplacementOfARelay(t *testing.T) {
	isRepeated := replacement{senderRelayIndex: 2, absence: 40 * 24 * time.Hour}.isChatRepeated(t)
	knownissue.ExpectFailure(t, isRepeated, "the chat that died with the relay has not arrived")
}
