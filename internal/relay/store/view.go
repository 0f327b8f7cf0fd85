package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Reader reads one consistent state. It is valid only inside the function that
// received it.
type Reader interface {
	// Get returns the value of key. The caller owns the value.
	Get(key []byte) (value []byte, found bool, err error)
	// Scan calls visit for each key in [lower, upper), in ascending order,
	// until visit returns false or an error. The key and the value are valid
	// only during the call. In a transaction, visit may write; the scan does
	// not see those writes.
	Scan(lower, upper []byte, visit func(key, value []byte) (more bool, err error)) error
	// GetBlob returns the contents of a blob. The caller must not modify them.
	// The reader must see a reference to the blob.
	GetBlob(id BlobID) ([]byte, error)
	// GetBlobRange is GetBlob for length bytes at offset, which must be inside
	// the blob.
	GetBlobRange(id BlobID, offset, length int64) ([]byte, error)
	// GetBlobSize returns the length of a blob.
	GetBlobSize(id BlobID) (int64, error)
}

// rowReader is the part of Reader that blobs are built on.
type rowReader interface {
	Get(key []byte) (value []byte, found bool, err error)
}

// View runs function on the state as of the last completed fsync. It sees every
// Update that has returned or whose OnCommit callbacks have started, and never
// a write that a power loss could undo. It does not block writers.
func (s *Store) View(ctx context.Context, function func(Reader) error) error {
	return s.view(ctx, true, function)
}

// ViewLocal is View without the Raft round that confirms the leadership. It sees
// every write of this node, and only durable ones, but a deposed leader misses
// its successor's. Use it for background work and for immutable data, and not to
// tell a client that something is absent or current.
func (s *Store) ViewLocal(ctx context.Context, function func(Reader) error) error {
	return s.view(ctx, false, function)
}

func (s *Store) view(ctx context.Context, needsConfirmation bool, function func(Reader) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	s.mutex.Lock()
	if log := s.log; log != nil && needsConfirmation {
		s.mutex.Unlock()
		if err := log.Confirm(ctx); err != nil {
			return err
		}
		s.mutex.Lock()
	}
	current := s.durable
	current.references.Add(1)
	s.mutex.Unlock()
	defer func() {
		if err := current.release(); err != nil {
			s.logger.Error("cannot close snapshot", "error", err)
		}
	}()
	rows := pebbleReader{current.state}
	return function(viewReader{rows, blobReader{rows: rows, cache: s.blobs, isCommitted: true}})
}

// viewReader implements Reader on a snapshot.
type viewReader struct {
	pebbleReader
	blobReader
}

// snapshot is a reference-counted Pebble snapshot. Readers need one because
// Pebble makes a batch visible before its fsync ends.
type snapshot struct {
	state      *pebble.Snapshot
	references atomic.Int32
}

func newSnapshot(db *pebble.DB) *snapshot {
	result := &snapshot{state: db.NewSnapshot()}
	result.references.Store(1)
	return result
}

func (s *snapshot) release() error {
	if s.references.Add(-1) > 0 {
		return nil
	}
	return s.state.Close()
}

// publishSnapshot makes the current state visible to View. No commit may be in
// progress.
func (s *Store) publishSnapshot() error {
	next := newSnapshot(s.db)
	s.mutex.Lock()
	previous := s.durable
	s.durable = next
	s.mutex.Unlock()
	return previous.release()
}

// pebbleReader reads the rows of the database or of a snapshot.
type pebbleReader struct{ source pebble.Reader }

func (r pebbleReader) Get(key []byte) ([]byte, bool, error) {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, fmt.Errorf("read row: %w", err)
	}
	value = bytes.Clone(value)
	return value, true, closer.Close()
}

func (r pebbleReader) Scan(lower, upper []byte, visit func(key, value []byte) (bool, error)) (err error) {
	if upper != nil && bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return fmt.Errorf("scan rows: %w", err)
	}
	defer func() {
		if closeErr := iterator.Close(); closeErr != nil && err == nil {
			err = fmt.Errorf("scan rows: %w", closeErr)
		}
	}()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return fmt.Errorf("scan rows: %w", err)
		}
		if more, err := visit(iterator.Key(), value); err != nil || !more {
			return err
		}
	}
	return nil
}
