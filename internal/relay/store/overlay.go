package store

import (
	"bytes"
	"slices"
	"time"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"
)

const overlayDegree = 16

// row is the state of one key.
type row struct {
	value  []byte
	exists bool
}

type keyedRow struct {
	key []byte
	row
}

// layer holds the writes of one group. Repeated writes of a key become one, and Pebble
// receives them sorted, which is the order in which its memtable inserts fastest.
type layer struct {
	rows  *btreemap.BTreeMap[[]byte, row]
	blobs blobChanges
	// arena holds the keys and values of rows. Later groups reuse it.
	arena     []byte
	byteCount int // of all writes, also replaced ones
}

func newLayer() layer { return layer{rows: btreemap.New[[]byte, row](overlayDegree, bytes.Compare)} }

func (l *layer) reset() {
	l.rows.Clear(true)
	if l.blobs = (blobChanges{l.blobs.added[:0], l.blobs.deleted[:0], l.blobs.payload[:0]}); cap(l.blobs.payload) > 4*maxGroupBytes {
		l.blobs.payload = nil
	}
	l.arena, l.byteCount = l.arena[:0], 0
}

// overlay is the state that transactions see: the writes of their group, on top of those of the
// group that is being committed, on top of the database, which may have the latter already.
type overlay struct {
	layer
	sealed layer

	disk  *Disk
	batch pebble.Batch // reused by sealChanges
	// keptBlobs has the lengths of the slices of blobs as of the last endTransaction.
	keptBlobs struct{ addedCount, deletedCount, payloadBytes int }
	// bodiesExpiredAt is the time of the last complete expireBodies.
	bodiesExpiredAt time.Time

	// referenceCounts holds those of the blobs that transactions have changed.
	referenceCounts    map[BlobID]uint64
	maxReferenceCounts int

	// undoLog and rollbacks undo the current transaction.
	undoLog   []undoRecord
	rollbacks []func()
}

// undoRecord restores one key of an overlay.
type undoRecord struct {
	keyedRow
	wasWritten bool // whether the overlay had the key
}

func newOverlay(disk *Disk) *overlay {
	memory := disk.memory
	const referenceCountBytes = 32
	return &overlay{
		disk: disk, layer: newLayer(), sealed: newLayer(),
		referenceCounts: map[BlobID]uint64{}, maxReferenceCounts: memory.referenceBytes / referenceCountBytes,
	}
}

// getRow returns a row whose value the caller owns.
func (o *overlay) getRow(key []byte, shouldCache bool) (row, error) {
	for _, each := range [...]*layer{&o.layer, &o.sealed} {
		if _, written, found := each.rows.Get(key); found {
			return written.clone(), nil
		}
	}
	return o.disk.getLatestRows().getRow(key, shouldCache)
}

func (r row) clone() row { return row{bytes.Clone(r.value), r.exists} }

func (o *overlay) copyToArena(data []byte) []byte {
	if len(data) > cap(o.arena)-len(o.arena) {
		if len(data) > maxGroupBytes {
			return bytes.Clone(data)
		}
		// Earlier rows keep the previous arena alive until the group ends.
		o.arena = make([]byte, 0, max(len(data), min(2*cap(o.arena), 2*maxGroupBytes)))
	}
	start := len(o.arena)
	o.arena = append(o.arena, data...)
	return slices.Clip(o.arena[start:])
}

// putRow copies its arguments.
func (o *overlay) putRow(key []byte, next row) {
	storedKey, stored := o.copyToArena(key), row{o.copyToArena(next.value), next.exists}
	_, previous, wasWritten := o.rows.ReplaceOrInsert(storedKey, stored)
	o.undoLog = append(o.undoLog, undoRecord{keyedRow{storedKey, previous}, wasWritten})
	o.byteCount += len(key) + len(next.value)
}

