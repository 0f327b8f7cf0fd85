package e2e

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/testutil"
)

func TestContactsOfAnEarlierReleaseStayEligibleAfterItsHiddenMove(t *testing.T) {
	testutil.SkipIfShort(t)
	u := startUpgradeTest(t, releases[4])
	alice, writer := u.createUser("Alice", formerDomain), u.createUser("Writer", holderDomain)
	imported, stranger := u.createUser("Imported", holderDomain), u.createUser("Stranger", holderDomain)
	formerAddresses := alice.listOwnAddresses()
	for _, user := range []*profile{writer, imported, stranger} {
		user.importCards(alice.exportCard())
	}
	alice.importCards(regexp.MustCompile(`(?m)^REV:\w+`).ReplaceAll(imported.exportCard(), []byte("REV:20190301T100000Z")))
	writer.requireSuccess("send", "Alice", "before")
	alice.waitForInbox("before")
	alice.requireSuccess("move", offlineDomain, "--retire-locator", "--now", "--wait")
	stranger.requireSuccess("send", "Alice", "after")
	alice.waitForInbox("before", "after")
	content := alice.describeContent()
	u.waitUntilSettled()
	u.stopRelays()

	u.upgradePrograms(30)
	u.runCommand("sim", "up", "--dir", u.directory)
	require.Equal(t, content, alice.describeContent())
	alice.requireSuccess("move", holderDomain, "--now", "--wait")
	for user, expected := range map[*profile][]string{writer: alice.listOwnAddresses(), imported: alice.listOwnAddresses(), stranger: formerAddresses} {
		user.requireSuccess("sync")
		require.Equal(t, expected, user.findAddresses(alice))
	}
}
