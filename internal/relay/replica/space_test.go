package replica

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
)

func TestReserveIsKeptOnAMajority(t *testing.T) {
	c := startCluster(t, nil)
	for _, id := range []uint64{2, 3} {
		c.machines[id].files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 200 << 20, TotalBytes: 1 << 40})
	}
	c.waitUntil("the node with room refuses new mail", func() bool {
		database := c.getLeaderStore(1)
		return database != nil && errors.Is(database.Update(t.Context(), (*store.Tx).CheckSpace), store.ErrDiskFull)
	})
	c.put("key", "rows can still change")
	c.machines[3].files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
	c.putBlobs(map[store.BlobID][]byte{}, 1, 100)
}

func TestFollowerThatMakesRoomStaysInTheMajority(t *testing.T) {
	c := startCluster(t, func(c *cluster) { c.maxLogBytes = testSegmentBytes })
	confirmed := map[store.BlobID][]byte{}
	c.putBlobs(confirmed, 60, testSegmentBytes)
	c.waitUntilIntact(confirmed)
	_, lagging, dead := c.waitUntilRedundant()
	c.cutPower(lagging)
	c.machines[lagging].wrapFiles = func(files vfs.FS) vfs.FS { return sizedFS{files, snapshotReserveBytes + 100*testSegmentBytes} }
	c.start(lagging)
	c.waitUntilRedundant()
	c.isolate(lagging)
	remaining := getThirdNode(lagging, dead)
	c.putBlobs(confirmed, 10, testSegmentBytes)
	c.waitUntil("the log no longer has the missing entries", func() (isCompacted bool) {
		require.NoError(t, c.getNode(remaining).call(func(l *loop) error {
			isCompacted = l.log.base.Index > c.getReport(lagging).AppliedIndex+2
			return nil
		}))
		return isCompacted
	})
	c.cutPower(dead)
	c.heal()
	c.put("key", "value")
}

func TestSlowOrFullFollowerIsUnhealthy(t *testing.T) {
	c := startCluster(t, nil)
	node := c.getNode(3)
	require.NoError(t, node.CheckFollower())
	node.isSlow.Store(true)
	require.ErrorContains(t, node.CheckFollower(), "refuses users")
	node.isSlow.Store(false)
	c.machines[3].files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 200 << 20, TotalBytes: 1 << 40})
	c.waitUntil("the node reports its disk", func() bool { return errors.Is(node.CheckFollower(), store.ErrDiskFull) })
}

func TestRelayWithAFullNodeIsNotRedundant(t *testing.T) {
	for ineligibility, expected := range map[Ineligibility]bool{"": true, IneligibleSlow: true, IneligibleFull: false} {
		status := Status{Nodes: []NodeStatus{
			{Report: Report{Role: RoleLeader, Leader: 1}}, {Report: Report{Role: RoleFollower, Leader: 1}}, {Report: Report{Role: RoleFollower, Leader: 1, Unfit: ineligibility}},
		}}
		if actual := status.IsRedundant(); actual != expected {
			t.Errorf("IsRedundant is %v for the ineligibility %q, expected %v", actual, ineligibility, expected)
		}
	}
}

func TestStalledFollowerDelaysNoPurgeOfTheOthers(t *testing.T) {
	c := startCluster(t, nil)
	resume := make(chan struct{})
	defer close(resume)
	require.NoError(t, c.getNode(3).enqueue(t.Context(), func(*loop) error { <-resume; return nil }))
	c.waitForRole(3, 3, RoleStalled)
	c.waitForPurgeOfNode1()
}

func TestFollowerWithoutRoomForASnapshotDelaysNoPurge(t *testing.T) {
	c := startCluster(t, nil)
	c.cutPower(3)
	c.waitForPurgeOfNode1()
	c.machines[3].files = vfs.NewCrashableMem()
	c.machines[3].files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 40})
	c.start(3)
	c.waitForRole(1, 3, RoleCatchingUp)
	c.waitForPurgeOfNode1()
}

// waitForPurgeOfNode1 writes entries, and returns once the log of node 1 has given them up.
func (c *cluster) waitForPurgeOfNode1() {
	confirmed := map[store.BlobID][]byte{}
	c.putBlobs(confirmed, 1, 100)
	appliedIndex := max(c.getReport(1).AppliedIndex, c.getReport(2).AppliedIndex)
	c.putBlobs(confirmed, 1, 100)
	c.waitUntil("the log of node 1 has given up the entries", func() (isReleased bool) {
		c.clock.Jump(time.Hour)
		require.NoError(c.t, c.getNode(1).call(func(l *loop) error {
			isReleased = l.log.base.Index > appliedIndex
			return nil
		}))
		return isReleased
	})
}

// mountedFS refuses the renames that a system refuses if /store is a mount point.
type mountedFS struct{ vfs.FS }

func (f mountedFS) Rename(oldPath, newPath string) error {
	if oldPath == "/store" || newPath == "/store" {
		return syscall.EBUSY
	}
	if strings.HasPrefix(oldPath, "/store/") != strings.HasPrefix(newPath, "/store/") {
		return syscall.EXDEV
	}
	return f.FS.Rename(oldPath, newPath)
}

func TestSnapshotReplacesAStoreThatIsAMountPoint(t *testing.T) {
	for name, removedPath := range map[string]string{"empty": "/store", "damaged": ".sst"} {
		t.Run(name, func(t *testing.T) {
			c, confirmed := startCluster(t, nil), map[store.BlobID][]byte{}
			c.putBlobs(confirmed, 3, 100)
			_, follower, _ := c.waitUntilRedundant()
			c.cutPower(follower)
			member := c.machines[follower]
			names, err := member.files.List("/store")
			require.NoError(t, err)
			for _, name := range names {
				if path := "/store/" + name; strings.Contains(path, removedPath) {
					require.NoError(t, member.files.RemoveAll(path))
				}
			}
			member.wrapFiles = func(files vfs.FS) vfs.FS { return mountedFS{files} }
			c.start(follower)
			c.waitUntilIntact(confirmed)
		})
	}
}
