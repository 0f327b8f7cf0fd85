package replica

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
)

// restoreFounder stops all nodes, and gives node 1 its disk from the start of the growth.
func (c *cluster) restoreFounder() {
	for id := range c.machines {
		c.cutPower(id)
	}
	c.machines[1].files = c.founderImage
}

// startFounderAlone starts node 1 of a growing relay, and confirms its disk as its operator would.
func (c *cluster) startFounderAlone() {
	c.start(1)
	_, err := c.getNode(1).ContinueWithout(c.t.Context(), RefuseLoss)
	require.NoError(c.t, err)
	c.waitForRole(1, 1, RoleLeader)
}

func TestOutdatedFounderCopiesTheStoreOfItsPeers(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	c.waitUntilRedundant()
	c.restoreFounder()
	for range 3 { // Each start alone gains a term.
		c.cutPower(1)
		c.startFounderAlone()
	}
	c.start(2)
	c.start(3)
	c.waitUntil("the relay is redundant", func() bool {
		c.restartStoppedNodes()
		return c.getNode(1).GetStatus().IsRedundant()
	})
	c.requireValue("key", "value")
}

func TestOutdatedFounderDoesNotServeAlone(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	c.restoreFounder()
	c.start(1)
	c.waitUntil("node 1 has waited for its peers", func() bool { return c.getNode(1).tickCount.Load() > 5*electionTicks })
	if role := c.getReport(1).Role; role != RoleRecovering {
		t.Fatalf("node 1 has the role %q without a confirmed write, expected %q", role, RoleRecovering)
	}
}

func TestReplaceRefusesToRemoveTheOnlyVoter(t *testing.T) {
	c := startCluster(t, nil)
	c.restoreFounder()
	for _, id := range []uint64{2, 3} {
		c.machines[id].files = vfs.NewCrashableMem()
		c.start(id)
	}
	c.waitForRole(2, 3, RoleRecovering)
	_, err := c.getNode(2).Replace(t.Context(), 1, "127.0.0.1:1", RefuseLoss)
	require.ErrorContains(t, err, "is needed")
}

// growAgain makes the stopped node 1 a one-node relay, and then the founder of another cluster.
func (c *cluster) growAgain() {
	options := buildDetachOptions(c.machines[1].files)
	require.NoError(c.t, Detach(c.t.Context(), options, AcceptLoss))
	database, err := store.Open(options.StoreDirectory, options.Store)
	require.NoError(c.t, err)
	require.NoError(c.t, errors.Join(database.Update(c.t.Context(), func(tx *store.Tx) error {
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
	c.start(2)
	c.start(3)
	c.startFounderAlone()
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
	c.startFounderAlone()
	_, err := c.getNode(1).RetirePeers(t.Context(), true)
	require.NoError(t, err)
	disk := c.getNode(1).GetDisk()
	if _, err := disk.ReadBlob(disk.ListDamagedBlobs()[0]); !errors.Is(err, store.ErrBlobLost) {
		t.Errorf("the read returned %v, expected ErrBlobLost", err)
	}
}
