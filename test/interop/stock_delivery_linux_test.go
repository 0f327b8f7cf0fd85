package interop

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/timing"
	"example.org/vostok/relay"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// syncAfter advances the clock of the Vostok programs by delay, syncs, and returns the user's first message.
func (u vostokUser) syncAfter(delay time.Duration) client.Message {
	u.t.Helper()
	u.relays.Clock().Jump(delay)
	require.NoError(u.t, u.Sync(u.t.Context()))
	messages, err := u.ListMessages(client.MessageQuery{})
	require.NoError(u.t, err)
	return messages[0]
}

func (u vostokUser) syncUntilDelivered() {
	u.t.Helper()
	u.relays.WaitUntil("the message is delivered", func() bool { return u.syncAfter(time.Minute).Delivery == client.DeliveryDelivered })
}

func TestMoveOffAStockRelayRepeatsNoEarlierChat(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice, bob := newVostokUser(t, n.Network, 0, "Alice"), newVostokUserOn(t, n.Network, stockDomain, "Bob")
	alice.sendText(alice.importCard(bob.exportCard()), "1")
	bob.waitForTexts("1")
	alice.syncUntilDelivered()
	n.Clock().Jump(48 * time.Hour)
	moved := bob.moveNow(1)
	countMessages := func() int {
		n.waitUntilAllSettled()
		account, err := n.Server(1).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountShow, Address: moved.Addresses[0].String()})
		require.NoError(t, err)
		return account.Messages
	}
	expectedCount := countMessages()
	alice.importCard(bob.exportCard())
	alice.syncUntilDelivered()
	if count := countMessages(); count != expectedCount {
		t.Errorf("the new mailbox has %d messages, expected %d", count, expectedCount)
	}
}

// The message stays in the queue of Postfix, which reports nothing, and makes no lookups.
func TestSenderOnAStockRelayShowsNoConfirmationAndStopsItsLookups(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice, bob := newVostokUserOn(t, n.Network, stockDomain, "Alice"), newVostokUser(t, n.Network, 0, "Bob")
	var lookupCount atomic.Int64
	device, err := client.Open(alice.directory, client.Options{Network: n.Network.Network(), WrapHTTPTransport: func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == api.PathRecordExchange {
				body, _ := request.GetBody() // It is in memory.
				if encoded, _ := io.ReadAll(body); bytes.Contains(encoded, []byte(`"is_lookup":true`)) {
					lookupCount.Add(1)
				}
			}
			return next.RoundTrip(request)
		})
	}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, device.Close()) })
	alice.Client = device
	contact := alice.importCard(bob.exportCard())
	n.Stop(0)
	alice.sendText(contact, "1")
	if message := alice.syncAfter(2 * ledger.ReportDelay); message.Delivery != client.DeliveryUnconfirmed || len(alice.getStatus().Pending) > 0 {
		t.Errorf("the delivery is %q and %+v is pending, expected an unconfirmed handover", message.Delivery, alice.getStatus().Pending)
	}
	alice.syncAfter(timing.HandoverTimeout + 24*time.Hour)
	if lookupCount.Swap(0) == 0 {
		t.Error("the end of the handover has caused no lookup")
	}
	if alice.syncAfter(time.Hour); lookupCount.Load() > 0 {
		t.Errorf("the next sync has made %d lookups, expected none", lookupCount.Load())
	}
}

func TestMoveOffAStockRelayRepeatsChatThatWasLostThere(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice, bob := newVostokUser(t, n.Network, 0, "Alice"), newVostokUserOn(t, n.Network, stockDomain, "Bob")
	alice.sendText(alice.importCard(bob.exportCard()), "1")
	alice.syncUntilDelivered()
	addresses, err := bob.ListAddresses()
	require.NoError(t, err)
	n.waitForStockMail(addresses[0], 1)
	paths, err := n.stock.ListMailFiles(addresses[0])
	require.NoError(t, errors.Join(err, os.Remove(paths[0])))
	n.Clock().Jump(48 * time.Hour)
	bob.moveNow(1)
	alice.importCard(bob.exportCard())
	n.WaitUntil("the message has arrived", func() bool {
		alice.syncAfter(time.Minute)
		require.NoError(t, bob.Sync(t.Context()))
		return len(bob.listTexts()) == 1
	})
}
