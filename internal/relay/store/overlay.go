package store

import (
	"bytes"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"
)

const (
	overlayDegree       = 16
	rowCacheBytes       = 32 << 20
	maxCachedValueBytes = 4 << 10
)

// row is the state of one key. Its value is immutable.
type row struct {
	value  []byte
	exists bool
}

type keyedRow struct {
	key string
	row
}

// overlay holds the uncommitted writes of one group, on top of the database.
// Repeated writes of a key become one, and Pebble receives them sorted, which
// is the order in which its memtable inserts fastest.
type overlay struct {
	db        *pebble.DB
	rows      *btreemap.BTreeMap[string, row]
	byteCount int // of all writes, also replaced ones

	// cache holds the rows that transactions have read, and the absence of rows.
	cache boundedMap[row]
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
		db: db, rows: btreemap.New[string, row](overlayDegree, strings.Compare),
		cache: boundedMap[row]{maxBytes: rowCacheBytes, measure: func(key string, cached row) int { return len(key) + cap(cached.value) }},
	}
}

func (o *overlay) invalidateCaches() {
	o.cache.clear()
	o.cacheEpoch++
}

func (o *overlay) getRow(key []byte) (row, error) {
	if cached, found := o.cache.get(string(key)); found {
		return cached, nil
	}
	_, result, found := o.rows.Get(string(key))
	if !found {
		var err error
		if result.value, result.exists, err = (pebbleReader{o.db}).Get(key); err != nil {
			return row{}, err
		}
	}
	if len(result.value) <= maxCachedValueBytes {
		o.cache.put(string(key), result)
	}
	return result, nil
}

func (o *overlay) putRow(key string, next row) {
	_, previous, wasWritten := o.rows.ReplaceOrInsert(key, next)
	o.undoLog = append(o.undoLog, undoRecord{keyedRow{key, previous}, wasWritten})
	o.byteCount += len(key) + len(next.value)
	o.cache.replace(key, next)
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
		if o.cache.remove(record.key); record.wasWritten {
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
	stop := btreemap.Max[string]()
	if upper != nil {
		if bytes.Compare(lower, upper) >= 0 {
			return nil
		}
		stop = btreemap.LT(string(upper))
	}
	var written []keyedRow
	for key, value := range o.rows.Ascend(btreemap.GE(string(lower)), stop) {
		written = append(written, keyedRow{key, value})
	}
	more := true
	visitFirstWritten := func() (err error) {
		first := written[0]
		if written = written[1:]; first.exists {
			more, err = visit([]byte(first.key), first.value)
		}
		return err
	}
	err := pebbleReader{o.db}.Scan(lower, upper, func(key, value []byte) (_ bool, err error) {
		for len(written) > 0 && written[0].key <= string(key) {
			replacesKey := written[0].key == string(key)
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
	for key, written := range o.rows.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
		var operation *pebble.DeferredBatchOp
		if written.exists {
			operation = batch.SetDeferred(len(key), len(written.value))
			copy(operation.Value, written.value)
		} else {
			operation = batch.DeleteDeferred(len(key))
		}
		copy(operation.Key, key)
		if err = operation.Finish(); err != nil {
			break
		}
	}
	o.rows.Clear(true)
	o.byteCount = 0
	return batch, err
}
