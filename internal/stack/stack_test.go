package stack_test

import (
	"testing"

	"example.org/vostok/internal/stack"
)

//go:noinline
func recurse(depth int) byte {
	var frame [200]byte
	if frame[depth] = 1; depth > 0 {
		frame[0] = recurse(depth - 1)
	}
	return frame[depth/2]
}

// BenchmarkGoroutine starts a goroutine whose calls are 50 frames and 12 KiB deep.
func BenchmarkGoroutine(b *testing.B) {
	for name, prepare := range map[string]func(){"plain": func() {}, "grown": stack.Grow} {
		b.Run(name, func(b *testing.B) {
			done := make(chan byte)
			for b.Loop() {
				go func() {
					prepare()
					done <- recurse(50)
				}()
				<-done
			}
		})
	}
}
