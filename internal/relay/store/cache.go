package store

const (
	cacheGenerationBytes = 32 << 20
	cacheEntryOverhead   = 80
	maxCachedValueBytes  = 4 << 10
)

// rowCache holds the rows that transactions have read, including the absence of
// a row. It has two generations: when the young one is full, the old one is
// dropped, and a hit in the old one moves the row to the young one. The zero
// value is empty.
type rowCache struct {
	young, old map[string]row
	youngBytes int
}

func (c *rowCache) get(key []byte) (row, bool) {
	cached, found := c.young[string(key)]
	if !found {
		if cached, found = c.old[string(key)]; found {
			c.put(string(key), cached)
		}
	}
	return cached, found
}

func (c *rowCache) put(key string, next row) {
	if len(next.value) > maxCachedValueBytes {
		c.remove(key)
		return
	}
	if c.young == nil || c.youngBytes > cacheGenerationBytes {
		c.young, c.old, c.youngBytes = map[string]row{}, c.young, 0
	}
	if previous, found := c.young[key]; found {
		c.youngBytes += cap(next.value) - cap(previous.value)
	} else {
		c.youngBytes += cacheEntryOverhead + len(key) + cap(next.value)
		delete(c.old, key)
	}
	c.young[key] = next
}

// replace updates key only if it is cached, so rows that are written and never
// read take no room.
func (c *rowCache) replace(key string, next row) {
	_, found := c.young[key]
	if !found {
		_, found = c.old[key]
	}
	if found {
		c.put(key, next)
	}
}

func (c *rowCache) remove(key string) {
	delete(c.young, key)
	delete(c.old, key)
}
