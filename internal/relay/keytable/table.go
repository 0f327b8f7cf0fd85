// Package keytable holds hundreds of thousands of small values in a few large
// allocations. If the values have no pointers, the garbage collector scans none of it.
package keytable

import (
	"hash/maphash"
	"iter"
	"math"
)

const (
	pageLength   = 1 << 10
	minSlotCount = 16
	// PrefetchLength is above the number of misses that a core can have in progress.
	PrefetchLength = 64
)

// Array is a list that grows without moving its elements. The zero value is empty.
type Array[T any] struct {
	pages  []*[pageLength]T
	length int
}

// Len returns the number of elements.
func (a *Array[T]) Len() int { return a.length }

// At returns the element at index, which must be less than Len.
func (a *Array[T]) At(index uint32) *T { return &a.pages[index/pageLength][index%pageLength] }

// Append adds element, and returns its index.
func (a *Array[T]) Append(element T) uint32 {
	if a.length == len(a.pages)*pageLength {
		a.pages = append(a.pages, new([pageLength]T))
	}
	index := uint32(a.length)
	*a.At(index), a.length = element, a.length+1
	return index
}

// Extend adds count elements, and returns the index of the first. They may have the values from before a Truncate.
func (a *Array[T]) Extend(count int) uint32 {
	for a.length += count; a.length > len(a.pages)*pageLength; {
		a.pages = append(a.pages, new([pageLength]T))
	}
	return uint32(a.length - count)
}

// Truncate keeps the first length elements.
func (a *Array[T]) Truncate(length int) { a.length = min(a.length, length) }

// Table maps strings to values, and numbers them in the order of their insertion. No
// key is ever removed. The zero value is empty.
type Table[V any] struct {
	seed maphash.Seed
	// A slot is zero, or has the hash of a key above the index of its entry, plus 1.
	slots   []uint64
	entries Array[tableEntry[V]]
	keys    []byte
	// prefetched takes what Prefetch reads, which the compiler would otherwise omit.
	prefetched tableEntry[V]
}

type tableEntry[V any] struct {
	keyStart, keyEnd uint32
	value            V
}

// Len returns the number of keys.
func (t *Table[V]) Len() int { return t.entries.Len() }

// At returns the value at index. Its address never changes.
func (t *Table[V]) At(index uint32) *V { return &t.entries.At(index).value }

// GetKey returns the key at index. The caller must not modify it.
func (t *Table[V]) GetKey(index uint32) []byte {
	entry := t.entries.At(index)
	return t.keys[entry.keyStart:entry.keyEnd]
}

// Find returns the index of key.
func (t *Table[V]) Find(key string) (index uint32, found bool) {
	if len(t.slots) == 0 {
		return 0, false
	}
	hash, mask := maphash.String(t.seed, key)>>32, uint64(len(t.slots)-1)
	for position := hash & mask; t.slots[position] != 0; position = (position + 1) & mask {
		if slot := t.slots[position]; slot>>32 == hash && string(t.GetKey(uint32(slot)-1)) == key {
			return uint32(slot) - 1, true
		}
	}
	return 0, false
}

// Prefetch brings what Find will read for keys into the processor's cache. Find waits for
// three misses in turn, and here the misses of many keys overlap.
func (t *Table[V]) Prefetch(keys iter.Seq[string]) {
	if t.Len() == 0 {
		return
	}
	var hashes [PrefetchLength]uint64
	count := 0
	for key := range keys {
		if hashes[count], count = maphash.String(t.seed, key)>>32, count+1; count == PrefetchLength {
			t.prefetchHashes(hashes[:])
			count = 0
		}
	}
	t.prefetchHashes(hashes[:count])
}

// prefetchHashes has one loop for each miss. No branch depends on a value that is still being loaded.
func (t *Table[V]) prefetchHashes(hashes []uint64) {
	var indexes, keyStarts [PrefetchLength]uint32
	var sum uint32
	mask := uint64(len(t.slots) - 1)
	for _, hash := range hashes {
		sum += uint32(t.slots[hash&mask])
	}
	for number, hash := range hashes {
		for position := hash & mask; t.slots[position] != 0; position = (position + 1) & mask {
			if slot := t.slots[position]; slot>>32 == hash {
				indexes[number] = uint32(slot) - 1
				break
			}
		}
	}
	for number := range hashes {
		t.prefetched = *t.entries.At(indexes[number])
		keyStarts[number] = t.prefetched.keyStart
	}
	for _, start := range keyStarts[:len(hashes)] {
		if int(start) < len(t.keys) {
			sum += uint32(t.keys[start])
		}
	}
	t.prefetched.keyEnd = sum
}

// FindOrAdd returns the index of key. A new key gets the zero value.
func (t *Table[V]) FindOrAdd(key string) uint32 {
	if index, found := t.Find(key); found {
		return index
	}
	if previous := t.slots; len(previous) == 0 {
		t.seed, t.slots = maphash.MakeSeed(), make([]uint64, minSlotCount)
	} else if 4*t.Len() >= 3*len(previous) {
		t.slots = make([]uint64, 2*len(previous))
		for _, slot := range previous {
			if slot != 0 {
				t.insertSlot(slot)
			}
		}
	}
	t.keys = append(t.keys, key...)
	index := t.entries.Append(tableEntry[V]{keyStart: uint32(len(t.keys) - len(key)), keyEnd: uint32(len(t.keys))})
	t.insertSlot(maphash.String(t.seed, key)&^math.MaxUint32 | uint64(index+1))
	return index
}

func (t *Table[V]) insertSlot(slot uint64) {
	mask := uint64(len(t.slots) - 1)
	position := slot >> 32 & mask
	for t.slots[position] != 0 {
		position = (position + 1) & mask
	}
	t.slots[position] = slot
}
