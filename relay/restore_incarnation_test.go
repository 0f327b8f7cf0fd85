package relay_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestRestoreReusesNoUIDAndKeepsChatForErasedAccounts(t *testing.T) {
	relays := relaytest.Start(t, 2, relaytest.Options{})
	directory, sender, kept := relays.Config(0).Directory, relays.CreateAccount(1), relays.CreateAccount(0)
	var archive bytes.Buffer
	_, err := relay.Backup(t.Context(), directory, &archive)
	require.NoError(t, err)
	erased := relays.CreateAccount(0)
	sendMail := func() {
		require.NoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), kept.Address, erased.Address))
	}
	sendMail()
	relays.WaitUntilSettled()
	for range 2 {
		before, err := relays.API().CreateAccount(t.Context(), kept)
		require.NoError(t, err)
		keptCursor, erasedCursor := relays.GetLastCursor(kept), relays.GetLastCursor(erased)
		relays.Stop(0)
		require.NoError(t, os.RemoveAll(directory))
		_, err = relay.Restore(t.Context(), directory, bytes.NewReader(archive.Bytes()))
		require.NoError(t, err)
		relays.Restart(0)
		sendMail()
		relays.WaitUntil("the kept account has the mail", func() bool { return len(relays.FetchMail(kept)) == 1 })
		relays.WaitUntil("the erased account gets it after a login", func() bool {
			relays.Clock().Jump(time.Minute)
			return len(relays.FetchMail(erased)) == 1
		})
		after, err := relays.API().CreateAccount(t.Context(), kept)
		if require.NoError(t, err); after.Incarnation == before.Incarnation {
			t.Errorf("epoch is still %q", after.Incarnation)
		}
		if next := relays.GetLastCursor(kept); next.UIDValidity != keptCursor.UIDValidity || next.UID <= keptCursor.UID {
			t.Errorf("cursor of the kept account went from %+v to %+v, expected only a greater UID", keptCursor, next)
		}
		if next := relays.GetLastCursor(erased); next.UIDValidity != erasedCursor.UIDValidity || next.UID <= erasedCursor.UID {
			t.Errorf("cursor of the erased account went from %+v to %+v, expected only a greater UID", erasedCursor, next)
		}
	}
	relays.WaitUntilSettled()
	relays.Clock().Jump(31 * 24 * time.Hour)
	restore := backUpRelay(t, relays)
	requireCursorContinues(t, relays, relays.CreateAccount(0), func() {
		restore()
		relays.Clock().Jump(31 * 24 * time.Hour)
	})
}

// requireCursorContinues requires that a client misses no mail of login after restore.
func requireCursorContinues(t *testing.T, relays *relaytest.Network, login api.Credentials, restore func()) {
	t.Helper()
	before := relays.GetLastCursor(login)
	if restore(); relays.GetLastCursor(login).UIDValidity != before.UIDValidity || relays.GetLastCursor(login).UID < before.UID+1<<16 {
		t.Errorf("cursor went from %+v to %+v, expected only a skip of at least 65,536 UIDs", before, relays.GetLastCursor(login))
	}
}

func TestBackupFromBeforeAnUpgradeKeepsTheUIDValidityOfLaterAccounts(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	installStore(t, relays, "testdata/mailboxes-format2.zip")
	restore := backUpRelay(t, relays)
	installStore(t, relays, "testdata/mailboxes-format2.zip")
	relays.Restart(0)
	requireCursorContinues(t, relays, relays.CreateAccount(0), func() { restore() })
}

func TestUIDsAscendAcrossRestoresOfDifferentBackups(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice, historyDirectory := relays.CreateAccount(0), t.TempDir()
	restoreOlder, restoreNewer := backUpRelay(t, relays), backUpRelay(t, relays)
	for _, restore := range []func(...string){restoreOlder, restoreNewer, restoreNewer, restoreOlder} {
		requireCursorContinues(t, relays, alice, func() { restore(filepath.Join(historyDirectory, "missing"), historyDirectory) })
	}
}

func TestRestoreContinuesAboveTheSkipsOfOtherLosses(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice, directory := relays.CreateAccount(0), relays.Config(0).Directory
	restore := backUpRelay(t, relays)
	relays.Stop(0)
	database, err := store.Open(filepath.Join(directory, "store"), store.Options{})
	require.NoError(t, err)
	for range 2 { // as after damage to the log, or `node detach`
		require.NoError(t, database.Update(t.Context(), mailbox.BeginIncarnation))
	}
	require.NoError(t, database.Close())
	relays.Restart(0)
	requireCursorContinues(t, relays, alice, func() { restore(filepath.Dir(directory)) })
}

func TestRelayRecordsItsSkipInTheHistoryDirectory(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	historyDirectory := relays.Config(0).Directory + "-history"
	require.NoError(t, os.Mkdir(historyDirectory, 0o700))
	backUpRelay(t, relays)()
	_, err := os.Stat(filepath.Join(historyDirectory, "vostok-restored-relay1.test"))
	require.NoError(t, err)
}
