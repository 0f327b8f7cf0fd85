package clock

import (
	"math/rand/v2"
	"time"
)

// Backoff is an exponential retry schedule with jitter.
type Backoff struct {
	// Initial is the upper bound of the first delay.
	Initial time.Duration
	// Max is the upper bound of every delay.
	Max time.Duration
}

// Delay returns the wait before retry number attempt, counted from 0: a random
// duration between half of the attempt's upper bound and that bound.
func (b Backoff) Delay(attempt int) time.Duration {
	bound := b.ComputeBound(attempt)
	return bound - rand.N(bound/2+1)
}

// ComputeBound returns the upper bound of Delay, for a schedule without jitter.
func (b Backoff) ComputeBound(attempt int) time.Duration {
	bound := b.Initial
	for ; attempt > 0 && 0 < bound && bound < b.Max; attempt-- {
		bound *= 2
	}
	return min(bound, b.Max)
}
