// Package ratelimit keeps a token bucket per key, in bounded memory.
package ratelimit

import (
	"hash/maphash"
	"math"
	"sync"
	"time"

	"example.org/vostok/internal/clock"
)

// generationSize bounds a Limiter to twice as many buckets. A key that is not
// used while that many others are starts again with a full bucket.
const generationSize = 1 << 15

// Limiter is safe for concurrent use.
//
// It stores a seeded 64-bit hash of each key. A string key may be part of a large request, which it
// would keep in memory, and the garbage collector does not scan a map without pointers.
type Limiter[Key comparable] struct {
	clock     *clock.Clock
	period    time.Duration
	seed      maphash.Seed
	createdAt time.Time

	mutex             sync.Mutex
	amount            float64
	current, previous map[uint64]bucket
}

// bucket is full at its zero value.
type bucket struct {
	used float64
	// updatedAt counts from Limiter.createdAt.
	updatedAt time.Duration
}

// New returns a Limiter that allows each key amount at once, and amount per
// period in the long run.
func New[Key comparable](timeSource *clock.Clock, amount int, period time.Duration) *Limiter[Key] {
	return &Limiter[Key]{clock: timeSource, amount: float64(amount), period: period, seed: maphash.MakeSeed(), createdAt: timeSource.Now()}
}

// SetAmount replaces the amount of New. Each key keeps what it has used.
func (l *Limiter[Key]) SetAmount(amount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.amount = float64(amount)
}

// Allow takes cost tokens from the bucket of key, if it has them.
func (l *Limiter[Key]) Allow(key Key, cost int) bool { return l.Take(key, cost) == 0 }

// Take is like Allow. It returns 0 on success, and else the time until the bucket
// has cost tokens. A negative cost returns tokens.
func (l *Limiter[Key]) Take(key Key, cost int) (delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.getBucket(key)
	if delay = l.computeDelay(state, cost); delay == 0 {
		state.used += float64(cost)
	}
	l.putBucket(key, state)
	return delay
}

// Borrow takes cost tokens even if the bucket lacks them, and returns the time until
// that debt is paid. Callers that wait for so long are served in turn.
func (l *Limiter[Key]) Borrow(key Key, cost int) (delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.getBucket(key)
	state.used += float64(cost)
	l.putBucket(key, state)
	return time.Duration(max(state.used/l.amount-1, 0) * float64(l.period))
}

func (l *Limiter[Key]) putBucket(key Key, state bucket) {
	hash := maphash.Comparable(l.seed, key)
	if _, found := l.current[hash]; !found && (l.current == nil || len(l.current) >= generationSize) {
		l.previous, l.current = l.current, map[uint64]bucket{}
	}
	l.current[hash] = state
}

// GetDelay returns what Take would return, and takes nothing.
func (l *Limiter[Key]) GetDelay(key Key, cost int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.computeDelay(l.getBucket(key), cost)
}

func (l *Limiter[Key]) computeDelay(state bucket, cost int) time.Duration {
	missing := max(state.used+float64(cost)-l.amount, 0)
	if missing == 0 || cost <= 0 {
		return 0
	}
	return time.Duration(math.Ceil(min(missing/l.amount, 1) * float64(l.period)))
}

// getBucket returns the bucket of key, refilled to the present.
func (l *Limiter[Key]) getBucket(key Key) bucket {
	hash := maphash.Comparable(l.seed, key)
	state, found := l.current[hash]
	if !found {
		state = l.previous[hash]
	}
	now := l.clock.Now().Sub(l.createdAt)
	refill := l.amount * float64(max(now-state.updatedAt, 0)) / float64(l.period)
	return bucket{max(state.used-refill, 0), now}
}
