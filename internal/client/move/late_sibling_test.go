package move_test

import (
	"testing"

	"example.org/vostok/internal/simtest"
)

// Dave becomes a contact by writing to the removed address, and alice.0 updates him.
func TestSiblingThatReturnsAfterTheDrainRepeatsNoSendersUpdate(t *testing.T) {
	const schedule = twoDevices + "user dave second offline\nknows dave alice\n0s move alice.0 new\n2h sync alice.0\n150m sync alice.1\n" +
		"3h send dave alice stay=0s\n4h online alice.0 for=90m\n6h jump 31d\n+1h sync alice.1"
	runStrictly(t, schedule, simtest.Options{})
}
