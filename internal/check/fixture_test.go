package check

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/sim/history"
)

// Alice moves from a.test to n.test. Bob on b.test is her eligible contact, and Carol
// on c.test is blocked.
const (
	alice, bob, carol = 0, 1, 2
	movedVersion      = 5
	movedList         = "alice@n.test"
	auditTime         = 200 * time.Hour
)

var initialAddresses = []string{"alice@a.test", "bob@b.test", "carol@c.test"}

type fixedPlan struct{ localUsers []uint32 }

func (p fixedPlan) ScanLocalUsers() iter.Seq[uint32]       { return slices.Values(p.localUsers) }
func (fixedPlan) GetInitialAddresses(user uint32) []string { return initialAddresses[user : user+1] }
func (fixedPlan) ListAnnouncers(uint32) []uint32           { return []uint32{alice} }
func (fixedPlan) ListContacts(uint32) []uint32             { return []uint32{bob, carol} }
func (fixedPlan) HasContact(_, _ uint32) bool              { return true }
func (fixedPlan) IsBlocked(user, peer uint32) bool         { return user == alice && peer == carol }
func (fixedPlan) FindProcess(user, _ uint32) uint32        { return user }
func (fixedPlan) ListActivity(uint32) []Activity           { return nil }

func (fixedPlan) GetEligibility(mover, contact uint32) (Eligibility, time.Duration) {
	if mover == alice && contact == bob {
		return Eligible, 0
	}
	return Ineligible, 0
}

type events []history.Event

func describeList(kind history.Kind, at time.Duration, user, version uint32, list string) history.Event {
	return history.Event{Kind: kind, At: at, User: user, Version: version, List: history.DigestList(strings.Split(list, ",")), Text: list}
}

// changeList returns the events of a change that a relay has queued a second later.
func changeList(at time.Duration, user uint32, from string, version uint32, to string) events {
	return events{
		describeList(history.ChangeRequested, at, user, version-1, from),
		describeList(history.ChangeSaved, at, user, version, to),
		{Kind: history.ChangeQueued, At: at + time.Second, Reference: at, User: user, Version: version},
	}
}

func moveAlice() events {
	return changeList(time.Minute, alice, initialAddresses[alice], movedVersion, movedList)
}

func deliverUpdate(arrival time.Duration, version, uid uint32) history.Event {
	return history.Event{
		Kind: history.UpdateFetched, At: arrival, Reference: arrival, User: bob, Peer: alice,
		Version: version, UID: uid, Mailbox: history.Digest(initialAddresses[bob]),
	}
}

func storeContact(kind history.Kind, at time.Duration, version uint32, list string) history.Event {
	return history.Event{Kind: kind, At: at, User: bob, Peer: alice, Version: version, List: history.DigestList([]string{list})}
}

func auditDevice(user, device uint32) history.Event {
	event := describeList(history.AccountAudited, auditTime, user, 1, initialAddresses[user])
	event.Device = device
	return event
}

func goOnline(at time.Duration, user, device uint32) history.Event {
	return history.Event{Kind: history.DeviceOnline, At: at, User: user, Device: device}
}

func failRelay(domain string, start, end time.Duration, flags history.Flags) history.Event {
	return history.Event{Kind: history.FaultFired, Mailbox: history.Digest(domain), Reference: start, At: end, Flags: flags}
}

func removeRelay(domain string, at time.Duration) history.Event {
	return failRelay(domain, at, at, history.Outage|history.Permanent|history.LosesData)
}

// repeatFault returns an outage of one second every 25 minutes.
func repeatFault(domain string) (faults events) {
	for at := 20 * time.Minute; at < 10*time.Hour; at += 25 * time.Minute {
		faults = append(faults, failRelay(domain, at, at+time.Second, history.Outage))
	}
	return faults
}

func judgeEvents(input events) *Summary {
	checker := New(fixedPlan{[]uint32{alice, bob, carol}}, Options{})
	for _, event := range input {
		checker.Add(event)
	}
	return checker.Finish()
}

// requireVerdict compares the sorted names of the violated promises and of the exemptions with expected.
func requireVerdict(t *testing.T, summary *Summary, expected string) {
	t.Helper()
	actual := slices.Concat(slices.Collect(maps.Keys(summary.Exemptions)), slices.Collect(maps.Keys(summary.SecondSets)))
	for _, promise := range summary.Promises.List() {
		if promise.Violations > 0 {
			actual = append(actual, promise.Name)
		}
	}
	if slices.Sort(actual); strings.Join(actual, " ") != expected {
		t.Errorf("the verdict is %q, expected %q; promises: %+v", actual, expected, summary.Promises)
	}
}

type testCase struct {
	name     string
	events   events
	expected string
}

func runCases(t *testing.T, common events, cases []testCase) {
	for _, current := range cases {
		t.Run(current.name, func(t *testing.T) {
			requireVerdict(t, judgeEvents(slices.Concat(common, current.events)), current.expected)
		})
	}
}
