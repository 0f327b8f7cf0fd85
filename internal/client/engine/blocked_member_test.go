package engine

import (
	"slices"
	"testing"
)

func TestAdditionByABlockedMemberApplies(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	dave := createTestDevice(t, alice.relays, 1)
	bob.importDevice(dave)
	requireNoError(t, alice.Block(bob.Fingerprint()))
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	syncInTurn(alice)
	if !slices.Contains(alice.requireGroup(alice.GetGroup(group.ID)).Members, dave.Fingerprint()) {
		t.Error("the new member is not listed")
	}
}
