// Package slicepool reuses large slices whose lifetime is one request or one round.
//
// A collection costs time in proportion to the live heap, and its frequency follows the allocated
// bytes. On a large relay, an allocation of tens of kilobytes thus costs far more than its zeroing.
package slicepool

import (
	"math/bits"
	"sync"
)

// Capacities are powers of two from 2^minExponent to 2^maxExponent elements. Larger slices are not reused.
const minExponent, maxExponent = 6, 20

// Pool has unused slices of T. Its zero value is ready for use, and it is safe for concurrent use.
type Pool[T any] struct {
	classes [maxExponent + 1]sync.Pool
}

// Get returns an empty slice with at least capacity. The elements past its length have arbitrary values.
func (p *Pool[T]) Get(capacity int) []T {
	exponent := max(bits.Len(uint(max(capacity, 1)-1)), minExponent)
	if exponent > maxExponent {
		return make([]T, 0, capacity)
	}
	if reused, found := p.classes[exponent].Get().(*[]T); found {
		return *reused
	}
	return make([]T, 0, 1<<exponent)
}

// Put makes the array of unused available to Get. Nothing may refer to it afterwards. If T has
// pointers, the caller clears the elements first.
func (p *Pool[T]) Put(unused []T) {
	if exponent := bits.Len(uint(cap(unused))) - 1; exponent >= minExponent && exponent <= maxExponent {
		p.classes[exponent].Put(new(unused[:0]))
	}
}
