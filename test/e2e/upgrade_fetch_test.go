package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/testutil"
)

// Release e8142287 has no XVOSTOK BATCH.
func TestFetchWorksIfOnlyTheClientOrTheRelayKnowsBatches(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, isRelayUpgraded := range map[string]bool{"current client": false, "current relay": true} {
		t.Run(name, func(t *testing.T) {
			u := startUpgradeTest(t, releases[3])
			alice, bob := u.createUser("Alice", formerDomain), u.createUser("Bob", offlineDomain)
			alice.importCards(bob.exportCard())
			bob.importCards(alice.exportCard())
			alice.requireSuccess("send", "Bob", "before")
			bob.waitForInbox("before")
			alice.requireSuccess("move", holderDomain, "--now", "--wait")
			u.waitUntilSettled()
			if isRelayUpgraded {
				u.stopRelays()
				u.program = executable
				u.runCommand("sim", "up", "--dir", u.directory)
			} else {
				bob.program = executable
			}
			bob.requireSuccess("sync")
			require.NoError(t, compareLists("Alice's addresses", bob.findAddresses(alice), alice.listOwnAddresses()))
		})
	}
}
