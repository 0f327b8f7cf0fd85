package store

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
)

// BenchmarkUpdate measures read-modify-write transactions on the real disk.
func BenchmarkUpdate(b *testing.B) {
	for _, writerCount := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("writers=%d", writerCount), func(b *testing.B) {
			s, err := Open(b.TempDir(), Options{})
			requireNoError(b, err)
			var startedCount atomic.Int64
			var writers sync.WaitGroup
			b.ResetTimer()
			for writer := range writerCount {
				writers.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						if err := s.Update(b.Context(), func(tx *Tx) error { return incrementRow(tx, writer) }); err != nil {
							b.Error(err)
						}
					}
				})
			}
			writers.Wait()
			b.StopTimer()
			requireNoError(b, s.Close())
		})
	}
}
