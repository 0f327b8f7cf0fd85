package replica

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
)

// startPair starts two nodes, and waits until each has the other's report.
func (c *cluster) startPair(first, second uint64) {
	c.start(first)
	c.start(second)
	c.waitForRole(first, second, RoleRecovering)
	c.waitForRole(second, first, RoleRecovering)
}

func (c *cluster) continueOn(id uint64, policy LossPolicy) {
	c.waitUntil("the nodes continue", func() bool {
		_, err := c.getNode(id).ContinueWithout(c.t.Context(), policy)
		return err == nil
	})
}

// stopWithNewerWrites stops all nodes. Node lagging lacks writeCount confirmed writes of a later
// term, and so does image, which is an earlier disk of node current.
func (c *cluster) stopWithNewerWrites(writeCount int) (lagging, current, absent uint64, image *vfs.MemFS) {
	lagging, current, absent = c.waitUntilRedundant()
	c.syncLogHead(current)
	image = c.copyDisk(current)
	c.cutPower(lagging)
	for index := range writeCount {
		c.put(fmt.Sprint("lost", index), "value")
	}
	c.waitUntilApplied(absent, fmt.Sprint("lost", writeCount-1))
	require.NoError(c.t, c.getNode(absent).GetDisk().Flush())
	c.cutPower(absent)
	c.cutPower(current)
	return lagging, current, absent, image
}

func TestReturningNodeGivesUpAHistoryThatTheOthersHaveReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		policy      LossPolicy
		laterCount  int
		maxLogBytes int64
	}{
		"empty disk, shorter history": {AcceptLoss, 2, 0},
		"empty disk, longer history":  {AcceptLoss, 40, 0},
		"empty disk, compacted log":   {AcceptLoss, 10, 1024},
		"old image":                   {RefuseLoss, 40, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, func(c *cluster) { c.maxLogBytes = test.maxLogBytes })
			lagging, outdated, returning, image := c.stopWithNewerWrites(20)
			if c.machines[outdated].files = image; test.policy == AcceptLoss {
				c.machines[outdated].files = vfs.NewCrashableMem()
			}
			c.startPair(lagging, outdated)
			c.continueOn(lagging, test.policy)
			c.requireLoss(test.policy == AcceptLoss)
			for index := range test.laterCount {
				c.put(fmt.Sprint("later", index), "value")
			}

			c.start(returning)
			for index := range test.laterCount {
				c.waitUntilApplied(returning, fmt.Sprint("later", index))
			}
			_, hasLostRow, err := c.getNode(returning).GetDisk().GetRow(buildKey("lost0"))
			require.NoError(t, err)
			require.False(t, hasLostRow)
			c.waitUntil("a leader has recorded the loss", func() bool {
				var loss string
				return c.tryLeaders(func(database *store.Store) error {
					return database.View(t.Context(), func(reader store.Reader) (err error) {
						loss, err = store.GetLoss(reader)
						return err
					})
				}) == nil && loss != ""
			})
		})
	}
}

func TestReplaceRefusesBesideANodeThatMayBeAnOldImage(t *testing.T) {
	c := startCluster(t, nil)
	lagging, outdated, absent, image := c.stopWithNewerWrites(1)
	c.machines[outdated].files = image
	c.startPair(lagging, outdated)
	_, err := c.getNode(lagging).Replace(t.Context(), absent, "127.0.0.1:1", RefuseLoss)
	require.ErrorContains(t, err, "--disks-are-current")

	member := c.machines[absent]
	membership, err := c.getNode(lagging).Replace(t.Context(), absent, member.socket.Addr().String(), AcceptLoss)
	require.NoError(t, err)
	require.NoError(t, membership.Write(member.membershipPath))
	member.files = vfs.NewCrashableMem()
	c.start(absent)
	c.requireLoss(true)
}

