package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The joint configuration lasts for one round trip, so the test puts it in place of the applied one.
func TestNodeIsALearnerUntilItsPromotionHasLeftTheJointConfiguration(t *testing.T) {
	c := startCluster(t, nil)
	leader, follower, _ := c.waitUntilRedundant()
	node := c.getNode(follower)
	var status Status
	require.NoError(t, node.call(func(l *loop) error {
		state := l.log.applied.GetConfState()
		state.VotersOutgoing = []uint64{leader}
		l.publishState()
		status = node.GetStatus()
		state.VotersOutgoing = nil
		return nil
	}))
	require.Equal(t, RoleLearner, status.Nodes[follower-1].Role)
	require.False(t, status.IsRedundant())
}
