package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCollectorCopiesOnlyWhatFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		s, kept := openTestStore(t, fileSystem), map[BlobID][]byte{}
		synctest.Wait() // A first round after the writes would leave nothing to wake the collector.
		for index := range 50 {
			data := buildRandomBytes(byte(index), testSegmentBytes/10)
			if id := putBlob(t, s, data); index%4 > 0 {
				kept[id] = data
			} else {
				require.NoError(t, s.Update(t.Context(), func(tx *Tx) error { return tx.ReleaseBlob(id, 1) }))
			}
		}
		countArchives := func(availableBytes uint64) (count int) {
			fileSystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: 1 << 40})
			time.Sleep(time.Minute)
			for _, id := range must(s.disk.files.List()) {
				if id.IsArchive() {
					count++
				}
			}
			return count
		}
		if count := countArchives(testSegmentBytes / 2); count != 0 {
			t.Errorf("%d archives were written without room, expected 0", count)
		}
		if countArchives(ReservedBytes/2) == 0 {
			t.Error("no archive was written although there was room")
		}
		requireBlobs(t, s, kept)
	})
}
