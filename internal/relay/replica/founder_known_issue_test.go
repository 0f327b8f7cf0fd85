package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/knownissue"
)

// Only node 3, which is stopped, has the confirmed write.
func TestKnownIssueOutdatedFounderServesWithAnEmptyPeer(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	c.waitUntilRedundant()
	c.restoreFounder()
	c.machines[2].files = vfs.NewCrashableMem()
	c.start(2)
	c.start(1)
	c.waitUntil("node 1 leads, or has waited for node 3", func() bool {
		return c.getReport(1).Role == RoleLeader || c.getNode(1).tickCount.Load() > 20*electionTicks
	})
	role := c.getReport(1).Role
	knownissue.ExpectFailure(t, role == RoleRecovering, "node 1 has the role %q without a confirmed write, expected %q", role, RoleRecovering)
}
