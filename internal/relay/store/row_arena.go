package store

import (
	"bytes"
	"encoding/binary"
)

const (
	arenaChunkBytes = 32 << 10
	// An entry starts with its version, the length of its key, and the length of its
	// value plus one, or 0 for an absent row.
	entryHeaderBytes = 8 + 2 + 2
	// The index takes up to one part in indexShareDivisor of an arena.
	indexShareDivisor = 8
	// maxCachedRowBytes bounds a key and its value together.
	maxCachedRowBytes = 4 << 10
)

// rowArena is a map of bounded size from keys to cached rows. It has no pointer per
// entry, so its size costs the garbage collector nothing. It evicts its oldest chunk
// first, and a hit in the older half of a nearly full one moves the entry to the end.
//
// Each method takes the key's hash.
type rowArena struct {
	maxBytes int
	// index has the position of each entry. index.start is that of chunks[0].
	index  rowIndex
	chunks [][]byte
}

func newRowArena(maxBytes int) rowArena {
	return rowArena{maxBytes: maxBytes, index: rowIndex{make([][bucketBytes / 8]uint64, 1), maxBytes / indexShareDivisor, arenaChunkBytes}}
}

// arenaEntry is the bytes of a chunk from the start of an entry.
type arenaEntry []byte

func (e arenaEntry) getKey() []byte {
	return e[entryHeaderBytes:][:binary.LittleEndian.Uint16(e[8:])]
}

func (e arenaEntry) getRow() cachedRow {
	length := int(binary.LittleEndian.Uint16(e[10:]))
	return cachedRow{row{e[entryHeaderBytes+len(e.getKey()):][:max(length-1, 0)], length > 0}, version(binary.LittleEndian.Uint64(e))}
}

func appendArenaEntry(output, key []byte, cached cachedRow) []byte {
	length := 0
	if cached.exists {
		length = len(cached.value) + 1
	}
	order := binary.LittleEndian
	output = order.AppendUint16(order.AppendUint16(order.AppendUint64(output, uint64(cached.since)), uint16(len(key))), uint16(length))
	return append(append(output, key...), cached.value...)
}

func (a *rowArena) getEntry(position uint64) arenaEntry {
	return a.chunks[(position-a.index.start)/arenaChunkBytes][position%arenaChunkBytes:]
}

func (a *rowArena) countBytes() int {
	return len(a.chunks)*arenaChunkBytes + len(a.index.buckets)*bucketBytes
}

// get returns a row whose value the caller owns.
func (a *rowArena) get(hash uint64, key []byte) (cached cachedRow, found bool) {
	position, found := a.index.find(hash)
	if !found || !bytes.Equal(a.getEntry(position).getKey(), key) {
		return cachedRow{}, false
	}
	if cached = a.getEntry(position).getRow(); !cached.exists {
		cached.value = nil
	}
	if cached.row = cached.clone(); a.countBytes()+2*arenaChunkBytes > a.maxBytes/8*7 && position-a.index.start < uint64(len(a.chunks)/2*arenaChunkBytes) {
		a.appendEntry(hash, key, cached)
	}
	return cached, true
}

// put copies its arguments.
func (a *rowArena) put(hash uint64, key []byte, cached cachedRow) {
	if len(key)+len(cached.value) > maxCachedRowBytes {
		a.index.remove(hash)
		return
	}
	if position, found := a.index.find(hash); found {
		if entry := a.getEntry(position); len(entry.getKey()) == len(key) && len(entry.getRow().value) == len(cached.value) {
			appendArenaEntry(entry[:0], key, cached)
			return
		}
	}
	a.appendEntry(hash, key, cached)
}

func (a *rowArena) appendEntry(hash uint64, key []byte, cached cachedRow) {
	if len(a.chunks) == 0 || len(a.chunks[len(a.chunks)-1])+entryHeaderBytes+len(key)+len(cached.value) > arenaChunkBytes {
		if a.index.start+uint64(len(a.chunks)+1)*arenaChunkBytes > positionMask {
			*a = newRowArena(a.maxBytes) // The positions are used up.
		}
		var chunk []byte
		for len(a.chunks) > 0 && a.countBytes()+arenaChunkBytes > a.maxBytes {
			chunk = a.evictChunk()
		}
		if chunk == nil {
			chunk = make([]byte, 0, arenaChunkBytes)
		}
		a.chunks = append(a.chunks, chunk)
	}
	last := len(a.chunks) - 1
	a.index.put(hash, a.index.start+uint64(last*arenaChunkBytes+len(a.chunks[last])))
	a.chunks[last] = appendArenaEntry(a.chunks[last], key, cached)
}

// evictChunk drops the oldest chunk, and returns it empty.
func (a *rowArena) evictChunk() []byte {
	chunk := a.chunks[0]
	a.chunks[0], a.chunks, a.index.start = nil, a.chunks[1:], a.index.start+arenaChunkBytes
	return chunk[:0]
}
