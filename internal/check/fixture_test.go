package check

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// The users of the fixture. The mover has two devices and makes one burst of two
// changes; the online contact has two devices; the offline contact has none.
const (
	moverUser = iota
	onlineUser
	offlineUser
	blockedUser
)

const (
	initialVersion, initialList = 100, 0xA
	firstVersion, firstList     = 101, 0xB
	finalVersion, finalList     = 102, 0xC

	firstChangeTime = time.Minute
	lastChangeTime  = 5 * time.Minute
	releaseTime     = lastChangeTime + defaultHold
	chatMessage     = 77
)

type failer interface {
	Helper()
	Fatal(arguments ...any)
}

// testPlan spreads users over hosts by their index.
type testPlan struct {
	hostIndex, hostCount uint32
	eligible             []uint32
	unreachable          []uint32
}

func (p testPlan) IsLocal(user uint32) bool { return user%p.hostCount == p.hostIndex }
func (p testPlan) ListEligible(user uint32) []uint32 {
	if user != moverUser {
		return nil
	}
	return p.eligible
}
func (p testPlan) IsEligible(_, contact uint32) bool {
	_, found := slices.BinarySearch(p.eligible, contact)
	return found
}
func (p testPlan) HasContact(_, _ uint32) bool  { return true }
func (p testPlan) IsReachable(user uint32) bool { return !slices.Contains(p.unreachable, user) }

func (p testPlan) FindProcess(user, _ uint32) uint32 { return user }

// ListRelays gives each user a relay of their own.
func (p testPlan) ListRelays(user uint32) []string { return []string{fmt.Sprint("relay", user)} }

// ListActivity makes the contact with the lowest index the freshest.
func (p testPlan) ListActivity(uint32) (activity []Activity) {
	for _, contact := range p.eligible {
		activity = append(activity, Activity{Address: fmt.Sprint(contact), Contact: contact, Age: time.Duration(contact)})
	}
	return activity
}

func (p testPlan) ListChangeTimes(user uint32) []time.Duration {
	if user != moverUser {
		return nil
	}
	return []time.Duration{firstChangeTime, lastChangeTime}
}

// fixture is a history that keeps all promises, until a test edits it.
type fixture struct {
	plan   testPlan
	events []history.Event
}

func makeUpdate(user uint32) history.Event {
	return history.Event{
		Kind: history.UpdateFetched, At: time.Hour, User: user, Peer: moverUser, Version: finalVersion, List: finalList,
		Message: 9, Mailbox: 1, UID: 1, Count: 1, Size: 2000, Reference: releaseTime + time.Second, Flags: history.Decrypted,
	}
}

func newFixture() *fixture {
	f := &fixture{plan: testPlan{eligible: []uint32{onlineUser, offlineUser}}}
	f.add(
		history.Event{Kind: history.ChangeRequested, At: firstChangeTime, Version: initialVersion, List: initialList},
		history.Event{Kind: history.ChangeSaved, At: firstChangeTime, Version: firstVersion, List: firstList},
		history.Event{Kind: history.AnnouncementUploaded, At: firstChangeTime, Message: 1, Version: firstVersion, Count: 1, Reference: firstChangeTime + defaultHold},
		history.Event{Kind: history.ChangeRequested, At: lastChangeTime, Version: firstVersion, List: firstList},
		history.Event{Kind: history.ChangeSaved, At: lastChangeTime, Version: finalVersion, List: finalList},
		history.Event{Kind: history.AnnouncementUploaded, At: lastChangeTime, Message: 1, Version: finalVersion, Count: 1, Reference: releaseTime},
		history.Event{Kind: history.ChatSent, At: 2 * time.Minute, User: onlineUser, Peer: moverUser, Message: chatMessage},
		makeUpdate(offlineUser),
	)
	for device := range uint32(2) {
		fetched := makeUpdate(onlineUser)
		fetched.Device = device
		f.add(
			history.Event{Kind: history.DeviceOnline, Device: device},
			history.Event{Kind: history.ChatStored, At: 2*time.Minute + time.Second, Device: device, Peer: onlineUser, Message: chatMessage, Reference: 2 * time.Minute},
			history.Event{Kind: history.ChatAudited, Device: device, Peer: onlineUser, Message: chatMessage},
			history.Event{Kind: history.AccountAudited, Device: device, Version: finalVersion, List: finalList},

			history.Event{Kind: history.DeviceOnline, User: onlineUser, Device: device},
			fetched,
			history.Event{Kind: history.ContactUpdated, At: releaseTime + 2*time.Second, User: onlineUser, Device: device, Version: finalVersion, List: finalList},
			history.Event{Kind: history.ContactAudited, User: onlineUser, Device: device, Version: finalVersion, List: finalList},
			history.Event{Kind: history.AccountAudited, User: onlineUser, Device: device, Version: initialVersion, List: 1},
		)
	}
	return f
}

func (f *fixture) add(events ...history.Event) { f.events = append(f.events, events...) }

// find returns the last event of a kind and a user.
func (f *fixture) find(kind history.Kind, user uint32) *history.Event {
	for index, event := range slices.Backward(f.events) {
		if event.Kind == kind && event.User == user {
			return &f.events[index]
		}
	}
	return nil
}

// removeLast disables the last event of a kind and a user.
func (f *fixture) removeLast(kind history.Kind, user uint32) { f.find(kind, user).Kind = 0 }

func (f *fixture) removeAll(kinds ...history.Kind) {
	f.events = slices.DeleteFunc(f.events, func(event history.Event) bool { return slices.Contains(kinds, event.Kind) })
}

// checkHost returns the summary of one host, after a round trip through JSON.
func (f *fixture) checkHost(t failer, hostIndex, hostCount uint32) (summary *Summary) {
	t.Helper()
	plan := f.plan
	plan.hostIndex, plan.hostCount = hostIndex, hostCount
	checker := New(plan, Options{})
	for _, event := range f.events {
		if plan.IsLocal(event.User) || event.Kind == history.FaultFired {
			checker.Add(event)
		}
	}
	encoded, err := json.Marshal(checker.Finish())
	if err == nil {
		err = json.Unmarshal(encoded, &summary)
	}
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

func (f *fixture) checkHosts(t failer, hostCount uint32) *Summary {
	t.Helper()
	total := NewSummary()
	for hostIndex := range hostCount {
		total.Merge(f.checkHost(t, hostIndex, hostCount))
	}
	total.Settle()
	return total
}
