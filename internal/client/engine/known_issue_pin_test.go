package engine

import (
	"slices"
	"testing"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/knownissue"
)

// A new member who uses Delta Chat does not repeat what it has sent to the retired address.
func TestKnownIssuePinHidesAMoverFromAConcurrentlyAddedMember(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	erin := createTestDevice(t, alice.relays, 1)
	bob.importDevice(erin)
	alice.retireLocator(3)
	delayed := alice.composeDelayedMail(group.ID, bob)
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, erin.Fingerprint()))
	_, _, err := alice.Outgoing.SubmitMail(t.Context(), delayed)
	requireNoError(t, err)
	bob.syncUntilStored("delayed")
	bob.sendDraft(chat.Draft{Group: group.ID, Text: "2"})
	erin.syncUntilStored("2")
	actual, expected := erin.listContactAddresses(alice), alice.getCertificate().RelayList().Addresses
	knownissue.ExpectFailure(t, slices.Equal(actual, expected), "the new member has the addresses %q, expected %q", actual, expected)
}

// Carol reads Alice's permission before Bob's addition of Mallory, of which Alice has not heard.
func TestKnownIssueGossipPermissionOvertakesTheAdditionOfABlockedContact(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	mallory := createTestDevice(t, alice.relays, 1)
	alice.importDevice(mallory)
	bob.importDevice(mallory)
	expected := alice.getCertificate().RelayList().Addresses
	requireNoError(t, alice.Block(mallory.Fingerprint()))
	alice.relays.Stop(1)
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, mallory.Fingerprint()))
	alice.retireLocator(3)
	alice.sendDraft(chat.Draft{Group: group.ID, Text: "2"})
	carol.syncUntilStored("2")
	alice.relays.Restart(1)
	syncInTurn(bob)
	carol.syncUntilStored("Added " + mallory.getFirstLogin().Address.String() + ".")
	carol.sendDraft(chat.Draft{Group: group.ID, Text: "3"})
	mallory.syncUntilStored("3")
	actual := mallory.listContactAddresses(alice)
	knownissue.ExpectFailure(t, slices.Equal(actual, expected), "the blocked contact has the addresses %q, expected %q", actual, expected)
}
