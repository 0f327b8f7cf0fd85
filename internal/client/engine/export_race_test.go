package engine

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/sim/machine"
)

// The link file lacks the message, and no sibling exists yet to get a copy.
func TestMessageThatIsSentDuringAnExportReachesTheNewDevice(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	path := filepath.Join(t.TempDir(), "link")
	var sendErr error
	sendOnce := sync.OnceFunc(func() {
		_, sendErr = alice.SendDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "during the export"})
	})
	// SQLite first opens the link file after the snapshot, and before the reservation.
	require.NoError(t, machine.InjectSQLiteFaults(filepath.Dir(path), func(machine.SQLiteOperation) bool {
		sendOnce()
		return false
	}))
	require.NoError(t, alice.Devices.ExportDevice(t.Context(), path))
	require.NoError(t, sendErr)
	linkFile, err := os.ReadFile(path)
	require.NoError(t, err)
	sibling := alice.importLinkFile(linkFile, "sibling")
	getLastMessageID := func() int64 {
		id, err := profile.Read(sibling.Profile, (*store.Tx).GetLastMessageID)
		require.NoError(t, err)
		return id
	}
	if id := getLastMessageID(); id != 0 {
		t.Fatalf("the link file has the message %d, expected none", id)
	}
	syncInTurn(alice, sibling, alice, sibling)
	if getLastMessageID() == 0 {
		t.Error("the new device has no message, expected the one that was sent during the export")
	}
}
