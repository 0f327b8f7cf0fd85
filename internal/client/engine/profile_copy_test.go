package engine

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/devices"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/testutil"
)

// copyProfile closes d, and opens its directory and a copy of that.
func (d *testDevice) copyProfile() (original, copied *testDevice) {
	copied = &testDevice{t: d.t, relays: d.relays, directory: d.t.TempDir()}
	require.NoError(d.t, errors.Join(d.Close(), os.CopyFS(copied.directory, os.DirFS(d.directory))))
	return d.openSameProfile(), copied.openSameProfile()
}

func (d *testDevice) expectDeviceCount(expected int) {
	d.t.Helper()
	if linked, err := d.ListDevices(); err != nil || len(linked) != expected {
		d.t.Errorf("ListDevices = %v, %v; expected %d devices", linked, err, expected)
	}
}

func TestCopiesOfAProfileBecomeSiblings(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	original, copied := bob.copyProfile()
	alice.sendText(original, "1", types.MessageStateSubmitted)
	syncInTurn(original)
	alice.sendText(original, "2", types.MessageStateSubmitted)
	for range 3 {
		syncInTurn(copied, original)
	}
	alice.sendText(original, "3", types.MessageStateSubmitted)
	for _, device := range []*testDevice{original, copied} {
		if syncInTurn(device); len(device.listInbox()) != 3 {
			t.Fatalf("inbox = %q, expected 3 messages", device.listInbox())
		}
		device.expectDeviceCount(2)
	}
	_, err := copied.RemoveDevice(t.Context(), string(original.GetDeviceID()))
	require.NoError(t, err)
	if err := original.Sync(t.Context()); !errors.Is(err, devices.ErrDeviceRemoved) {
		t.Errorf("Sync of the removed copy = %v, expected ErrDeviceRemoved", err)
	}
}

func TestCopyGetsMailFromARunningOriginal(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	original, copied := bob.copyProfile()
	alice.sendText(original, "1", types.MessageStateSubmitted)
	syncInTurn(original)
	original.startRun()
	copied.startRun()
	copied.waitForInbox("1")
}

func TestCopyGetsMailThatTheOriginalHasAcknowledged(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	original, copied := bob.copyProfile()
	alice.sendText(original, "1", types.MessageStateSubmitted)
	syncInTurn(original, copied, original, copied, original)
	copied.syncAndExpectInbox("1")
}

func TestRolledBackProfileStaysOneDevice(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	link, err := bob.GetInviteLink("")
	require.NoError(t, err)
	lost, rolledBack := bob.copyProfile()
	otherProcess := rolledBack.openSameProfile()
	alice.sendText(lost, "1", types.MessageStateSubmitted)
	syncInTurn(lost, rolledBack, otherProcess, rolledBack)
	rolledBack.expectDeviceCount(1)
	if id := rolledBack.GetDeviceID(); id == lost.GetDeviceID() || id != otherProcess.GetDeviceID() {
		t.Errorf("the processes have the IDs %s and %s, expected one successor of %s", id, otherProcess.GetDeviceID(), lost.GetDeviceID())
	}
	if current, err := rolledBack.GetInviteLink(""); err != nil || current != link {
		t.Errorf("GetInviteLink returned a new link, or the error %v", err)
	}
}

func TestResetCursorIsNoSignOfACopy(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	syncInTurn(bob)
	owner := bob.getFirstLogin().Address
	require.NoError(t, bob.Store.Update(t.Context(), func(tx *store.Tx) error { return resetMailboxProgress(tx, owner) }))
	if syncInTurn(bob, bob); bob.GetDeviceID() != bob.DeviceID {
		t.Errorf("GetDeviceID = %s, expected %s", bob.GetDeviceID(), bob.DeviceID)
	}
}

func TestRepeatedRollbackAddsNoDevice(t *testing.T) {
	_, alice, image := startChat(t, 2)
	for range 5 {
		var started *testDevice
		image, started = image.copyProfile()
		alice.sendText(started, "1", types.MessageStateSubmitted)
		syncInTurn(started, started)
		started.expectDeviceCount(1)
	}
}

