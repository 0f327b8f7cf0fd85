package records

import (
	"context"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
)

// waiter is shared by the requests that wait for the next write to one key.
type waiter struct {
	written     chan struct{}
	waiterCount int
}

// Wait returns the record under key once its sequence number (0 for no record)
// is not knownSequence, or an Unchanged result after api.MaxRecordWait.
func (s *Service) Wait(ctx context.Context, key record.Key, knownSequence uint64) (api.RecordResult, error) {
	timeout := time.After(api.MaxRecordWait)
	for {
		if result, isFinal, err := s.waitForWrite(ctx, key, knownSequence, timeout); isFinal {
			return result, err
		}
	}
}

func (s *Service) waitForWrite(ctx context.Context, key record.Key, knownSequence uint64, timeout <-chan time.Time) (result api.RecordResult, isFinal bool, err error) {
	// Waiting starts before the read, so that no write falls between them.
	current := s.addWaiter(key)
	defer s.removeWaiter(key, current)
	stored, err := s.Get(ctx, key)
	if err != nil || stored == nil && knownSequence != 0 || stored != nil && stored.Sequence != knownSequence {
		return api.RecordResult{Record: stored}, true, err
	}
	select {
	case <-current.written:
		return api.RecordResult{}, false, nil
	case <-timeout:
		return api.RecordResult{Unchanged: true}, true, nil
	case <-ctx.Done():
		return api.RecordResult{}, true, ctx.Err()
	}
}

func (s *Service) addWaiter(key record.Key) *waiter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.waiters[key]
	if current == nil {
		current = &waiter{written: make(chan struct{})}
		s.waiters[key] = current
	}
	current.waiterCount++
	return current
}

func (s *Service) removeWaiter(key record.Key, current *waiter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current.waiterCount--; current.waiterCount == 0 && s.waiters[key] == current {
		delete(s.waiters, key)
	}
}

func (s *Service) notifyWaiters(key record.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.waiters[key]; current != nil {
		close(current.written)
		delete(s.waiters, key)
	}
}
