package replica

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
)

func (c *cluster) waitForRole(observer, id uint64, role Role) {
	c.t.Helper()
	c.waitUntil("a peer has the role "+string(role), func() bool { return c.getNode(observer).GetStatus().Nodes[id-1].Role == role })
}

func TestReplaceRefusesToEndTheMajority(t *testing.T) {
	c := startCluster(t, nil)
	leader, running, dead := c.waitUntilRedundant()
	c.cutPower(dead)
	c.waitForRole(leader, dead, RoleUnreachable)
	_, err := c.getNode(leader).Replace(t.Context(), running, "127.0.0.1:1", RefuseLoss)
	require.ErrorContains(t, err, "is needed")
	c.put("key", "value")
}

func TestReplacedMachineCannotReturnWithAnEditedFile(t *testing.T) {
	c := startCluster(t, nil)
	leader, replaced, other := c.waitUntilRedundant()
	edited := c.getNode(replaced).GetMembership()
	c.cutPower(replaced)
	c.waitForRole(leader, other, RoleFollower)
	replacement, err := c.getNode(leader).Replace(t.Context(), replaced, "127.0.0.1:1", RefuseLoss)
	require.NoError(t, err)
	c.waitUntil("the third node knows the replacement", func() bool { return c.getNode(other).GetMembership().Members == replacement.Members })
	edited.Members[replaced-1].Generation = 9
	require.NoError(t, edited.Write(c.machines[replaced].membershipPath))
	c.start(replaced)
	for _, id := range []uint64{leader, other} {
		c.waitUntil("the old machine is refused", func() bool {
			return strings.Contains(c.getNode(replaced).GetStatus().Nodes[id-1].Problem, "has been replaced")
		})
		if members := c.getNode(id).GetMembership().Members; members != replacement.Members {
			t.Errorf("node %d has members %v, expected %v", id, members, replacement.Members)
		}
	}
	c.put("key", "value")
}

func TestTwoNodesContinueOnlyWhenTold(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	c.waitUntilRedundant()
	_, err := c.getNode(1).ContinueWithout(t.Context(), RefuseLoss)
	require.ErrorContains(t, err, "all three nodes are running")
	for id := range c.machines {
		c.cutPower(id)
	}
	intactDisk := c.machines[2].files
	c.machines[2].files = vfs.NewCrashableMem()
	c.start(1)
	_, err = c.getNode(1).ContinueWithout(t.Context(), RefuseLoss)
	require.ErrorContains(t, err, "both other nodes are unreachable")
	c.start(2)
	c.waitForRole(1, 2, RoleRecovering)
	_, err = c.getNode(1).ContinueWithout(t.Context(), RefuseLoss)
	require.ErrorContains(t, err, "empty disk")

	c.cutPower(2)
	c.waitForRole(1, 2, RoleUnreachable)
	c.machines[2].files = intactDisk
	c.start(2)
	c.waitForRole(1, 2, RoleRecovering)
	_, err = c.getNode(1).ContinueWithout(t.Context(), RefuseLoss)
	require.NoError(t, err)
	c.requireValue("key", "value")
	c.put("key", "later")
	c.start(3)
	c.waitUntilRedundant()
	c.requireValue("key", "later")
}

func TestNodeAnnouncesOnlyItsOwnAddress(t *testing.T) {
	c := startCluster(t, nil)
	leader, moved, other := c.waitUntilRedundant()
	membership, socket := c.getNode(moved).GetMembership(), bindSocket(t)
	c.cutPower(moved)
	expected := membership.ListAddresses()
	expected[moved-1] = socket.Addr().String()
	mistyped := expected
	mistyped[other-1] = "127.0.0.1:1"
	require.NoError(t, membership.SetAddresses(mistyped))
	require.NoError(t, membership.Write(c.machines[moved].membershipPath))
	c.mutex.Lock()
	c.machines[moved].socket = socket
	c.mutex.Unlock()
	c.start(moved)
	c.waitForRole(leader, moved, RoleRecovering)
	if addresses := c.getNode(leader).GetMembership().ListAddresses(); addresses != expected {
		t.Errorf("addresses are %v, expected %v", addresses, expected)
	}
	c.put("key", "value")
}

func TestInvalidAddressesAreRefused(t *testing.T) {
	for address, expected := range map[string]string{
		"c:74000": "1 to 65535", "c:0": "1 to 65535", "c:http": "1 to 65535", "c": "missing port", ":7400": "HOST:PORT",
		"0.0.0.0:7400": "cannot connect", "A:7400": "both have", "https://c:7400": "too many colons",
	} {
		_, err := NewMembership([NodeCount]string{"a:7400", "b:7400", address})
		require.ErrorContains(t, err, expected)
	}
}

