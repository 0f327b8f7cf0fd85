package lookup

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
)

var start = time.Unix(1_800_000_000, 0)

func listAddresses(texts ...address.Address) []address.Address { return texts }

func listUndelivered(mailboxes ...address.Address) (recipients []api.UndeliveredRecipient) {
	for _, mailbox := range mailboxes {
		recipients = append(recipients, api.UndeliveredRecipient{Address: mailbox})
	}
	return recipients
}

func TestTargetsAreTheContactsWithoutADeliveredAddress(t *testing.T) {
	var tracker Tracker
	tracker.Follow("announcement", start, start)
	contacts := []Contact{
		{Fingerprint: "REACHED", Version: 1, Addresses: listAddresses("a@live.test")},
		{Fingerprint: "HALF", Version: 1, Addresses: listAddresses("b@live.test", "b@dead.test")},
		{Fingerprint: "FAILING", Version: 1, Addresses: listAddresses("c@dead.test")},
		{Fingerprint: "MOVED", Version: 2, Addresses: listAddresses("d@live.test"), FormerAddresses: listAddresses("d@dead.test")},
	}
	undelivered := listUndelivered("b@dead.test", "c@dead.test", "d@dead.test")
	tracker.ApplyUndelivered(undelivered, contacts)
	if expected := (map[cert.Fingerprint]Target{"FAILING": {FailedVersion: 1}, "MOVED": {}}); !maps.Equal(tracker.Targets, expected) {
		t.Fatalf("targets are %v, expected %v", tracker.Targets, expected)
	}
	if tracker.NeedsRedirect(contacts[2]) || !tracker.NeedsRedirect(contacts[3]) {
		t.Error("only the contact who has moved needs a redirect")
	}

	// The failing contact adds an address and keeps the dead one.
	tracker.MarkRedirected("MOVED")
	contacts[2].Version, contacts[2].Addresses = 2, listAddresses("c@live.test", "c@dead.test")
	tracker.ApplyUndelivered(undelivered, contacts)
	if !tracker.NeedsRedirect(contacts[2]) || tracker.NeedsRedirect(contacts[3]) {
		t.Errorf("targets are %v, expected a redirect for the new address only", tracker.Targets)
	}

	// The dead relay returns.
	tracker.ApplyUndelivered(nil, contacts)
	if open := tracker.ListOpenTargets(); len(open) != 0 || !tracker.ComputeCheckTime(DefaultDelay, start).IsZero() {
		t.Errorf("open targets are %v, expected none and no further check", open)
	}
}

func TestLookupsBackOffAndEnd(t *testing.T) {
	var tracker Tracker
	failing := map[cert.Fingerprint]time.Time{"CONTACT": start}
	const maxAge = 30 * 24 * time.Hour
	var offsets []time.Duration
	for now := start; ; {
		due, next := tracker.PlanLookups(failing, DefaultDelay, now)
		if len(due) > 0 {
			offsets = append(offsets, now.Sub(start))
			tracker.MarkLookedUp(due[0], true, now)
		} else if now = next; next.IsZero() {
			break
		}
	}
	expected := []time.Duration{5 * time.Minute, 10 * time.Minute, 20 * time.Minute, 40 * time.Minute}
	if !slices.Equal(offsets[:4], expected) || len(offsets) > 45 || offsets[len(offsets)-1] < maxAge {
		t.Fatalf("lookups are at %v, expected them to start with %v and to end after %v", offsets, expected, maxAge)
	}

	// A new failure starts over.
	later := start.Add(2 * maxAge)
	if _, next := tracker.PlanLookups(map[cert.Fingerprint]time.Time{"CONTACT": later}, DefaultDelay, later); !next.Equal(later.Add(DefaultDelay)) {
		t.Errorf("the next lookup is %v after the new failure", next.Sub(later))
	}
	if tracker.PlanLookups(nil, DefaultDelay, later); len(tracker.Lookups) != 0 {
		t.Error("a contact that no longer fails is still tracked")
	}
}

func TestClockThatWasAheadEndsNeitherChecksNorLookups(t *testing.T) {
	var tracker Tracker
	tracker.Follow("announcement", start, start)
	wrong, corrected := start.Add(365*24*time.Hour), start.Add(10*time.Minute)
	tracker.MarkChecked(true, wrong)
	tracker.MarkLookedUp("CONTACT", true, wrong)
	due, _ := tracker.PlanLookups(map[cert.Fingerprint]time.Time{"CONTACT": start, "LATER": wrong}, DefaultDelay, corrected)
	if checkAt := tracker.ComputeCheckTime(DefaultDelay, corrected); len(due) != 2 || !checkAt.Equal(corrected) {
		t.Fatalf("due lookups are %v and the check is at %v, expected both at once", due, checkAt)
	}
}

func TestBackoffIgnoresAClockThatWasBehind(t *testing.T) {
	var tracker Tracker
	wrongTime := start.Add(-72 * time.Hour)
	tracker.Follow("announcement", wrongTime, wrongTime)
	tracker.MarkChecked(false, start)
	now := start.Add(DefaultDelay / 5)
	if retry := tracker.ComputeCheckTime(DefaultDelay, start); !retry.Equal(now) {
		t.Fatalf("the failed check is repeated after %v, expected %v", retry.Sub(start), now.Sub(start))
	}

	tracker.MarkChecked(true, now)
	tracker.ApplyUndelivered(listUndelivered("a@dead.test"), []Contact{{Fingerprint: "A", Version: 1, Addresses: listAddresses("a@dead.test")}})
	tracker.MarkLookedUp("A", true, now)
	if _, next := tracker.PlanLookups(nil, DefaultDelay, now); next.IsZero() || next.Sub(now) > 2*DefaultDelay {
		t.Errorf("the next lookup is at %v, expected it within %v of %v", next, 2*DefaultDelay, now)
	}
}

// Whatever the clock does, the next lookup is due within the interval that the
// number of answered ones gives.
func TestClockStepsNeverLengthenTheInterval(t *testing.T) {
	steps := rapid.SampledFrom([]time.Duration{0, time.Minute, 72 * time.Hour, -72 * time.Hour, 365 * 24 * time.Hour, -365 * 24 * time.Hour})
	rapid.Check(t, func(t *rapid.T) {
		var tracker Tracker
		failing := map[cert.Fingerprint]time.Time{"CONTACT": start}
		now, answeredCount := start, 0
		for range 12 {
			now = now.Add(steps.Draw(t, "step"))
			due, next := tracker.PlanLookups(failing, DefaultDelay, now)
			if len(due) > 0 {
				isAnswered := rapid.Bool().Draw(t, "is_answered")
				if tracker.MarkLookedUp("CONTACT", isAnswered, now); isAnswered {
					answeredCount++
				}
			} else if limit := DefaultDelay << max(answeredCount-1, 0); next.IsZero() || next.Sub(now) > limit {
				t.Fatalf("the next lookup is at %v, expected it within %v of %v", next, limit, now)
			}
		}
	})
}
