package move_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/simtest"
)

// Dave becomes a contact by writing to the removed address, and alice.0 updates him.
func TestSiblingThatReturnsAfterTheDrainRepeatsNoSendersUpdate(t *testing.T) {
	const schedule = twoDevices + "user dave second offline\nknows dave alice\n0s move alice.0 new\n2h sync alice.0\n150m sync alice.1\n" +
		"3h send dave alice stay=0s\n4h online alice.0 for=90m\n6h jump 31d\n+1h sync alice.1"
	runStrictly(t, schedule, simtest.Options{})
}

// alice.1 has been off since before the move, so it takes the removed address for a current one.
func TestSiblingThatLearnsOfAMoveAfterTheDrainUpdatesItsContacts(t *testing.T) {
	const users = twoDevices + "user dave second offline\nknows dave alice\n"
	for name, test := range map[string]struct{ steps, expectedDomain, unreachedContact string }{
		"sender to the removed address":  {"1m move alice.0 new\n2h sync alice.0\n3h send dave alice stay=0s", "new", ""},
		"contact of the sibling alone":   {"0s import alice.1 dave stay=0s\n1m move alice.0 new\n2h sync alice.0", "new", "dave"},
		"sender after a retired locator": {"1m move alice.0 new retire_locator\n2h sync alice.0\n3h send dave alice stay=0s", "old", "dave"},
	} {
		t.Run(name, func(t *testing.T) {
			// The checker knows neither that an import stayed on one device, nor that a sender is left out.
			result := runScriptExemptingReach(t, users+test.steps, test.unreachedContact, func(w *simtest.World) {
				time.Sleep(4 * time.Hour)
				runSteps(t, w, "jump 32d", "sync alice.1", "sync alice.1")
				time.Sleep(20 * time.Minute)
				runSteps(t, w, "sync dave")
				requireContactDomain(t, w, "dave", test.expectedDomain)
			})
			if result.Summary != nil && result.Summary.Counters[check.CounterRepeatedCopies] > 0 {
				t.Error("a contact got the update twice")
			}
		})
	}
}
