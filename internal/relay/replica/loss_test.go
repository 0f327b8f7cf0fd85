package replica

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/testutil"
)

// requireLoss checks the leader's store. A recorded loss makes the relay skip the UIDs of the lost writes.
func (c *cluster) requireLoss(isExpected bool) {
	c.t.Helper()
	var loss string
	c.waitUntil("a leader reads the recorded loss", func() bool {
		return c.tryLeaders(func(database *store.Store) error {
			return database.View(c.t.Context(), func(reader store.Reader) (err error) {
				loss, err = store.GetLoss(reader)
				return err
			})
		}) == nil
	})
	if (loss != "") != isExpected {
		c.t.Fatalf("the recorded loss is %q, expected one: %v", loss, isExpected)
	}
}

// Each fault takes the entries that a stopped node has acknowledged.
var entryLosses = map[string]func(*cluster, uint64){
	"an empty disk": func(c *cluster, id uint64) { c.machines[id].files = vfs.NewCrashableMem() },
	"a damaged log": func(c *cluster, id uint64) { require.NoError(c.t, c.machines[id].files.RemoveAll("/store/segments")) },
}

func TestLossOfTwoNodesIsRecorded(t *testing.T) {
	for name, loseEntries := range entryLosses {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			leader, current, _ := c.stopWithLaggingFollower()
			c.machines[leader].files = vfs.NewCrashableMem()
			loseEntries(c, current)
			for id := range c.machines {
				c.start(id)
			}
			c.requireLoss(true)
		})
	}
}

func TestLossOfTwoDisksIsRecordedByANodeThatHasKeptRunning(t *testing.T) {
	c := startCluster(t, nil)
	leader, current, running := c.waitUntilRedundant()
	c.isolate(running)
	c.waitUntil("the isolated node does not lead", func() bool { return c.getReport(running).Role != RoleLeader })
	c.put("key", "value")
	for _, id := range []uint64{leader, current} {
		c.cutPower(id)
		c.machines[id].files = vfs.NewCrashableMem()
	}
	c.heal()
	c.start(leader)
	c.start(current)
	c.requireValue("key", "")
	c.requireLoss(true)
}

func TestLossOfOneDiskAtATimeIsNoLoss(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	for id := range c.machines {
		c.cutPower(id)
		c.machines[id].files = vfs.NewCrashableMem()
		c.start(id)
		c.waitUntilRedundant()
	}
	c.requireValue("key", "value")
	c.requireLoss(false)
}

func TestContinueRecordsTheLossThatItsOperatorAccepts(t *testing.T) {
	for name, loseEntries := range entryLosses {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			_, incomplete, lagging := c.stopWithLaggingFollower()
			loseEntries(c, incomplete)
			c.start(incomplete)
			c.start(lagging)
			c.waitForRole(lagging, incomplete, RoleRecovering)
			c.waitForRole(incomplete, lagging, RoleRecovering)
			_, err := c.getNode(lagging).ContinueWithout(t.Context(), RefuseLoss)
			require.ErrorContains(t, err, "--accept-loss")
			c.waitUntil("the nodes continue", func() bool {
				_, err = c.getNode(lagging).ContinueWithout(t.Context(), AcceptLoss)
				return err == nil
			})
			c.requireLoss(true)
		})
	}
}

func TestReplaceBesideALeaderKeepsTheOnlyIntactCopy(t *testing.T) {
	c := startCluster(t, nil)
	fillCluster(c)
	leader, follower, missing := c.waitUntilRedundant()
	c.cutPower(missing)
	c.isolate(leader) // Neither node repairs the other.
	for _, id := range []uint64{leader, follower} {
		c.removeFirstSegment(id)
		require.NoError(t, c.getNode(id).GetDisk().Scrub(t.Context())) // Until then it can read the removed file.
	}
	c.heal()
	var err error
	c.waitUntil("a leader accepts the replacement or names the damage", func() bool {
		for _, id := range []uint64{leader, follower} {
			if c.getNode(id).state.Load().Role == RoleLeader {
				_, err = c.getNode(id).Replace(t.Context(), missing, "127.0.0.1:1", RefuseLoss)
				return err == nil || c.getNode(id).state.Load().Role == RoleLeader && strings.Contains(err.Error(), "intact")
			}
		}
		return false
	})
	require.ErrorContains(t, err, "may have intact copies")
}

