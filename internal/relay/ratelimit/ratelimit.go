// Package ratelimit keeps a token bucket per key, in bounded memory.
package ratelimit

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/vostok/internal/clock"
)

// generationSize bounds a Limiter to twice as many buckets. A key that is not
// used while that many others are starts again with a full bucket.
const generationSize = 1 << 15

// Limiter is safe for concurrent use.
type Limiter[Key comparable] struct {
	clock *clock.Clock
	burst int
	limit rate.Limit

	mutex             sync.Mutex
	current, previous map[Key]*rate.Limiter
}

// New returns a Limiter that allows each key amount at once, and amount per
// period in the long run.
func New[Key comparable](timeSource *clock.Clock, amount int, period time.Duration) *Limiter[Key] {
	return &Limiter[Key]{clock: timeSource, burst: amount, limit: rate.Limit(float64(amount) / period.Seconds())}
}

// Allow takes cost tokens from the bucket of key, if it has them.
func (l *Limiter[Key]) Allow(key Key, cost int) bool {
	return cost == 0 || l.getBucket(key, true).AllowN(l.clock.Now(), cost)
}

// IsExhausted reports whether the bucket of key has less than one token.
func (l *Limiter[Key]) IsExhausted(key Key) bool {
	bucket := l.getBucket(key, false)
	return bucket != nil && bucket.TokensAt(l.clock.Now()) < 1
}

func (l *Limiter[Key]) getBucket(key Key, create bool) *rate.Limiter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if bucket := l.current[key]; bucket != nil {
		return bucket
	}
	bucket := l.previous[key]
	if bucket == nil && !create {
		return nil
	}
	if bucket == nil {
		bucket = rate.NewLimiter(l.limit, l.burst)
	}
	if l.current == nil || len(l.current) >= generationSize {
		l.previous, l.current = l.current, map[Key]*rate.Limiter{}
	}
	l.current[key] = bucket
	return bucket
}
