package timeline

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.org/vostok/internal/sim/history"
)

func buildTimeline(t *testing.T, events []history.Event) *Timeline {
	t.Helper()
	directory := t.TempDir()
	writer, err := history.Create(directory)
	if err != nil {
		t.Fatal(err)
	}
	writer.Append(events...)
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	course := New(time.Minute)
	periods := Periods{IsOnline: func(user int) bool { return user != 0 }, QuietEnd: time.Second, PeakStart: 2 * time.Second, PeakEnd: 3 * time.Second}
	if err := course.AddHistory(directory, periods); err != nil {
		t.Fatal(err)
	}
	return course
}

func TestHistoryBecomesSeries(t *testing.T) {
	const second = time.Second
	course := buildTimeline(t, []history.Event{
		{Kind: history.UpdateFetched, User: 1, Peer: 9, At: 50 * second, Reference: 2 * second},
		{Kind: history.UpdateFetched, User: 1, Peer: 9, At: 50 * second, Reference: second},
		{Kind: history.UpdateFetched, User: 2, Peer: 9, At: 2 * second},
		{Kind: history.UpdateFetched, User: 3, Peer: 9, At: 2 * second, Flags: history.Injected},
		{Kind: history.ChatStored, User: 1, At: second / 2, Reference: second / 4},
		{Kind: history.ChatStored, User: 1, At: 3 * second, Reference: 2 * second},
		{Kind: history.ChatStored, User: 2, At: 5 * second, Reference: 2 * second},
		{Kind: history.ChatStored, User: 0, At: 50 * second, Reference: 2 * second},
		{Kind: history.FaultFired, Reference: second, At: 4 * second, Text: "relay_kill", Flags: history.Effective},
	})
	actual := []any{
		course.ContactsReached, course.ChatCount, course.ChatTotalMilliseconds, course.ChatMaxMilliseconds,
		course.QuietChat.Count(), course.PeakChat.Count(), course.Faults,
	}
	expected := []any{Series{0, 1, 1}, Series{1, 0, 2}, Series{250, 0, 4000}, Series{250, 0, 3000}, int64(1), int64(2), []Fault{{Key: "relay_kill", Kind: "relay_kill", StartSeconds: 1, EndSeconds: 4}}}
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("timeline has %v, expected %v", actual, expected)
	}
}

func TestMergedHostsEqualOneHost(t *testing.T) {
	rapid.Check(t, func(generator *rapid.T) {
		var all []history.Event
		var perHost [2][]history.Event
		for range rapid.IntRange(0, 30).Draw(generator, "eventCount") {
			event := history.Event{
				Kind: rapid.SampledFrom([]history.Kind{history.UpdateFetched, history.ChatStored}).Draw(generator, "kind"),
				User: rapid.Uint32Range(0, 5).Draw(generator, "user"), Peer: rapid.Uint32Range(0, 2).Draw(generator, "peer"),
				At: time.Duration(rapid.IntRange(0, 500).Draw(generator, "at")) * time.Second, Reference: time.Duration(rapid.IntRange(-1, 5).Draw(generator, "reference")) * time.Second,
			}
			all, perHost[event.User%2] = append(all, event), append(perHost[event.User%2], event)
		}
		var merged Timeline
		merged.Merge(buildTimeline(t, perHost[0]))
		merged.Merge(buildTimeline(t, perHost[1]))
		if expected := buildTimeline(t, all); !reflect.DeepEqual(&merged, expected) {
			generator.Fatalf("merged %+v, expected %+v", merged, *expected)
		}
	})
}

func TestClientFaultsOfManyHostsLeaveRoomForLaterFaults(t *testing.T) {
	var merged Timeline
	later := Fault{Key: "faults.1", Kind: "relay_kill", Target: "relay1.test", StartSeconds: 900, EndSeconds: 920}
	merged.Merge(&Timeline{Faults: []Fault{later}})
	for host := range 2 * maxFaultCount {
		lag := float64(host) / 128
		merged.Merge(&Timeline{Faults: []Fault{{Key: "faults.0", Kind: "client_kill", Target: "client process 1", StartSeconds: 240 + lag, EndSeconds: 250 + lag}}})
	}
	if len(merged.Faults) != 2 || merged.Faults[0].StartSeconds != 240 || merged.Faults[0].EndSeconds < 253 || merged.Faults[1] != later {
		t.Fatalf("the faults are %+v, expected the union of the client kills, and %+v", merged.Faults, later)
	}
}

func TestBusiestRelaysAreKept(t *testing.T) {
	var course Timeline
	for peak := range int64(2 * MaxRelayCount) {
		course.AddRelays(Relay{Name: fmt.Sprint(peak), Millicores: Series{0, 500 * peak, 1}})
	}
	if len(course.Relays) != MaxRelayCount || course.GetPeakRelayCores() != 4.5 {
		t.Fatalf("relays are %v with a peak of %v cores, expected %d with 4.5", course.Relays, course.GetPeakRelayCores(), MaxRelayCount)
	}
}

func TestSustainedRateIgnoresIdleTimeAndTails(t *testing.T) {
	course := Timeline{IntervalSeconds: 10, ContactsReached: Series{0, 10, 0, 0, 1000, 1000, 1000, 0, 0, 10}}
	if rate := course.ComputeSustainedRate(); rate != 100 {
		t.Fatalf("sustained rate is %v, expected 100", rate)
	}
}

func TestCalendarJumpTakesNoInterval(t *testing.T) {
	const length = 240 * time.Hour
	course := New(length+2*time.Minute, Jump{time.Minute, length})
	if index := course.FindIndex(length + 90*time.Second); course.IntervalSeconds != 1 || index != 90 {
		t.Fatalf("30 s after the jump is in interval %d of %d s, expected interval 90 of 1 s", index, course.IntervalSeconds)
	}
}
