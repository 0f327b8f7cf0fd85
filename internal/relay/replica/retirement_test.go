package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// retirePeers tries the nodes from first on, since the leader can change, and returns the one that remains.
func (c *cluster) retirePeers(first uint64) (remaining uint64) {
	remaining = first
	c.waitUntil("a node has retired its peers", func() bool {
		_, err := c.getNode(remaining).RetirePeers(c.t.Context(), false)
		if err != nil {
			remaining = remaining%NodeCount + 1
		}
		return err == nil
	})
	return remaining
}

func TestShrinkFinishesAlthoughBothAnswersAreLost(t *testing.T) {
	c := startCluster(t, nil)
	leader, _, _ := c.waitUntilRedundant()
	c.lostAnswerCount.Store(2 * (NodeCount - 1))
	remaining := c.getNode(c.retirePeers(leader))
	if !slices.ContainsFunc(remaining.ListPeers(), func(id uint64) bool {
		return c.getNode(id).GetMembership().Retirement == describeShrink(remaining.id)
	}) {
		t.Errorf("node %d continues alone, although no peer has retired for it", remaining.id)
	}
}

func TestRetiredNodeAnswersOnlyItsSuccessorUntilItIsStopped(t *testing.T) {
	c := startCluster(t, nil)
	successor, retired, other := c.waitUntilRedundant()
	_, err := c.getNode(retired).retire(t.Context(), retirement{Reason: describeShrink(successor)})
	require.NoError(t, err)
	c.cutPower(retired)
	c.start(retired)
	c.waitUntil("the retired node refuses another successor", func() bool {
		err := c.getNode(other).Call(t.Context(), retired, callRetire, retirement{Reason: describeShrink(other)}, nil)
		if err == nil {
			t.Fatalf("node %d has retired for two nodes", retired)
		}
		return errors.Is(err, callRefusal(describeShrink(successor)))
	})
	c.waitUntil("the retired node repeats its answer", func() bool {
		return c.getNode(successor).Call(t.Context(), retired, callRetire, retirement{Reason: describeShrink(successor), MaxTerm: 1}, nil) == nil
	})
	// `node detach` on the successor stops it, and no other node.
	c.waitUntil("only the third node is running", func() bool {
		running := ListRunningPeers(t.Context(), Options{Membership: c.getNode(successor).GetMembership()})
		return slices.Equal(running, []uint64{other}) && !c.getNode(retired).GetMembership().AwaitsStop
	})
	<-c.getNode(retired).Done()
	if reason := c.getNode(other).GetMembership().Retirement; reason != "" {
		t.Errorf("node %d has retired too: %s", other, reason)
	}
}

// A node that stopped earlier would be reported as unreachable.
func TestOtherCallsDoNotStopANodeBeforeItAnswersItsFinalRetirement(t *testing.T) {
	c := startCluster(t, nil)
	leaderID, followerID, _ := c.waitUntilRedundant()
	leader, follower, request := c.getNode(leaderID), c.getNode(followerID), retirement{Reason: "removed", IsFinal: true}
	_, err := follower.retire(t.Context(), request) // The retirement is stored, and not answered yet.
	require.NoError(t, err)
	for range probeCount {
		require.NoError(t, leader.Call(t.Context(), followerID, callCheckComplete, struct{}{}, new(bool)))
	}
	require.NoError(t, leader.Call(t.Context(), followerID, callRetire, request, nil))
	<-follower.Done()
}
