package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/testutil"
)

func (p *profile) listGroupHistory() (texts []string) {
	var messages []struct{ Text string }
	p.query(&messages, "history", "--group", "Team")
	for _, message := range messages {
		texts = append(texts, message.Text)
	}
	return texts
}

func TestGroupOfAnEarlierReleaseKeepsItsOrderRemovalsAndHiddenAddresses(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, earlier := range releases[1:] {
		t.Run(earlier.commit, func(t *testing.T) {
			u := startUpgradeTest(t, earlier)
			alice, bob := u.createUser("Alice", formerDomain), u.createUser("Bob", holderDomain)
			blocked, removed := u.createUser("Blocked", holderDomain), u.createUser("Removed", holderDomain)
			alice.importCards(bob.exportCard(), blocked.exportCard(), removed.exportCard())
			formerAddresses := alice.listOwnAddresses()
			syncAll := func(users ...*profile) {
				u.waitUntilSettled()
				for _, user := range users {
					user.requireSuccess("sync")
				}
			}
			alice.requireSuccess("group", "create", "Team", "Bob", "Blocked", "Removed")
			alice.requireSuccess("group", "send", "Team", "first")
			syncAll(bob, blocked, removed)
			alice.requireSuccess("contact", "block", "Blocked")
			alice.requireSuccess("move", offlineDomain, "--retire-locator", "--now", "--wait")
			alice.requireSuccess("group", "send", "Team", "second")
			syncAll(bob)
			bob.requireSuccess("group", "remove", "Team", removed.Fingerprint)
			history := bob.listGroupHistory()
			u.waitUntilSettled()
			u.stopRelays()

			u.upgradePrograms(1)
			u.runCommand("sim", "up", "--dir", u.directory)
			bob.requireSuccess("group", "send", "Team", "third")
			syncAll(alice, blocked, removed)
			if actual, expected := bob.listGroupHistory(), append(history, "third"); !slices.Equal(actual, expected) {
				t.Errorf("the history is %q, expected %q", actual, expected)
			}
			if !slices.Contains(blocked.listInbox(), "third") || !slices.Contains(alice.listInbox(), "third") || slices.Contains(removed.listInbox(), "third") {
				t.Error("the message after the upgrade has not gone to exactly the members")
			}
			require.NoError(t, compareLists("the blocked member's list for Alice", blocked.findAddresses(alice), formerAddresses))
		})
	}
}
