package ledger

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

const (
	first, second address.Address = "me@first.test", "me@second.test"
	old, moved    address.Address = "you@old.test", "you@moved.test"
)

var now = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

func newAttempt(to address.Address, outcome Outcome, age time.Duration) Attempt {
	attempt := NewAttempt(Attempt{}, to, first, "ticket", now.Add(-age))
	if attempt.Outcome = outcome; outcome == OutcomeDelayed || outcome == OutcomeRefused {
		attempt.Reason = "reason"
	}
	return attempt
}

func TestJudge(t *testing.T) {
	healthy := []Relay{{Address: first, IsCurrent: true}, {Address: second, IsCurrent: true}}
	firstFails := []Relay{{Address: first, IsCurrent: true, FailingSince: now}, {Address: second, IsCurrent: true}}
	describeOld := func(destinations ...Destination) Facts {
		return Facts{Relays: healthy, Destinations: map[string][]Destination{"old.test": destinations}}
	}
	dead := Destination{Via: first, DownSince: now.Add(-time.Hour), ConnectedAt: now.Add(-time.Hour), IsDead: true}
	closed := dead
	closed.ForwardedAllAt = dead.DownSince
	stayed, left := Recipient{Addresses: []address.Address{old}}, Recipient{Addresses: []address.Address{moved}, MovedAt: now.Add(-day)}
	leftLate := Recipient{Addresses: left.Addresses, MovedAt: now}
	delivered := newAttempt(old, OutcomeDelivered, 2*day)

	for name, test := range map[string]struct {
		recipient Recipient
		attempt   Attempt
		facts     Facts
		expected  Verdict
	}{
		"acceptance is no evidence":               {stayed, newAttempt(old, OutcomeSubmitted, day), Facts{Relays: healthy}, Verdict{State: StatePending}},
		"delay needs a lookup":                    {stayed, newAttempt(old, OutcomeDelayed, day), Facts{Relays: healthy}, Verdict{State: StatePending, NeedsLookup: true}},
		"delayed mail follows a move":             {left, newAttempt(old, OutcomeDelayed, 0), Facts{Relays: healthy}, Verdict{State: StatePending, SendTo: left.Addresses}},
		"move reopens nothing":                    {left, delivered, Facts{Relays: healthy}, Verdict{State: StateDelivered}},
		"short outage reopens nothing":            {left, delivered, describeOld(Destination{Via: first, DownSince: now}), Verdict{State: StateDelivered}},
		"death reopens":                           {left, delivered, describeOld(dead), Verdict{State: StatePending, SendTo: left.Addresses}},
		"death before a move":                     {stayed, delivered, describeOld(dead), Verdict{State: StatePending, NeedsLookup: true}},
		"death spares old mail":                   {left, newAttempt(old, OutcomeDelivered, 31*day), describeOld(dead), Verdict{State: StateDelivered}},
		"another relay reaches it":                {left, delivered, describeOld(dead, Destination{Via: second}), Verdict{State: StateDelivered}},
		"clean shutdown":                          {left, delivered, describeOld(closed), Verdict{State: StateDelivered}},
		"move after the shutdown":                 {leftLate, delivered, describeOld(closed), Verdict{State: StatePending, SendTo: left.Addresses}},
		"loss":                                    {stayed, newAttempt(old, OutcomeLost, 0), Facts{Relays: healthy}, Verdict{State: StatePending, SendTo: stayed.Addresses}},
		"own relay fails":                         {stayed, newAttempt(old, OutcomeSubmitted, 0), Facts{Relays: firstFails}, Verdict{State: StatePending, SendTo: stayed.Addresses}},
		"only own relay fails":                    {stayed, newAttempt(old, OutcomeSubmitted, 0), Facts{Relays: firstFails[:1]}, Verdict{State: StatePending}},
		"own relay is cut off":                    {stayed, newAttempt(old, OutcomeDelayed, 0), describeOld(dead, Destination{Via: second}), Verdict{State: StatePending, SendTo: stayed.Addresses, Via: second, NeedsLookup: true}},
		"refusal waits":                           {stayed, newAttempt(old, OutcomeRefused, time.Minute), Facts{Relays: healthy}, Verdict{State: StateRefused, NeedsLookup: true, ReviewAt: now.Add(4 * time.Minute)}},
		"refusal is repeated":                     {stayed, newAttempt(old, OutcomeRefused, time.Hour), Facts{Relays: healthy}, Verdict{State: StateRefused, NeedsLookup: true, SendTo: stayed.Addresses}},
		"size refusal is not repeated":            {stayed, Attempt{To: old, Outcome: OutcomeRefused, Reason: "552 5.3.4 too large"}, Facts{Relays: healthy}, Verdict{State: StateRefused, NeedsLookup: true}},
		"sibling's old message is not sent again": {stayed, NewAttempt(Attempt{}, old, "me@gone.test", "", now.Add(-31*day)), Facts{Relays: healthy}, Verdict{State: StateDelivered}},
		"clock was set back":                      {stayed, newAttempt(old, OutcomeRefused, -365*day), Facts{Relays: healthy}, Verdict{State: StateRefused, NeedsLookup: true, SendTo: stayed.Addresses}},
		"excluded recipient":                      {Recipient{IsExcluded: true, Addresses: left.Addresses}, delivered, describeOld(dead), Verdict{State: StateCancelled}},
		"key that has not arrived waits":          {Recipient{Key: KeyMissing}, Attempt{}, Facts{Relays: healthy}, Verdict{State: StatePending}},
	} {
		verdict := Judge(test.recipient, []Attempt{test.attempt}, test.facts, now)
		if expected := test.expected; verdict.State != expected.State || !slices.Equal(verdict.SendTo, expected.SendTo) || verdict.Via != expected.Via ||
			verdict.NeedsLookup != expected.NeedsLookup || !verdict.ReviewAt.Equal(expected.ReviewAt) {
			t.Errorf("%s: verdict is %+v, expected %+v", name, verdict, expected)
		}
	}
}

