package store

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

const (
	rowCacheShardCount = 16
	// maxCachedRunBytes admits the row of one chat message, which is read at once, and keeps
	// out the long runs of updates, which would displace all other rows.
	maxCachedRunBytes = 256
)

// version counts the batches that a Disk has written. It names a state of the rows.
type version uint64

// cachedRow is the state of a key in every version from since on.
type cachedRow struct {
	row
	since version
}

// rowCache answers reads of single keys, for transactions and views, without Pebble,
// whose reads take about 10 µs in a process that is mostly idle. It follows the
// writes to the tables that have been read, so a follower spends nothing on it. It is
// safe for concurrent use, with one writer.
type rowCache struct {
	// started is the version that is being written, and finished the last one that
	// Pebble has.
	started, finished atomic.Uint64
	seed              maphash.Seed
	tables            [256]tableCache
	shards            [rowCacheShardCount]struct {
		mutex sync.Mutex
		rows  rowArena
	}
}

type tableCache struct {
	isCached atomic.Bool
	// absentCount counts the reads of absent keys that went to Pebble.
	absentCount atomic.Int64
	filter      atomic.Pointer[keyFilter]
}

func newRowCache(maxBytes int) *rowCache {
	c := &rowCache{seed: maphash.MakeSeed()}
	for index := range c.shards {
		c.shards[index].rows = newRowArena(maxBytes / rowCacheShardCount)
	}
	return c
}

func (c *rowCache) getVersion() version { return version(c.finished.Load()) }

// beginWrite precedes the calls of recordWrite for one batch, and endWrite follows its
// commit.
func (c *rowCache) beginWrite() { c.started.Add(1) }
func (c *rowCache) endWrite()   { c.finished.Store(c.started.Load()) }

// recordWrite copies its arguments.
func (c *rowCache) recordWrite(key []byte, written row) {
	table := &c.tables[key[0]]
	isCached, filter := table.isCached.Load(), table.filter.Load()
	if !isCached && filter == nil {
		return
	}
	hash := maphash.Bytes(c.seed, key)
	if filter != nil && written.exists {
		filter.add(hash)
	}
	if !isCached {
		return
	}
	shard := &c.shards[hash%rowCacheShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if written.exists && (Table(key[0]) != TableMessages || len(written.value) <= maxCachedRunBytes) {
		shard.rows.put(hash, key, cachedRow{written, version(c.started.Load())})
	} else {
		shard.rows.index.remove(hash)
	}
}

// find returns the state of key in version at, if it is known. The caller owns the value.
func (c *rowCache) find(key []byte, at version) (result row, found bool) {
	table := &c.tables[key[0]]
	filter := table.filter.Load()
	if !table.isCached.Load() && filter == nil {
		return row{}, false
	}
	hash := maphash.Bytes(c.seed, key)
	if filter != nil && filter.excludes(hash, at) {
		return row{}, true
	}
	shard := &c.shards[hash%rowCacheShardCount]
	shard.mutex.Lock()
	cached, found := shard.rows.get(hash, key)
	shard.mutex.Unlock()
	if !found || cached.since > at {
		return row{}, false
	}
	return cached.row, true
}

// recordRead notes what Pebble has returned for key in version at or a later one.
func (c *rowCache) recordRead(key []byte, result row, at version) {
	c.tables[key[0]].isCached.Store(true)
	hash := maphash.Bytes(c.seed, key)
	shard := &c.shards[hash%rowCacheShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	// A write that starts after this check replaces the entry.
	if version(c.started.Load()) == at {
		shard.rows.put(hash, key, cachedRow{result, at})
	}
}

// cachedReader reads one version of the rows through the cache.
type cachedReader struct {
	pebbleReader
	// at is not later than the state of pebbleReader.
	at version
}

// getLatestRows returns a reader for immediate use.
func (d *Disk) getLatestRows() cachedReader {
	return cachedReader{d.getRows(), d.rowCache.getVersion()}
}

func (r cachedReader) Get(key []byte) (value []byte, found bool, err error) {
	result, err := r.getRow(key, true)
	return result.value, result.exists, err
}

func (r cachedReader) getRow(key []byte, shouldCache bool) (result row, err error) {
	cache := r.disk.rowCache
	if cached, found := cache.find(key, r.at); found {
		return cached, nil
	}
	pebbleReadCount.Add(1)
	if result.value, result.exists, err = r.pebbleReader.Get(key); err != nil {
		return result, err
	}
	if shouldCache {
		cache.recordRead(key, result, r.at)
	}
	if !result.exists && Table(key[0]) != TableMessages { // That table is too large for a filter.
		r.disk.countAbsentKey(Table(key[0]))
	}
	return result, nil
}