// endTransaction keeps or undoes the writes since its last call.
func (o *overlay) endTransaction(succeeded bool) {
	if !succeeded {
		o.rollBack()
	}
	o.keptBlobs.addedCount, o.keptBlobs.deletedCount, o.keptBlobs.payloadBytes = len(o.blobs.added), len(o.blobs.deleted), len(o.blobs.payload)
	clear(o.undoLog)
	o.undoLog, o.rollbacks = o.undoLog[:0], o.rollbacks[:0]
}

func (o *overlay) rollBack() {
	o.blobs = blobChanges{o.blobs.added[:o.keptBlobs.addedCount], o.blobs.deleted[:o.keptBlobs.deletedCount], o.blobs.payload[:o.keptBlobs.payloadBytes]}
	for _, record := range slices.Backward(o.undoLog) {
		if bytes.HasPrefix(record.key, NewKey(tableBlobReferences)) {
			delete(o.referenceCounts, parseBlobKey(record.key))
		}
		if record.wasWritten {
			o.rows.ReplaceOrInsert(record.key, record.row)
		} else {
			o.rows.Delete(record.key)
		}
	}
	for _, rollBack := range o.rollbacks {
		rollBack()
	}
}

type visitFunc = func(key, value []byte) (more bool, err error)

// scanRows merges the overlay, as it is now, into a scan of the database.
func (o *overlay) scanRows(lower, upper []byte, visit visitFunc) error {
	return o.mergeScan(lower, upper, visit, func(visit visitFunc) error {
		return o.sealed.mergeScan(lower, upper, visit, func(visit visitFunc) error { return o.disk.getRows().Scan(lower, upper, visit) })
	})
}

// mergeScan merges the layer into scanBelow, which scans the same range of the state below it.
func (l *layer) mergeScan(lower, upper []byte, visit visitFunc, scanBelow func(visitFunc) error) error {
	stop := btreemap.Max[[]byte]()
	if upper != nil {
		if bytes.Compare(lower, upper) >= 0 {
			return nil
		}
		stop = btreemap.LT(upper)
	}
	var written []keyedRow
	for key, value := range l.rows.Ascend(btreemap.GE(lower), stop) {
		written = append(written, keyedRow{key, value})
	}
	if len(written) == 0 {
		return scanBelow(visit)
	}
	more := true
	visitFirstWritten := func() (err error) {
		first := written[0]
		if written = written[1:]; first.exists {
			more, err = visit(first.key, first.value)
		}
		return err
	}
	err := scanBelow(func(key, value []byte) (_ bool, err error) {
		for len(written) > 0 && bytes.Compare(written[0].key, key) <= 0 {
			replacesKey := bytes.Equal(written[0].key, key)
			if err := visitFirstWritten(); err != nil || !more || replacesKey {
				return more, err
			}
		}
		more, err = visit(key, value)
		return more, err
	})
	for err == nil && more && len(written) > 0 {
		err = visitFirstWritten()
	}
	return err
}

// sealChanges returns the group's change set, or nil if it wrote nothing, and begins the next
// group. The caller resets o.sealed once the change set has been committed.
func (o *overlay) sealChanges(buffer []byte) (changes []byte, err error) {
	for key, written := range o.rows.Ascend(btreemap.Min[[]byte](), btreemap.Max[[]byte]()) {
		if written.exists {
			err = o.batch.Set(key, written.value, nil)
		} else {
			err = o.batch.Delete(key, nil)
		}
		if err != nil {
			break
		}
	}
	// Every change of a blob also changes a row.
	if !o.batch.Empty() {
		changes = o.blobs.encode(buffer, o.batch.Repr())
	}
	o.batch.Reset()
	o.layer, o.sealed = o.sealed, o.layer
	o.endTransaction(true)
	return changes, err
}

// findBlob returns the blocks of a blob that the database may not have yet.
func (o *overlay) findBlob(id BlobID) (blocks []byte, size int64, found bool) {
	if o == nil {
		return nil, 0, false
	}
	for _, each := range [...]*layer{&o.layer, &o.sealed} {
		if blob, found := each.blobs.find(id); found {
			return each.blobs.payload[blob.offset:], blob.size, true
		}
	}
	return nil, 0, false
}
