package engine

import (
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// switchingListener passes connections through to backend, and returns them only while terminatesTLS is set.
type switchingListener struct {
	net.Listener
	backend       string
	terminatesTLS *atomic.Bool
}

func (l switchingListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil || l.terminatesTLS.Load() {
			return accepted, err
		}
		go func() {
			defer accepted.Close()
			if dialed, err := net.Dial("tcp", l.backend); err == nil {
				go func() {
					defer dialed.Close()
					_, _ = io.Copy(dialed, accepted)
				}()
				_, _ = io.Copy(accepted, dialed)
			}
		}()
	}
}

// startChatBehindProxies puts a proxy in front of each HTTPS port. setLinks says whether it passes TLS through.
func startChatBehindProxies(t *testing.T, hasLinks bool, hiddenPaths ...string) (alice, bob *testDevice, setLinks func(bool)) {
	t.Parallel()
	var terminatesTLS atomic.Bool
	terminatesTLS.Store(!hasLinks)
	relays := relaytest.Start(t, 3, relaytest.Options{EditNetworkFile: func(file *network.File, authority *testnet.Authority) {
		direct := *file
		direct.Relays = slices.Clone(file.Relays)
		backends, err := network.FromFile(direct)
		require.NoError(t, err)
		for index, relay := range file.Relays {
			certificatePEM, keyPEM, err := authority.Issue(relay.Domain)
			require.NoError(t, err)
			certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
			require.NoError(t, err)
			socket, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: relay.Domain})
			proxy.Transport, proxy.ErrorLog = backends.NewHTTPTransport(), log.New(io.Discard, "", 0)
			handler := http.NewServeMux()
			handler.Handle("/", proxy)
			for _, path := range hiddenPaths {
				handler.Handle(path, http.NotFoundHandler())
			}
			front := &http.Server{Handler: handler, ErrorLog: proxy.ErrorLog, ReadHeaderTimeout: time.Minute}
			backend := &net.TCPAddr{IP: net.ParseIP(relay.Host), Port: relay.HTTPSPort}
			listener := tls.NewListener(switchingListener{socket, backend.String(), &terminatesTLS}, &tls.Config{Certificates: []tls.Certificate{certificate}})
			go func() { _ = front.Serve(listener) }()
			t.Cleanup(func() { _ = front.Close() })
			file.Relays[index].HTTPSPort = socket.Addr().(*net.TCPAddr).Port
		}
	}})
	alice, bob = createTestDevice(t, relays, 0), createTestDevice(t, relays, 1)
	alice.importDevice(bob)
	bob.importDevice(alice)
	return alice, bob, func(hasLinks bool) {
		terminatesTLS.Store(!hasLinks)
		for index := range 3 {
			relays.Restart(index)
		}
	}
}

func (d *testDevice) expectSubmissionCount(expected int) {
	d.t.Helper()
	if count := len(listEvents[types.MessageSubmitted](d)); count != expected {
		d.t.Errorf("the device has made %d submissions, expected %d", count, expected)
	}
}

func TestChatAndUpdatesToAnUnlinkedRelayCountAsDelivered(t *testing.T) {
	testutil.SkipIfShort(t)
	alice, bob, _ := startChatBehindProxies(t, false)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	alice.syncUntilDelivery(types.DeliveryDelivered)
	_, err := alice.Move(t.Context(), alice.relays.Domain(2), types.MoveOptions{Now: true})
	require.NoError(t, err)
	alice.relays.WaitUntil("no contact is pending", func() bool {
		alice.syncUntilDelivery(types.DeliveryDelivered)
		status, err := alice.GetStatus(t.Context())
		return err == nil && status.Contacts.Reached == 1 && len(status.Pending) == 0
	})
	alice.relays.Clock().Jump(time.Hour)
	syncDevices(alice, alice, bob)
	bob.expectInboxToContain("1")
	alice.expectSubmissionCount(1)
	if count := len(listEvents[types.MessageDownloaded](bob)); count != 2 {
		t.Errorf("the contact has got %d mails, expected the message and one update", count)
	}
}

func TestLossOfTheLinkCausesNoResend(t *testing.T) {
	alice, bob, setLinks := startChatBehindProxies(t, true)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	alice.syncUntilDelivery(types.DeliveryDelivered)
	setLinks(false)
	alice.sendText(bob, "2", types.MessageStateSubmitted)
	alice.syncUntilDelivery(types.DeliveryDelivered)
	alice.expectSubmissionCount(2)
}

func TestHandoverToAnUnlinkedRelayIsCheckedOnceThereIsALink(t *testing.T) {
	alice, bob, setLinks := startChatBehindProxies(t, false, federation.PathQuery)
	rollBack := snapshotRelayDisk(t, alice.relays, 1)
	sent := alice.sendAndGetMessage(types.Draft{Contact: bob.Fingerprint(), Text: "1"})
	alice.relays.WaitUntil("the message is handed over", func() bool {
		syncDevices(alice)
		delivery, err := profile.Read(alice.Profile, func(tx *store.Tx) (store.Delivery, error) {
			delivery, _, err := tx.GetDelivery(store.DeliveryKey{Message: sent.ID, Contact: bob.Fingerprint()})
			return delivery, err
		})
		return err == nil && delivery.Receipt.IsHandover()
	})
	alice.syncUntilDelivery(types.DeliveryUnconfirmed)
	rollBack()
	setLinks(true)
	alice.relays.WaitUntil("the lost message has arrived", func() bool {
		alice.syncUntilDelivery(types.DeliveryDelivered)
		syncDevices(bob)
		return len(bob.listInbox()) == 1
	})
}

func TestLossAtARelayWithoutALinkIsRepeated(t *testing.T) {
	alice, bob, _ := startChatBehindProxies(t, false)
	rollBack := snapshotRelayDisk(t, alice.relays, 1)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	alice.syncUntilDelivery(types.DeliveryDelivered)
	rollBack()
	alice.relays.WaitUntil("the lost message has arrived", func() bool {
		alice.relays.Clock().Jump(time.Minute)
		syncDevices(alice, bob)
		return len(bob.listInbox()) == 1
	})
}

func TestFirstLinkRepeatsNoEarlierChat(t *testing.T) {
	alice, bob, setLinks := startChatBehindProxies(t, false)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	alice.syncUntilDelivery(types.DeliveryDelivered)
	setLinks(true)
	alice.sendText(bob, "2", types.MessageStateSubmitted)
	alice.syncUntilDelivery(types.DeliveryDelivered)
	alice.expectSubmissionCount(2)
}
