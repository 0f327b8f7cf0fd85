package replica

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
)

func TestPeersUnreadableCopyDoesNotCountAsDamaged(t *testing.T) {
	c := startCluster(t, nil)
	confirmed := fillCluster(c)
	var isUnreadable atomic.Bool
	for _, id := range []uint64{2, 3} {
		c.cutPower(id)
		path := fmt.Sprint("/store/segments/", findFullSegments(t, c.machines[id].files)[0])
		c.machines[id].wrapFiles = func(files vfs.FS) vfs.FS {
			return errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && operation.Path == path && isUnreadable.Load() {
					return syscall.EIO
				}
				return nil
			}))
		}
		c.start(id)
		c.waitUntilRedundant()
	}
	c.waitUntilIntact(confirmed)
	for id := range c.machines {
		c.isolate(id) // No node may repair its copy before all three have failed.
	}
	isUnreadable.Store(true)
	c.removeFirstSegment(1)
	disk := c.getNode(1).GetDisk()
	require.NoError(t, disk.Scrub(t.Context()))
	damaged := disk.ListDamagedBlobs()
	c.heal()
	for _, id := range []uint64{2, 3} {
		damagedCopies := map[store.BlobID]int{}
		c.waitUntil("the peer answers", func() bool {
			_, err := c.getNode(1).repairBlobs(t.Context(), disk, id, damaged, damagedCopies)
			return err == nil
		})
		if len(damagedCopies) > 0 {
			t.Fatalf("node %d reports the damaged copies %v, expected none", id, damagedCopies)
		}
	}
	if _, err := disk.ReadBlob(damaged[0]); !errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrBlobLost) {
		t.Fatalf("the read returned %v, expected damage that can be repaired", err)
	}
	isUnreadable.Store(false)
	c.waitUntilIntact(confirmed)
}
