package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/knownissue"
)

func TestKnownIssueAdderDoesNotKnowWhoMayHaveAHiddenAddress(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(*testing.T){
		"a new member lacks it":  checkUnsharedHiddenAddress,
		"a blocked user gets it": checkSharedHiddenAddress,
	} {
		t.Run(name, check)
	}
}

// The mover has not written to the group since the move, so only their devices know whether the new member may have the address. Until one has synced,
// the member writes to the retired one, and Delta Chat does not repeat that.
func checkUnsharedHiddenAddress(t *testing.T) {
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

// The adder cannot tell a blocked contact from a new member whose first messages would be lost without the address.
func checkSharedHiddenAddress(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	mallory := bob.importOtherProgram("mallory@relay2.test")
	require.NoError(t, alice.Block(alice.importOtherProgram("mallory@relay2.test")))
	alice.retireLocator(3)
	alice.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	bob.syncUntilStored("2")
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, mallory))
	knownissue.ExpectFailure(t, !bob.revealsAddress(group.ID, alice), "the addition has the hidden address")
}
