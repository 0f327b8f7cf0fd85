package interop

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay"
)

func TestChatWithoutAReadReceiptFollowsDeltaChatOffAStockRelay(t *testing.T) {
	t.Parallel()
	const age = 3 * 24 * time.Hour
	n := startMixedNetwork(t)
	n.Clock().Jump(-age) // Delta Chat dates its move by the real clock.
	alice, bob := newVostokUser(t, n.Network, 0, "Alice"), newDeltaChatUser(t, n.Network, 0, "Bob")
	versions := pair{relays: n.Network}
	versions.waitForNextVersion()
	former := bob.addTransport(n.stock.Node)
	versions.waitForNextVersion()
	bob.callMethod(nil, "delete_transport", bob.login.Address)
	_, chatID := bob.importCard(alice.exportCard())
	fingerprint := alice.importCard(bob.exportCard())
	alice.sendText(fingerprint, "read")
	bob.waitForTexts(chatID, "read")
	bob.markAllSeen(chatID)
	addresses, err := alice.ListAddresses()
	require.NoError(t, err)
	n.WaitUntil("the read receipt has arrived", func() bool {
		account, err := n.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountShow, Address: addresses[0].String()})
		return err == nil && account.Messages > 0
	})

	bob.callMethod(nil, "stop_io")
	alice.sendText(fingerprint, "unfetched")
	n.WaitUntil("the message is handed over", func() bool {
		require.NoError(t, alice.Sync(t.Context()))
		messages, err := alice.ListMessages(client.MessageQuery{})
		return err == nil && messages[len(messages)-1].Delivery == client.DeliveryDelivered
	})
	n.WaitUntil("the message is deleted, which for the app equals a ban", func() bool {
		paths, err := n.stock.ListMailFiles(former.Address)
		require.NoError(t, err)
		return slices.ContainsFunc(paths, func(path string) bool { return filepath.Base(filepath.Dir(path)) == "new" && os.Remove(path) == nil })
	})

	n.Clock().Jump(age)
	bob.callMethod(nil, "start_io")
	versions.waitForNextVersion()
	bob.addTransport(findNode(t, n.Network, n.Domain(1)))
	versions.waitForNextVersion()
	bob.callMethod(nil, "delete_transport", former.Address)
	bob.sendText(chatID, "moved")
	n.WaitUntil("Delta Chat has the message", func() bool {
		n.Clock().Jump(time.Minute)
		require.NoError(t, alice.Sync(t.Context()))
		return slices.ContainsFunc(bob.listMessages(chatID), func(message deltaChatMessage) bool { return message.Text == "unfetched" })
	})
}
