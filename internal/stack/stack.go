// Package stack spares short-lived goroutines the repeated growth of their stacks.
//
// The runtime doubles a full stack by copying it, and must then adjust every frame.
// A goroutine that reaches Pebble or a TLS handshake does that three times, each time
// with more frames. One growth at its start costs a fraction; see journal/servers.md.
// Start at [Grow], or at [Pool] for frequent small tasks.
package stack

// frameBytes needs a stack of 16 KiB.
const frameBytes = 12 << 10

// Grow makes the stack of the calling goroutine large enough for a read from the store.
func Grow() { useFrame(false, 0) }

// useFrame never touches its frame unless isUsed, so it costs no zeroing.
//
//go:noinline
func useFrame(isUsed bool, index int) byte {
	if !isUsed {
		return 0
	}
	var frame [frameBytes]byte
	frame[index] = 1
	return frame[len(frame)-1-index]
}
