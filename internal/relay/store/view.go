package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"example.org/vostok/internal/relay/counter"
)

var (
	pebbleReadCount = counter.New("pebble_reads", "Reads of one row that no cache or filter answered.")
	pebbleScanCount = counter.New("pebble_scans", "Scans of rows.")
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
	return s.view(ctx, true, nil, function)
}

// ViewLocal is View without the Raft round that confirms the leadership. It sees
// every write of this node, and only durable ones, but a deposed leader misses
// its successor's. Use it for background work and for immutable data, and not to
// tell a client that something is absent or current.
func (s *Store) ViewLocal(ctx context.Context, function func(Reader) error) error {
	return s.view(ctx, false, nil, function)
}

// ViewLocalWithBuffer is ViewLocal, except that the results of GetBlobRange are valid only until the
// next use of buffer, unless that is nil.
func (s *Store) ViewLocalWithBuffer(ctx context.Context, buffer *ReadBuffer, function func(Reader) error) error {
	if buffer != nil {
		buffer.usedBytes = 0
	}
	return s.view(ctx, false, buffer, function)
}

func (s *Store) view(ctx context.Context, needsConfirmation bool, buffer *ReadBuffer, function func(Reader) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := s.gate.enter(); err != nil {
		return err
	}
	defer s.gate.leave()
	if needsConfirmation {
		if err := s.log.Confirm(ctx); err != nil {
			return err
		}
	}
	current := s.disk.acquireSnapshot()
	defer current.release()
	reader := &viewReader{cachedReader: cachedReader{pebbleReader{current.state, s.disk}, current.version}}
	reader.blobReader = blobReader{rows: &reader.cachedReader, disk: s.disk, cache: s.blobs, buffer: buffer}
	return function(reader)
}

// viewReader implements Reader on a snapshot.
type viewReader struct {
	cachedReader
	blobReader
}

// snapshot is a reference-counted Pebble snapshot, which the views between two
// writes share.
type snapshot struct {
	state      *pebble.Snapshot
	version    version
	references atomic.Int32
}

func (s *snapshot) release() {
	if s.references.Add(-1) == 0 {
		_ = s.state.Close() // It returns no error.
	}
}

func (d *Disk) acquireSnapshot() *snapshot {
	d.snapshotMutex.Lock()
	defer d.snapshotMutex.Unlock()
	if d.snapshot == nil {
		d.snapshot = &snapshot{version: d.rowCache.getVersion()}
		d.snapshot.state = d.db.NewSnapshot()
		d.snapshot.references.Store(1)
	}
	d.snapshot.references.Add(1)
	return d.snapshot
}

// invalidateSnapshot makes later views see the current rows.
func (d *Disk) invalidateSnapshot() {
	d.snapshotMutex.Lock()
	previous := d.snapshot
	d.snapshot = nil
	d.snapshotMutex.Unlock()
	if previous != nil {
		previous.release()
	}
}

// pebbleReader reads the rows of the database or of a snapshot.
type pebbleReader struct {
	source pebble.Reader
	disk   *Disk
}

func (r pebbleReader) describeError(err error) error {
	return fmt.Errorf("read rows: %w", cmp.Or(r.disk.classifyError(err), err))
}

func (r pebbleReader) Get(key []byte) ([]byte, bool, error) {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, r.describeError(err)
	}
	value = bytes.Clone(value)
	return value, true, closer.Close()
}

func (r pebbleReader) Scan(lower, upper []byte, visit func(key, value []byte) (bool, error)) (err error) {
	if upper != nil && bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := r.openIterator(lower, upper)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, r.closeIterator(iterator)) }()
	return r.visitRows(iterator, visit)
}

func (r pebbleReader) openIterator(lower, upper []byte) (*pebble.Iterator, error) {
	pebbleScanCount.Add(1)
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, r.describeError(err)
	}
	return iterator, nil
}

// closeIterator returns the error that has ended visitRows early, if any.
func (r pebbleReader) closeIterator(iterator *pebble.Iterator) error {
	if err := iterator.Close(); err != nil {
		return r.describeError(err)
	}
	return nil
}

func (r pebbleReader) visitRows(iterator *pebble.Iterator, visit func(key, value []byte) (bool, error)) error {
	for valid := iterator.First(); valid; valid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return r.describeError(err)
		}
		if more, err := visit(iterator.Key(), value); err != nil || !more {
			return err
		}
	}
	return nil
}
