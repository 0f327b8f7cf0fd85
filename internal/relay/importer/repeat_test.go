package importer_test

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
)

type fileSet = map[string]string

// importFiles replaces the source of alice, and imports it.
func (f fixture) importFiles(uidList string, files fileSet) (addedCount int) {
	f.t.Helper()
	files = maps.Clone(files)
	files["password"], files["dovecot-uidlist"] = passwordHash, uidList
	writeFiles(f.t, f.directory, alice, files)
	return f.runImport().Messages
}

// recordRelayRun makes the store one that has served.
func (f fixture) recordRelayRun() {
	ctx, cancel := context.WithCancel(f.t.Context())
	stopped := make(chan error)
	go func() {
		stopped <- uptime.Run(ctx, f.Store, f.Clock, uptime.Resume(f.Clock, uptime.Reading{}), nil)
	}()
	for reading := (uptime.Reading{}); reading.Time.IsZero(); time.Sleep(time.Millisecond) {
		f.View(func(reader store.Reader) (err error) { reading, err = uptime.Load(reader); return err })
	}
	cancel()
	require.NoError(f.t, <-stopped)
}

func (f fixture) requireTotals(expected mailbox.Totals) {
	f.t.Helper()
	f.View(func(reader store.Reader) error {
		totals, err := f.Mailboxes.Verify(reader)
		if totals != expected {
			f.t.Errorf("totals are %+v, expected %+v", totals, expected)
		}
		return err
	})
}

func TestFinalImportDoesNotDependOnEarlierOnes(t *testing.T) {
	const finalList = "3 V7 N1\n1 :a\n2 :b\n3 :c\n"
	finalFiles := fileSet{"cur/a:2,S": "a", "new/b": "b", "new/c": "c", ".DeltaChat/cur/a:2,": "moved"}
	for name, first := range map[string]struct {
		uidList    string
		files      fileSet
		addedCount int
	}{
		"missing first file": {finalList, fileSet{"new/b": "b", "new/c": "c"}, 2},
		"missing last file":  {finalList, fileSet{"new/a": "a", "new/b": "b"}, 2},
		"other UIDVALIDITY":  {"3 V6 N1\n11 :c\n12 :a\n13 :b\n", fileSet{"new/a": "a", "new/b": "b", "new/c": "c"}, 1},
		"unlisted files":     {"3 V7 N1\n1 :a\n", fileSet{"new/a": "a", "new/c": "c", "new/deleted": "deleted"}, 2},
		"moved mail":         {"3 V7 N1\n1 :a\n", fileSet{"new/a": "a", ".DeltaChat/cur/a:2,": "moved"}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.importFiles(first.uidList, first.files)
			addedCount := f.importFiles(finalList, finalFiles)
			f.SimulatePowerLoss()
			addedCount += f.importFiles(finalList, finalFiles)
			f.requireMail(alice, "1 1 a", "2 0 b", "3 0 c", "4 0 moved")
			if status := f.GetStatus(alice); addedCount != first.addedCount || status.UIDValidity != 7 || status.NextUID != 5 {
				t.Errorf("%d messages were copied and the status is %+v, expected %d, UIDVALIDITY 7 and next UID 5", addedCount, status, first.addedCount)
			}
			f.requireTotals(mailbox.Totals{Accounts: 1, Messages: 4})
		})
	}
}

func TestImportAfterTheRelayHasRunAddsOnlyMissedMail(t *testing.T) {
	f := newFixture(t)
	f.importFiles("3 V7 N1\n1 :a\n2 :b\n3 :c\n", fileSet{"new/a": "a", "new/c": "c"})
	f.recordRelayRun()
	f.Update(func(tx *store.Tx) error { return f.Mailboxes.Delete(tx, alice, []uint32{1}) })
	for _, uidList := range []string{"3 V7 N1\n1 :a\n2 :b\n3 :c\n", "3 V8 N1\n1 :c\n2 :b\n3 :a\n"} {
		f.importFiles(uidList, fileSet{"new/a": "a", "new/b": "b", "new/c": "c"})
		f.requireMail(alice, "3 0 c", "4 0 b")
	}
}

func TestUnlistedMailOfOneSecondKeepsItsOrder(t *testing.T) {
	f := newFixture(t)
	f.importFiles("3 V7 N1\n", fileSet{"new/1700000000.M95000P7.h": "a", "new/1700000000.M120000P7.h": "b", ".DeltaChat/new/1600000000.M1P7.h": "moved"})
	f.requireMail(alice, "1 0 a", "2 0 b", "3 0 moved")
}

func TestImportMirrorsLockedAndDeletedAccountsReversibly(t *testing.T) {
	f := newFixture(t)
	requireLoginError := func(expected error) {
		t.Helper()
		if err := f.Accounts.Authenticate(t.Context(), alice, password); !errors.Is(err, expected) {
			t.Errorf("the login returned %v, expected %v", err, expected)
		}
	}
	writeFiles(t, f.directory, bob, fileSet{"password": passwordHash})
	f.importFiles("3 V7 N1\n5 :a\n", fileSet{"new/a": "a"})
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, alice.String(), "password"), []byte("!"), 0o600))
	f.runImport("nobody can log in")
	requireLoginError(account.ErrWrongPassword)

	partial := fixture{f.Fixture, t, t.TempDir()}
	writeFiles(t, partial.directory, bob, fileSet{"password": passwordHash})
	partial.runImport("another directory")
	f.requireMail(alice, "5 0 a")

	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, alice.String())))
	f.runImport()
	f.requireTotals(mailbox.Totals{Accounts: 1})

	f.importFiles("3 V7 N1\n5 :a\n", fileSet{"new/a": "a"})
	f.requireMail(alice, "5 0 a")
	requireLoginError(nil)
	if status := f.GetStatus(alice); status.UIDValidity != 7 {
		t.Errorf("UIDVALIDITY is %d, expected 7", status.UIDValidity)
	}
}

// A stock relay deletes idle accounts, and their next login creates them again.
func TestLoginCreatesAnAccountThatAnImportHasDeleted(t *testing.T) {
	f := newFixture(t)
	writeFiles(t, f.directory, bob, fileSet{"password": passwordHash})
	f.importFiles("3 V7 N1\n5 :a\n", fileSet{"new/a": "a"})
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, alice.String())))
	f.runImport()
	require.NoError(t, f.Accounts.Authenticate(t.Context(), alice, password))
	created := f.GetStatus(alice)
	if f.SimulatePowerLoss(); f.GetStatus(alice) != created || created.NextUID != 1 {
		t.Errorf("the status is %+v, and %+v after a restart, expected that of a new mailbox", created, f.GetStatus(alice))
	}
	writeFiles(t, f.directory, alice, fileSet{"password": passwordHash, "new/a": "a"})
	f.runImport("somebody has signed up")
	f.requireTotals(mailbox.Totals{Accounts: 2})
}
