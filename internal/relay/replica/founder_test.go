package replica

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/store"
)

// restoreFounder stops all nodes, and gives node 1 its disk from the start of the growth.
func (c *cluster) restoreFounder() {
	for id := range c.machines {
		c.cutPower(id)
	}
	c.machines[1].files = c.founderImage
}

func TestOutdatedFounderCopiesTheStoreOfItsPeers(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	c.waitUntilRedundant()
	c.restoreFounder()
	for range 3 { // Each start alone gains a term.
		c.cutPower(1)
		c.start(1)
		c.waitForRole(1, 1, RoleLeader)
	}
	c.start(2)
	c.start(3)
	c.waitUntil("the relay is redundant", func() bool {
		c.restartStoppedNodes()
		return c.getNode(1).GetStatus().IsRedundant()
	})
	c.requireValue("key", "value")
}

func TestKnownIssueOutdatedFounderDoesNotServeAlone(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	c.restoreFounder()
	c.start(1)
	c.waitUntil("node 1 has waited for its peers", func() bool { return c.getNode(1).tickCount.Load() > 5*electionTicks })
	knownissue.ExpectFailure(t, c.getReport(1).Role != RoleLeader, "node 1 leads without a confirmed write")
}

func TestReplaceRefusesToRemoveTheOnlyVoter(t *testing.T) {
	c := startCluster(t, nil)
	c.restoreFounder()
	for _, id := range []uint64{2, 3} {
		c.machines[id].files = vfs.NewCrashableMem()
		c.start(id)
	}
	c.waitForRole(2, 3, RoleRecovering)
	_, err := c.getNode(2).Replace(t.Context(), 1, "127.0.0.1:1")
	requireErrorText(t, err, "is needed")
}

// growAgain makes the stopped node 1 a one-node relay, and then the founder of another cluster.
func (c *cluster) growAgain() {
	options := buildDetachOptions(c.machines[1].files)
	requireNoError(c.t, Detach(options))
	database, err := store.Open(options.StoreDirectory, options.Store)
	requireNoError(c.t, err)
	requireNoError(c.t, errors.Join(database.Update(c.t.Context(), func(tx *store.Tx) error {
		tx.Set(buildKey("key"), []byte("written alone"))
		return nil
	}), Found(database), database.Close()))
}

func TestNodeWithTheStoreOfAnEarlierClusterIsRefused(t *testing.T) {
	c := startCluster(t, nil)
	for id := range c.machines {
		c.cutPower(id)
	}
	c.growAgain()
	for id := range c.machines {
		c.start(id)
	}
	c.requireValue("key", "written alone")
	for _, id := range []uint64{2, 3} {
		c.waitUntil("node 1 names the cause", func() bool {
			return strings.Contains(c.getNode(1).GetStatus().Nodes[id-1].Problem, "different growths")
		})
		c.cutPower(id)
		c.machines[id].files = vfs.NewCrashableMem()
		c.start(id)
	}
	c.waitUntilRedundant()
	c.requireValue("key", "written alone")
}

func TestSoleVoterWaitsForNoRepairByAbsentNodes(t *testing.T) {
	c := startCluster(t, nil)
	fillCluster(c)
	for id := range c.machines {
		c.cutPower(id)
	}
	c.growAgain()
	c.removeFirstSegment(1)
	c.start(1)
	c.waitForRole(1, 1, RoleLeader)
	_, err := c.getNode(1).RetirePeers(t.Context(), true)
	requireNoError(t, err)
	disk := c.getNode(1).GetDisk()
	if _, err := disk.ReadBlob(disk.ListDamagedBlobs()[0]); !errors.Is(err, store.ErrBlobLost) {
		t.Errorf("the read returned %v, expected ErrBlobLost", err)
	}
}
