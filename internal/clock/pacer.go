package clock

import (
	"sync"
	"time"
)

// Pacer gathers work into slots that are at least an interval apart, so that
// the work of one slot can share a fixed cost. After a quiet interval the next
// slot is immediate. It is safe for concurrent use.
type Pacer struct {
	clock    *Clock
	interval time.Duration

	mutex sync.Mutex
	slot  time.Time
}

// slotDivisor sets how long a slot stays open, as a share of the interval. One
// event can cause many calls, and they belong in the same slot.
const slotDivisor = 50

// NewPacer returns a Pacer on c. With an interval of 0 nothing waits.
func NewPacer(c *Clock, interval time.Duration) *Pacer {
	return &Pacer{clock: c, interval: interval}
}

// ReserveSlot returns the start of the open or the next slot, which is at most
// one interval away.
func (p *Pacer) ReserveSlot() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.clock.Now()
	switch age := now.Sub(p.slot); {
	case age >= p.interval || age < -p.interval: // The clock may have stepped back.
		p.slot = now
	case age > p.interval/slotDivisor:
		p.slot = p.slot.Add(p.interval)
	}
	return p.slot
}

// ReserveDelay returns the real time until ReserveSlot.
func (p *Pacer) ReserveDelay() time.Duration {
	return p.clock.ToRealDuration(max(0, p.ReserveSlot().Sub(p.clock.Now())))
}
