package engine

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/relay"
)

func TestMailOfANewerBackupIsFetchedAfterAnOlderOneHasServed(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	directory := relays.Config(1).Directory
	createBackup := func() (restore func()) {
		relays.WaitUntilSettled()
		var archive bytes.Buffer
		_, err := relay.Backup(t.Context(), directory, &archive)
		require.NoError(t, err)
		return func() {
			relays.Stop(1)
			require.NoError(t, os.RemoveAll(directory))
			_, err := relay.Restore(t.Context(), directory, &archive)
			require.NoError(t, err)
			relays.Restart(1)
		}
	}
	syncDevices(bob)
	restoreOlder := createBackup()
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	restoreNewer := createBackup()

	restoreOlder()
	carol := createTestDevice(t, relays, 1)
	carol.importDevice(bob)
	carol.sendText(bob, "2", types.MessageStateSubmitted)
	bob.syncAndExpectInbox("2")

	restoreNewer()
	syncDevices(bob)
	bob.expectInboxToContain("1", "2")
}
