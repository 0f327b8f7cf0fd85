package store

import "strings"

// cacheEntryOverhead estimates the bytes that a map takes per entry.
const cacheEntryOverhead = 80

// boundedMap is a map of bounded size with two generations: when the young one
// is full, the old one is dropped, and a hit in the old one moves the entry to
// the young one.
type boundedMap[V any] struct {
	maxBytes int
	// measure returns the bytes of a value.
	measure    func(value V) int
	young, old map[string]V
	youngBytes int
}

func (m *boundedMap[V]) get(key string) (V, bool) {
	value, found := m.young[key]
	if !found {
		if value, found = m.old[key]; found {
			m.put(key, value)
		}
	}
	return value, found
}

func (m *boundedMap[V]) put(key string, value V) {
	if m.young == nil || m.isYoungFull() {
		m.young, m.old, m.youngBytes = map[string]V{}, m.young, 0
	}
	m.remove(key)
	m.young[strings.Clone(key)] = value
	m.youngBytes += cacheEntryOverhead + len(key) + m.measure(value)
}

func (m *boundedMap[V]) isYoungFull() bool { return m.youngBytes > m.maxBytes/2 }

func (m *boundedMap[V]) contains(key string) bool {
	_, found := m.young[key]
	if !found {
		_, found = m.old[key]
	}
	return found
}

func (m *boundedMap[V]) remove(key string) {
	if previous, found := m.young[key]; found {
		m.youngBytes -= cacheEntryOverhead + len(key) + m.measure(previous)
		delete(m.young, key)
	}
	delete(m.old, key)
}

// Cache keeps values that transactions derive from rows, and that they may
// modify in place. Its owner must update or remove a value whenever it changes
// those rows. Any value can be evicted at any time. Those that a failed
// transaction touched are dropped.
//
// A Cache belongs to one Store, and is used only in transactions.
type Cache[V any] struct {
	entries boundedMap[V]
	// overlay is that of the Store whose rows the entries come from.
	overlay        *overlay
	requestedBytes int
	// touchedKeys are the keys that lastTx has used.
	lastTx      *Tx
	touchedKeys []string
	// staleKeys are the keys that transactions have used since Preload began its
	// current page. While it is nil, a page is discarded.
	staleKeys map[string]bool
	missCount int
	// cold is closed at preloadMissCount misses.
	cold chan struct{}
}

// NewCache returns a Cache of about maxBytes, whose values take valueBytes each.
// If the Caches of a Store ask for more than their part of Options.MemoryBytes, each
// gets the same fraction of its maxBytes.
func NewCache[V any](maxBytes, valueBytes int) *Cache[V] {
	return &Cache[V]{entries: boundedMap[V]{maxBytes: maxBytes, measure: func(V) int { return valueBytes }}, requestedBytes: maxBytes, cold: make(chan struct{})}
}

// Get returns the value of key, if it is cached.
func (c *Cache[V]) Get(tx *Tx, key string) (value V, found bool) {
	c.touchKey(tx, key)
	if value, found = c.entries.get(key); !found {
		if c.missCount++; c.missCount == preloadMissCount {
			close(c.cold)
		}
	}
	return value, found
}

// Put caches value.
func (c *Cache[V]) Put(tx *Tx, key string, value V) {
	c.touchKey(tx, key)
	c.entries.put(key, value)
}

// Remove drops the value of key.
func (c *Cache[V]) Remove(tx *Tx, key string) {
	c.touchKey(tx, key)
	c.entries.remove(key)
}

func (c *Cache[V]) touchKey(tx *Tx, key string) {
	if c.lastTx != tx {
		c.attachToStore(tx)
		c.lastTx, c.touchedKeys = tx, c.touchedKeys[:0]
		tx.overlay.rollbacks = append(tx.overlay.rollbacks, func() {
			for _, touched := range c.touchedKeys {
				c.entries.remove(touched)
			}
		})
	}
	c.touchedKeys = append(c.touchedKeys, key)
	if len(c.staleKeys) == maxStaleKeys {
		c.staleKeys = nil
	} else if c.staleKeys != nil {
		c.staleKeys[key] = true
	}
}

// cacheShare is one Cache's claim on the memory of a Store.
type cacheShare struct {
	requestedBytes int
	maxBytes       *int
}

// attachToStore gives the Cache its share of the memory of tx's Store. It drops the
// entries, and the page being preloaded, that came from another Store.
func (c *Cache[V]) attachToStore(tx *Tx) {
	if c.overlay == tx.overlay {
		return
	}
	c.overlay, c.staleKeys = tx.overlay, nil
	c.entries.young, c.entries.old, c.entries.youngBytes = nil, nil, 0
	c.overlay.derivedCaches = append(c.overlay.derivedCaches, cacheShare{c.requestedBytes, &c.entries.maxBytes})
	totalBytes := 0
	for _, share := range c.overlay.derivedCaches {
		totalBytes += share.requestedBytes
	}
	for _, share := range c.overlay.derivedCaches {
		*share.maxBytes = int(float64(share.requestedBytes) * min(1, float64(c.overlay.derivedBytes)/float64(max(totalBytes, 1))))
	}
}
