package announce

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
)

func TestUploadIsHeldBrieflyOnlyWhileThatServesTheDeadline(t *testing.T) {
	for age, expected := range map[time.Duration]time.Duration{
		-72 * time.Hour: DefaultHold, 0: DefaultHold, 5 * time.Minute: DefaultHold, 15 * time.Minute: 5 * time.Minute,
		24 * time.Minute: time.Minute, 59 * time.Minute: time.Minute, 61 * time.Minute: DefaultHold, 365 * day: DefaultHold,
	} {
		a := newAccount(t, "a@old.test")
		saveChange(t, a, 0, "b@new.test")
		var actual time.Duration
		runPassAgainst(t, a, age, func(step Step) Result {
			actual = time.Duration(*step.ReleaseAfter)
			return Result{Status: api.AnnouncementStatus{State: api.StateHeld, Version: step.Version, RecipientsDigest: []byte{1}}}
		})
		if actual != expected {
			t.Errorf("a change of age %v is held for %v, expected %v", age, actual, expected)
		}
	}
}

func TestAmendmentPrecedesSlowCopiesAndLowerRanks(t *testing.T) {
	a := newAccount(t, "a@old.test")
	a.State.PutDevice(account.Device{ID: "first"})
	a.State.PutDevice(account.Device{ID: "second"})
	saveChange(t, a, 0, "b@new.test")
	status := api.AnnouncementStatus{State: api.StateHeld, Version: a.State.Version(), ReleaseIn: api.Duration(10 * time.Minute), RecipientsDigest: []byte{1}}
	a.State.PutAnnouncement(account.Announcement{ID: "replaced", Generation: 1, Outbox: "a@old.test", OfferedVersion: status.Version})
	a.State.PutAnnouncement(account.Announcement{ID: "held", Generation: 2, Outbox: "b@new.test", OfferedVersion: status.Version})
	saveChange(t, a, time.Minute, "c@new.test")
	// The device's clock is a year ahead.
	steps := runPassAgainst(t, a, 365*day, func(step Step) (result Result) {
		for _, host := range step.Hosts {
			result.Copies = append(result.Copies, CopyResult{Host: host, State: a.State.Clone(), IsPending: host == "old.test" && step.SkipsSlowCopies})
		}
		if step.Announcement.ID == "replaced" {
			return Result{Err: errUnreachable}
		}
		status.Version = max(status.Version, step.Version)
		result.Status = status
		return result
	})
	amendment := slices.IndexFunc(steps, func(step Step) bool { return step.Action == ActionAmend })
	fullSync := slices.IndexFunc(steps, func(step Step) bool { return step.Action == ActionSyncRecord && !step.SkipsSlowCopies })
	lowerRank := slices.IndexFunc(steps, func(step Step) bool { return step.Announcement.ID == "replaced" })
	if amendment < 0 || fullSync < amendment || lowerRank < amendment {
		t.Fatalf("the amendment is step %d, the wait for the slow copy %d, the lower rank %d; expected all, the amendment first", amendment, fullSync, lowerRank)
	}
	if hold := time.Duration(*steps[amendment].ReleaseAfter); hold != DefaultHold {
		t.Errorf("the amendment asks for a hold of %v, expected %v", hold, DefaultHold)
	}
}

