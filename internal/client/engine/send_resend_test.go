package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
)

func TestSendThatLearnsANewAddressResendsEarlierChat(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	bob.importDevice(alice)
	relays.Stop(1)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	_, err := bob.Move(t.Context(), relays.Domain(2), types.MoveOptions{Now: true})
	require.NoError(t, err)
	relays.WaitUntil("the update has arrived", func() bool {
		syncDevices(bob)
		status, err := bob.GetStatus(t.Context())
		require.NoError(t, err)
		return status.State == types.ChangeStateServed
	})
	alice.refreshedAt.Store(nil)
	alice.sendText(bob, "2", types.MessageStateSubmitted)
	relays.WaitUntil("both messages have arrived", func() bool {
		syncDevices(bob)
		return slices.Equal(bob.listInbox(), []string{"1", "2"})
	})
}
