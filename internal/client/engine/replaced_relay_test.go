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
	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// foreignSession is that of a mail server without mailboxes, which refuses or discards all mail.
type foreignSession struct{ acceptsAll bool }

func (foreignSession) Reset()                               {}
func (foreignSession) Logout() error                        { return nil }
func (foreignSession) Mail(string, *smtp.MailOptions) error { return nil }
func (foreignSession) Data(io.Reader) error                 { return nil }
func (s foreignSession) Rcpt(string, *smtp.RcptOptions) error {
	if s.acceptsAll {
		return nil
	}
	return &smtp.SMTPError{Code: 550, EnhancedCode: smtp.EnhancedCode{5, 1, 1}, Message: "user unknown"}
}

// startRelaysWithForeignServer starts three relays. Another mail server answers on the SMTP port of the first.
func startRelaysWithForeignServer(t *testing.T, session foreignSession) *relaytest.Network {
	t.Parallel()
	return relaytest.Start(t, 3, relaytest.Options{EditNetworkFile: func(file *network.File, authority *testnet.Authority) {
		certificatePEM, keyPEM, err := authority.Issue(file.Relays[0].Domain)
		require.NoError(t, err)
		certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
		require.NoError(t, err)
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		foreign := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return session, nil }))
		foreign.TLSConfig, foreign.ErrorLog = &tls.Config{Certificates: []tls.Certificate{certificate}}, log.New(io.Discard, "", 0)
		go func() { _ = foreign.Serve(socket) }()
		t.Cleanup(func() { _ = foreign.Close() })
		file.Relays[0].SMTPPort = socket.Addr().(*net.TCPAddr).Port
	}})
}

// syncWhileReplaced syncs for an hour, each time after the third relay has reached the other mail server.
func (d *testDevice) syncWhileReplaced() {
	t, relays := d.t, d.relays
	observer, domain := relays.CreateAccount(2), relays.Domain(0)
	for range 4 {
		relays.Clock().Jump(15 * time.Minute)
		relays.WaitUntil("the other mail server has answered", func() bool {
			report, err := relays.API().QueryDeliveries(t.Context(), observer, api.DeliveryRequest{Domains: map[string]api.Epoch{domain: 0}})
			if report.Domains[domain].State == api.DomainDown {
				// A probe that fails across a jump of the clock is followed by the longest backoff.
				relays.Clock().Jump(time.Second)
			}
			return err == nil && report.Domains[domain].State == api.DomainForeign
		})
		syncDevices(d)
	}
}

// replacement describes the sender of chat that dies with the first relay.
type replacement struct {
	senderRelayIndex int
	// returnsOnSibling is true if the sending device stays offline.
	returnsOnSibling bool
	forgetsAddress   bool
	absence          time.Duration
}

// isChatRepeated lets the users of the first relay move after its death.
func (r replacement) isChatRepeated(t *testing.T) bool {
	relays := startRelaysWithForeignServer(t, foreignSession{})
	alice, bob := createTestDevice(t, relays, r.senderRelayIndex), createTestDevice(t, relays, 0)
	alice.importDevice(bob)
	returning := alice
	if r.returnsOnSibling {
		returning = alice.linkSibling()
	}
	alice.sendText(bob, "confirmed", types.MessageStateSubmitted)
	syncInTurn(alice, returning)
	relays.Clock().Jump(time.Hour)
	syncInTurn(alice, returning)
	relays.Stop(0)
	relays.Clock().Jump(r.absence)
	bob.moveTo(1)
	if r.senderRelayIndex == 0 {
		former := returning.getFirstLogin().Address
		if returning.moveTo(2); r.forgetsAddress {
			require.NoError(t, returning.Drains.ForgetAddress(t.Context(), former.String()))
		}
	}
	returning.importDevice(bob)
	returning.syncWhileReplaced()
	// A repeat precedes this message in the queue.
	returning.sendText(bob, "later", types.MessageStateSubmitted)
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

func TestSiblingNoticesTheReplacementOfARelay(t *testing.T) {
	if !(replacement{returnsOnSibling: true}).isChatRepeated(t) {
		t.Error("the chat that died with the relay has not arrived")
	}
}

func TestLateSenderNoticesTheReplacementOfARelay(t *testing.T) {
	isRepeated := replacement{senderRelayIndex: 2, absence: 40 * 24 * time.Hour}.isChatRepeated(t)
	if !isRepeated {
		t.Error("the chat that died with the relay has not arrived")
	}
}

func TestReplacementOfARelayIsNoticedAfterItsAddressIsForgotten(t *testing.T) {
	if !(replacement{forgetsAddress: true}).isChatRepeated(t) {
		t.Error("the chat that died with the relay has not arrived")
	}
}

func TestServerThatAcceptsAllMailHidesNoMove(t *testing.T) {
	relays := startRelaysWithForeignServer(t, foreignSession{acceptsAll: true})
	alice, bob := createTestDevice(t, relays, 0), createTestDevice(t, relays, 0)
	alice.importDevice(bob)
	alice.sendText(bob, "confirmed", types.MessageStateSubmitted)
	syncInTurn(alice)
	relays.Stop(0)
	bob.moveTo(1)
	alice.moveTo(2)
	alice.syncWhileReplaced()
	addresses := alice.listContactAddresses(bob)
	if !slices.Contains(addresses, bob.getFirstLogin().Address) {
		t.Errorf("the sender still writes to %v", addresses)
	}
}

func TestAnotherServerFailsNoMessageThatWasRead(t *testing.T) {
	testutil.SkipIfShort(t)
	relays := startRelaysWithForeignServer(t, foreignSession{})
	alice, bob := createTestDevice(t, relays, 0), createTestDevice(t, relays, 0)
	alice.importDevice(bob)
	alice.sendText(bob, "read", types.MessageStateSubmitted)
	syncInTurn(alice)
	bob.syncAndExpectInbox("read")
	relays.Stop(0)
	alice.moveTo(2)
	alice.syncWhileReplaced()
	messages, err := alice.ListMessages(types.MessageQuery{})
	require.NoError(t, err)
	if messages[0].State != types.MessageStateSubmitted {
		t.Errorf("the message is %s", messages[0].State)
	}
}
