package replica

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/store"
)

func TestWritesSurvivePowerLossOfAllNodes(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	for id := range c.machines {
		c.cutPower(id)
	}
	for id := range c.machines {
		c.start(id)
	}
	c.requireValue("key", "value")
}

func TestDeposedLeaderServesNoStaleRead(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "old")
	leader, _, _ := c.waitUntilRedundant()
	c.isolate(leader)
	// Whether or not it has noticed, the isolated node must not answer.
	if value, err := getValue(t.Context(), c.getLeaderStore(leader), "key"); err == nil {
		t.Fatalf("the isolated leader returned %q", value)
	}
	c.put("key", "new")
	c.heal()
	c.waitUntilRedundant()
	c.requireValue("key", "new")
}

func TestStalledLeaderReleasesItsUsers(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "old")
	leader, _, _ := c.waitUntilRedundant()
	blocked, resume := make(chan struct{}), make(chan struct{})
	require.NoError(t, c.getNode(leader).enqueue(t.Context(), func(*loop) error {
		close(blocked)
		<-resume
		return nil
	}))
	<-blocked
	_, err := getValue(t.Context(), c.getLeaderStore(leader), "key")
	c.waitUntil("the node reports the stall", func() bool { return c.getReport(leader).Role == RoleStalled })
	c.put("key", "new")
	close(resume)
	if err == nil {
		t.Error("the stalled leader answered a read")
	}
	c.waitUntilRedundant()
	c.requireValue("key", "new")
}

// This is the history in which plain Raft loses a write: the leader and one
// follower commit it, that follower forgets it, and then votes for the third
// node, which never had it.
func TestForgetfulNodeElectsNoStaleLeader(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		for _, reachesLeader := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s disk, reaches leader %v", disk, reachesLeader), func(t *testing.T) {
				c := startCluster(t, nil)
				c.put("key", "old")
				leader, forgetful, lagging := c.waitUntilRedundant()
				replacement := map[string]*vfs.MemFS{"old": c.copyDisk(forgetful), "empty": vfs.NewCrashableMem()}[disk]
				c.isolate(lagging)
				c.put("key", "committed")
				c.cutPower(forgetful)
				c.machines[forgetful].files = replacement

				// The leader can send nothing, but may answer a greeting.
				c.isolate(leader)
				c.mutex.Lock()
				c.blocked[[2]uint64{forgetful, lagging}], c.blocked[[2]uint64{lagging, forgetful}] = false, false
				c.blocked[[2]uint64{forgetful, leader}] = !reachesLeader
				c.mutex.Unlock()
				c.start(forgetful)
				expectedRole := map[bool]Role{false: RoleRecovering, true: RoleCatchingUp}[reachesLeader]
				c.waitUntil("the node is "+string(expectedRole), func() bool { return c.getReport(forgetful).Role == expectedRole })
				for range 10 * electionTicks {
					time.Sleep(testTickInterval)
					if value, err := c.tryGet("key"); err == nil {
						t.Fatalf("a node without a majority that has the write returned %q", value)
					}
				}
				c.heal()
				c.waitUntilRedundant()
				c.requireValue("key", "committed")
			})
		}
	}
}

// A leader that has stepped down no longer reports what a node acknowledged,
// but its last heartbeats, which rely on that, can still be in its send queue.
func TestForgetfulNodeGetsNoHeartbeatFromBeforeItsStart(t *testing.T) {
	c := startCluster(t, nil)
	oldDisks := map[uint64]*vfs.MemFS{}
	for id := range c.machines {
		oldDisks[id] = c.copyDisk(id)
	}
	c.put("key", "committed")
	leader, forgetful, other := c.waitUntilRedundant()
	report := c.getReport(leader)
	c.cutPower(forgetful)
	c.machines[forgetful].files = oldDisks[forgetful]
	c.isolate(leader)
	c.isolate(other)
	remote := c.getNode(leader).peers[forgetful]
	c.waitUntil("the leader steps down", func() bool {
		return c.getReport(leader).Role == RoleFollower && remote.report.Load().Role == RoleUnreachable
	})
	remote.sendQueue <- &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leader, To: &forgetful, Term: &report.Term, Commit: &report.AppliedIndex}

	c.mutex.Lock()
	c.blocked[[2]uint64{forgetful, leader}], c.blocked[[2]uint64{forgetful, other}] = false, false
	c.mutex.Unlock()
	c.start(forgetful)
	c.waitUntil("the node is catching up", func() bool { return c.getReport(forgetful).Role == RoleCatchingUp })
	c.heal()
	c.waitUntilRedundant()
	c.requireValue("key", "committed")
}

