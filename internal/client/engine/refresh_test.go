package engine

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/devices"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/network"
)

// restoreBackup returns a new device from a fresh backup of d.
func (d *testDevice) restoreBackup(keepsOriginal bool) *testDevice {
	d.t.Helper()
	return d.restoreFrom(d.writeBackup(), keepsOriginal)
}

func (d *testDevice) writeBackup() (path string) {
	d.t.Helper()
	path = filepath.Join(d.t.TempDir(), "backup")
	require.NoError(d.t, d.Backup(d.t.Context(), path, "passphrase"))
	return path
}

func (d *testDevice) restoreFrom(path string, keepsOriginal bool) *testDevice {
	d.t.Helper()
	backup, err := os.Open(path)
	require.NoError(d.t, err)
	defer func() { require.NoError(d.t, backup.Close()) }()
	restored := &testDevice{t: d.t, relays: d.relays, directory: d.t.TempDir()}
	options := types.RestoreOptions{Passphrase: "passphrase", KeepOriginal: keepsOriginal}
	return restored.adoptClient(Restore(d.t.Context(), restored.directory, backup, options, restored.buildOptions()))
}

func TestOnlyDeviceSendsNothingAfterARestoreHasRemovedIt(t *testing.T) {
	_, original, bob := startChat(t, 2)
	// The acknowledgement deletes the mail that announces the restore.
	original.restoreBackup(false).syncAndExpectInbox()
	if _, err := original.Send(t.Context(), bob.Fingerprint(), "1"); !errors.Is(err, devices.ErrDeviceRemoved) {
		t.Errorf("Send returned %v, expected ErrDeviceRemoved", err)
	}
	bob.syncAndExpectInbox()
}

func TestRunningOnlyDeviceSharesItsMessagesWithARestoredOne(t *testing.T) {
	relays, original, bob := startChat(t, 2)
	original.startRun()
	restored := original.restoreBackup(true)
	relays.WaitUntil("the original knows the restored device", func() bool {
		linked, err := original.ListDevices()
		return err == nil && len(linked) == 2
	})
	original.sendText(bob, "1", types.MessageStateSubmitted)
	restored.syncAndExpectInbox()
	if messages, err := restored.ListMessages(types.MessageQuery{}); err != nil || len(messages) != 1 {
		t.Errorf("the restored device has %d messages, expected 1; error %v", len(messages), err)
	}
}

func TestQueueIsSubmittedOnlyAfterTheWaitingMailIsRead(t *testing.T) {
	t.Parallel()
	for name, submitQueue := range map[string]func(*testDevice){
		"at the start of Run": (*testDevice).startRun,
		"before Run has reconnected": func(d *testDevice) {
			_, err := d.submitMessages(d.t.Context())
			require.NoError(d.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			relays, laptop, bob := startChat(t, 2)
			phone := laptop.linkSibling()
			require.NoError(t, laptop.Block(bob.Fingerprint()))
			syncDevices(laptop)
			relays.WaitUntilSettled()
			_, err := phone.QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "1"})
			require.NoError(t, err)
			submitQueue(phone)
			phone.waitUntilQueueIsEmpty()
			bob.syncAndExpectInbox()
		})
	}
}

func TestRunOfARemovedDeviceSubmitsNothing(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling()
	_, err := laptop.RemoveDevice(t.Context(), "sibling")
	require.NoError(t, err)
	_, err = phone.QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "1"})
	require.NoError(t, err)
	if _, err := phone.submitMessages(t.Context()); !errors.Is(err, devices.ErrDeviceRemoved) {
		t.Errorf("submitMessages returned %v, expected ErrDeviceRemoved", err)
	}
	bob.syncAndExpectInbox()
}

func TestTimerChangeReachesAMemberWhoseAdditionWaits(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	dave := createTestDevice(t, alice.relays, 0)
	alice.importDevice(dave)
	_, err := alice.AddGroupMember(t.Context(), group.ID, dave.Fingerprint())
	require.NoError(t, err)
	alice.relays.WaitUntilSettled()
	require.NoError(t, bob.openSameProfile().SetTimer(t.Context(), types.Chat{Group: group.ID}, time.Hour))
	alice.relays.WaitUntilSettled()
	if syncDevices(dave); !slices.Contains(dave.listInbox(), "Messages now disappear after 1 hour.") {
		t.Errorf("the new member's inbox is %q, expected the change of the timer", dave.listInbox())
	}
}

// staleConnection drops all data in both directions once isStale returns true.
type staleConnection struct {
	net.Conn
	isStale func() bool
}

func (c staleConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isStale() {
			return count, err
		}
	}
}

func (c staleConnection) Write(data []byte) (int, error) {
	if c.isStale() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestRunReadsBeforeItSubmitsAfterAChangeOfNetwork(t *testing.T) {
	t.Parallel()
	for name, failsFirstLogin := range map[string]bool{"the old connection is silent": false, "the network returns after a failed login": true} {
		t.Run(name, func(t *testing.T) {
			relays, laptop, bob := startChat(t, 2)
			phone := laptop.linkSibling()
			var hasChanged, hasReturned atomic.Bool
			options := phone.buildOptions()
			options.Network = options.Network.WithDialer(func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
				isOld := !hasChanged.Load()
				if !isOld && hostPort == relays.Addr(0, network.Submission).String() {
					hasReturned.Store(true)
				}
				if !isOld && failsFirstLogin && !hasReturned.Load() {
					return nil, errors.New("network is unreachable")
				}
				connection, err := new(net.Dialer).DialContext(ctx, protocol, hostPort)
				if err != nil {
					return nil, err
				}
				return staleConnection{connection, func() bool { return isOld && hasChanged.Load() }}, nil
			})
			phone.adoptClient(Open(phone.directory, options)).startRun()
			hasChanged.Store(true)
			require.NoError(t, laptop.Block(bob.Fingerprint()))
			syncDevices(laptop)
			relays.WaitUntilSettled()
			// A mail of this size does not use the IMAP connection.
			_, err := phone.QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), File: &types.File{Name: "a", Data: make([]byte, 100_000)}})
			require.NoError(t, err)
			phone.waitUntilQueueIsEmpty()
			bob.syncAndExpectInbox()
		})
	}
}

func (d *testDevice) waitUntilQueueIsEmpty() {
	d.t.Helper()
	d.relays.WaitUntil("the queue is empty", func() bool {
		hasWork, err := profile.Read(d.Profile, (*store.Tx).HasOutgoingWork)
		return err == nil && !hasWork
	})
}
