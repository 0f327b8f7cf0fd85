package peer

import (
	"math/bits"
	"sync"
)

// The capacities of pooled buffers are the powers of two in this range.
const minBufferShift, maxBufferShift = 12, 22

var bufferPools [maxBufferShift + 1]sync.Pool

// TakeBuffer returns an empty buffer for a body of byteCount bytes. Batches of updates are
// most of what a busy relay would otherwise allocate.
func TakeBuffer(byteCount int) []byte {
	shift := bits.Len(uint(byteCount - 1))
	if shift < minBufferShift || shift > maxBufferShift {
		return make([]byte, 0, byteCount)
	} else if pooled, found := bufferPools[shift].Get().(*[]byte); found {
		return *pooled
	}
	return make([]byte, 0, 1<<shift)
}

// ReleaseBuffer lets TakeBuffer return buffer, to which nothing may refer. Calling it is optional.
func ReleaseBuffer(buffer []byte) {
	if shift := bits.Len(uint(cap(buffer))) - 1; shift >= minBufferShift && shift <= maxBufferShift {
		bufferPools[shift].Put(new(buffer[:0]))
	}
}
