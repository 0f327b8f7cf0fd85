package store

import (
	"bytes"
	"hash/maphash"
	"sync"
)

const blobSegmentBytes = 256 << 10

// blobCache holds committed shared blobs, and finds them by ID or by content. It
// evicts the oldest segment first. It has no pointer per blob, so its size costs
// the garbage collector nothing. It is safe for concurrent use.
type blobCache struct {
	seed maphash.Seed

	mutex    sync.RWMutex
	maxBytes uint64
	segments []blobSegment
	// evictedCount is the number of segments[0].
	evictedCount uint64
	locations    map[BlobID]blobLocation
	idsByHash    map[uint64]BlobID
}

// blobSegment is append-only, so slices of data stay valid.
type blobSegment struct {
	data    []byte
	entries []blobEntry
}

type blobEntry struct {
	id   BlobID
	hash uint64
}

type blobLocation struct {
	segmentNumber uint64
	start, end    uint32
}

func newBlobCache(maxBytes int) *blobCache {
	return &blobCache{seed: maphash.MakeSeed(), maxBytes: uint64(max(maxBytes, blobSegmentBytes)), locations: map[BlobID]blobLocation{}, idsByHash: map[uint64]BlobID{}}
}

func (c *blobCache) get(id BlobID) (data []byte, found bool) {
	if !id.isShared() {
		return nil, false
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.getLocked(id)
}

func (c *blobCache) getLocked(id BlobID) (data []byte, found bool) {
	location, found := c.locations[id]
	if !found {
		return nil, false
	}
	return c.segments[location.segmentNumber-c.evictedCount].data[location.start:location.end:location.end], true
}

// findID returns the ID of a cached blob that equals data.
func (c *blobCache) findID(data []byte) (id BlobID, found bool) {
	hash := maphash.Bytes(c.seed, data)
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	id = c.idsByHash[hash]
	cached, found := c.getLocked(id)
	return id, found && bytes.Equal(cached, data)
}

// put copies data.
func (c *blobCache) put(id BlobID, data []byte) {
	if len(data) > blobSegmentBytes {
		return
	}
	hash := maphash.Bytes(c.seed, data)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, found := c.locations[id]; found {
		return
	}
	if len(c.segments) == 0 || len(c.segments[len(c.segments)-1].data)+len(data) > blobSegmentBytes {
		for uint64(len(c.segments)+1)*blobSegmentBytes > c.maxBytes {
			c.evictOldestSegment()
		}
		c.segments = append(c.segments, blobSegment{data: make([]byte, 0, blobSegmentBytes)})
	}
	index := len(c.segments) - 1
	segment := &c.segments[index]
	start := len(segment.data)
	segment.data, segment.entries = append(segment.data, data...), append(segment.entries, blobEntry{id, hash})
	c.locations[id] = blobLocation{c.evictedCount + uint64(index), uint32(start), uint32(len(segment.data))}
	c.idsByHash[hash] = id
}

func (c *blobCache) evictOldestSegment() {
	for _, entry := range c.segments[0].entries {
		if delete(c.locations, entry.id); c.idsByHash[entry.hash] == entry.id {
			delete(c.idsByHash, entry.hash)
		}
	}
	c.segments[0] = blobSegment{}
	c.segments = c.segments[1:]
	c.evictedCount++
}

func (c *blobCache) remove(id BlobID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.locations, id)
}
