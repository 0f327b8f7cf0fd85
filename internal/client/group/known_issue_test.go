package group

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/knownissue"
)

func TestKnownIssueChangeOfAFormerMemberDependsOnTheOrderOfArrival(t *testing.T) {
	for name, check := range map[string]func(*testing.T){
		"two members remove each other":             checkMutualRemovals,
		"another member passes the change on":       checkRelayedChangeOfARemovedMember,
		"the change adds a member":                  checkAdditionByARemovedMember,
		"a departure overtakes its author's change": checkRemovalAfterADeparture,
	} {
		t.Run(name, check)
	}
}

// Whichever notice is first, the second is from a removed member, who must not be able to remove the remover.
func checkMutualRemovals(t *testing.T) {
	now := start.Add(time.Hour)
	views := []*View{announceMember(newTestGroup(0, 1, 2), 0, 1, true, now), announceMember(newTestGroup(0, 1, 2), 1, 0, true, now)}
	first, second := newTestGroup(0, 1, 2), newTestGroup(0, 1, 2)
	for index := range views {
		first.Merge(views[index], formatFingerprint(2), now, true)
		second.Merge(views[1-index], formatFingerprint(2), now, true)
	}
	knownissue.ExpectFailure(t, slices.Equal(first.ListMembers(), second.ListMembers()), "members are %v and %v, expected the same", first.ListMembers(), second.ListMembers())
}

func checkRelayedChangeOfARemovedMember(t *testing.T) {
	now, removed, receiver := start.Add(time.Hour), newTestGroup(0, 1, 2, 3), newTestGroup(0, 1, 2, 3)
	removal := announceMember(newTestGroup(0, 1, 2, 3), 0, 1, true, start.Add(time.Minute))
	addition := announceMember(removed, 1, 4, false, start.Add(2*time.Minute))
	for _, view := range []*View{addition, transmit(removed, 2), removal} {
		receiver.Merge(view, formatFingerprint(3), now, true)
	}
	knownissue.ExpectFailure(t, !receiver.HasMember(formatFingerprint(4)), "members are %v, expected none whom the removed member added", receiver.ListMembers())
}

func checkAdditionByARemovedMember(t *testing.T) {
	now, receiver := start.Add(time.Hour), newTestGroup(0, 1, 2)
	removal := announceMember(newTestGroup(0, 1, 2), 0, 1, true, start.Add(time.Minute))
	addition := announceMember(newTestGroup(0, 1, 2), 1, 3, false, start.Add(2*time.Minute))
	for _, view := range []*View{addition, removal} {
		receiver.Merge(view, formatFingerprint(2), now, true)
	}
	knownissue.ExpectFailure(t, !receiver.HasMember(formatFingerprint(3)), "members are %v, expected none whom the removed member added", receiver.ListMembers())
}

func checkRemovalAfterADeparture(t *testing.T) {
	knownissue.ExpectFailure(t, appliesLateRemoval(1), "the removed member is still listed")
}
