package store

import (
	"bytes"
	"slices"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"
)

const (
	overlayDegree       = 16
	rowCacheBytes       = 32 << 20
	maxCachedValueBytes = 4 << 10
)

// row is the state of one key.
type row struct {
	value  []byte
	exists bool
}

type keyedRow struct {
	key []byte
	row
}

// overlay holds the uncommitted writes of one group, on top of the database.
// Repeated writes of a key become one, and Pebble receives them sorted, which
// is the order in which its memtable inserts fastest.
type overlay struct {
	db   *pebble.DB
	rows *btreemap.BTreeMap[[]byte, row]
	// arena holds the keys and values of rows. Each group reuses it.
	arena     []byte
	byteCount int // of all writes, also replaced ones

	// cache holds the rows that transactions have read, and the absence of rows.
	cache boundedMap[row]
	// isTableCached spares writes a lookup in cache, which misses the CPU's caches,
	// for the tables that transactions never read through it.
	isTableCached [256]bool
	// referenceCounts holds those of the blobs that transactions have changed.
	referenceCounts map[BlobID]uint64
	// cacheEpoch changes when cached state may no longer match the database.
	cacheEpoch uint64

	// undoLog and rollbacks undo the current transaction.
	undoLog   []undoRecord
	rollbacks []func()
}

// undoRecord restores one key of an overlay.
type undoRecord struct {
	keyedRow
	wasWritten bool // whether the overlay had the key
}

func newOverlay(db *pebble.DB) *overlay {
	return &overlay{
		db: db, rows: btreemap.New[[]byte, row](overlayDegree, bytes.Compare), referenceCounts: map[BlobID]uint64{},
		cache: boundedMap[row]{maxBytes: rowCacheBytes, measure: func(cached row) int { return cap(cached.value) }},
	}
}

func (o *overlay) invalidateCaches() {
	o.cache.clear()
	clear(o.referenceCounts)
	o.cacheEpoch++
}

// getRow returns a row whose value the caller owns.
func (o *overlay) getRow(key []byte) (row, error) {
	if cached, found := o.cache.get(string(key)); found {
		return cached.clone(), nil
	}
	result, err := o.readRow(key)
	if err == nil && len(result.value) <= maxCachedValueBytes {
		o.isTableCached[key[0]] = true
		o.cache.put(string(key), result.clone())
	}
	return result, err
}

// readRow is like getRow, but bypasses the cache.
func (o *overlay) readRow(key []byte) (result row, err error) {
	if _, written, found := o.rows.Get(key); found {
		return written.clone(), nil
	}
	result.value, result.exists, err = pebbleReader{o.db}.Get(key)
	return result, err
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
	// Rows that are written and never read take no room in the cache.
	if o.isTableCached[key[0]] && o.cache.contains(string(storedKey)) {
		o.cache.put(string(storedKey), stored.clone())
	}
}

// endTransaction keeps or undoes the writes since its last call.
func (o *overlay) endTransaction(succeeded bool) {
	if !succeeded {
		o.rollBack()
	}
	clear(o.undoLog)
	o.undoLog, o.rollbacks = o.undoLog[:0], o.rollbacks[:0]
}

func (o *overlay) rollBack() {
	for _, record := range slices.Backward(o.undoLog) {
		if bytes.HasPrefix(record.key, NewKey(tableBlobReferences)) {
			delete(o.referenceCounts, parseBlobKey(record.key))
		}
		if o.cache.remove(string(record.key)); record.wasWritten {
			o.rows.ReplaceOrInsert(record.key, record.row)
		} else {
			o.rows.Delete(record.key)
		}
	}
	for _, rollBack := range o.rollbacks {
		rollBack()
	}
}

// scanRows merges the overlay, as it is now, into a scan of the database.
func (o *overlay) scanRows(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	stop := btreemap.Max[[]byte]()
	if upper != nil {
		if bytes.Compare(lower, upper) >= 0 {
			return nil
		}
		stop = btreemap.LT(upper)
	}
	var written []keyedRow
	for key, value := range o.rows.Ascend(btreemap.GE(lower), stop) {
		written = append(written, keyedRow{key, value})
	}
	more := true
	visitFirstWritten := func() (err error) {
		first := written[0]
		if written = written[1:]; first.exists {
			more, err = visit(first.key, first.value)
		}
		return err
	}
	err := pebbleReader{o.db}.Scan(lower, upper, func(key, value []byte) (_ bool, err error) {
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

// extractBatch moves the writes into a new batch.
func (o *overlay) extractBatch() (batch *pebble.Batch, err error) {
	const recordOverhead = 8
	batch = o.db.NewBatchWithSize(o.byteCount + (o.rows.Len()+2)*recordOverhead)
	for key, written := range o.rows.Ascend(btreemap.Min[[]byte](), btreemap.Max[[]byte]()) {
		if written.exists {
			err = batch.Set(key, written.value, nil)
		} else {
			err = batch.Delete(key, nil)
		}
		if err != nil {
			break
		}
	}
	o.rows.Clear(true)
	o.arena, o.byteCount = o.arena[:0], 0
	return batch, err
}
