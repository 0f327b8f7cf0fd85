package interop

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/vostok/client"
)

func TestRestoredProfileFindsItsMoveOffAStockRelay(t *testing.T) {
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

	backup, err := os.ReadFile(path)
	requireNoError(t, err)
	options := client.Options{Network: alice.relays.Network()}
	restored, err := client.Restore(t.Context(), t.TempDir(), bytes.NewReader(backup), client.RestoreOptions{Passphrase: "passphrase"}, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, restored.Close()) })
	requireNoError(t, restored.Sync(t.Context()))
	if addresses, err := restored.ListAddresses(); err != nil || !slices.Equal(addresses, moved.Addresses) {
		t.Errorf("the restored profile has the addresses %v (%v), expected %v", addresses, err, moved.Addresses)
	}
}
