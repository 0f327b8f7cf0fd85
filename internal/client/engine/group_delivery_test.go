package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
)

func TestBlockLeavesAGroupMessageUnconfirmedThatAMemberMayLack(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	alice.relays.Stop(2)
	sent := alice.sendAndGetMessage(types.Draft{Group: group.ID, Text: "2"})
	bob.syncUntilStored("2")
	require.NoError(t, alice.Block(carol.Fingerprint()))
	var message types.Message
	alice.relays.WaitUntil("the message no longer waits", func() bool {
		syncDevices(alice)
		messages, err := alice.ListMessages(types.MessageQuery{})
		require.NoError(t, err)
		message = messages[len(messages)-1]
		return message.Delivery != types.DeliveryWaiting
	})
	require.Equal(t, sent.ID, message.ID)
	require.Equal(t, types.DeliveryUnconfirmed, message.Delivery)
}
