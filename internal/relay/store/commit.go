package store

import (
	"context"
	"fmt"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2"

	"example.org/vostok/internal/crashpoint"
)

// A group ends at either limit, which bounds the latency of its first member.
const (
	maxGroupRequests = 1024
	maxGroupBytes    = 4 << 20
)

// request is one call of Update.
type request struct {
	ctx       context.Context
	function  func(*Tx) error
	callbacks []func()
	err       error
	done      chan struct{}
}

// Update runs function as one atomic transaction and returns after its fsync.
//
// Functions run one at a time, in arrival order, and see all earlier writes.
// They run on the store's goroutine, so they must not block, use the network,
// or call Update or View. If function returns an error or panics, or if ctx
// ends before function starts, the transaction has no effect. Once function
// has started, Update waits for the outcome whatever happens to ctx.
//
// After a storage error the outcome of the transactions in progress is
// unknown, and every later Update fails until the store is reopened.
func (s *Store) Update(ctx context.Context, function func(*Tx) error) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	pending := &request{ctx: ctx, function: function, done: make(chan struct{})}
	select {
	case s.requests <- pending:
	case <-ctx.Done():
		return ctx.Err()
	}
	<-pending.done
	return pending.err
}

// runCommitLoop commits, under one fsync, all requests that arrived during the
// previous one.
func (s *Store) runCommitLoop() {
	defer close(s.stopped)
	var group []*request
	for first := range s.requests {
		batch := s.db.NewIndexedBatch()
		for next := first; next != nil; next = s.pollRequest(len(group), batch.Len()) {
			batch = s.executeRequest(next, batch)
			group = append(group, next)
		}
		if s.failure == nil {
			s.failure = s.commitBatch(batch)
		}
		// Failed and read-only transactions also wait for the fsync: their
		// result may depend on an earlier write of the same group.
		for _, member := range group {
			s.finishRequest(member)
		}
		clear(group)
		group = group[:0]
	}
}

// pollRequest returns a waiting request, or nil if there is none or the group
// is full.
func (s *Store) pollRequest(requestCount, byteCount int) *request {
	if requestCount >= maxGroupRequests || byteCount >= maxGroupBytes {
		return nil
	}
	select {
	case next := <-s.requests:
		return next
	default:
		return nil
	}
}

// executeRequest adds the writes of pending to batch, and returns the batch
// that the group continues with.
func (s *Store) executeRequest(pending *request, batch *pebble.Batch) *pebble.Batch {
	if pending.err = pending.ctx.Err(); pending.err != nil || s.failure != nil {
		return batch
	}
	recordCount := batch.Count()
	tx := &Tx{pebbleReader: pebbleReader{batch}, batch: batch}
	pending.err = s.callFunction(pending.function, tx)
	if pending.err == nil {
		pending.callbacks = tx.callbacks
		return batch
	}
	if batch.Count() == recordCount {
		return batch
	}
	truncated := s.db.NewIndexedBatch()
	s.failure = copyRecords(truncated, batch, recordCount)
	return truncated
}

func (s *Store) callFunction(function func(*Tx) error, tx *Tx) (err error) {
	defer func() {
		if value := recover(); value != nil {
			s.logger.Error("transaction panicked", "panic", value, "stack", string(debug.Stack()))
			err = fmt.Errorf("transaction panicked: %v", value)
		}
	}()
	if err := function(tx); err != nil {
		return err
	}
	return tx.err
}

// copyRecords copies the first recordCount records of source. It stands in for
// a rollback, which Pebble batches lack.
func copyRecords(destination, source *pebble.Batch, recordCount uint32) error {
	reader := source.Reader()
	for range recordCount {
		kind, key, value, _, err := reader.Next()
		if err == nil {
			switch kind {
			case pebble.InternalKeyKindSet:
				err = destination.Set(key, value, nil)
			case pebble.InternalKeyKindDelete:
				err = destination.Delete(key, nil)
			case pebble.InternalKeyKindRangeDelete:
				err = destination.DeleteRange(key, value, nil)
			default:
				err = fmt.Errorf("unexpected record kind %v", kind)
			}
		}
		if err != nil {
			return fmt.Errorf("roll back transaction: %w", err)
		}
	}
	return nil
}

// commitBatch makes batch durable and only then visible to View.
func (s *Store) commitBatch(batch *pebble.Batch) error {
	if batch.Empty() {
		return batch.Close()
	}
	// Unlike Apply, this pair returns an fsync error instead of exiting.
	err := s.db.ApplyNoSyncWait(batch, pebble.Sync)
	if err == nil {
		err = batch.SyncWait()
	}
	if err != nil {
		s.logger.Error("commit failed; the store refuses further writes", "error", err)
		return fmt.Errorf("commit: %w", err)
	}
	crashpoint.Reach("relay.store.after-sync")
	if err := s.publishSnapshot(); err != nil {
		return err
	}
	return batch.Close()
}

func (s *Store) finishRequest(member *request) {
	defer close(member.done)
	if s.failure != nil {
		member.err = s.failure
		return
	}
	for _, callback := range member.callbacks {
		callback()
	}
}
