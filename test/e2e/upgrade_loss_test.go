package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testutil"
)

// The earlier release has seen both arrive, and neither has a delivery ID.
func TestChatAndUpdateOfAnEarlierReleaseAreSentAgainAfterARestore(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, isBeforeUpgrade := range map[string]bool{"restore before the upgrade": true, "restore after the upgrade": false} {
		t.Run(name, func(t *testing.T) {
			u := startUpgradeTest(t, releases[2])
			alice, carol := u.createUser("Alice", formerDomain), u.createUser("Carol", offlineDomain)
			local, err := network.Load(u.networkFile)
			require.NoError(t, err)
			contact := createOfflineContact(t, local, "contact@"+offlineDomain)
			alice.importCards(carol.exportCard(), contact.exportCard())
			carol.importCards(alice.exportCard())
			directory, backup := filepath.Join(u.directory, offlineDomain), filepath.Join(t.TempDir(), "backup")
			u.runCommand("relay", "backup", "--dir", directory, backup)
			alice.requireSuccess("send", "Carol", "lost")
			sentAt := time.Now()
			alice.requireSuccess("move", holderDomain, "--now", "--wait")
			u.waitUntilSettled()
			time.Sleep(time.Until(sentAt.Add(3 * time.Second))) // That release asks for a message no earlier.
			alice.requireSuccess("sync")
			restoreRelay := func() {
				u.stopRelays()
				require.NoError(t, os.RemoveAll(directory))
				u.runCommand("relay", "restore", "--dir", directory, backup)
				u.runCommand("sim", "up", "--dir", u.directory)
			}
			if isBeforeUpgrade {
				restoreRelay()
			}
			u.stopRelays()
			u.upgradePrograms(1)
			if u.runCommand("sim", "up", "--dir", u.directory); !isBeforeUpgrade {
				alice.requireSuccess("sync")
				restoreRelay()
			}
			waitUntil(t, func() error {
				_, _ = alice.run(nil, "sync") // A relay may still be unreachable for another.
				if _, _ = carol.run(nil, "sync"); len(contact.fetchUpdates(t)) == 0 {
					return errors.New("the contact has no update")
				}
				return compareLists("Carol's inbox", carol.listInbox(), []string{"lost"})
			})
		})
	}
}

// The relays are upgraded before the sender, so the chat has no ID. No witness detects a snapshot of the same run.
func TestChatOfAnEarlierReleaseIsSentAgainAfterARollbackWithinARun(t *testing.T) {
	u := startUpgradeTest(t, releases[2])
	alice, carol := u.createUser("Alice", formerDomain), u.createUser("Carol", offlineDomain)
	alice.importCards(carol.exportCard())
	u.stopRelays()
	u.program, carol.program = executable, executable
	u.runCommand("sim", "up", "--dir", u.directory)
	carol.importCards(alice.exportCard())
	u.waitUntilSettled()

	store, snapshot := filepath.Join(u.directory, offlineDomain, "store"), filepath.Join(u.directory, "snapshot")
	u.signalRelays(syscall.SIGSTOP, offlineDomain)
	waitUntil(t, func() error { return errors.Join(os.RemoveAll(snapshot), os.CopyFS(snapshot, os.DirFS(store))) })
	u.signalRelays(syscall.SIGCONT, offlineDomain)
	alice.requireSuccess("send", "Carol", "lost")
	u.waitUntilSettled()
	u.stopRelays()
	require.NoError(t, errors.Join(os.RemoveAll(store), os.Rename(snapshot, store)))
	u.runCommand("sim", "up", "--dir", u.directory)

	alice.program = executable
	waitUntil(t, func() error {
		_, _ = alice.run(nil, "sync") // A relay may still be unreachable for another.
		_, _ = carol.run(nil, "sync")
		return compareLists("Carol's inbox", carol.listInbox(), []string{"lost"})
	})
}
