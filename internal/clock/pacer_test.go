package clock

import (
	"testing"
	"time"
)

func TestPacerGathersCallsIntoSlots(t *testing.T) {
	c := System()
	pacer := NewPacer(c, time.Hour)
	first := pacer.ReserveSlot()
	if first.After(c.Now()) || !pacer.ReserveSlot().Equal(first) {
		t.Errorf("the first slot is at %v, expected it to be open now", first)
	}
	for range 2 {
		c.Jump(20 * time.Minute)
		if distance := pacer.ReserveSlot().Sub(first); distance != time.Hour {
			t.Errorf("the second slot is %v after the first, expected 1h", distance)
		}
	}
	for _, step := range []time.Duration{3 * time.Hour, -3 * time.Hour} {
		c.Jump(step)
		if delay := pacer.ReserveDelay(); delay != 0 {
			t.Errorf("delay is %v after a step of %v, expected 0", delay, step)
		}
	}
}
