package move_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/simtest"
)

// The sibling takes the drain for overdue, and reaches the former relay before the mover does.
func TestSiblingWithAFastClockRetiresNoAddress(t *testing.T) {
	const schedule = network + "user alice old devices=2\ncontacts alice bob\n0s wrong_clock alice.1 8760h for=20m\n" +
		"1m partition alice.0 from=old for=3m\n1m partition new from=old for=3m\n1m10s move alice.0 new"
	simtest.RunText(t, schedule, simtest.Options{Script: func(w *simtest.World) {
		time.Sleep(time.Hour)
		for _, device := range []string{"alice.0", "alice.1"} {
			if drains := getStatus(t, w, device).Drains; len(drains) != 1 || !drains[0].Forwarding {
				t.Errorf("%s has the drains %+v, expected one that forwards", device, drains)
			}
		}
	}})
}
