package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdditionByABlockedMemberApplies(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	dave := createTestDevice(t, alice.relays, 1)
	bob.importDevice(dave)
	require.NoError(t, alice.Block(bob.Fingerprint()))
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	syncInTurn(alice)
	if !slices.Contains(alice.requireGroup(alice.GetGroup(group.ID)).Members, dave.Fingerprint()) {
		t.Error("the new member is not listed")
	}
}
