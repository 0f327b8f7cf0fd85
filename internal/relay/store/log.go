package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// changesVersion is the first byte of the changes that a Log carries. The rest
// is a Pebble batch.
const changesVersion = 1

// Log replicates a Store's writes. Without one, the Store commits to its own
// disk.
type Log interface {
	// Commit is called for one group of transactions at a time, and owns
	// changes. It returns nil once they are durable and it has passed them to
	// [Store.Apply]. After an error their outcome is unknown, and every Update
	// fails until the next SetLog.
	Commit(changes []byte) error
	// Confirm returns nil if, at some time after the call began, this Store had
	// applied every committed change. It is called before each View, and before
	// a group that wrote nothing returns.
	Confirm(ctx context.Context) error
}

// SetLog sends all later groups to log, or to the local disk if log is nil. It
// waits for the group in progress, drops cached state and clears a failure of
// the previous Log.
func (s *Store) SetLog(log Log) {
	s.groupMutex.Lock()
	defer s.groupMutex.Unlock()
	s.logFailure = nil
	s.overlay.invalidateCaches()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log = log
}

// Apply atomically writes changes, which may be empty, and position, and makes
// them visible to View. It does not wait for an fsync. It may be called while
// [Log.Commit] is blocked, and does not keep its arguments.
//
// Changes that did not come from this Store's current Log bypass its cache, so
// call SetLog after applying them and before the next Update that can commit.
func (s *Store) Apply(changes, position []byte) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	batch := s.db.NewBatch()
	if len(changes) > 0 {
		if changes[0] != changesVersion {
			return fmt.Errorf("replicated changes have version %d, expected %d", changes[0], changesVersion)
		}
		if err := batch.SetRepr(bytes.Clone(changes[1:])); err != nil {
			return fmt.Errorf("decode replicated changes: %w", err)
		}
	}
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	err := batch.Set(NewKey(tablePosition), position, nil)
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil {
		return fmt.Errorf("apply replicated changes: %w", err)
	}
	return errors.Join(s.publishSnapshot(), batch.Close())
}

// GetPosition returns the position of the last Apply, or nil if there was none.
func (s *Store) GetPosition() ([]byte, error) {
	if err := s.beginOperation(); err != nil {
		return nil, err
	}
	defer s.operations.Done()
	position, _, err := pebbleReader{s.db}.Get(NewKey(tablePosition))
	return position, err
}

// Sync makes every completed Apply durable.
func (s *Store) Sync() error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	batch := s.db.NewBatch()
	if err := errors.Join(batch.LogData(nil, nil), s.writeDurably(batch)); err != nil {
		return fmt.Errorf("sync store: %w", err)
	}
	return batch.Close()
}

// Checkpoint writes a consistent, durable copy that Open accepts to directory,
// which must not exist. It holds every completed Update and Apply. On the same
// file system, most of its files are hard links.
func (s *Store) Checkpoint(directory string) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	if err := s.space.checkSpace(); err != nil {
		return fmt.Errorf("write checkpoint %s: %w", directory, err)
	}
	if err := s.db.Checkpoint(directory, pebble.WithFlushedWAL()); err != nil {
		return fmt.Errorf("write checkpoint %s: %w", directory, err)
	}
	return nil
}

// commitToLog is the replicated counterpart of commitLocally.
func (s *Store) commitToLog(batch *pebble.Batch) error {
	if batch.Empty() {
		return s.log.Confirm(context.Background())
	}
	s.logFailure = s.log.Commit(append([]byte{changesVersion}, batch.Repr()...))
	return s.logFailure
}
