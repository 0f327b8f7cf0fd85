package holder

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
)

func TestUploadIsReleasedOnALowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recipientCount = 400
		disk := vfs.NewMem()
		f := newFixture(t, "store", store.Options{FS: disk, CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
		_, err := f.holder.Put(t.Context(), formatOwner(1), f.buildUpload(1, recipientCount, 10*time.Minute))
		require.NoError(f.t, err)
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 200 << 20, TotalBytes: 1 << 40})
		time.Sleep(30 * time.Minute)
		if count := f.countDeliveries(); count != recipientCount {
			t.Errorf("%d recipients have the update, expected %d", count, recipientCount)
		}
	})
}

func TestUploadOfThePreviousReleaseIsReleasedOnALowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		f := newFixture(t, "store", store.Options{FS: disk, CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
		held := f.loadLegacyUpload()
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 200 << 20, TotalBytes: 1 << 40})
		time.Sleep(30 * time.Minute)
		if count := f.countDeliveries(); count != len(held.Recipients) {
			t.Errorf("%d recipients have the update, expected %d", count, len(held.Recipients))
		}
	})
}
