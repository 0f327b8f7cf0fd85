package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/vostok/internal/crashpoint"
)

// A group ends at either limit, which bounds the latency of its first member.
const (
	maxGroupRequests = 1024
	maxGroupBytes    = 1 << 20
)

// urgentGroupTime is the execution time after which a group with an urgent member
// takes no other transaction. It is about that of an fsync, so that constant chat
// leaves the others half of the commit loop.
const urgentGroupTime = 2 * time.Millisecond

// request is one call of Update.
type request struct {
	ctx       context.Context
	maxDelay  time.Duration
	isUrgent  bool
	function  func(*Tx) error
	callbacks []func()
	err       error
	done      chan struct{}
}

// Update runs function as one atomic transaction and returns after its fsync.
//
// Functions run one at a time and see all earlier writes. They run in arrival
// order, except that those of UpdateUrgently go first.
// They run on the store's goroutine, so they must not block, use the network,
// or call Update or View. If function returns an error or panics, or if ctx
// ends before function starts, the transaction has no effect. Once function
// has started, Update waits for the outcome whatever happens to ctx.
//
// If the disk fills up, the transactions in progress wait for room, and later
// ones fail with ErrDiskFull. After any other storage error the outcome of
// those in progress is unknown, and every later Update fails until the store is
// reopened.
func (s *Store) Update(ctx context.Context, function func(*Tx) error) error {
	return s.UpdateWithin(ctx, 0, function)
}

// UpdateWithin is like Update, but waits up to maxDelay of real time for another
// transaction to share an fsync with. It is for writes that no peer waits for.
func (s *Store) UpdateWithin(ctx context.Context, maxDelay time.Duration, function func(*Tx) error) error {
	return s.submitRequest(&request{ctx: ctx, maxDelay: maxDelay, function: function})
}

// UpdateUrgently is like Update, but overtakes the waiting transactions and
// shortens its group. It is for chat.
func (s *Store) UpdateUrgently(ctx context.Context, function func(*Tx) error) error {
	return s.submitRequest(&request{ctx: ctx, isUrgent: true, function: function})
}

func (s *Store) submitRequest(pending *request) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	if s.space.fs.blockedCount.Load() > 0 {
		return ErrDiskFull
	}
	pending.done = make(chan struct{})
	select {
	case s.requests <- pending:
	case <-pending.ctx.Done():
		return pending.ctx.Err()
	}
	<-pending.done
	return pending.err
}

func (s *Store) runCommitLoop() {
	defer close(s.stopped)
	for first := range s.requests {
		for waiting := s.collectRequests(first); len(waiting) > 0; {
			waiting = s.commitGroup(waiting)
		}
	}
}

// collectRequests returns first and the requests that arrive before one of them
// is due.
func (s *Store) collectRequests(first *request) []*request {
	waiting := []*request{first}
	if first.maxDelay <= 0 {
		return waiting
	}
	deadline, timer := time.Now().Add(first.maxDelay), time.NewTimer(first.maxDelay)
	defer timer.Stop()
	for len(waiting) < maxGroupRequests {
		select {
		case <-timer.C:
			return waiting
		case next := <-s.requests: // Close waits for first, so the channel is open.
			if waiting = append(waiting, next); next.maxDelay <= 0 {
				return waiting
			}
			if next.maxDelay < time.Until(deadline) {
				deadline = time.Now().Add(next.maxDelay)
				timer.Reset(next.maxDelay)
			}
		}
	}
	return waiting
}

// commitGroup commits waiting, and requests that have arrived since, under one
// fsync. It returns those that did not fit.
func (s *Store) commitGroup(waiting []*request) (remaining []*request) {
	s.groupMutex.Lock()
	defer s.groupMutex.Unlock()
	start := time.Now()
	var memberCount, urgentCount int
	for ; s.overlay.byteCount < maxGroupBytes; memberCount++ {
		for len(waiting) < maxGroupRequests && len(s.requests) > 0 {
			waiting = append(waiting, <-s.requests)
		}
		candidates := waiting[memberCount:]
		if len(candidates) == 0 {
			break
		}
		// Each group has one transaction in arrival order, so that none starves.
		index := slices.IndexFunc(candidates, func(candidate *request) bool { return candidate.isUrgent })
		if index >= 0 && (memberCount > 0 || index == 0) {
			urgent := candidates[index]
			copy(candidates[1:], candidates[:index])
			candidates[0] = urgent
			urgentCount++
		} else if urgentCount > 0 && time.Since(start) > urgentGroupTime {
			break
		}
		s.executeRequest(candidates[0])
	}
	err := s.commitOverlay()
	if err != nil {
		s.overlay.invalidateCaches()
	}
	// Failed and read-only transactions also wait for the fsync: their result
	// may depend on an earlier write of the same group.
	for _, member := range waiting[:memberCount] {
		member.finish(err)
	}
	return waiting[memberCount:]
}

func (s *Store) executeRequest(pending *request) {
	if pending.err = pending.ctx.Err(); pending.err != nil || s.failure != nil || s.logFailure != nil {
		return
	}
	tx := &Tx{overlay: s.overlay, space: s.space}
	tx.blobReader = blobReader{rows: uncachedReader{tx}, cache: s.blobs}
	if pending.err = s.callFunction(pending.function, tx); pending.err == nil {
		pending.callbacks = tx.callbacks
	}
	s.overlay.endTransaction(pending.err == nil)
}

func (s *Store) callFunction(function func(*Tx) error, tx *Tx) (err error) {
	defer func() {
		if value := recover(); value != nil {
			s.logger.Error("transaction panicked", "panic", value, "stack", string(debug.Stack()))
			err = fmt.Errorf("transaction panicked: %v", value)
		}
	}()
	return function(tx)
}

func (s *Store) commitOverlay() error {
	if s.bytesSinceResize += s.overlay.byteCount; s.bytesSinceResize > minBlobCacheBytes {
		s.resizeBlobCache()
	}
	batch, err := s.overlay.extractBatch()
	switch {
	case s.failure != nil || s.logFailure != nil || err != nil:
		return cmp.Or(s.failure, s.logFailure, err)
	case s.log != nil:
		return errors.Join(s.commitToLog(batch), batch.Close())
	case batch.Empty():
		return batch.Close()
	}
	if s.failure = s.commitLocally(batch); s.failure != nil {
		s.logger.Error("commit failed; the store refuses further writes", "error", s.failure)
		close(s.failed)
	}
	return s.failure
}

// commitLocally makes batch durable and only then visible to View.
func (s *Store) commitLocally(batch *pebble.Batch) error {
	if err := s.writeDurably(batch); err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	crashpoint.Reach("relay.store.after-sync")
	return errors.Join(s.publishSnapshot(), batch.Close())
}

// writeDurably returns an fsync error, for which Pebble's Apply would exit.
func (s *Store) writeDurably(batch *pebble.Batch) error {
	if err := s.db.ApplyNoSyncWait(batch, pebble.Sync); err != nil {
		return err
	}
	return batch.SyncWait()
}

func (r *request) finish(commitErr error) {
	defer close(r.done)
	if commitErr != nil {
		r.err = commitErr
		return
	}
	for _, callback := range r.callbacks {
		callback()
	}
}
