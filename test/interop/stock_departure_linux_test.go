package interop

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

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
	requireNoError(t, err)
	requireNoError(t, alice.Backup(t.Context(), path, "passphrase"))
	moved, err := alice.Move(t.Context(), n.Domain(0), client.MoveOptions{})
	requireNoError(t, err)
	requireNoError(t, alice.Sync(t.Context()))
	n.waitForStockMail(oldAddresses[0], 1)
	requireNoError(t, alice.Sync(t.Context()))
	if hasExpired {
		n.waitUntilAllSettled()
		paths, err := n.stock.ListMailFiles(oldAddresses[0])
		requireNoError(t, err)
		for _, path := range paths {
			requireNoError(t, os.Remove(path))
		}
	}

	backup, err := os.ReadFile(path)
	requireNoError(t, err)
	options := client.Options{Network: alice.relays.Network()}
	restored, err := client.Restore(t.Context(), t.TempDir(), bytes.NewReader(backup), client.RestoreOptions{Passphrase: "passphrase"}, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, restored.Close()) })
	requireNoError(t, restored.Sync(t.Context()))
	addresses, err = restored.ListAddresses()
	requireNoError(t, err)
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
