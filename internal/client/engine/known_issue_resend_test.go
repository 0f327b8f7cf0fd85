package engine

import (
	"slices"
	"testing"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/knownissue"
)

func TestKnownIssueSendLeavesEarlierChatAtADeadAddress(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	bob.importDevice(alice)
	relays.Stop(1)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	_, err := bob.Move(t.Context(), relays.Domain(2), types.MoveOptions{Now: true})
	requireNoError(t, err)
	relays.WaitUntil("the update has arrived", func() bool {
		syncDevices(bob)
		status, err := bob.GetStatus(t.Context())
		requireNoError(t, err)
		return status.State == types.ChangeStateServed
	})
	alice.refreshedAt.Store(nil)
	alice.sendText(bob, "2", types.MessageStateSubmitted)
	relays.WaitUntil("the second message has arrived", func() bool {
		syncDevices(bob)
		return slices.Contains(bob.listInbox(), "2")
	})
	knownissue.ExpectFailure(t, slices.Contains(bob.listInbox(), "1"), "inbox = %q, expected the first message too", bob.listInbox())
	relays.WaitUntil("a sync has sent the first message again", func() bool {
		syncDevices(alice, bob)
		return slices.Contains(bob.listInbox(), "1")
	})
}
