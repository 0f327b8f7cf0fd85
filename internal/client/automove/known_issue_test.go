package automove

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/knownissue"
)

// The operator has advanced the date and stopped the relay. A partner reports the new date.
func TestKnownIssueStoredNoticeHidesAnEarlierClosingDate(t *testing.T) {
	closed := withSilence(time.Hour, &api.OutageReport{ClosingDate: testTime.Add(-time.Hour)})
	if dueAt := decideFor(t, ownAddress, closed).DueAt; dueAt.IsZero() || dueAt.After(testTime) {
		t.Fatalf("without the first notice, DueAt is %v, expected at most %v", dueAt, testTime)
	}
	dueAt := decideFor(t, ownAddress, withNotice("old.test", 60*day, "new.test"), closed).DueAt
	knownissue.ExpectFailure(t, !dueAt.After(testTime), "DueAt is %v, expected at most %v", dueAt, testTime)
}