func TestWaitBeforeAnUploadNoticesASiblingsUpload(t *testing.T) {
	a := newAccount(t, "a@old.test")
	a.State.PutDevice(account.Device{ID: "first"})
	a.State.PutDevice(account.Device{ID: "second"})
	saveChange(t, a, 0, "b@new.test")
	status := api.AnnouncementStatus{State: api.StateHeld, Version: a.State.Version(), ReleaseIn: api.Duration(time.Minute), RecipientsDigest: []byte{1}}
	a.State.PutAnnouncement(account.Announcement{ID: "opened", Generation: 1, Outbox: "b@new.test", OfferedVersion: status.Version})
	saveChange(t, a, time.Minute, "c@new.test")
	isUploaded := false
	runPassAgainst(t, a, 19*time.Minute, func(step Step) (result Result) {
		switch {
		case step.Action == ActionSyncRecord && !step.SkipsSlowCopies && !isUploaded:
			// The sibling uploads its older list while this step waits for the slow copy.
			if isUploaded = true; len(step.Rechecks) != 1 {
				t.Fatalf("the wait for the slow copy has %d rechecks, expected 1", len(step.Rechecks))
			}
			return Result{Recovered: Report{ID: step.Rechecks[0].ID, Status: status}}
		case step.Action == ActionSyncRecord:
			if isUploaded && !step.SkipsSlowCopies && status.Version < a.State.Version() {
				t.Fatal("the pass waits for the slow copy again before the amendment")
			}
			for _, host := range step.Hosts {
				result.Copies = append(result.Copies, CopyResult{Host: host, State: a.State.Clone(), IsPending: host == "old.test" && step.SkipsSlowCopies})
			}
			return result
		case !isUploaded:
			return Result{Err: api.Errorf(api.CodeNotFound, "announcement does not exist")}
		}
		status.Version = max(status.Version, step.Version)
		return Result{Status: status}
	})
	if status.Version != a.State.Version() {
		t.Errorf("the relay holds version %d, expected %d", status.Version, a.State.Version())
	}
}

func TestOnlyAnObservedOutageEndsTheCancellations(t *testing.T) {
	for name, test := range map[string]struct {
		times    []time.Duration
		expected bool
	}{
		"clock jumps ahead": {[]time.Duration{0, 365 * day}, false},
		"weekly attempts":   {[]time.Duration{0, 7 * day, 14 * day, 21 * day, 28 * day, 35 * day}, true},
	} {
		a := newAccount(t, "a@old.test")
		saveChange(t, a, 0, "b@new.test")
		a.State.PutAnnouncement(account.Announcement{ID: "held", Generation: 1, Outbox: "b@new.test", OfferedVersion: a.State.Version()})
		for _, at := range test.times {
			runPassAgainst(t, a, at, func(Step) Result { return Result{Err: errUnreachable} })
		}
		if entry, _ := a.State.FindAnnouncement("held"); entry.Closed != test.expected {
			t.Errorf("%s: Closed = %v, expected %v", name, entry.Closed, test.expected)
		}
	}
}

func TestHoldIsExtendedBeforeAnUrgentAmendmentOfTheChunks(t *testing.T) {
	for at, expectedCount := range map[time.Duration]int{11 * time.Minute: 2, 19 * time.Minute: 1} {
		a := newAccount(t, "a@old.test")
		saveChange(t, a, 0, "b@new.test")
		status := api.AnnouncementStatus{State: api.StateHeld, Version: a.State.Version(), ReleaseIn: api.Duration(time.Minute), RecipientsDigest: []byte{2}}
		a.State.PutAnnouncement(account.Announcement{ID: "held", Generation: 1, Outbox: "b@new.test", OfferedVersion: status.Version})
		saveChange(t, a, 10*time.Minute, "c@new.test")
		var amendments []Step
		runPassAgainst(t, a, at, func(step Step) Result {
			if step.Action == ActionAmend {
				amendments = append(amendments, step)
				status.Version, status.ReleaseIn = max(status.Version, step.Version), api.Duration(20*time.Minute-at)
			}
			return Result{Status: status}
		})
		if len(amendments) != expectedCount {
			t.Fatalf("at %v there are %d amendments, expected %d", at, len(amendments), expectedCount)
		}
		for index, step := range amendments {
			if isLast := index == expectedCount-1; (step.Version != 0) != isLast || (step.Recipients == RecipientsMerge) != isLast {
				t.Errorf("at %v amendment %d has version %d and recipients edit %d, expected both only in the last", at, index, step.Version, step.Recipients)
			}
		}
	}
}
