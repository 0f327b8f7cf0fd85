package engine

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// sendWithoutKey sends a group message with a timer of 1 hour from a sibling of laptop that lacks erin's key.
func sendWithoutKey(t *testing.T) (laptop, erin *testDevice) {
	group, alice, bob, _ := startGroup(t)
	laptop, erin = bob.linkSibling(), createTestDevice(t, alice.relays, 2)
	require.NoError(t, bob.SetTimer(t.Context(), types.Chat{Group: group.ID}, time.Hour))
	syncInTurn(laptop, bob)
	bob.addMemberWithoutKey(group.ID, erin)
	bob.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	alice.relays.WaitUntilSettled()
	return laptop, erin
}

// deliverAfterImport gives d the key of member, and reports whether member then gets the text "2".
func (d *testDevice) deliverAfterImport(member *testDevice) bool {
	d.importDevice(member)
	syncInTurn(d, d)
	d.relays.WaitUntilSettled()
	syncInTurn(member)
	return slices.Contains(member.listInbox(), "2")
}

func TestFastSiblingSendsAnUnsentMessage(t *testing.T) {
	laptop, erin := sendWithoutKey(t)
	laptop = laptop.openWithClockOffset(61 * time.Minute)
	syncInTurn(laptop)
	if !laptop.deliverAfterImport(erin) {
		t.Error("the sibling has not sent the message")
	}
}

func TestLateSiblingSendsNoExpiredMessage(t *testing.T) {
	laptop, erin := sendWithoutKey(t)
	laptop.relays.Clock().Jump(55 * time.Minute)
	syncInTurn(laptop)
	laptop.relays.Clock().Jump(55 * time.Minute)
	if laptop.deliverAfterImport(erin) {
		t.Error("the sibling has sent the message 50 minutes after its expiry")
	}
}

func TestLateSiblingRepeatsNoExpiredMessage(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	laptop := alice.linkSibling()
	require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
	syncInTurn(laptop, alice, bob)
	alice.sendText(bob, "2", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	relays.Stop(1)
	relays.Clock().Jump(3 * time.Hour)
	bob.moveTo(2)
	laptop.importDevice(bob)
	for range 4 {
		syncDevices(laptop, laptop)
		relays.Clock().Jump(11 * time.Minute)
	}
	laptop.sendText(bob, "3", types.MessageStateSubmitted)
	bob.syncUntilStored("3")
	if slices.Contains(bob.listInbox(), "2") {
		t.Error("the sibling has repeated the message hours after its expiry")
	}
}

// startStockWebServer gives the first relay of file a web server without the API, whose Date is getTime.
func startStockWebServer(t *testing.T, file *network.File, authority *testnet.Authority, getTime func() time.Time) {
	certificatePEM, keyPEM, err := authority.Issue(file.Relays[0].Domain)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	require.NoError(t, err)
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Date", getTime().UTC().Format(http.TimeFormat))
		http.NotFound(writer, request)
	}))
	web.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	web.StartTLS()
	t.Cleanup(web.Close)
	file.Relays[0].HTTPSPort = web.Listener.Addr().(*net.TCPAddr).Port
}

// Bob's relay has deleted the address that Alice writes to. Only her sibling learns his new one.
func TestFastSiblingResendsUntilTheRelaysDeadline(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, isStock := range []bool{false, true} {
		for delay, expected := range map[time.Duration]bool{0: true, 65 * time.Minute: false} {
			t.Run(fmt.Sprintf("stock=%t delay=%v", isStock, delay), func(t *testing.T) {
				t.Parallel()
				var relayClock atomic.Pointer[clock.Clock]
				relayClock.Store(clock.System()) // The other relays send requests while they start.
				var options relaytest.Options
				if isStock {
					options.StockIndexes, options.EditNetworkFile = []int{0}, func(file *network.File, authority *testnet.Authority) {
						startStockWebServer(t, file, authority, func() time.Time { return relayClock.Load().Now() })
					}
				}
				relays := relaytest.Start(t, 3, options)
				relayClock.Store(relays.Clock())
				alice, bob := createTestDevice(t, relays, 0), createTestDevice(t, relays, 1)
				alice.importDevice(bob)
				laptop := alice.linkSibling()
				require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
				syncInTurn(laptop, alice, bob)
				require.NoError(t, bob.DeleteContact(alice.Fingerprint())) // Alice gets no update.
				former := bob.getFirstLogin().Address
				_, err := bob.Move(t.Context(), relays.Domain(2), types.MoveOptions{Now: true, RetireLocator: true})
				require.NoError(t, err)
				_, err = relays.Server(1).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountDelete, Address: former.String()})
				require.NoError(t, err)
				_, err = alice.Send(t.Context(), bob.Fingerprint(), "2")
				require.NoError(t, err)
				relays.WaitUntilSettled()
				relays.Clock().Jump(delay)
				laptop = laptop.openWithClockOffset(3 * time.Hour)
				syncDevices(laptop)
				laptop.importDevice(bob)
				syncDevices(laptop, laptop)
				laptop.sendText(bob, "3", types.MessageStateSubmitted)
				bob.syncUntilStored("3")
				if actual := slices.Contains(bob.listInbox(), "2"); actual != expected {
					t.Errorf("the sibling has resent the message: %t, expected %t", actual, expected)
				}
			})
		}
	}
}
