package replica

import (
	"errors"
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
	c.machines[1].files = vfs.NewCrashableMem()
	database, err := store.Open("/store", store.Options{FS: c.machines[1].files})
	requireNoError(c.t, err)
	requireNoError(c.t, errors.Join(Found(database), database.Close()))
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
