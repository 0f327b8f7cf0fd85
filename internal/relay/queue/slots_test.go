package queue

import (
	"fmt"
	"testing"
	"time"

	"example.org/vostok/internal/clock"
)

func TestBusySendersShareTheSlotOfADestination(t *testing.T) {
	const interval = time.Hour
	c := clock.System()
	first, second, receiver := NewSlots(c, "first.test", interval), NewSlots(c, "second.test", interval), NewSlots(c, "remote.test", interval)
	for _, slots := range []*Slots{first, second, receiver} {
		if slots.ReserveCommitDelay() != 0 || reserveSendTime(slots, "remote.test").After(c.Now()) {
			t.Error("a quiet relay waits")
		}
	}
	c.Jump(interval / 2)
	receiver.ReserveCommitDelay()
	slot, otherSlot := reserveSendTime(first, "remote.test"), reserveSendTime(second, "remote.test")
	if slot.UnixNano()%int64(interval) != otherSlot.UnixNano()%int64(interval) || slot.Sub(c.Now()) > interval {
		t.Errorf("the slots are at %v and %v, expected the same phase within an interval", slot, otherSlot)
	}
	phases := map[int64]bool{}
	for index := range 20 * phaseCount {
		phases[reserveSendTime(first, fmt.Sprintf("relay%d.test", index)).UnixNano()%int64(interval)] = true
	}
	if len(phases) != phaseCount {
		t.Errorf("the destinations have %d phases, expected %d", len(phases), phaseCount)
	}
	if delay := receiver.reserveDelay(slot, "remote.test", interval/commitsPerInterval); delay != interval/commitsPerInterval {
		t.Errorf("an update that arrives in its slot waits %v, expected %v", delay, interval/commitsPerInterval)
	}
	for _, step := range []time.Duration{3 * interval, -3 * interval} {
		if c.Jump(step); first.ReserveCommitDelay() != 0 {
			t.Errorf("a relay waits after a step of %v", step)
		}
	}
}

func reserveSendTime(slots *Slots, domain string) time.Time {
	now := slots.clock.Now()
	return now.Add(slots.reserveDelay(now, domain, slots.interval))
}
