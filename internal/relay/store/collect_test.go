package store

import (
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
