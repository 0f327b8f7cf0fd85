package store

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A small relay first holds the uploads of its movers, and deletes them while their updates arrive.
func TestSmallStoreFreesDeletedDataWithoutCopyingLaterData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobBytes, heldCount, keptCount = 256 << 10, 48, 60
		s := must(Open("store", Options{FS: vfs.NewMem()}))
		defer func() { require.NoError(t, s.Close()) }()
		var held []BlobID
		for range heldCount {
			held = append(held, putBlob(t, s, make([]byte, blobBytes)))
		}
		for index := range keptCount {
			if putBlob(t, s, make([]byte, blobBytes)); index < heldCount {
				require.NoError(t, s.Update(t.Context(), func(tx *Tx) error { return tx.ReleaseBlob(held[index], 1) }))
			}
			time.Sleep(time.Second)
		}
		time.Sleep(maxCountDelay + 3*collectInterval)
		if storedBytes := s.Stats().DiskBytes; storedBytes > (keptCount+4)*blobBytes {
			t.Errorf("the store has %d bytes, expected about the %d of its blobs", storedBytes, keptCount*blobBytes)
		}
		for _, id := range must(s.disk.files.List()) {
			if id.IsArchive() {
				t.Errorf("the collector has copied blobs to %s", id)
			}
		}
		require.NoError(t, s.Verify(t.Context()))
	})
}

// A holder deletes the uploads of one file over minutes, as their destinations confirm them.
func TestCollectorCopiesOnlyWhatOutlivesTheDeletionsInAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobBytes, blobCount, keptCount, deletionTime = 32 << 10, 1000, 50, 5 * time.Minute
		fileSystem := vfs.NewMem()
		fileSystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
		s := must(Open("store", Options{FS: fileSystem}))
		defer func() { require.NoError(t, s.Close()) }()
		var ids []BlobID
		for range blobCount {
			ids = append(ids, putBlob(t, s, make([]byte, blobBytes)))
		}
		initialCount := collectedByteCount.Get()
		for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(blobCount)[keptCount:] {
			require.NoError(t, s.Update(t.Context(), func(tx *Tx) error { return tx.ReleaseBlob(ids[index], 1) }))
			time.Sleep(deletionTime / blobCount)
		}
		time.Sleep(maxCountDelay + settleTime + 3*collectInterval)
		require.LessOrEqual(t, int(collectedByteCount.Get()-initialCount), 2*keptCount*blobBytes, "copied bytes")
		require.LessOrEqual(t, int(s.Stats().DiskBytes), 2*keptCount*blobBytes+4<<20, "stored bytes, with the current segment")
		require.NoError(t, s.Verify(t.Context()))
	})
}
