package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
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

// BenchmarkSurgeRows writes the rows, with one byte per blob, that the largest relay of the surge
// writes while it releases and receives updates, after those of the arrival. An iteration is one commit,
// and the whole release has about 6,000. Tables and sizes are those of the real services.
func BenchmarkSurgeRows(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	const mailboxCount, moverCount, moversPerCommit, commitsPerIndexing, commitsPerFlush = 260_000, 82_000, 14, 1500, 200
	s, err := Open(b.TempDir(), Options{})
	require.NoError(b, err)
	data, random := buildRandomBytes(0, 64<<10), rand.New(rand.NewPCG(1, 1))
	buildKey := func(table Table, index int) Key { return NewKey(table).AppendUint64(uint64(index)) }
	buildHashedKey := func(table Table, index int) Key {
		return append(NewKey(table).AppendUint64(uint64(index)*0x9e3779b97f4a7c15), data[:24]...)
	}
	const tableJournal, tableQueueLog, tableUploads = TableMailbox + 9, TableQueue + 2, TableAnnouncement + 8
	uploads := make([]BlobID, moverCount)
	for first := 0; first < mailboxCount; first += 500 {
		require.NoError(b, s.UpdateUrgently(b.Context(), func(tx *Tx) (err error) {
			for index := first; index < first+500 && err == nil; index++ {
				account := index * 7919 % mailboxCount
				tx.Set(buildKey(TableAccount, account), data[:110])
				tx.Set(buildKey(TableMailbox, account), data[:30])
				tx.Set(buildHashedKey(TableRecord, index), data[:600])
				tx.Set(buildHashedKey(TableRecord+2, index), nil)
				if index < moverCount {
					tx.Set(buildHashedKey(tableUploads, index), data[:700])
					tx.Set(buildHashedKey(tableUploads+1, index), data[:10])
					uploads[index], err = tx.PutBlob(data[:1], 1)
				}
			}
			return err
		}))
	}
	waitForPebble(s)
	initialBytes, initialCPUTime := writtenByteCount.Get(), readCPUTime(b)
	var readTime time.Duration
	for commit := range b.N {
		require.NoError(b, s.Update(b.Context(), func(tx *Tx) (err error) {
			for mover := commit * moversPerCommit; mover < (commit+1)*moversPerCommit; mover++ {
				tx.Set(buildKey(tableJournal, mover), data[:5600])
				tx.Set(buildKey(tableQueueLog, mover), data[:600])
				tx.Delete(buildKey(tableQueueLog, max(mover-1000, 0)))
				tx.Set(buildHashedKey(TableQueue+6, mover), data[:200])
				tx.Set(buildHashedKey(tableUploads, mover), data[:1000])
				tx.Set(buildHashedKey(tableUploads, max(mover-3000, 0)), data[:2300])
				tx.Delete(buildHashedKey(tableUploads+1, mover))
				tx.Set(buildHashedKey(tableUploads+1, -mover), data[:10])
				tx.Set(buildHashedKey(TableRecord, random.IntN(mailboxCount)), data[:600])
				tx.Set(buildKey(TableFederation+1, random.IntN(300)), data[:40])
				tx.Set(buildKey(TableMailbox, random.IntN(mailboxCount)), data[:30])
				for range 3 {
					_, putErr := tx.PutBlob(data[:1], 1)
					err = errors.Join(err, putErr)
				}
				if released := mover - 3000; released >= 0 && released < moverCount {
					err = errors.Join(err, tx.ReleaseBlob(uploads[released], 1))
				}
			}
			// A chat message arrives, and an earlier one is acknowledged.
			tx.Set(buildKey(TableAccount, random.IntN(mailboxCount)), data[:110])
			tx.Set(buildKey(TableMessages, commit*7919%mailboxCount).AppendUint32(0), data[:100])
			tx.Delete(buildKey(TableMessages, max(commit-20, 0)*7919%mailboxCount).AppendUint32(0))
			return err
		}))
		if (commit+1)%commitsPerFlush == 0 { // The blobs would have filled the unflushed log, or the collector removes files.
			require.NoError(b, s.disk.Flush())
		}
		for first := 0; (commit+1)%commitsPerIndexing == 0 && first < mailboxCount; first += 1000 {
			require.NoError(b, s.Update(b.Context(), func(tx *Tx) error {
				for index := first; index < first+1000; index++ {
					tx.Set(buildKey(TableMailbox+10, index), data[:15])
					tx.Set(buildKey(TableMessages, index).AppendUint32(uint32(commit)), data[:350])
					if index < commitsPerIndexing*moversPerCommit {
						tx.Delete(buildKey(tableJournal, (commit+1-commitsPerIndexing)*moversPerCommit+index))
					}
				}
				return nil
			}))
		}
		if commit%20 == 0 {
			waitForPebble(s) // The real release takes ten times as long.
			start := readCPUTime(b)
			for range 20 * moversPerCommit {
				for _, key := range []Key{buildKey(TableMessages, random.IntN(mailboxCount)), buildHashedKey(tableUploads, random.IntN(moverCount))} {
					err = errors.Join(err, s.disk.getRows().Scan(key, key.End(), func(_, _ []byte) (bool, error) { return true, nil }))
				}
				for _, key := range []Key{
					buildKey(TableAccount, random.IntN(mailboxCount)), buildKey(TableMailbox, random.IntN(mailboxCount)),
					buildHashedKey(TableRecord, random.IntN(mailboxCount)), buildHashedKey(tableUploads, random.IntN(moverCount)),
				} {
					_, _, readErr := s.disk.GetRow(key)
					err = errors.Join(err, readErr)
				}
			}
			readTime += readCPUTime(b) - start
		}
	}
	waitForPebble(s)
	require.NoError(b, err)
	b.ReportMetric((readCPUTime(b) - initialCPUTime - readTime).Seconds(), "write-cpu-s")
	b.ReportMetric(readTime.Seconds(), "read-cpu-s")
	b.ReportMetric(float64(writtenByteCount.Get()-initialBytes)/(1<<20), "written-MiB")
	b.ReportMetric(float64(s.disk.db.Metrics().DiskSpaceUsage())/(1<<20), "table-MiB")
	require.NoError(b, s.Close())
}

func waitForPebble(s *Store) {
	for metrics := s.disk.db.Metrics(); metrics.Compact.NumInProgress+metrics.Flush.NumInProgress > 0; metrics = s.disk.db.Metrics() {
		time.Sleep(10 * time.Millisecond)
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
