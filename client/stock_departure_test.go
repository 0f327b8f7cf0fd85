package client_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/relay/relaytest"
)

// restoreAfterMoveOffStockRelay returns the new address, and a function that restores a backup from before the move.
func restoreAfterMoveOffStockRelay(t *testing.T, hasSibling bool) (*moveFixture, client.Address, func() *recordingDevice) {
	const passphrase = "correct horse"
	t.Parallel()
	f := &moveFixture{Network: relaytest.Start(t, 4, relaytest.Options{StockIndexes: []int{0}}), t: t}
	user, path := f.createUser(0), filepath.Join(t.TempDir(), "backup")
	f.createContactOf(user, 2)
	if hasSibling {
		f.linkSibling(user)
	}
	f.requireSuccess(user.Backup(t.Context(), path, passphrase))
	moved := f.requireQueued(user.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	user.requireSync()
	f.WaitUntilSettled()
	return f, moved.Address, func() *recordingDevice {
		backup, err := os.ReadFile(path)
		f.requireSuccess(err)
		return f.openDevice(func(directory string, options client.Options) (*client.Client, error) {
			return client.Restore(t.Context(), directory, bytes.NewReader(backup), client.RestoreOptions{Passphrase: passphrase}, options)
		})
	}
}

func (d *recordingDevice) hasAddress(expected client.Address) bool {
	addresses, err := d.ListAddresses()
	d.fixture.requireSuccess(err)
	return slices.Contains(addresses, expected)
}

func TestRestoredProfileFindsItsMoveOffAStockRelay(t *testing.T) {
	_, newAddress, restore := restoreAfterMoveOffStockRelay(t, false)
	restored := restore()
	if restored.requireSync(); !restored.hasAddress(newAddress) {
		t.Errorf("the restored profile lacks the address %s", newAddress)
	}
}

func TestKnownIssueDeviceMissesAMoveOffAClosedStockRelay(t *testing.T) {
	f, newAddress, restore := restoreAfterMoveOffStockRelay(t, true)
	f.Stop(0)
	late := restore()
	err := late.Sync(t.Context())
	knownissue.ExpectFailure(t, late.hasAddress(newAddress), "the device lacks the address %s after a sync that returned %v", newAddress, err)
	f.requireQueued(late.Move(t.Context(), f.Domain(3), client.MoveOptions{}))
	if !late.hasAddress(newAddress) {
		t.Errorf("the device lacks the address %s after a move of its own", newAddress)
	}
}
