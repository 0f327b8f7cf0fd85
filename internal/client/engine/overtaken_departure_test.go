package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
)

func TestOvertakenDepartureKeepsTheInviteLink(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	expected, err := alice.GetInviteLink(group.ID)
	require.NoError(t, err)
	alice.relays.Stop(0)
	bob.requireGroup(bob.RemoveGroupMember(t.Context(), group.ID, bob.Fingerprint()))
	carol.syncUntilStored("I left the group.")
	alice.relays.Stop(1)
	alice.relays.Restart(0)
	carol.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	alice.syncUntilStored("2")
	alice.relays.Restart(1)
	alice.syncUntilStored("I left the group.")
	actual, err := alice.GetInviteLink(group.ID)
	require.NoError(t, err)
	if actual != expected {
		t.Error("the invite link has changed")
	}
}
