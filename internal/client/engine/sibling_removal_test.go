package engine

import (
	"slices"
	"testing"
	"time"
)

// The laptop applies Bob's removal of Carol. The phone removes Bob before it fetches that notice, so
// Group.Merge ignores it there.
func TestSiblingsAgreeOnARemovedMembersEarlierChange(t *testing.T) {
	group, laptop, bob, carol := startGroup(t)
	phone := laptop.linkSibling()
	syncInTurn(laptop, phone, laptop, phone)
	bob.requireGroup(bob.RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint()))
	syncInTurn(bob, laptop)
	laptop.relays.Clock().Jump(time.Minute)
	phone.requireGroup(phone.openOfflineChat().RemoveGroupMember(t.Context(), group.ID, bob.Fingerprint()))
	syncInTurn(phone, laptop, phone, laptop, phone)
	laptop.expectMembership(group.ID, bob, false)
	laptop.expectMembership(group.ID, carol, false)
	expected, actual := laptop.requireGroup(laptop.GetGroup(group.ID)).Members, phone.requireGroup(phone.GetGroup(group.ID)).Members
	if !slices.Equal(actual, expected) {
		t.Errorf("the phone's members = %v, expected the laptop's %v", actual, expected)
	}
}
