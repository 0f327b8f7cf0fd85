package keytable

import (
	"iter"
	"reflect"

	"example.org/vostok/internal/relay/store"
)

const (
	// entryOverheadBytes covers an entry's slot and the position of its key.
	entryOverheadBytes = 32
	// maxOverflowLength is the number of values beyond the limit that outlast a transaction.
	maxOverflowLength = 4096
)

// Cache keeps values that transactions derive from rows, and that they may modify in
// place. The values that a failed transaction has used are dropped.
//
// The first keys stay for as long as the Cache, so that it never thrashes. Those beyond
// its limit stay until at least the end of their transaction.
//
// A Cache belongs to one store. Only its transactions may use it, unless none is running.
type Cache[V any] struct {
	resident, overflow Table[cacheEntry[V]]
	remainingBytes     int
	// used has the entries that tx has used.
	tx   *store.Tx
	used []*cacheEntry[V]
}

type cacheEntry[V any] struct {
	isValid bool
	value   V
}

// NewCache returns a Cache that grows to about maxBytes.
func NewCache[V any](maxBytes int) *Cache[V] { return &Cache[V]{remainingBytes: maxBytes} }

// Get returns the value of key, or nil. The pointer is valid until tx ends. tx is nil if
// no transaction is running.
func (c *Cache[V]) Get(tx *store.Tx, key string) *V {
	c.beginTransaction(tx)
	if entry := c.findEntry(key); entry != nil && entry.isValid {
		return c.useEntry(entry)
	}
	return nil
}

// Prefetch speeds up the following calls of Get for keys; see [Table.Prefetch].
func (c *Cache[V]) Prefetch(keys iter.Seq[string]) { c.resident.Prefetch(keys) }

// Put replaces the value of key, and returns it as Get would.
func (c *Cache[V]) Put(tx *store.Tx, key string, value V) *V {
	c.beginTransaction(tx)
	entry := c.findEntry(key)
	if entry == nil && c.IsFull() {
		entry = c.overflow.At(c.overflow.FindOrAdd(key))
	} else if entry == nil {
		entry = c.addResident(key)
	}
	*entry = cacheEntry[V]{true, value}
	return c.useEntry(entry)
}

// Preload adds a value that was read from any earlier state of the store, unless key has
// ever had one or the Cache is full. It is correct if each change of the rows calls Put.
func (c *Cache[V]) Preload(key string, value V) {
	if !c.IsFull() && c.findEntry(key) == nil {
		*c.addResident(key) = cacheEntry[V]{true, value}
	}
}

// IsFull reports whether further keys stay only briefly.
func (c *Cache[V]) IsFull() bool { return c.remainingBytes <= 0 }

func (c *Cache[V]) addResident(key string) *cacheEntry[V] {
	c.remainingBytes -= entryOverheadBytes + len(key) + int(reflect.TypeFor[cacheEntry[V]]().Size())
	return c.resident.At(c.resident.FindOrAdd(key))
}

func (c *Cache[V]) findEntry(key string) *cacheEntry[V] {
	if index, found := c.resident.Find(key); found {
		return c.resident.At(index)
	}
	if index, found := c.overflow.Find(key); found {
		return c.overflow.At(index)
	}
	return nil
}

func (c *Cache[V]) useEntry(entry *cacheEntry[V]) *V {
	if c.tx != nil {
		c.used = append(c.used, entry)
	}
	return &entry.value
}

func (c *Cache[V]) beginTransaction(tx *store.Tx) {
	if c.tx == tx {
		return
	}
	clear(c.used)
	if c.tx, c.used = tx, c.used[:0]; c.overflow.Len() > maxOverflowLength {
		c.overflow = Table[cacheEntry[V]]{}
	}
	if tx != nil {
		tx.OnRollback(func() {
			for _, entry := range c.used {
				entry.isValid = false
			}
		})
	}
}