func TestNodesAcceptAnotherEncodingOfTheCertificate(t *testing.T) {
	node := &Node{options: Options{Membership: Membership{Secret: generateSecret()}}}
	first, err := node.createCertificate()
	require.NoError(t, err)
	t.Setenv("GODEBUG", "x509sha256skid=0")
	second, err := node.createCertificate()
	require.NoError(t, err)
	if bytes.Equal(first.Certificate[0], second.Certificate[0]) {
		t.Fatal("the encodings are equal")
	}
	parsed, err := x509.ParseCertificate(first.Certificate[0])
	require.NoError(t, err)
	require.NoError(t, node.verifyPeerKey(tls.ConnectionState{PeerCertificates: []*x509.Certificate{parsed}}))
}

// stopWithLaggingFollower confirms a write without one follower, and then stops all nodes.
func (c *cluster) stopWithLaggingFollower() (leader, current, lagging uint64) {
	leader, current, lagging = c.waitUntilRedundant()
	c.cutPower(lagging)
	c.put("key", "value")
	c.cutPower(leader)
	c.syncLogHead(current)
	c.cutPower(current)
	return leader, current, lagging
}

func TestCommandsKeepTheThirdNodeWhileAnotherLacksEntries(t *testing.T) {
	for expected, removedPath := range map[string]string{"an empty disk": "/store", "a damaged log": "/store/segments"} {
		t.Run(expected, func(t *testing.T) {
			c := startCluster(t, nil)
			missing, damaged, lagging := c.stopWithLaggingFollower()
			require.NoError(t, c.machines[damaged].files.RemoveAll(removedPath))
			c.start(lagging)
			for range 2 { // The second start finds only the record of the damage.
				c.cutPower(damaged)
				c.waitForRole(lagging, damaged, RoleUnreachable)
				c.start(damaged)
				c.waitForRole(lagging, damaged, RoleRecovering)
				c.waitForRole(damaged, lagging, RoleRecovering)
				for _, id := range []uint64{damaged, lagging} {
					_, err := c.getNode(id).ContinueWithout(t.Context(), RefuseLoss)
					require.ErrorContains(t, err, expected)
					_, err = c.getNode(id).Replace(t.Context(), missing, "127.0.0.1:1", RefuseLoss)
					require.ErrorContains(t, err, expected)
				}
			}
			c.start(missing)
			c.waitUntilRedundant()
			c.requireValue("key", "value")
		})
	}
}

func TestLeaderOfAGrowthReplacesANodeBesideAnEmptyOne(t *testing.T) {
	c := startCluster(t, nil)
	c.restoreFounder()
	c.startFounderAlone()
	c.machines[2].files = vfs.NewCrashableMem()
	c.start(2)
	c.waitForRole(1, 2, RoleRecovering)
	_, err := c.getNode(1).Replace(t.Context(), 3, "127.0.0.1:1", RefuseLoss)
	require.NoError(t, err)
}

// startWithOnlyIntactCopyMissing leaves two recovering nodes: one has damaged blobs that it has not read, and the other lacks them.
func (c *cluster) startWithOnlyIntactCopyMissing(confirmed map[store.BlobID][]byte) (missing, damaged, lagging uint64) {
	missing, damaged, lagging = c.waitUntilRedundant()
	c.cutPower(lagging)
	c.putBlobs(confirmed, 8, testSegmentBytes/4)
	c.cutPower(missing)
	c.syncLogHead(damaged)
	c.cutPower(damaged)
	c.start(damaged)
	c.start(lagging)
	c.waitForRole(lagging, damaged, RoleRecovering)
	c.waitForRole(damaged, lagging, RoleRecovering)
	c.removeFirstSegment(damaged)
	return missing, damaged, lagging
}

// The damage follows the first scrub, as does the replay of a damaged blob after a crash.
func TestReplaceKeepsTheThirdNodeWhileAnotherHasUndetectedDamage(t *testing.T) {
	c := startCluster(t, nil)
	missing, damaged, lagging := c.startWithOnlyIntactCopyMissing(map[store.BlobID][]byte{})
	damage, err := c.getNode(damaged).findRepairableDamage(t.Context(), struct{}{})
	require.NoError(t, err)
	require.NotEmpty(t, damage)
	_, err = c.getNode(lagging).ContinueWithout(t.Context(), RefuseLoss)
	require.NoError(t, err)
	for _, id := range []uint64{lagging, damaged} {
		c.waitUntil("the refusal names the damage", func() bool {
			_, err := c.getNode(id).Replace(t.Context(), missing, "127.0.0.1:1", RefuseLoss)
			require.Error(t, err)
			return strings.Contains(err.Error(), "may have intact copies")
		})
	}
	c.waitUntil("the lost node can be replaced", func() bool {
		_, err := c.getNode(lagging).Replace(t.Context(), missing, "127.0.0.1:1", AcceptLoss)
		return err == nil
	})
}
