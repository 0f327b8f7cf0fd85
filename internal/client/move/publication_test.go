package move_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/simtest"
)

// Alice saves a removal while she is offline, and publishes it 32 days later.
func TestPeriodsOfAChangeCountFromItsPublication(t *testing.T) {
	const users = twoDevices + "user dave second offline\nknows dave alice\n"
	for name, steps := range map[string][]string{
		"imported contact":                {"import alice.0 dave"},
		"contact imported on the sibling": {"sync alice.1", "import alice.1 dave"},
	} {
		t.Run(name, func(t *testing.T) {
			result := runScriptWithoutVerdict(t, users, func(w *simtest.World) {
				runSteps(t, w, "add alice.0 new")
				time.Sleep(time.Hour)
				runSteps(t, w, "sync alice.1", "partition alice.0 for=10m", "remove alice.0 old stay=0s", "jump 32d")
				for range 2 {
					time.Sleep(2 * time.Hour)
					runSteps(t, w, "sync alice.0")
				}
				runSteps(t, w, steps...)
				runSteps(t, w, "sync alice.0", "sync alice.1")
				time.Sleep(20 * time.Minute)
				runSteps(t, w, "sync dave")
				requireContactDomain(t, w, "dave", "new")
			})
			if result.Summary != nil && result.Summary.Counters[check.CounterRepeatedCopies] > 0 {
				t.Error("a contact got the update twice")
			}
		})
	}
}