func TestReplaceOfTheLeaderFirstRepairsTheOthersFromIt(t *testing.T) {
	testutil.SkipIfShort(t)
	c := startCluster(t, useDefaultTicks)
	confirmed := fillCluster(c)
	replaced, first, second := c.waitUntilRedundant()
	c.removeFirstSegment(first)
	c.removeFirstSegment(second)
	c.waitUntil("the node is replaced", func() bool {
		_, err := c.getNode(first).Replace(t.Context(), replaced, "127.0.0.1:1", RefuseLoss)
		if err != nil && strings.Contains(err.Error(), "start node") && c.getNode(first).GetStatus().Nodes[replaced-1].Role != RoleUnreachable {
			t.Fatalf("node %d is running, and Replace returned: %v", replaced, err)
		}
		return err == nil
	})
	c.cutPower(replaced)
	for id := range confirmed {
		_, firstErr := c.getNode(first).GetDisk().ReadBlob(id)
		if _, secondErr := c.getNode(second).GetDisk().ReadBlob(id); firstErr != nil && secondErr != nil {
			t.Fatalf("neither remaining node has blob %d: %v, %v", id, firstErr, secondErr)
		}
	}
}

func TestDetachRefusesADamagedStoreUnlessTheLossIsAccepted(t *testing.T) {
	for expected, damage := range map[string]func(*cluster, uint64){"the log is damaged": entryLosses["a damaged log"], "cannot be read": (*cluster).removeFirstSegment} {
		t.Run(expected, func(t *testing.T) {
			c := startCluster(t, nil)
			c.waitUntilIntact(fillCluster(c))
			require.NoError(t, c.getNode(2).GetDisk().Flush())
			c.put("key", "value")
			c.waitUntilRedundant()
			c.syncLogHead(2)
			c.cutPower(2)
			require.ErrorContains(t, Detach(t.Context(), buildDetachOptions(c.copyDisk(2)), RefuseLoss), "the store is intact")
			damage(c, 2)
			options := buildDetachOptions(c.machines[2].files)
			for range 2 {
				require.ErrorContains(t, Detach(t.Context(), options, RefuseLoss), expected)
			}
			require.NoError(t, Detach(t.Context(), options, AcceptLoss))
		})
	}
}

func TestDetachOfAReplacedLeaderNeedsAnAcceptedLoss(t *testing.T) {
	c := startCluster(t, nil)
	former, _, _ := c.waitUntilRedundant()
	c.cutPower(former)
	c.put("key", "value")
	require.ErrorContains(t, Detach(t.Context(), buildDetachOptions(c.machines[former].files), RefuseLoss), "--accept-loss")
	c.start(former) // The refusal has left it a node.
	c.waitUntilApplied(former, "key")
}

// The lagging node gets the damaged blobs from the leader, and the third node then repairs both.
func TestContinueBesideDamagedBlobsLosesNoneOnceTheThirdNodeReturns(t *testing.T) {
	c := startCluster(t, nil)
	confirmed := map[store.BlobID][]byte{}
	missing, _, lagging := c.startWithOnlyIntactCopyMissing(confirmed)
	_, err := c.getNode(lagging).ContinueWithout(t.Context(), RefuseLoss)
	require.NoError(t, err)
	c.put("key", "value")
	c.start(missing)
	c.waitUntil("each node has repaired its blobs", func() bool {
		for id := range c.machines {
			if damage, err := c.getNode(id).findRepairableDamage(t.Context(), struct{}{}); err != nil || damage != "" {
				return false
			}
		}
		return true
	})
	c.waitUntilIntact(confirmed)
	c.requireLoss(false)
}