func TestRedundancyNeedsNodesThatAgreeAndAreCurrent(t *testing.T) {
	for name, test := range map[string]struct {
		third    Report
		expected bool
	}{
		"agreement":      {Report{Role: RoleFollower, Leader: 1, Term: 5, AppliedTerm: 5, AppliedIndex: 9000}, true},
		"later term":     {Report{Role: RoleFollower, Leader: 1, Term: 7, AppliedTerm: 7, AppliedIndex: 9000}, false},
		"no leader":      {Report{Role: RoleFollower, Term: 5, AppliedTerm: 5, AppliedIndex: 9000}, false},
		"other leader":   {Report{Role: RoleFollower, Leader: 2, Term: 5, AppliedTerm: 5, AppliedIndex: 9000}, false},
		"slightly ahead": {Report{Role: RoleFollower, Leader: 1, Term: 5, AppliedTerm: 5, AppliedIndex: 9010}, true},
		"far behind":     {Report{Role: RoleFollower, Leader: 1, Term: 5, AppliedTerm: 5, AppliedIndex: 7000}, false},
		"earlier entry":  {Report{Role: RoleFollower, Leader: 1, Term: 5, AppliedTerm: 4, AppliedIndex: 9000}, false},
		"cut link":       {Report{Role: RoleFollower, Leader: 1, Term: 5, AppliedTerm: 5, AppliedIndex: 9000, UnreachablePeer: 2}, false},
		"catching up":    {Report{Role: RoleCatchingUp, Leader: 1, Term: 5, AppliedTerm: 5, AppliedIndex: 9000}, false},
	} {
		status := Status{Nodes: []NodeStatus{
			{Report: Report{Role: RoleLeader, Leader: 1, Term: 5, AppliedTerm: 5, AppliedIndex: 9000}},
			{Report: Report{Role: RoleFollower, Leader: 1, Term: 5, AppliedTerm: 5, AppliedIndex: 9000}},
			{Report: test.third},
		}}
		if actual := status.IsRedundant(); actual != test.expected {
			t.Errorf("%s: IsRedundant = %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestLogStaysBoundedAndSnapshotRestoresNode(t *testing.T) {
	const maxLogBytes, valueCount = 64 << 10, 200
	c := startCluster(t, func(c *cluster) { c.maxLogBytes = maxLogBytes })
	_, away, other := c.waitUntilRedundant()
	c.cutPower(away)
	value := strings.Repeat("x", 8<<10)
	for index := range valueCount {
		c.put(fmt.Sprint(index), value)
	}
	c.waitUntil("the log is within its limit", func() bool { return c.getReport(other).LogBytes <= maxLogBytes })
	c.start(away)
	c.waitUntilRedundant()

	// Leave the restored node with the only copy.
	c.put("last", "value")
	c.waitUntilRedundant()
	for id := range c.machines {
		c.cutPower(id)
	}
	for id, member := range c.machines {
		if id != away {
			member.files = vfs.NewCrashableMem()
		}
		c.start(id)
	}
	for index := range valueCount {
		c.requireValue(fmt.Sprint(index), value)
	}
}

func TestReplacedMachineIsRefused(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	leader, replaced, _ := c.waitUntilRedundant()
	oldNode, socket := c.getNode(replaced), bindSocket(t)
	membership, err := c.getNode(leader).Replace(t.Context(), replaced, socket.Addr().String(), RefuseLoss)
	require.NoError(t, err)
	<-oldNode.Done()
	if err := oldNode.Close(); err == nil || !strings.Contains(err.Error(), "was replaced") {
		t.Fatalf("the old machine stopped with %v", err)
	}
	member := c.machines[replaced]
	require.NoError(t, membership.Write(member.membershipPath))
	c.mutex.Lock()
	member.files, member.socket = vfs.NewCrashableMem(), socket
	c.mutex.Unlock()
	c.start(replaced)
	leader, _, _ = c.waitUntilRedundant()
	c.cutPower(leader)
	c.requireValue("key", "value")
}

func TestNodeWithAnotherSecretIsRefused(t *testing.T) {
	c := startCluster(t, nil)
	_, stranger, other := c.waitUntilRedundant()
	membership := c.getNode(stranger).GetMembership()
	c.cutPower(stranger)
	membership.Secret = make([]byte, secretLength)
	require.NoError(t, membership.Write(c.machines[stranger].membershipPath))
	c.start(stranger)
	c.waitUntil("both ends refuse the certificate", func() bool {
		return strings.Contains(c.getNode(other).GetStatus().Nodes[stranger-1].Problem, "certificate") &&
			strings.Contains(c.getNode(stranger).GetStatus().Nodes[other-1].Problem, "certificate")
	})
	if role := c.getReport(stranger).Role; role != RoleRecovering {
		t.Errorf("the node with another secret is %s", role)
	}
}

func TestFollowerForwardsConnectionWithUserAddress(t *testing.T) {
	c := startCluster(t, func(c *cluster) {
		c.serve = func(node uint64, service network.Service, connection net.Conn) {
			defer connection.Close()
			request, _ := io.ReadAll(connection)
			fmt.Fprint(connection, node, " ", service, " ", connection.RemoteAddr(), " ", string(request))
		}
	})
	public := bindSocket(t).Attach()
	c.waitUntil("the leader answers through a follower", func() bool {
		leader, follower, _ := c.waitUntilRedundant()
		user, err := net.Dial("tcp", public.Addr().String())
		require.NoError(t, err)
		defer user.Close()
		accepted, err := public.Accept()
		require.NoError(t, err)
		c.getNode(follower).NewRouter().Route(network.IMAP, accepted)
		fmt.Fprint(user, "hello")
		require.NoError(t, user.(*net.TCPConn).CloseWrite())
		reply, _ := io.ReadAll(user)
		return string(reply) == fmt.Sprintf("%d imap %s hello", leader, user.LocalAddr())
	})
}

func TestFollowerClosesAConnectionThatRequiresTheLeader(t *testing.T) {
	c := startCluster(t, func(c *cluster) {
		c.serve = func(_ uint64, _ network.Service, connection net.Conn) {
			defer connection.Close()
			_, _ = io.CopyN(connection, connection, 20) // The user notices a failure.
		}
	})
	c.waitUntil("only the follower declines, and only the offer", func() bool {
		leader, follower, _ := c.waitUntilRedundant()
		isEchoed := func(node uint64, protocol string) bool {
			user, accepted := net.Pipe()
			defer user.Close()
			c.getNode(node).NewRouter().Route(network.HTTPS, accepted)
			hello := fmt.Sprintf("%-20s", fmt.Sprintf("%c%s", len(protocol), protocol))
			fmt.Fprint(user, hello)
			reply, _ := io.ReadAll(user)
			return string(reply) == hello
		}
		return isEchoed(leader, network.LeaderProtocol) && isEchoed(follower, "http/1.1") && !isEchoed(follower, network.LeaderProtocol)
	})
}

func TestDetachKeepsEntriesThatWereNotApplied(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	_, survivor, _ := c.waitUntilRedundant()
	c.cutPower(survivor) // The store is not synced, so only the log has the write.
	options := Options{StoreDirectory: "/store", Directory: "/raft", Store: store.Options{FS: c.machines[survivor].files}}
	require.NoError(t, Detach(c.t.Context(), options, AcceptLoss))
	database, err := store.Open(options.StoreDirectory, options.Store)
	require.NoError(t, err)
	value, readErr := getValue(t.Context(), database, "key")
	isReplicated, err := IsReplicated(database)
	require.NoError(t, errors.Join(err, readErr, database.Close()))
	if value != "value" || isReplicated {
		t.Errorf("the detached store has %q, and isReplicated is %v", value, isReplicated)
	}
}
