package store

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"
)

const (
	// A filter is built once Pebble has been asked for minAbsentReads absent keys of
	// a table, and for one more for each keysPerAbsentRead keys that the last had. The
	// scans then cost less than those reads.
	minAbsentReads, keysPerAbsentRead = 32, 16
	// keysPerWord leaves room for a table to double before 1% of absent keys pass.
	keysPerWord    = 2
	minFilterWords = 1 << 10
	// maxFilterWords is 8 MiB.
	maxFilterWords = 1 << 20
)

// keyFilter is a blocked Bloom filter of the keys that one table has had. It spares
// Pebble the first read of each new account, record and message. It is safe for concurrent use.
type keyFilter struct {
	words []atomic.Uint64
	// since is 0 while the filter is being built, and then the first version whose
	// keys are all in it.
	since atomic.Uint64
}

func (f *keyFilter) locate(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f *keyFilter) add(hash uint64) {
	word, mask := f.locate(hash)
	word.Or(mask)
}

func (f *keyFilter) excludes(hash uint64, at version) bool {
	since := version(f.since.Load())
	word, mask := f.locate(hash)
	return since != 0 && since <= at && word.Load()&mask != mask
}

// countAbsentKey builds a filter for table in the background when one is worth it.
func (d *Disk) countAbsentKey(table Table) {
	state := &d.rowCache.tables[table]
	if state.absentCount.Add(1) != minAbsentReads || d.gate.enter() != nil {
		return
	}
	go func() {
		defer d.gate.leave()
		if keyCount, err := d.buildFilter(table); err == nil { // Otherwise the table has no more filters.
			state.absentCount.Store(-int64(keyCount / keysPerAbsentRead))
		}
	}()
}

func (d *Disk) buildFilter(table Table) (keyCount int, err error) {
	prefix := NewKey(table)
	err = d.getRows().Scan(prefix, prefix.End(), func(_, _ []byte) (bool, error) { keyCount++; return true, d.ctx.Err() })
	if err != nil {
		return 0, err
	}
	filter := &keyFilter{words: make([]atomic.Uint64, min(max(keyCount/keysPerWord, minFilterWords), maxFilterWords))}
	// Each batch either is complete before the scan, or adds its keys itself.
	d.writeMutex.lock()
	d.rowCache.tables[table].filter.Store(filter)
	d.writeMutex.unlock()
	err = d.getRows().Scan(prefix, prefix.End(), func(key, _ []byte) (bool, error) {
		filter.add(maphash.Bytes(d.rowCache.seed, key))
		return true, d.ctx.Err()
	})
	if err == nil {
		filter.since.Store(max(d.rowCache.started.Load(), 1))
	}
	return keyCount, err
}
