package interop

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/knownissue"
)

// restoreAfterMoveOffAStockRelay returns the addresses of a restored and synced backup from before the move, and those
// after the move. With hasExpired, the stock relay has deleted the mail about the move, as it does after 20 days.
func restoreAfterMoveOffAStockRelay(t *testing.T, hasExpired bool) (addresses, expected []client.Address) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice, path := newVostokUserOn(t, n.Network, stockDomain, "Alice"), filepath.Join(t.TempDir(), "backup")
	oldAddresses, err := alice.ListAddresses()
	require.NoError(t, err)
	require.NoError(t, alice.Backup(t.Context(), path, "passphrase"))
	moved, err := alice.Move(t.Context(), n.Domain(0), client.MoveOptions{})
	require.NoError(t, err)
	require.NoError(t, alice.Sync(t.Context()))
	n.waitForStockMail(oldAddresses[0], 1)
	require.NoError(t, alice.Sync(t.Context()))
	if hasExpired {
		n.waitUntilAllSettled()
		paths, err := n.stock.ListMailFiles(oldAddresses[0])
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}

	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	options := client.Options{Network: alice.relays.Network()}
	restored, err := client.Restore(t.Context(), t.TempDir(), bytes.NewReader(backup), client.RestoreOptions{Passphrase: "passphrase"}, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, restored.Close()) })
	require.NoError(t, restored.Sync(t.Context()))
	addresses, err = restored.ListAddresses()
	require.NoError(t, err)
	return addresses, moved.Addresses
}

func TestRestoredProfileFindsItsMoveOffAStockRelay(t *testing.T) {
	if addresses, expected := restoreAfterMoveOffAStockRelay(t, false); !slices.Equal(addresses, expected) {
		t.Errorf("the restored profile has the addresses %v, expected %v", addresses, expected)
	}
}

func TestKnownIssueRestoredProfileMissesAnExpiredMoveOffAStockRelay(t *testing.T) {
	addresses, expected := restoreAfterMoveOffAStockRelay(t, true)
	knownissue.ExpectFailure(t, slices.Equal(addresses, expected), "the restored profile has the addresses %v, expected %v", addresses, expected)
}
