package engine

import (
	"slices"
	"testing"

	"example.org/vostok/internal/knownissue"
)

func TestKnownIssueAdditionByABlockedMemberIsIgnored(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	dave := createTestDevice(t, alice.relays, 1)
	bob.importDevice(dave)
	requireNoError(t, alice.Block(bob.Fingerprint()))
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	syncInTurn(alice)
	knownissue.ExpectFailure(t, slices.Contains(alice.requireGroup(alice.GetGroup(group.ID)).Members, dave.Fingerprint()), "the new member is not listed")
}
