package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesTickInStridesOnlyWhileAllThreeAreUp(t *testing.T) {
	c := startCluster(t, func(c *cluster) { c.tickInterval = 3 * testTickInterval })
	waitUntilStride := func(expected int, ids ...uint64) {
		for _, id := range ids {
			c.waitUntil(fmt.Sprintf("node %d has a stride of %d ticks", id, expected), func() (isExpected bool) {
				require.NoError(t, c.getNode(id).call(func(l *loop) error {
					isExpected = l.tickTimer.tickCount == expected && l.isSteady() == (expected > 1)
					return nil
				}))
				return isExpected
			})
		}
	}
	leader, first, second := c.waitUntilRedundant()
	waitUntilStride(steadyStrideTicks, leader, first, second)
	c.cutPower(leader)
	waitUntilStride(1, first, second)
	c.put("key", "value")
	c.start(leader)
	waitUntilStride(steadyStrideTicks, leader, first, second)
}