// Whatever the facts, carrying out a verdict ends its requests, so no loop can spin.
func TestCarryingOutAVerdictEndsItsRequests(t *testing.T) {
	outcomes := []Outcome{OutcomeSubmitted, OutcomeDelayed, OutcomeDelivered, OutcomeAssumed, OutcomeRefused, OutcomeLost}
	rapid.Check(t, func(t *rapid.T) {
		drawTime := func(label string) time.Time {
			return rapid.SampledFrom([]time.Time{{}, now.Add(-time.Hour)}).Draw(t, label)
		}
		facts := Facts{Destinations: make(map[string][]Destination)}
		attempts := make(map[address.Address]Attempt)
		for _, via := range []address.Address{first, second} {
			facts.Relays = append(facts.Relays, Relay{Address: via, IsCurrent: true, FailingSince: drawTime("failing since")})
			for _, to := range []address.Address{old, moved} {
				downSince := drawTime("down since")
				facts.Destinations[to.Domain()] = append(facts.Destinations[to.Domain()], Destination{Via: via, DownSince: downSince, IsDead: !downSince.IsZero()})
				if rapid.Bool().Draw(t, "was attempted") {
					attempts[to] = newAttempt(to, rapid.SampledFrom(outcomes).Draw(t, "outcome"), day)
				}
			}
		}
		recipient := Recipient{Addresses: []address.Address{old, moved}}
		for round := 0; ; round++ {
			verdict := Judge(recipient, slices.Collect(maps.Values(attempts)), facts, now)
			if len(verdict.SendTo) == 0 {
				return
			}
			if round == 2 {
				t.Fatalf("the third verdict still sends to %v", verdict.SendTo)
			}
			for _, to := range verdict.SendTo {
				attempt := NewAttempt(attempts[to], to, rapid.SampledFrom([]address.Address{first, second}).Draw(t, "via"), "ticket", now)
				if rapid.Bool().Draw(t, "is refused") {
					attempt.SetOutcome(OutcomeRefused, "reason", now)
				}
				attempts[to] = attempt
			}
		}
	})
}

func TestOutageContinuesAcrossARestartOfTheOwnRelay(t *testing.T) {
	var destination Destination
	destination.Apply(api.Destination{DownFor: new(api.Duration(6 * time.Minute))}, now)
	destination.Apply(api.Destination{}, now.Add(time.Minute))
	if destination.IsDead {
		t.Error("the destination is dead after 7 minutes, expected 10")
	}
	if destination.Apply(api.Destination{DownFor: new(api.Duration(time.Second))}, now.Add(5*time.Minute)); !destination.IsDead {
		t.Error("the destination is not dead after 11 minutes")
	}
}

func TestLookupsStartAtOnceAndMeetTheDeadlineFor30Days(t *testing.T) {
	lookups, causes := Lookups{}, map[cert.Fingerprint]int64{"A": 1}
	for current := now; current.Sub(now) < 29*day; {
		if due, _ := lookups.Plan(causes, false, current); len(due) != 1 {
			t.Fatalf("no lookup is due after %v", current.Sub(now))
		}
		lookups.Record("A", 1, current)
		due, next := lookups.Plan(causes, false, current)
		if len(due) > 0 || next.Sub(current) > 15*time.Minute {
			t.Fatalf("after %v, %v are due and the next lookup is in %v; expected none, and at most 15m", current.Sub(now), due, next.Sub(current))
		}
		current = next
	}
	last := lookups["A"].LastAt
	if due, _ := lookups.Plan(map[cert.Fingerprint]int64{"A": 2}, false, last); len(due) != 1 {
		t.Error("a new failure is not looked up at once")
	}
}

func FuzzParseInventory(f *testing.F) {
	f.Add(NewInventory([]Item{NewItem("a"), NewItem("b")}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		inventory, err := ParseInventory(encoded)
		if err != nil {
			return
		}
		if parsed, err := ParseInventory(inventory.Encode()); err != nil || !slices.Equal(parsed, inventory) || !parsed.Includes(inventory) {
			t.Errorf("a second parse gives %v and %v, expected %v", parsed, err, inventory)
		}
	})
}
