package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/store"
)

// A recorded loss would begin an epoch, which skips the UIDs of the lost writes.
func TestKnownIssueLossOfTwoDisksIsNotReported(t *testing.T) {
	c := startCluster(t, nil)
	leader, current, _ := c.stopWithLaggingFollower()
	c.machines[leader].files, c.machines[current].files = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	for id := range c.machines {
		c.start(id)
	}
	c.requireValue("key", "")
	var loss string
	c.waitUntil("a leader reads the recorded loss", func() bool {
		return c.tryLeaders(func(database *store.Store) error {
			return database.View(t.Context(), func(reader store.Reader) (err error) {
				loss, err = store.GetLoss(reader)
				return err
			})
		}) == nil
	})
	knownissue.ExpectFailure(t, loss != "", "the relay serves without a confirmed write, and has recorded no loss")
}

func TestKnownIssueContinueTrustsALogThatAnEarlierReleaseTruncated(t *testing.T) {
	c := startCluster(t, nil)
	_, damaged, lagging := c.stopWithLaggingFollower()
	requireNoError(t, c.machines[damaged].files.RemoveAll("/store/segments"))
	c.start(damaged)
	requireNoError(t, c.getNode(damaged).call(func(l *loop) error {
		l.log.damage = nil // dcdf494 keeps no record of the truncation.
		l.publishState()
		return nil
	}))
	c.start(lagging)
	c.waitForRole(lagging, damaged, RoleRecovering)
	c.waitForRole(damaged, lagging, RoleRecovering)
	_, err := c.getNode(lagging).ContinueWithout(t.Context())
	knownissue.ExpectFailure(t, err != nil, "the nodes continue without the only copy of a confirmed write")
}

func TestKnownIssueReplaceBesideALeaderGivesUpTheOnlyIntactCopy(t *testing.T) {
	c := startCluster(t, nil)
	fillCluster(c)
	leader, follower, missing := c.waitUntilRedundant()
	c.cutPower(missing)
	c.isolate(leader) // Neither node repairs the other.
	for _, id := range []uint64{leader, follower} {
		c.removeFirstSegment(id)
		requireNoError(t, c.getNode(id).GetDisk().Scrub(t.Context()))
	}
	c.heal()
	var err error
	c.waitUntil("a leader accepts the replacement or names the damage", func() bool {
		for _, id := range []uint64{leader, follower} {
			if c.getNode(id).state.Load().Role == RoleLeader {
				_, err = c.getNode(id).Replace(t.Context(), missing, "127.0.0.1:1")
				return err == nil || c.getNode(id).state.Load().Role == RoleLeader && strings.Contains(err.Error(), "intact")
			}
		}
		return false
	})
	knownissue.ExpectFailure(t, err != nil, "Replace has locked out the node with the only intact copy of a blob")
}

// The damage follows the first scrub, as does the replay of a damaged blob after a crash.
func TestKnownIssueReplaceMissesUndetectedDamage(t *testing.T) {
	c := startCluster(t, nil)
	missing, damaged, lagging := c.startWithOnlyIntactCopyMissing()
	_, err := c.getNode(lagging).Replace(t.Context(), missing, "127.0.0.1:1")
	knownissue.ExpectFailure(t, err != nil, "Replace has locked out the only intact copy of a blob without verifying node %d", damaged)
	c.scrubUntilReported(damaged, damaged)
}

// A node of dcdf494 makes these calls without checking the log of its peer.
func TestKnownIssueNodeWithADamagedLogAcceptsCommandsOfAnEarlierRelease(t *testing.T) {
	c := startCluster(t, nil)
	missing, damaged, lagging := c.stopWithLaggingFollower()
	requireNoError(t, c.machines[damaged].files.RemoveAll("/store/segments"))
	c.start(damaged)
	c.start(lagging)
	c.waitForRole(lagging, damaged, RoleRecovering)
	c.waitForRole(damaged, lagging, RoleRecovering)
	if c.getReport(damaged).LogGap == "" {
		t.Fatalf("node %d reports no log gap", damaged)
	}
	err := c.getNode(lagging).Call(t.Context(), damaged, callPrepareSecret, generateSecret(), nil)
	knownissue.ExpectFailure(t, err != nil, "a node with a log gap accepts the call %q", callPrepareSecret)
	err = c.getNode(lagging).Call(t.Context(), damaged, callSkipPeer, missing, nil)
	knownissue.ExpectFailure(t, err != nil, "a node with a log gap accepts the call %q", callSkipPeer)
}

func TestKnownIssueReplaceOfTheLeaderAdvisesStartingIt(t *testing.T) {
	c := startCluster(t, func(c *cluster) { c.tickInterval = 10 * testTickInterval }) // CPU load must cause no election.
	leader, upgraded, earlier := c.waitUntilRedundant()
	node := c.getNode(upgraded)
	node.peers[earlier].isLegacy.Store(true)
	_, err := node.Replace(t.Context(), leader, "127.0.0.1:1")
	advisesStart := err != nil && strings.Contains(err.Error(), fmt.Sprint("start node ", leader))
	knownissue.ExpectFailure(t, !advisesStart, "node %d is running, and Replace returned: %v", leader, err)
}
