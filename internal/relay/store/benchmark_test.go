package store

import (
	"errors"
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

// BenchmarkBlobs stores 64 KiB per transaction, with rows that take time to write, and
// deletes each blob 500 transactions later.
func BenchmarkBlobs(b *testing.B) {
	const writerCount, rowCount, lifetime = 64, 50, 500
	s, err := Open(b.TempDir(), Options{})
	requireNoError(b, err)
	data := buildRandomBytes(0, 64<<10)
	var startedCount atomic.Int64
	var writers sync.WaitGroup
	var ids []BlobID
	b.SetBytes(int64(len(data)))
	b.ResetTimer()
	for range writerCount {
		writers.Go(func() {
			for startedCount.Add(1) <= int64(b.N) {
				err := s.Update(b.Context(), func(tx *Tx) error {
					id, err := tx.PutBlob(data, 1)
					for row := range rowCount {
						err = errors.Join(err, incrementRow(tx, (len(ids)*rowCount+row)*7919%100_000))
					}
					if ids = append(ids, id); len(ids) > lifetime {
						err = errors.Join(err, tx.ReleaseBlob(ids[len(ids)-1-lifetime], 1))
					}
					return err
				})
				if err != nil {
					b.Error(err)
				}
			}
		})
	}
	writers.Wait()
	requireNoError(b, s.Close())
}
