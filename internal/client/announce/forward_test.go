package announce

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/knownissue"
)

func TestShortOutageOfAFormerTargetLosesNoForward(t *testing.T) {
	contact, _ := newMovedContact("first")
	f := newFailover(t, &api.UploadStatus{}, SkipList{})
	contact.MovedAt = f.now
	book := NewBook([]Contact{contact}, failoverTagger, account.Release{}, firstMoveAt)
	forward := Forward{target: Target{Address: "first@closed.test"}, contact: book.eligible[0], forwardedAt: f.now.Add(-time.Hour)}
	for downFor, expected := range map[time.Duration]int{3 * time.Minute: 0, deathThreshold: 1} {
		report := api.ProgressReport{Destinations: map[string]api.Destination{forward.listFormerTargetDomains()[0]: {DownFor: new(api.Duration(downFor))}}}
		if lost := f.evidence.ListLostForwards(f.account, []Forward{forward}, report, Timers{}, f.now); len(lost) != expected {
			t.Errorf("%d forwards are lost after an outage of %v, expected %d", len(lost), downFor, expected)
		}
	}
}

func TestRollbackOfAFormerTargetLosesAForward(t *testing.T) {
	contact, _ := newMovedContact("first")
	f := newFailover(t, &api.UploadStatus{}, SkipList{})
	dueAt := clock.Earliest(f.evidence.HoldEnd, computeDueTime(f.account.State, Timers{}.withDefaults()))
	contact.MovedAt = dueAt.Add(31 * 24 * time.Hour)
	book := NewBook([]Contact{contact}, failoverTagger, account.Release{}, firstMoveAt)
	forward := Forward{target: Target{Address: "first@closed.test"}, contact: book.eligible[0], forwardedAt: dueAt.Add(time.Hour)}
	age := contact.MovedAt.Sub(dueAt)
	for start, expected := range map[time.Duration]int{-10 * time.Minute: 1, 30 * time.Minute: 0} {
		gap := api.Gap{StartAgo: api.Duration(age - start), EndAgo: api.Duration(age - 2*time.Hour)}
		report := api.ProgressReport{Gaps: map[string][]api.Gap{forward.listFormerTargetDomains()[0]: {gap}}}
		if lost := f.evidence.ListLostForwards(f.account, []Forward{forward}, report, Timers{}, contact.MovedAt); len(lost) != expected {
			t.Errorf("%d forwards are lost in a gap that starts %v after the due time, expected %d", len(lost), start, expected)
		}
	}
}

// A pass in which none of the account's relays answers has an empty report.
func TestKnownIssueOutageOfAllOwnRelaysRestartsThePollingForAForward(t *testing.T) {
	contact, _ := newMovedContact("first")
	f := newFailover(t, &api.UploadStatus{}, SkipList{})
	contact.MovedAt = f.now
	book := NewBook([]Contact{contact}, failoverTagger, account.Release{}, firstMoveAt)
	forwards := []Forward{{target: Target{Address: "first@closed.test"}, contact: book.eligible[0], forwardedAt: f.now.Add(-time.Hour)}}
	f.evidence.UpdateAwaitsProbe(forwards, api.ProgressReport{Destinations: map[string]api.Destination{forwards[0].listFormerTargetDomains()[0]: {IsConnected: true}}})
	if f.evidence.AwaitsProbe {
		t.Fatal("AwaitsProbe is true although the former target is connected")
	}
	f.evidence.UpdateAwaitsProbe(forwards, api.ProgressReport{})
	knownissue.ExpectFailure(t, !f.evidence.AwaitsProbe, "AwaitsProbe is true after an empty report, expected false")
}

// The contact has left unused.test before the update, and the forward has gone to target.test.
func TestKnownIssueOutageOfAnEarlierRelayRepeatsAForward(t *testing.T) {
	contact, _ := newMovedContact("first")
	f := newFailover(t, &api.UploadStatus{}, SkipList{})
	dueAt := clock.Earliest(f.evidence.HoldEnd, computeDueTime(f.account.State, Timers{}.withDefaults()))
	contact.MovedAt = dueAt.Add(31 * 24 * time.Hour)
	book := NewBook([]Contact{contact}, failoverTagger, account.Release{}, firstMoveAt)
	forward := Forward{target: Target{Address: "first@closed.test"}, contact: book.eligible[0], forwardedAt: dueAt.Add(time.Hour)}
	forward.contact.former = []Target{{Address: "first@unused.test"}, forward.target, {Address: "first@target.test"}}
	age := contact.MovedAt.Sub(dueAt)
	outage := api.Gap{StartAgo: api.Duration(age + time.Hour), EndAgo: api.Duration(age - 2*time.Hour)}
	report := api.ProgressReport{Gaps: map[string][]api.Gap{"unused.test": {outage}}}
	lost := f.evidence.ListLostForwards(f.account, []Forward{forward}, report, Timers{}, contact.MovedAt)
	knownissue.ExpectFailure(t, len(lost) == 0, "%d forwards are lost, expected 0", len(lost))
}
