package store

// Tx is a transaction: a [Reader] that sees its own writes. It is valid only
// inside the function passed to Update. The write methods copy their arguments.
//
// Get is served from a cache, and only the last write of a key in a group
// reaches the disk, so small rows that change often are cheap.
type Tx struct {
	allowance Allowance
	blobReader
	overlay   *overlay
	space     *spaceMonitor
	callbacks []func()
}

// Get implements Reader.
func (tx *Tx) Get(key []byte) (value []byte, found bool, err error) {
	result, err := tx.overlay.getRow(key, true)
	return result.value, result.exists, err
}

// BypassCache returns a Reader of the transaction's state for rows that will not
// be read again soon.
func (tx *Tx) BypassCache() Reader { return uncachedReader{tx} }

type uncachedReader struct{ *Tx }

func (r uncachedReader) Get(key []byte) (value []byte, found bool, err error) {
	result, err := r.overlay.getRow(key, false)
	return result.value, result.exists, err
}

// Scan implements Reader.
func (tx *Tx) Scan(lower, upper []byte, visit func(key, value []byte) (more bool, err error)) error {
	return tx.overlay.scanRows(lower, upper, visit)
}

// Set stores value under key.
func (tx *Tx) Set(key, value []byte) {
	tx.overlay.putRow(key, row{value: value, exists: true})
}

// Delete removes key if it exists.
func (tx *Tx) Delete(key []byte) { tx.overlay.putRow(key, row{}) }

// OnCommit registers callback to run once the transaction is durable, before
// Update returns. Callbacks run in commit order, and never at the same time as a
// transaction, so they must not block or call Update. Later transactions may have
// run by then, and need not be durable yet: a transaction must read what it depends on from
// the store, not from memory that callbacks maintain.
func (tx *Tx) OnCommit(callback func()) {
	tx.callbacks = append(tx.callbacks, callback)
}

// OnRollback registers callback to run if the transaction fails, before the next one
// starts. It is for memory that transactions modify in place.
func (tx *Tx) OnRollback(callback func()) {
	tx.overlay.rollbacks = append(tx.overlay.rollbacks, callback)
}

// NextID returns the next value of a durable counter, starting at 1. Each table
// has its own counter.
func (tx *Tx) NextID(table Table) (uint64, error) {
	key := NewKey(tableCounters).AppendByte(byte(table))
	id, err := GetUint(tx, key)
	if err != nil {
		return 0, err
	}
	tx.SetUint(key, id+1)
	return id + 1, nil
}

// SetUint stores a row that holds one number, or deletes it for zero.
func (tx *Tx) SetUint(key []byte, value uint64) {
	if value == 0 {
		tx.Delete(key)
		return
	}
	tx.Set(key, NewEncoder(1).PutUint(value).Bytes())
}

// GetUint reads a row written by [Tx.SetUint]. A missing row is zero.
func GetUint(reader Reader, key []byte) (uint64, error) {
	value, found, err := reader.Get(key)
	if err != nil || !found {
		return 0, err
	}
	decoder := NewDecoder(value, 1)
	number := decoder.ReadUint()
	return number, decoder.Finish()
}
