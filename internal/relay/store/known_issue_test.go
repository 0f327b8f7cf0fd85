package store

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/store/segment"
)

// The checkpoint's hard links keep every segment, so a copy of their live blobs takes space and frees none.
func TestKnownIssueCollectorFillsTheDiskDuringABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		s := openTestStore(t, fileSystem)
		var ids []BlobID
		for index := range 50 {
			ids = append(ids, putBlob(t, s, buildRandomBytes(byte(index), testSegmentBytes/10)))
		}
		must(s.disk.Checkpoint(t.Context(), "store/"+CheckpointPrefix+"backup"))
		for index := 0; index < len(ids); index += 4 {
			require.NoError(t, s.Update(t.Context(), func(tx *Tx) error { return tx.ReleaseBlob(ids[index], 1) }))
		}
		fileSystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: ReservedBytes / 2, TotalBytes: 1 << 40})
		time.Sleep(maxCountDelay + 3*collectInterval)
		hasCopied := slices.ContainsFunc(must(s.disk.files.List()), segment.FileID.IsArchive)
		knownissue.ExpectFailure(t, !hasCopied, "the collector has copied blobs into the reserve, expected no copy while a checkpoint exists")
	})
}
