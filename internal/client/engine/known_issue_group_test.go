package engine

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/knownissue"
)

// The laptop applies Bob's removal of Carol. The phone removes Bob before it fetches that notice, so
// Group.Merge ignores it there. Nothing triggers a comparison of the devices before the daily one.
func TestKnownIssueSiblingsDisagreeOnARemovedMembersEarlierChange(t *testing.T) {
	group, laptop, bob, carol := startGroup(t)
	phone := laptop.linkSibling()
	syncInTurn(laptop, phone, laptop, phone)
	bob.requireGroup(bob.RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint()))
	syncInTurn(bob, laptop)
	laptop.relays.Clock().Jump(time.Minute)
	phone.requireGroup(phone.openOfflineChat().RemoveGroupMember(t.Context(), group.ID, bob.Fingerprint()))
	syncInTurn(phone, laptop)
	laptop.relays.Clock().Jump(31 * time.Minute)
	syncInTurn(phone, laptop, phone, laptop, phone)
	laptop.expectMembership(group.ID, bob, false)
	laptop.expectMembership(group.ID, carol, false)
	expected, actual := laptop.requireGroup(laptop.GetGroup(group.ID)).Members, phone.requireGroup(phone.GetGroup(group.ID)).Members
	knownissue.ExpectFailure(t, slices.Equal(actual, expected), "the phone's members = %v, expected the laptop's %v", actual, expected)

	laptop.relays.Clock().Jump(25 * time.Hour)
	syncInTurn(laptop, phone, laptop, phone, laptop, phone)
	phone.expectMembership(group.ID, carol, false)
}
