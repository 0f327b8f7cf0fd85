package store

import "time"

const (
	// pacerBurst is the number of rounds that a Pacer lets pass after a quiet period.
	pacerBurst = 32
	// pacerMinMembers is the size of a round that shows concurrent callers.
	pacerMinMembers = 2
)

// Pacer limits the rate of rounds whose cost is mostly fixed, such as an fsync or
// an exchange with other nodes, so that more callers share each. It delays no round
// while the rate is low, nor one that follows a round with a single member: a
// sequential caller would gain nothing. See journal/large-relays.md.
//
// It is not safe for concurrent use.
type Pacer struct {
	// Interval is the time between the starts of paced rounds, and the longest delay.
	Interval time.Duration
	// drainedAt is when the leaky bucket is empty. Each round adds one Interval.
	drainedAt time.Time
	nextAt    time.Time
}

// RecordRound counts a round that began at start.
func (p *Pacer) RecordRound(start time.Time, memberCount int) {
	level := min(max(p.drainedAt.Sub(start), 0), 2*pacerBurst*p.Interval)
	p.drainedAt, p.nextAt = start.Add(level+p.Interval), start
	if level >= pacerBurst*p.Interval && memberCount >= pacerMinMembers {
		p.nextAt = start.Add(p.Interval)
	}
}

// GetNextStart returns the earliest start of the next round.
func (p *Pacer) GetNextStart() time.Time { return p.nextAt }
