package announce

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/timing"
)

func TestOutageMeasuredAcrossClockStepReplacesNoRecordRelay(t *testing.T) {
	const year = 365 * 24 * time.Hour
	start := time.Unix(1_800_000_000, 0)
	for correction, expected := range map[time.Duration][]string{
		-year:           nil,
		year:            nil,
		5 * time.Minute: {"b.test", "c.test", "d.test"},
	} {
		state, err := account.New([]api.Credentials{{Address: "user@own.test", Password: "password"}}, []string{"a.test", "b.test", "c.test"}, start)
		if err != nil {
			t.Fatal(err)
		}
		a := &Account{State: state}
		for _, at := range []time.Time{start, start.Add(year)} {
			ApplyLocatorWrite(a, "a.test", state.Version(), errors.New("connection refused"), at)
		}
		a.Progress.SetClockOffset(correction)
		if actual := SelectRecordRelays(a, Candidates{Suggested: []string{"d.test"}}, false); !slices.Equal(actual, expected) {
			t.Errorf("after a correction by %v the record relays become %q, expected %q", correction, actual, expected)
		}
	}
}

func TestRecordRelaysOfAnIsolatedRelayGetLaterLocators(t *testing.T) {
	start, original := time.Unix(1_800_000_000, 0), []string{"a.test", "b.test", "c.test"}
	state, err := account.New([]api.Credentials{{Address: "user@own.test", Password: "password"}}, original, start)
	if err != nil {
		t.Fatal(err)
	}
	a, now := &Account{State: state}, start.Add(recordRelayCheck)
	for _, at := range []time.Time{start, now} {
		for _, host := range original {
			ApplyLocatorWrite(a, host, state.Version(), errors.New("own.test reaches no other relay"), at)
		}
	}
	if err := state.ReplaceRecordRelays("replacement", account.NewTimestamp(now), []string{"own.test"}); err != nil {
		t.Fatal(err)
	}
	hosts, _ := PlanLocatorWrites(a, Timers{}, true, now)
	if !slices.Contains(hosts, original[0]) {
		t.Errorf("the locator goes to %q, but contacts know only %q", hosts, original)
	}
}

func TestNewListHasItsOwnBackoff(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	state, err := account.New([]api.Credentials{{Address: "user@own.test", Password: "password"}}, []string{"a.test"}, start)
	if err != nil {
		t.Fatal(err)
	}
	a, now := &Account{State: state}, start.Add(24*time.Hour)
	for at := start; !at.After(now); at = at.Add(time.Hour) {
		ApplyLocatorWrite(a, "a.test", state.Version(), errors.New("connection refused"), at)
	}
	added := []api.Credentials{{Address: "user@new.test", Password: "password"}}
	if err := state.AddChange(account.Change{ID: "move", Time: account.NewTimestamp(now), Added: added}); err != nil {
		t.Fatal(err)
	}
	hosts, next := PlanLocatorWrites(a, Timers{}, false, now.Add(30*time.Minute))
	if !slices.Contains(hosts, "a.test") {
		t.Errorf("the new list is due after %v, expected within 30m", next.Sub(now))
	}
	ApplyLocatorWrite(a, "a.test", state.Version(), errors.New("connection refused"), now)
	if hosts, next = PlanLocatorWrites(a, Timers{}, false, now); len(hosts) > 0 || next.Sub(now) > maxRetryDelay {
		t.Errorf("after its first failure it goes to %q and is due after %v, expected a backoff of at most %v", hosts, next.Sub(now), maxRetryDelay)
	}
}

func TestLocatorRetryIsBoundedWhileAContactMayNeedTheRecordRelay(t *testing.T) {
	start, original := time.Unix(1_800_000_000, 0), []string{"a.test", "b.test", "c.test"}
	for name, test := range map[string]struct {
		failing, replacements []string
		isBoundedAfterAWeek   bool
	}{
		"one fails":                 {original[:1], nil, false},
		"one fails and is replaced": {original[:1], []string{"b.test", "c.test", "d.test"}, false},
		"two fail":                  {original[:2], nil, true},
		"all fail":                  {original, nil, true},
		"all fail and are replaced": {original, []string{"d.test", "e.test", "f.test"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			state, err := account.New([]api.Credentials{{Address: "user@own.test", Password: "password"}}, original, start)
			if err == nil && test.replacements != nil {
				err = state.ReplaceRecordRelays("replacement", account.NewTimestamp(start), test.replacements)
			}
			if err != nil {
				t.Fatal(err)
			}
			a := &Account{State: state}
			for outage := time.Duration(0); outage <= 2*recordRelayCheck; outage += time.Hour {
				now := start.Add(outage)
				for _, host := range state.ListLocatorHosts() {
					var failure error
					if slices.Contains(test.failing, host) {
						failure = errors.New("connection refused")
					}
					ApplyLocatorWrite(a, host, state.Version(), failure, now)
				}
				hosts, _ := PlanLocatorWrites(a, Timers{}, false, now.Add(timing.MaxLocatorRetryDelay))
				if isDue, expected := slices.Contains(hosts, "a.test"), outage < recordRelayCheck || test.isBoundedAfterAWeek; isDue != expected {
					t.Fatalf("after an outage of %v, the retry within %v is %t, expected %t", outage, timing.MaxLocatorRetryDelay, isDue, expected)
				}
			}
		})
	}
}
