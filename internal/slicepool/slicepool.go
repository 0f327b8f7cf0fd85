// Package slicepool reuses large slices whose lifetime is one request or one round.
//
// A collection costs time in proportion to the live heap, and its frequency follows the allocated
// bytes. On a large relay, an allocation of tens of kilobytes thus costs far more than its zeroing.
package slicepool

import (
	"math/bits"
	"sync"
)

// Capacities from minCapacity to maxCapacity elements are reused. Each power of two has classesPerOctave
// of them, so a slice is at most a quarter larger than requested.
const (
	minCapacity, maxCapacity = 1 << 6, 1 << maxExponent
	maxExponent              = 20
	classesPerOctave         = 4
)

// Pool has unused slices of T. Its zero value is ready for use, and it is safe for concurrent use.
type Pool[T any] struct {
	classes [(maxExponent + 1) * classesPerOctave]sync.Pool
}

// findClass returns the first class whose slices have at least capacity, which is at most maxCapacity.
func findClass(capacity int) (index, classCapacity int) {
	capacity = max(capacity, minCapacity)
	exponent := bits.Len(uint(capacity - 1))
	step := 1 << exponent / (2 * classesPerOctave)
	stepCount := (capacity + step - 1) / step
	return exponent*classesPerOctave + stepCount - classesPerOctave - 1, stepCount * step
}

// Get returns an empty slice with at least capacity. The elements past its length have arbitrary values.
func (p *Pool[T]) Get(capacity int) []T {
	if capacity > maxCapacity {
		return make([]T, 0, capacity)
	}
	index, classCapacity := findClass(capacity)
	if reused, found := p.classes[index].Get().(*[]T); found {
		return *reused
	}
	return make([]T, 0, classCapacity)
}

// Put makes the array of unused available to Get, if it has the capacity of a class. Nothing may refer
// to it afterwards. If T has pointers, the caller clears the elements first.
func (p *Pool[T]) Put(unused []T) {
	if index, classCapacity := findClass(min(cap(unused), maxCapacity)); classCapacity == cap(unused) {
		p.classes[index].Put(new(unused[:0]))
	}
}
