package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// One batch of the inbox can depose a leader and empty its store, before the loop follows Raft out of that state.
func TestEmptyingTheStoreEndsTheLeadership(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	leader, _, _ := c.waitUntilRedundant()
	require.NoError(t, c.getNode(leader).call(func(l *loop) error {
		if err := l.restartEmpty(l.node.deleteStore); err != nil {
			return err
		}
		_, err := l.describeLog(leader%NodeCount + 1)
		return err
	}))
	c.requireValue("key", "value")
	c.waitUntilRedundant()
}
