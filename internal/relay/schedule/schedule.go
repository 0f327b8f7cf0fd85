// Package schedule keeps durable timers in one table of the store.
//
// A timer is added in the transaction that needs it and is removed in the
// transaction of its handler, so it takes effect exactly once across crashes.
// Timers cannot be cancelled: a handler reads the current state and does
// nothing if its timer is obsolete. Memory use does not depend on the number of
// timers.
package schedule

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/store"
)

const (
	// defaultBatchSize bounds the handlers that wait for the store at one time. They
	// share an fsync, and other writers wait behind at most this many.
	defaultBatchSize = 16
	// retryDelay separates the attempts of a handler that fails.
	retryDelay = 10 * time.Second
)

// Handler runs in the transaction that removes a due timer. If it returns an
// error, the transaction has no effect and the timer fires again later.
type Handler func(tx *store.Tx, reference []byte) error

// Prefetch reads what the Handler will read for reference, so that the store's
// goroutine finds it in the caches.
type Prefetch func(ctx context.Context, reference []byte)

// Schedule is a set of timers with one handler. It is safe for concurrent use.
type Schedule struct {
	store     *store.Store
	clock     *clock.Clock
	logger    *slog.Logger
	table     store.Table
	handler   Handler
	prefetch  Prefetch
	batchSize int
	wake      chan struct{}

	mutex sync.Mutex
	// earliest is a lower bound of the timers that Run has not loaded, or zero
	// if there are none. Scans start there, after the deleted rows.
	earliest time.Time
}

// New returns the schedule that is stored in table.
func New(database *store.Store, timeSource *clock.Clock, logger *slog.Logger, table store.Table, handler Handler) *Schedule {
	return &Schedule{
		store:     database,
		clock:     timeSource,
		logger:    logger,
		table:     table,
		handler:   handler,
		batchSize: defaultBatchSize,
		wake:      make(chan struct{}, 1),
		earliest:  time.Unix(0, 0),
	}
}

// SetPrefetch makes prefetch run before each handler. Call it before Run.
func (s *Schedule) SetPrefetch(prefetch Prefetch) { s.prefetch = prefetch }

// SetBatchSize lets size handlers share a commit. Call it before Run.
func (s *Schedule) SetBatchSize(size int) { s.batchSize = size }

type timer struct {
	dueAt     time.Time
	reference []byte
}

func (s *Schedule) buildKey(entry timer) store.Key {
	return store.NewKey(s.table).AppendTime(entry.dueAt).AppendBytes(entry.reference)
}

// Add makes the handler run with reference at dueAt or later. Timers with equal
// arguments are one timer.
func (s *Schedule) Add(tx *store.Tx, dueAt time.Time, reference []byte) {
	// Keys have microsecond precision. Rounding up keeps a timer from firing early.
	dueAt = dueAt.Add(time.Microsecond - 1).Truncate(time.Microsecond)
	tx.Set(s.buildKey(timer{dueAt, reference}), nil)
	tx.OnCommit(func() { s.lowerEarliest(dueAt) })
}

func (s *Schedule) lowerEarliest(dueAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.earliest.IsZero() && !dueAt.Before(s.earliest) {
		return
	}
	s.earliest = dueAt
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// takeEarliest returns the lower bound, and resets it if it is due.
func (s *Schedule) takeEarliest(now time.Time) (earliest time.Time, isDue bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	earliest = s.earliest
	if earliest.IsZero() || earliest.After(now) {
		return earliest, false
	}
	s.earliest = time.Time{}
	return earliest, true
}

// Run fires timers until ctx is done. It then returns nil.
func (s *Schedule) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		now := s.clock.Now()
		earliest, isDue := s.takeEarliest(now)
		if !isDue {
			_ = s.clock.WaitUntil(ctx, earliest, s.wake) // The loop condition checks ctx.
			continue
		}
		if err := s.fireBatch(ctx, earliest, now); err != nil && ctx.Err() == nil {
			s.logger.Error("cannot process timers", "error", err)
			s.lowerEarliest(earliest)
			_ = s.clock.Sleep(ctx, retryDelay) // The loop condition checks ctx.
		}
	}
	return nil
}

// fireBatch fires the first timers in [earliest, now].
func (s *Schedule) fireBatch(ctx context.Context, earliest, now time.Time) error {
	var due []timer
	err := s.store.ViewLocal(ctx, func(reader store.Reader) error {
		table := store.NewKey(s.table)
		return reader.Scan(table.AppendTime(earliest), table.End(), func(key, _ []byte) (bool, error) {
			decoder := store.NewKeyDecoder(key)
			entry := timer{decoder.ReadTime(), decoder.ReadBytes()}
			if entry.dueAt.After(now) || len(due) == s.batchSize {
				s.lowerEarliest(entry.dueAt)
				return false, decoder.Err()
			}
			due = append(due, entry)
			return true, decoder.Err()
		})
	})
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, entry := range due {
		group.Go(func() error { return s.fireTimer(ctx, entry) })
	}
	return group.Wait()
}

// fireTimer postpones a timer whose handler fails, so that it blocks no other.
func (s *Schedule) fireTimer(ctx context.Context, entry timer) error {
	if s.prefetch != nil {
		s.prefetch(ctx, entry.reference)
	}
	err := s.store.Update(ctx, func(tx *store.Tx) error {
		tx.Delete(s.buildKey(entry))
		return s.handler(tx, entry.reference)
	})
	if err == nil || ctx.Err() != nil {
		return err
	}
	s.logger.Error("timer handler failed", "error", err)
	return s.store.Update(ctx, func(tx *store.Tx) error {
		tx.Delete(s.buildKey(entry))
		s.Add(tx, s.clock.Now().Add(retryDelay), entry.reference)
		return nil
	})
}
