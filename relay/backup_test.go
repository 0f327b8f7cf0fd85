package relay_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestRestoredRelayHasAllMailFromBeforeOnlineBackup(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	directory, alice := relays.Config(0).Directory, relays.CreateAccount(0)
	for range 40 {
		require.NoError(t, relays.SubmitMail(alice, relaytest.NewMail(t, alice.Address), alice.Address))
	}
	oldValidity := relays.GetLastCursor(alice).UIDValidity
	var writers errgroup.Group
	for range 20 {
		message := relaytest.NewMail(t, alice.Address)
		writers.Go(func() error { return relays.SubmitMail(alice, message, alice.Address) })
	}
	var archive bytes.Buffer
	_, err := relay.Backup(t.Context(), directory, &archive)
	require.NoError(t, err)
	require.NoError(t, writers.Wait())
	original := relays.FetchMail(alice)

	_, err = relay.Restore(t.Context(), directory, bytes.NewReader(archive.Bytes()))
	require.ErrorContains(t, err, "is not empty")
	relays.Stop(0)
	require.NoError(t, os.RemoveAll(directory))
	summary, err := relay.Restore(t.Context(), directory, &archive)
	require.NoError(t, err)
	relays.Restart(0)
	if restored := relays.FetchMail(alice); summary.Messages < 40 || !slices.EqualFunc(restored, original[:summary.Messages], bytes.Equal) {
		t.Fatalf("the summary counts %d messages and the mailbox has %d, expected the same prefix of at least 40", summary.Messages, len(restored))
	}
	if relays.GetLastCursor(alice).UIDValidity != oldValidity {
		t.Fatal("UIDVALIDITY changed")
	}
}

func TestUpdateWaitsForAnAccountThatTheBackupLacks(t *testing.T) {
	for name, moverRelay := range map[string]int{"same relay": 0, "other relay": 1} {
		t.Run(name, func(t *testing.T) {
			relays := relaytest.Start(t, 2, relaytest.Options{})
			directory, mover := relays.Config(0).Directory, relays.CreateAccount(moverRelay)
			var archive bytes.Buffer
			_, err := relay.Backup(t.Context(), directory, &archive)
			require.NoError(t, err)
			contact := relays.CreateAccount(0)
			relays.Stop(0)
			require.NoError(t, os.RemoveAll(directory))
			_, err = relay.Restore(t.Context(), directory, &archive)
			require.NoError(t, err)
			relays.Restart(0)

			upload := relaytest.NewAnnouncer(t, mover.Address).BuildUpload(certtest.InitialVersion, 0, contact.Address)
			_, err = relays.API().PutUpload(t.Context(), mover, upload)
			require.NoError(t, err)
			isDeferred := func() bool {
				list, err := relays.API().ListUploads(t.Context(), mover, false)
				return err == nil && len(list.Uploads[0].Held) == 1 && len(list.Uploads[0].Exceptions) == 1 && !list.Uploads[0].Exceptions[0].Refused
			}
			relays.WaitUntil("the update is deferred", isDeferred)
			relays.Restart(moverRelay)
			relays.Clock().Jump(time.Hour)
			relays.WaitUntil("the update is deferred after a restart", isDeferred)

			relays.WaitUntil("the update follows the contact's login", func() bool {
				relays.Clock().Jump(time.Minute)
				return len(relays.FetchMail(contact)) == 1 && relays.GetStatus(moverRelay).IsSettled()
			})
		})
	}
}

func TestDamagedOfflineBackupRestoresNothing(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	relays.CreateAccount(0)
	relays.Stop(0)
	var archive bytes.Buffer
	_, err := relay.Backup(t.Context(), relays.Config(0).Directory, &archive)
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "restored")
	_, err = relay.Restore(t.Context(), directory, bytes.NewReader(bytes.Replace(archive.Bytes(), []byte("PRIVATE"), []byte("private"), 1)))
	require.ErrorContains(t, err, "does not match its checksum")
	summary, err := relay.Restore(t.Context(), directory, &archive) // requires that directory is empty again
	if err != nil || summary.Accounts != 1 || summary.Domain != relays.Domain(0) {
		t.Fatalf("Restore returned %+v and %v, expected one account", summary, err)
	}
}

// fillableFS reports no free space while isFull is set.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (fs fillableFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if fs.isFull.Load() {
		return vfs.DiskUsage{}, nil
	}
	return fs.FS.GetDiskUsage(path)
}

func TestFullDiskDefersMailUntilThereIsRoom(t *testing.T) {
	var isFull atomic.Bool
	relays := relaytest.Start(t, 2, relaytest.Options{
		Logger: slog.New(slog.DiscardHandler),
		ConfigureOptions: func(index int, options *relay.Options) {
			if index == 1 {
				options.FS = fillableFS{vfs.Default, &isFull}
			}
		},
	})
	alice, bob := relays.CreateAccount(0), relays.CreateAccount(1)
	isFull.Store(true)
	relays.Restart(1) // It forgets its last figure for the free space.
	require.ErrorContains(t, signUp(t.Context(), relays, "newcomer@relay2.test"), "no capacity for a new account")
	require.ErrorContains(t, relays.SubmitMail(bob, relaytest.NewMail(t, bob.Address), bob.Address), "451")
	require.NoError(t, relays.SubmitMail(alice, relaytest.NewMail(t, alice.Address), bob.Address))
	relays.WaitUntil("the delivery has failed", func() bool {
		destinations := relays.GetStatus(0).Destinations
		return len(destinations) == 1 && !destinations[0].FailingSince.IsZero()
	})
	isFull.Store(false)
	relays.WaitUntil("the queue is empty", func() bool {
		relays.Clock().Jump(time.Second)
		return relays.GetStatus(0).QueuedDeliveries == 0
	})
	if messageCount := len(relays.FetchMail(bob)); messageCount != 1 {
		t.Fatalf("the mailbox has %d messages, expected 1", messageCount)
	}
}
