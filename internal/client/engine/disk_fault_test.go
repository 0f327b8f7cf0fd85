package engine

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/sim/machine"
)

// reopenAfterKill continues with a copy of the page cache of the profile, on a disk that fails each
// operation for which isFailing returns true.
func (d *testDevice) reopenAfterKill(isFailing func(machine.SQLiteOperation) bool) *testDevice {
	d.t.Helper()
	next := &testDevice{t: d.t, relays: d.relays, directory: d.t.TempDir()}
	for _, suffix := range []string{"", "-wal"} {
		content, err := os.ReadFile(store.GetDatabasePath(d.directory) + suffix)
		require.NoError(d.t, errors.Join(err, os.WriteFile(store.GetDatabasePath(next.directory)+suffix, content, 0o600)))
	}
	require.NoError(d.t, machine.InjectSQLiteFaults(next.directory, isFailing))
	return next.adoptClient(Open(next.directory, next.buildOptions()))
}

func TestMailIsNotAcknowledgedWhileSyncsFail(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	bob.importDevice(alice)
	syncInTurn(alice)
	afterReboot := alice.reopenAfterKill(func(machine.SQLiteOperation) bool { return false })
	bob.sendText(alice, "in the page cache", types.MessageStateSubmitted)
	// A refresh stores mail, and acknowledges none.
	alice.relays.WaitUntil("Alice has stored the message", func() bool {
		_, err := alice.refresh(t.Context(), refreshForChange)
		return err == nil && len(alice.listInbox()) == 1
	})
	failing := alice.reopenAfterKill(func(operation machine.SQLiteOperation) bool { return operation == machine.SQLiteSync })
	mailboxes, err := profile.Read(failing.Profile, (*store.Tx).ListMailboxes)
	require.NoError(t, err)
	if _, err := failing.acknowledgeMail(t.Context(), mailboxes[0], 0); !errors.Is(err, store.ErrDatabase) {
		t.Errorf("acknowledgeMail = %v, expected ErrDatabase", err)
	}
	afterReboot.syncAndExpectInbox("in the page cache")
}

func TestFailedExportLeavesNoReservationAndNoFile(t *testing.T) {
	_, alice, _ := startChat(t, 2)
	var successCount atomic.Int64
	isFailing := func(operation machine.SQLiteOperation) bool {
		return operation == machine.SQLiteSync && successCount.Add(-1) < 0
	}
	successCount.Store(1 << 30)
	alice = alice.reopenAfterKill(isFailing)
	outputDirectory := t.TempDir()
	require.NoError(t, machine.InjectSQLiteFaults(outputDirectory, isFailing))
	for count := int64(0); ; count++ {
		successCount.Store(count)
		err := alice.Devices.ExportDevice(t.Context(), filepath.Join(outputDirectory, "link"))
		successCount.Store(1 << 30)
		paths, _ := filepath.Glob(filepath.Join(outputDirectory, "*"))
		devices, listErr := alice.reopenAfterKill(isFailing).ListDevices()
		require.NoError(t, listErr)
		if err == nil && len(paths) == 1 && len(devices) == 2 && count > 0 {
			return
		} else if err == nil || len(paths) > 0 || len(devices) > 1 {
			t.Fatalf("after %d syncs, ExportDevice = %v, with the files %v and the devices %v", count, err, paths, devices)
		}
	}
}

func TestMailThatDoesNotFitIsReportedAndNotDownloadedAgain(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	bob.importDevice(alice)
	syncInTurn(alice)
	var failureCount atomic.Int64
	alice = alice.reopenAfterKill(func(operation machine.SQLiteOperation) bool {
		return operation == machine.SQLiteWrite && failureCount.Add(-1) >= 0
	})
	bob.sendDraft(types.Draft{Contact: alice.Fingerprint(), Text: "video", File: &types.File{Name: "video", Data: generateIncompressibleData(1 << 20)}})
	mailboxes, err := profile.Read(alice.Profile, (*store.Tx).ListMailboxes)
	require.NoError(t, err)
	relays.WaitUntil("the disk has refused the message", func() bool {
		failureCount.Store(1)
		return alice.syncMailbox(t.Context(), mailboxes[0], alice.openMailbox) != nil && len(listEvents[types.MessageDownloaded](alice)) > 0
	})
	status, err := alice.openSameProfile().GetStatus(t.Context())
	if err != nil || !strings.Contains(status.Problem, "until this device can store 2") || status.Relays[0].Problem != "" {
		t.Errorf("GetStatus = %+v, %v; expected the size of the mail, and no problem of the relay", status, err)
	}
	// No disk has this much space.
	size, _ := alice.unstoredSizes.Swap(mailboxes[0].Address, int64(1<<62))
	if err := alice.Sync(t.Context()); !errors.Is(err, store.ErrDatabase) || len(listEvents[types.MessageDownloaded](alice)) != 1 {
		t.Errorf("Sync = %v after %d downloads, expected ErrDatabase after 1", err, len(listEvents[types.MessageDownloaded](alice)))
	}
	alice.unstoredSizes.Store(mailboxes[0].Address, size)
	alice.syncAndExpectInbox("video")
	if status, err := alice.GetStatus(t.Context()); err != nil || status.Problem != "" {
		t.Errorf("GetStatus has the problem %q and the error %v after the mail has arrived", status.Problem, err)
	}
}

func TestLinkAfterAWithdrawalNeedsNoWrite(t *testing.T) {
	_, alice, _ := startChat(t, 2)
	earlier, err := alice.GetInviteLink("")
	require.NoError(t, errors.Join(err, alice.WithdrawInviteLink("")))
	full := alice.reopenAfterKill(func(operation machine.SQLiteOperation) bool { return operation == machine.SQLiteWrite })
	if later, err := full.GetInviteLink(""); err != nil || later == earlier {
		t.Errorf("GetInviteLink returned the earlier link, or the error %v", err)
	}
}

func TestStatusOnAFullDiskReportsAnUnreachableRelay(t *testing.T) {
	relays, alice, _ := startChat(t, 2)
	var isFull atomic.Bool
	alice = alice.reopenAfterKill(func(operation machine.SQLiteOperation) bool { return operation == machine.SQLiteWrite && isFull.Load() })
	relays.Stop(0)
	isFull.Store(true)
	defer isFull.Store(false)
	status, err := alice.GetStatus(t.Context())
	if err != nil || len(status.Relays) != 1 || status.Relays[0].Problem == "" || status.Relays[0].FailingSince.IsZero() {
		t.Errorf("GetStatus = %+v, %v; expected the failure of the relay", status, err)
	}
}
