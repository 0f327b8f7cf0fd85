package store

const (
	// A slot of a rowIndex has the high bits of a key's hash, and a position in the low positionBits.
	positionBits = 40
	positionMask = 1<<positionBits - 1
	bucketBytes  = 64
)

// rowIndex maps hashes to the positions of a rowArena. A lookup reads one cache line, where
// Go's map reads three. A hash replaces another with the same high bits, and the oldest of a full bucket.
type rowIndex struct {
	// The length of buckets is a power of two. It doubles, up to maxBytes, when one is full.
	buckets  [][bucketBytes / 8]uint64
	maxBytes int
	// start is the least valid position, and positive. A slot with a lower one is free.
	start uint64
}

// findSlot returns the slot of hash, or nil.
func (x *rowIndex) findSlot(hash uint64) *uint64 {
	bucket := &x.buckets[hash>>positionBits&uint64(len(x.buckets)-1)]
	for index, slot := range bucket {
		if (slot^hash)>>positionBits == 0 && slot&positionMask >= x.start {
			return &bucket[index]
		}
	}
	return nil
}

func (x *rowIndex) find(hash uint64) (position uint64, found bool) {
	if slot := x.findSlot(hash); slot != nil {
		return *slot & positionMask, true
	}
	return 0, false
}

func (x *rowIndex) remove(hash uint64) {
	if slot := x.findSlot(hash); slot != nil {
		*slot = 0
	}
}

func (x *rowIndex) put(hash, position uint64) {
	slot := x.findSlot(hash)
	for slot == nil {
		if slot = x.findOldestSlot(hash); *slot&positionMask >= x.start && 2*len(x.buckets)*bucketBytes <= x.maxBytes {
			x.doubleBuckets()
			slot = nil
		}
	}
	*slot = hash&^positionMask | position
}

func (x *rowIndex) findOldestSlot(hash uint64) *uint64 {
	bucket := &x.buckets[hash>>positionBits&uint64(len(x.buckets)-1)]
	oldest := &bucket[0]
	for index, slot := range bucket {
		if slot&positionMask < *oldest&positionMask {
			oldest = &bucket[index]
		}
	}
	return oldest
}

func (x *rowIndex) doubleBuckets() {
	previous := x.buckets
	x.buckets = make([][bucketBytes / 8]uint64, 2*len(previous))
	for _, bucket := range previous {
		for _, slot := range bucket {
			if slot&positionMask >= x.start {
				*x.findOldestSlot(slot) = slot
			}
		}
	}
}
