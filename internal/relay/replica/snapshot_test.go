package replica

import (
	"crypto/tls"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/vostok/internal/relay/store"
)

func TestLogKeepsEntriesThatAConnectedPeerLacks(t *testing.T) {
	const maxLogBytes, valueBytes = 64 << 10, 8 << 10
	c := startCluster(t, func(c *cluster) { c.maxLogBytes = maxLogBytes })
	leader, lagging, other := c.waitUntilRedundant()
	writeValues := func(byteCount int) {
		for index := range byteCount / valueBytes {
			c.put(fmt.Sprint(index), strings.Repeat("x", valueBytes))
		}
		applied := c.getReport(leader).AppliedIndex
		c.waitUntil("the follower has applied the values", func() bool { return c.getReport(other).AppliedIndex >= applied })
	}
	// The lagging node gets no entries, and stays connected to the other follower.
	c.block(leader, lagging)
	writeValues(4 * maxLogBytes)
	require.NoError(t, c.getNode(other).call(func(l *loop) error {
		if err := l.compactLog(); err != nil {
			return err
		}
		if needed := c.getReport(lagging).AppliedIndex + 1; l.log.base.Index >= needed {
			t.Errorf("the log starts after index %d, and the lagging node needs index %d", l.log.base.Index, needed)
		}
		return nil
	}))
	writeValues(catchUpLogFactor * maxLogBytes)
	c.waitUntil("the log is within the higher limit", func() bool { return c.getReport(other).LogBytes <= catchUpLogFactor*maxLogBytes })
	c.heal()
	c.waitUntil("the log is within its limit", func() bool { return c.getReport(other).LogBytes <= maxLogBytes })
}

func TestRestartedNodeCatchesUpFromTheLog(t *testing.T) {
	const maxLogBytes, valueBytes, valueCount = 64 << 10, 8 << 10, 32
	c := startCluster(t, func(c *cluster) { c.maxLogBytes, c.maxAbsence = maxLogBytes, time.Hour })
	leader, away, other := c.waitUntilRedundant()
	c.put("first", "value")
	applied := c.getReport(leader).AppliedIndex
	for _, id := range []uint64{leader, other} {
		c.waitUntil("the node has a report of the first value", func() bool { return c.getNode(id).peers[away].report.Load().AppliedIndex >= applied })
	}
	c.cutPower(away)
	value := strings.Repeat("x", valueBytes)
	for index := range valueCount {
		c.put(fmt.Sprint(index), value)
	}
	for _, id := range []uint64{leader, other} {
		c.waitUntil("the node has lost its peer", func() bool { return c.getNode(id).peers[away].report.Load().Role == RoleUnreachable })
		require.NoError(t, c.getNode(id).call(func(l *loop) error { return l.compactLog() }))
	}
	c.start(away)
	disk := c.getNode(away).GetDisk()
	c.waitUntil("the node has caught up", func() bool { return c.getReport(away).AppliedIndex >= applied+valueCount })
	require.True(t, disk == c.getNode(away).GetDisk(), "a snapshot has replaced the store")
	c.waitUntil("the log is within its limit", func() bool { return c.getReport(other).LogBytes <= maxLogBytes })
}

func TestLogIsNotKeptForAnUnreachablePeerWhileSpaceIsLow(t *testing.T) {
	const maxLogBytes, valueBytes, valueCount = 64 << 10, 8 << 10, 32
	c := startCluster(t, func(c *cluster) { c.maxLogBytes, c.maxAbsence = maxLogBytes, time.Hour })
	leader, away, other := c.waitUntilRedundant()
	c.put("first", "value")
	applied := c.getReport(leader).AppliedIndex
	for _, id := range []uint64{leader, other} {
		c.machines[id].files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 3 * store.ReservedBytes, TotalBytes: 1 << 40})
		c.waitUntil("the node has a report of the first value", func() bool { return c.getNode(id).peers[away].report.Load().AppliedIndex >= applied })
	}
	c.cutPower(away)
	for index := range valueCount {
		c.put(fmt.Sprint(index), strings.Repeat("x", valueBytes))
	}
	for _, id := range []uint64{leader, other} {
		c.waitUntil("the log is within its limit", func() bool { return c.getReport(id).LogBytes <= maxLogBytes })
	}
}

func TestSnapshotSupersedesAStalledTransfer(t *testing.T) {
	c := startCluster(t, nil)
	leader, receiver, formerLeader := c.waitUntilRedundant()
	newMessage := func(from uint64) *raftpb.Message {
		return &raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &from, To: &receiver, Term: new(c.getReport(from).Term)}
	}
	connection, err := c.getNode(formerLeader).dialPeer(t.Context(), receiver, kindSnapshot)
	require.NoError(t, err)
	defer connection.Close()
	stalled := newChannel(connection, tls.Client, c.getNode(formerLeader).tlsConfig)
	require.NoError(t, stalled.writeMessage(newMessage(formerLeader)))
	require.NoError(t, stalled.writer.Flush())
	c.waitUntil("the stalled transfer holds the staging directory", func() bool {
		staging := &c.getNode(receiver).stagingMutex
		isFree := staging.TryLock()
		if isFree {
			staging.Unlock()
		}
		return !isFree
	})
	sender := c.getNode(leader)
	require.NoError(t, sender.sendSnapshot(sender.GetDisk(), receiver, newMessage(leader)))
}
