package group

import (
	"testing"
	"time"
)

// appliesLateRemoval reports whether member 2 applies member 0's removal of subject, which is dated before
// member 0's departure and arrives after it.
func appliesLateRemoval(subject int) bool {
	receiver, now := newTestGroup(0, 1, 2, 3), start.Add(time.Hour)
	receiver.Merge(announceMember(newTestGroup(0, 1, 2, 3), 0, 0, true, start.Add(2*time.Minute)), formatFingerprint(2), now, true)
	receiver.Merge(announceMember(newTestGroup(0, 1, 2, 3), 0, subject, true, start.Add(time.Minute)), formatFingerprint(2), now, true)
	return !receiver.HasMember(formatFingerprint(subject))
}

// A removed user would accept the former member's next message as an invitation, with all its changes.
func TestFormerMemberCannotRemoveTheUserByBackdating(t *testing.T) {
	if appliesLateRemoval(2) {
		t.Error("a former member has removed the user")
	}
}

func TestMemberWhoLeftWithAFastClockAcceptsAnAddition(t *testing.T) {
	adder, leaver, now := newTestGroup(0, 1), newTestGroup(0, 1), start.Add(time.Hour)
	adder.SetMember(formatFingerprint(1), true, now)
	fastNow := now.Add(2 * time.Minute)
	adder.Merge(announceMember(leaver, 1, 1, true, fastNow), formatFingerprint(0), now, true)
	leaver.Merge(announceMember(adder, 0, 1, false, now), formatFingerprint(1), fastNow, true)
	if !leaver.HasMember(formatFingerprint(1)) {
		t.Error("the added member ignores the addition")
	}
}

// Member 1 is added again and leaves with a fast clock. Member 2 gets the departure first.
func TestDelayedAdditionUndoesNoDepartureForTheGroup(t *testing.T) {
	adder, leaver, receiver, now := newTestGroup(0, 1, 2), newTestGroup(0, 1, 2), newTestGroup(0, 1, 2), start.Add(time.Hour)
	receiver.Merge(announceMember(adder, 0, 1, true, start.Add(time.Minute)), formatFingerprint(2), start.Add(time.Minute), true)
	addition := announceMember(adder, 0, 1, false, now)
	leaver.Merge(addition, formatFingerprint(1), now.Add(2*time.Minute), true)
	departure := announceMember(leaver, 1, 1, true, now.Add(2*time.Minute))
	adder.Merge(departure, formatFingerprint(0), now, true)
	receiver.Merge(departure, formatFingerprint(2), now, true)
	receiver.Merge(addition, formatFingerprint(2), now, true)
	if adder.Merge(transmit(receiver, 2), formatFingerprint(0), now, true); adder.HasMember(formatFingerprint(1)) {
		t.Errorf("members are %v, expected none who has left", adder.ListMembers())
	}
}