// The absent node answers once before it fails. Its log ends with an entry that the others lack.
func TestContinueDropsTheAnswerOfTheAbsentNodeUnlessItWasConfirmed(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		t.Run(fmt.Sprint("confirmed=", isConfirmed), func(t *testing.T) {
			c := startCluster(t, nil)
			first, second, absent := c.waitUntilRedundant()
			for id := range c.machines {
				c.syncLogHead(id)
				c.cutPower(id)
			}
			c.startPair(first, second)
			require.NoError(t, c.getNode(first).call(func(l *loop) error {
				answer := peerLog{Term: l.log.hardState.GetTerm() + 10, HasVote: true}
				if answer.Last = (entryID{answer.Term, l.log.getLastID().Index + 10}); isConfirmed {
					answer.Committed = answer.Last
				}
				return l.recordPeerLog(absent, answer)
			}))
			c.waitForRole(second, first, RoleCatchingUp)
			_, err := c.getNode(second).ContinueWithout(t.Context(), RefuseLoss)
			if isConfirmed {
				require.ErrorContains(t, err, "--accept-loss")
				c.continueOn(second, AcceptLoss)
			} else {
				require.NoError(t, err)
			}
			c.put("key", "value")
			c.requireLoss(isConfirmed)
		})
	}
}

func TestNodeThatWaitsForItsPeersDoesNotAgreeToAShrink(t *testing.T) {
	c := startCluster(t, nil)
	formerLeader, emptied, absent := c.waitUntilRedundant()
	request := retirement{Reason: describeShrink(formerLeader), MaxTerm: c.getReport(formerLeader).Term}
	c.cutPower(absent)
	c.cutPower(emptied)
	c.machines[emptied].files = vfs.NewCrashableMem()
	c.start(emptied)
	_, err := c.getNode(emptied).retire(t.Context(), request)
	require.ErrorContains(t, err, "waiting for its peers")
}

func TestRelayIsNotRedundantWhileOneFollowerCannotReachTheOther(t *testing.T) {
	c := startCluster(t, nil)
	leader, first, second := c.waitUntilRedundant()
	c.block(first, second)
	c.getNode(first).peers[second].outbound.replace(nil)
	c.waitUntil("the leader knows of the cut", func() bool {
		status := c.getNode(leader).GetStatus()
		return status.Nodes[first-1].UnreachablePeer == second && !status.IsRedundant()
	})
	c.heal()
	c.waitUntilRedundant()
}

func TestRepairRefusesToGiveUpWhatAStoppedNodeMayHave(t *testing.T) {
	c := startCluster(t, nil)
	c.waitUntilIntact(fillCluster(c))
	c.cutPower(3)
	c.isolate(1) // Neither node repairs the other.
	for _, id := range []uint64{1, 2} {
		c.removeFirstSegment(id)
		require.NoError(t, c.getNode(id).GetDisk().Scrub(t.Context()))
	}
	_, err := c.getNode(1).Repair(t.Context(), RefuseLoss)
	require.ErrorContains(t, err, "may have intact copies")
	damaged, err := c.getNode(1).Repair(t.Context(), AcceptLoss)
	require.NoError(t, err)
	require.NotEmpty(t, damaged)
}

func TestContinueBesideADivergedNodeServes(t *testing.T) {
	c := startCluster(t, nil)
	lagging, emptied, returning, _ := c.stopWithNewerWrites(20)
	c.machines[emptied].files = vfs.NewCrashableMem()
	c.startPair(lagging, emptied)
	c.continueOn(lagging, AcceptLoss)
	c.put("later", "value")
	c.waitUntilApplied(emptied, "later")
	c.syncLogHead(emptied)
	c.cutPower(lagging)
	c.cutPower(emptied)

	c.startPair(emptied, returning)
	_, err := c.getNode(emptied).ContinueWithout(t.Context(), RefuseLoss)
	require.NoError(t, err)
	c.put("last", "value")
	c.waitUntilApplied(returning, "later")
}
