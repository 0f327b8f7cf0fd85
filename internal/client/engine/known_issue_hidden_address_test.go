package engine

import (
	"slices"
	"testing"

	"example.org/vostok/internal/knownissue"
)

// Only the mover's devices know whether the new member may have the address. Until one of them has synced,
// the member writes to the retired one, and Delta Chat does not repeat that.
func TestKnownIssueNewMemberLacksAHiddenAddressUntilTheMoverSyncs(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	erin := createTestDevice(t, alice.relays, 1)
	bob.importDevice(erin)
	alice.retireLocator(3)
	bob.importDevice(alice)
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, erin.Fingerprint()))
	erin.syncUntilStored("Added " + erin.getFirstLogin().Address.String() + ".")
	actual, expected := erin.listContactAddresses(alice), alice.getCertificate().RelayList().Addresses
	knownissue.ExpectFailure(t, slices.Equal(actual, expected), "the new member has the addresses %q, expected %q", actual, expected)
}
