package group

import (
	"testing"
	"time"

	"example.org/vostok/internal/knownissue"
)

// appliesLateRemoval reports whether member 0's removal of member 1, made at delay, applies after remover has
// removed member 0 at 2 minutes. hasLaterMessage puts another member's message between the two.
func appliesLateRemoval(remover int, delay time.Duration, hasLaterMessage bool) bool {
	receiver, now := newTestGroup(0, 1, 2, 3), start.Add(time.Hour)
	receiver.Merge(announceMember(newTestGroup(0, 1, 2, 3), remover, 0, true, start.Add(2*time.Minute)), formatFingerprint(2), now, true)
	if hasLaterMessage {
		receiver.Merge(transmit(receiver, 3), formatFingerprint(2), now, true)
	}
	receiver.Merge(announceMember(newTestGroup(0, 1, 2, 3), 0, 1, true, start.Add(delay)), formatFingerprint(2), now, true)
	return !receiver.HasMember(formatFingerprint(1))
}

func TestRemovalAppliesAfterItsAuthorsLaterDeparture(t *testing.T) {
	if !appliesLateRemoval(0, time.Minute, false) {
		t.Error("a removal from before the departure is ignored")
	}
	if appliesLateRemoval(0, 3*time.Minute, false) {
		t.Error("a removal from after the departure applies")
	}
	if appliesLateRemoval(3, time.Minute, false) {
		t.Error("a removal by a removed member applies")
	}
}

func TestKnownIssueRemovalThatADepartureAndAMessageOvertakeIsIgnored(t *testing.T) {
	knownissue.ExpectFailure(t, appliesLateRemoval(0, time.Minute, true), "the removed member is still listed")
}
