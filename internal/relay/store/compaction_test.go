package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Pebble panics if a manual compaction is withdrawn between its selection and its start.
// A failure used to withdraw the other parts of a purge, in a race with the scheduler.
func TestFailedCompactionOfAPurgeDoesNotPanic(t *testing.T) {
	var isFailing atomic.Bool
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") && isFailing.Load() {
			return syscall.ENOMEM
		}
		return nil
	})))
	failureCount := 0
	for round := range uint64(200) {
		// findSpanEnd gives each of these tables a file, and so a compaction, of its own.
		require.NoError(t, s.Update(t.Context(), func(tx *Tx) error {
			for _, table := range []Table{TableAccount, TableMessages, TableMessages + 1, TableQueue, TableFederation} {
				tx.SetUint(NewKey(table), round+1)
			}
			return nil
		}))
		require.NoError(t, s.disk.flush())
		isFailing.Store(round > 0)
		err := s.disk.compactRange([]byte{0}, []byte{0xff})
		if isFailing.Store(false); errors.Is(err, syscall.ENOMEM) {
			failureCount++
		}
		require.NoError(t, s.disk.compactRange([]byte{0}, []byte{0xff}))
	}
	if failureCount == 0 {
		t.Fatal("no compaction has failed")
	}
}

func TestTombstonesCauseACompactionOnlyWhereTheyFillAFile(t *testing.T) {
	for _, test := range []struct {
		deleted, written Table
		isCompacted      bool
	}{{TableAnnouncement, TableAnnouncement + 1, false}, {TableQueue + 2, tableQueueReceipts, true}} {
		synctest.Test(t, func(t *testing.T) {
			s := must(Open("store", Options{FS: vfs.NewMem()}))
			defer func() { require.NoError(t, s.Close()) }()
			require.NoError(t, s.Update(t.Context(), func(tx *Tx) error {
				for index := range uint64(5000) {
					tx.Delete(NewKey(test.deleted).AppendUint64(index * 0x9e3779b97f4a7c15))
					tx.Set(NewKey(test.written).AppendUint64(index), make([]byte, 30))
				}
				return nil
			}))
			require.NoError(t, s.disk.flush())
			synctest.Wait()
			require.Equal(t, test.isCompacted, s.disk.db.Metrics().Compact.Count > 0, "whether the tombstones of table %#x were compacted", test.deleted)
		})
	}
}
