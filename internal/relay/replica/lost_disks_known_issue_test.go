package replica

import (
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
