package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
)

func TestBlobIsIrreparableOnlyOnceBothPeersHaveItDamaged(t *testing.T) {
	for _, isAbsentCopyIntact := range []bool{true, false} {
		t.Run(fmt.Sprint("intact copy: ", isAbsentCopyIntact), func(t *testing.T) {
			c := startCluster(t, nil)
			confirmed := fillCluster(c)
			first, second, absent := c.waitUntilRedundant()
			c.cutPower(absent)
			// A node can read a removed file until it has scrubbed.
			c.isolate(first)
			for _, id := range []uint64{first, second} {
				c.removeFirstSegment(id)
				require.NoError(t, c.getNode(id).GetDisk().Scrub(t.Context()))
			}
			c.heal()
			if damage, err := c.getNode(first).findRepairableDamage(t.Context(), struct{}{}); err != nil || !strings.Contains(damage, "cannot be read") {
				t.Fatalf("the verification returned %q and %v, expected damaged blobs", damage, err)
			}
			disk := c.getNode(first).GetDisk()
			blob := disk.ListDamagedBlobs()[0]
			if _, err := disk.ReadBlob(blob); !errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrBlobLost) {
				t.Fatalf("the read returned %v, expected damage that can be repaired", err)
			}
			if isAbsentCopyIntact {
				c.start(absent)
				c.waitUntilIntact(confirmed)
				return
			}
			c.removeFirstSegment(absent)
			c.start(absent)
			c.waitUntil("the blob is lost", func() bool {
				_, err := c.getNode(first).GetDisk().ReadBlob(blob)
				return errors.Is(err, store.ErrBlobLost)
			})
		})
	}
}
