package replica

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Only node 3, which is stopped, has the confirmed write.
func TestOutdatedFounderWaitsBesideAnEmptyPeer(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	c.waitUntilRedundant()
	c.restoreFounder()
	c.machines[2].files = vfs.NewCrashableMem()
	c.start(2)
	c.start(1)
	c.checkFounderWaits()
	c.requireValue("key", "value")
}

func (c *cluster) checkFounderWaits() {
	c.waitUntil("node 1 leads, or has waited for node 3", func() bool {
		return c.getReport(1).Role == RoleLeader || c.getNode(1).tickCount.Load() > 20*electionTicks
	})
	if role := c.getReport(1).Role; role != RoleRecovering {
		c.t.Fatalf("node 1 has the role %q without a confirmed write, expected %q", role, RoleRecovering)
	}
	c.start(3)
	c.waitUntil("node 1 has copied the store", func() bool { return c.getNode(1).GetStatus().IsRedundant() })
}

// Node 2 stops as a learner, so its log is no newer than the copy of node 1.
func TestOutdatedFounderWaitsBesideAPeerThatMissedItsPromotion(t *testing.T) {
	c := startCluster(t, nil)
	c.restoreFounder()
	c.machines[2].files, c.machines[3].files = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	var acceptsSnapshots atomic.Bool // Until then node 3 delays the promotion.
	c.machines[3].wrapFiles = func(files vfs.FS) vfs.FS {
		return errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, stagingDirectoryName) && !acceptsSnapshots.Load() {
				return errorfs.ErrInjected
			}
			return nil
		}))
	}
	for id := range c.machines {
		c.start(id)
	}
	c.put("key", "old value")
	c.waitUntilApplied(2, "key")
	outdatedImage, learnerImage := c.copyDisk(1), c.copyDisk(2)
	acceptsSnapshots.Store(true)
	c.waitUntilRedundant()
	c.cutPower(2)
	c.machines[2].files = learnerImage // As if it had stopped just before the promotion reached it.
	c.put("key", "confirmed value")
	c.cutPower(3)
	c.cutPower(1)
	c.machines[1].files = outdatedImage
	c.start(2)
	c.start(1)
	c.checkFounderWaits()
}
