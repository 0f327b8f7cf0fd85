package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkUpdate measures read-modify-write transactions on the real disk.
func BenchmarkUpdate(b *testing.B) {
	for _, writerCount := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("writers=%d", writerCount), func(b *testing.B) {
			s, err := Open(b.TempDir(), Options{})
			require.NoError(b, err)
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
			require.NoError(b, s.Close())
		})
	}
}

// BenchmarkBlobs stores 64 KiB per transaction, with rows that take time to write, and
// deletes each blob 500 transactions later.
func BenchmarkBlobs(b *testing.B) {
	const writerCount, rowCount, lifetime = 64, 50, 500
	s, err := Open(b.TempDir(), Options{})
	require.NoError(b, err)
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
	require.NoError(b, s.Close())
}

// BenchmarkSurgeRows writes the rows, without the blobs, that the largest relay of the surge
// writes while it releases and receives updates. An iteration is one commit, and the whole
// release has about 6,000. Tables and sizes are those of the real services.
func BenchmarkSurgeRows(b *testing.B) {
	const mailboxCount, moverCount, moversPerCommit, commitsPerIndexing = 260_000, 82_000, 14, 1500
	s, err := Open(b.TempDir(), Options{})
	require.NoError(b, err)
	data, random, initialBytes := buildRandomBytes(0, 64<<10), rand.New(rand.NewPCG(1, 1)), writtenByteCount.Get()
	buildKey := func(table Table, index int) Key { return NewKey(table).AppendUint64(uint64(index)) }
	buildHashedKey := func(table Table, index int) Key {
		return append(NewKey(table).AppendUint64(uint64(index)*0x9e3779b97f4a7c15), data[:24]...)
	}
	const tableJournal, tableQueueLog, tableUploads = TableMailbox + 9, TableQueue + 2, TableAnnouncement + 8
	for commit := range b.N {
		require.NoError(b, s.Update(b.Context(), func(tx *Tx) (err error) {
			for mover := commit * moversPerCommit; mover < (commit+1)*moversPerCommit; mover++ {
				tx.Set(buildKey(tableJournal, mover), data[:10<<10])
				tx.Set(buildKey(tableQueueLog, mover), data[:1600])
				tx.Delete(buildKey(tableQueueLog, max(mover-1000, 0)))
				tx.Set(buildHashedKey(TableQueue+6, mover), data[:300])
				tx.Set(buildHashedKey(tableUploads, mover), data[:1000])
				tx.Set(buildHashedKey(tableUploads, max(mover-3000, 0)), data[:2500])
				tx.Delete(buildHashedKey(tableUploads+1, mover))
				for index := range 8 {
					tx.Set(buildKey(tableBlobReferences, 8*mover+index), data[:2])
					tx.Set(buildKey(TableFederation+1, random.IntN(300)), data[:40])
				}
				for range 3 {
					key := buildKey(TableMessages, random.IntN(mailboxCount))
					err = errors.Join(err, tx.Scan(key, key.End(), func(_, _ []byte) (bool, error) { return true, nil }))
					tx.Set(buildKey(TableMailbox, random.IntN(mailboxCount)), data[:50])
				}
			}
			tx.Set(buildKey(TableMailbox+3, random.Int()), data[:20])
			return err
		}))
		for first := 0; (commit+1)%commitsPerIndexing == 0 && first < mailboxCount; first += 1000 {
			require.NoError(b, s.Update(b.Context(), func(tx *Tx) error {
				for index := first; index < first+1000; index++ {
					tx.Set(buildKey(TableMailbox, index), data[:50])
					tx.Set(buildKey(TableMessages, index).AppendUint32(uint32(commit)), data[:700])
					if index < commitsPerIndexing*moversPerCommit {
						tx.Delete(buildKey(tableJournal, (commit+1-commitsPerIndexing)*moversPerCommit+index))
					}
				}
				return nil
			}))
		}
	}
	for s.Stats().CompactionsInProgress+s.Stats().FlushesInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	require.NoError(b, s.Close())
	b.ReportMetric(float64(writtenByteCount.Get()-initialBytes)/float64(b.N), "written-B/op")
}