func TestThreeCopiesOfAProfileBecomeSiblings(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	first, second := bob.copyProfile()
	first, third := first.copyProfile()
	copies, texts := []*testDevice{first, second, third}, []string{"1", "2", "3"}
	for index, device := range copies {
		alice.sendText(device, texts[index], types.MessageStateSubmitted)
		syncInTurn(device)
	}
	for range 5 {
		syncInTurn(copies...)
	}
	for _, device := range copies {
		device.expectTexts(texts...)
		device.expectDeviceCount(3)
	}
}

func TestCursorThatAnEarlierReleaseResetCausesNoWarning(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	syncInTurn(bob)
	owner, options := bob.getFirstLogin().Address, bob.buildOptions()
	require.NoError(t, bob.Store.Update(t.Context(), func(tx *store.Tx) error { return tx.ResetMailboxProgress(owner) }))
	var warnings bytes.Buffer
	options.Logger = slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	syncInTurn(bob.adoptClient(Open(bob.directory, options)), bob)
	if bob.expectDeviceCount(1); bytes.Contains(warnings.Bytes(), []byte("copy of this profile")) {
		t.Errorf("warnings = %q, expected none about a copy", warnings.String())
	}
}

func (d *testDevice) expectRemoval(expected bool) {
	d.t.Helper()
	if err := d.Sync(d.t.Context()); errors.Is(err, devices.ErrDeviceRemoved) != expected {
		d.t.Errorf("Sync = %v, expected the removal to be %t", err, expected)
	}
}

func TestRestoreRemovesAnOriginalThatWasRolledBackSinceTheBackup(t *testing.T) {
	testutil.SkipIfShort(t)
	_, alice, bob := startChat(t, 2)
	backup := bob.writeBackup()
	lost, rolledBack := bob.copyProfile()
	alice.sendText(lost, "1", types.MessageStateSubmitted)
	syncInTurn(lost, rolledBack)
	syncInTurn(lost.restoreFrom(backup, false))
	lost.expectRemoval(true)
	rolledBack.expectRemoval(true)
}

func TestRestoreOfABackupFromAfterASplitRemovesOnlyItsWriter(t *testing.T) {
	testutil.SkipIfShort(t)
	_, alice, bob := startChat(t, 2)
	original, copied := bob.copyProfile()
	alice.sendText(original, "1", types.MessageStateSubmitted)
	syncInTurn(original, copied, original)
	syncInTurn(original.restoreBackup(false))
	original.expectRemoval(true)
	copied.expectRemoval(false)
}

// splitProfile copies the profile of d, and lets both directories become devices. The one
// that syncs second takes the successor ID.
func (d *testDevice) splitProfile(contact *testDevice, isCopyFirst bool) (original, copied *testDevice) {
	original, copied = d.copyProfile()
	contact.sendText(original, "1", types.MessageStateSubmitted)
	if isCopyFirst {
		syncInTurn(copied, original, copied)
	} else {
		syncInTurn(original, copied, original)
	}
	return original, copied
}

// restoreBackupFromBeforeASplit returns the two devices that the backup's profile has become.
func restoreBackupFromBeforeASplit(t *testing.T, isCopyFirst bool) (original, copied *testDevice) {
	_, alice, bob := startChat(t, 2)
	backup := bob.writeBackup()
	original, copied = bob.splitProfile(alice, isCopyFirst)
	syncInTurn(original.restoreFrom(backup, false))
	return original, copied
}

func TestRestoreRemovesTheBackupsWriterUnderEitherID(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, isCopyFirst := range map[string]bool{"same ID": false, "successor ID": true} {
		t.Run(name, func(t *testing.T) {
			original, _ := restoreBackupFromBeforeASplit(t, isCopyFirst)
			original.expectRemoval(true)
		})
	}
}

func TestRestoreKeepsASeparateCopyUnderEitherID(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, isCopyFirst := range map[string]bool{"successor ID": false, "same ID": true} {
		t.Run(name, func(t *testing.T) {
			original, copied := restoreBackupFromBeforeASplit(t, isCopyFirst)
			copied.expectRemoval(false)
			original.expectRemoval(true)
			copied.expectRemoval(false)
			copied.expectDeviceCount(2)
		})
	}
}

func TestRestoreRemovesTheCopyThatWroteTheBackup(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, isCopyFirst := range map[string]bool{"successor ID": false, "same ID": true} {
		t.Run(name, func(t *testing.T) {
			_, alice, bob := startChat(t, 2)
			first, second := bob.copyProfile()
			writer, other := second, first
			backup := writer.writeBackup()
			alice.sendText(writer, "1", types.MessageStateSubmitted)
			if isCopyFirst {
				first, second = second, first
			}
			syncInTurn(first, second, first)
			syncInTurn(writer.restoreFrom(backup, false))
			other.expectRemoval(false)
			writer.expectRemoval(true)
		})
	}
}

func TestRestoreRevivesNoRemovedCopy(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	backup := bob.writeBackup()
	original, copied := bob.splitProfile(alice, true)
	_, err := original.RemoveDevice(t.Context(), string(copied.GetDeviceID()))
	require.NoError(t, err)
	syncInTurn(original.restoreFrom(backup, false))
	copied.expectRemoval(true)
	original.expectRemoval(true)
}

func TestRestoreRemovesTheSurvivorOfAMutualRemoval(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, isRolledBack := range map[string]bool{"same ID": false, "successor ID": true} {
		t.Run(name, func(t *testing.T) {
			_, alice, laptop := startChat(t, 2)
			phone := laptop.linkSibling()
			syncInTurn(laptop, phone)
			backup := phone.writeBackup()
			_, laptopErr := laptop.Devices.RemoveDevice(t.Context(), string(phone.GetDeviceID()))
			_, phoneErr := phone.Devices.RemoveDevice(t.Context(), string(laptop.GetDeviceID()))
			require.NoError(t, errors.Join(laptopErr, phoneErr))
			if syncInTurn(phone); isRolledBack {
				lost, rolledBack := phone.copyProfile()
				alice.sendText(lost, "1", types.MessageStateSubmitted)
				syncInTurn(lost, rolledBack)
				phone = rolledBack
			}
			syncInTurn(phone.restoreFrom(backup, false))
			phone.expectRemoval(true)
		})
	}
}

// removeDeviceDuringASplit removes the original on a sibling that does not know of the copy.
func removeDeviceDuringASplit(t *testing.T, isCopyFirst bool) (original, copied *testDevice) {
	_, alice, bob := startChat(t, 2)
	phone, id := bob.linkSibling(), bob.GetDeviceID()
	original, copied = bob.splitProfile(alice, isCopyFirst)
	// The method of the service reads no account record first.
	_, err := phone.Devices.RemoveDevice(t.Context(), string(id))
	require.NoError(t, err)
	syncInTurn(phone)
	return original, copied
}

func TestRemovalOutranksAConcurrentSplit(t *testing.T) {
	t.Parallel()
	for name, isCopyFirst := range map[string]bool{"same ID": false, "successor ID": true} {
		t.Run(name, func(t *testing.T) {
			original, _ := removeDeviceDuringASplit(t, isCopyFirst)
			original.expectRemoval(true)
		})
	}
}

func TestOfflineRemovalKeepsASeparateCopyUnderEitherID(t *testing.T) {
	t.Parallel()
	for name, isCopyFirst := range map[string]bool{"successor ID": false, "same ID": true} {
		t.Run(name, func(t *testing.T) {
			original, copied := removeDeviceDuringASplit(t, isCopyFirst)
			copied.expectRemoval(false)
			original.expectRemoval(true)
			copied.expectDeviceCount(2)
		})
	}
}

func TestRelayRollbackLinksNoSucceededID(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	lost, rolledBack := bob.copyProfile()
	alice.sendText(lost, "1", types.MessageStateSubmitted)
	syncInTurn(lost)
	rollBackRelay := snapshotRelayDisk(t, relays, 1)
	syncInTurn(rolledBack, rolledBack)
	rollBackRelay()
	syncInTurn(rolledBack, rolledBack, rolledBack)
	rolledBack.expectDeviceCount(1)
}
