package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

func createStore(t *testing.T, directory string) *Store {
	t.Helper()
	s, err := Create(t.Context(), directory, func(*Tx) error { return nil })
	return closeOnCleanup(t, s, err)
}

func openStore(t *testing.T, directory string) *Store {
	t.Helper()
	s, err := Open(directory)
	return closeOnCleanup(t, s, err)
}

func closeOnCleanup(t *testing.T, s *Store, err error) *Store {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	})
	return s
}

func mustUpdate(t *testing.T, s *Store, write func(*Tx) error) {
	t.Helper()
	if err := s.Update(t.Context(), write); err != nil {
		t.Fatal(err)
	}
}

func TestProfileFilesArePrivate(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "a profile?#%")
	if err := os.Mkdir(directory, 0o755); err != nil {
		t.Fatal(err)
	}
	s := createStore(t, directory)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	fileCount := 0
	err := s.Watch(ctx, func(Topics) error {
		cancel()
		return filepath.Walk(directory, func(path string, info os.FileInfo, err error) error {
			fileCount++
			if err == nil && info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s has mode %v", path, info.Mode())
			}
			return err
		})
	})
	if !errors.Is(err, context.Canceled) || fileCount < 6 {
		t.Fatalf("Watch returned %v after %d files", err, fileCount)
	}
}

func TestFailedCreateLeavesNoProfile(t *testing.T) {
	directory := t.TempDir()
	failure := errors.New("initialization failed")
	if _, err := Create(t.Context(), directory, func(*Tx) error { return failure }); !errors.Is(err, failure) {
		t.Fatalf("Create returned %v", err)
	}
	if _, err := Open(directory); !errors.Is(err, ErrNoProfile) {
		t.Fatalf("Open returned %v", err)
	}
	createStore(t, directory)
	if _, err := Create(t.Context(), directory, nil); !errors.Is(err, ErrProfileExists) {
		t.Fatalf("second Create returned %v", err)
	}
}

func TestOpenRefusesNewerSchemaAndDamagedFile(t *testing.T) {
	directory := t.TempDir()
	mustUpdate(t, createStore(t, directory), func(tx *Tx) error {
		_, err := tx.execute("PRAGMA user_version = 999")
		return err
	})
	if _, err := Open(directory); err == nil || !strings.Contains(err.Error(), "schema version 999") {
		t.Errorf("newer schema: %v", err)
	}

	directory = t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, databaseFileName), []byte(strings.Repeat("x", 8192)), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(directory); err == nil || !strings.Contains(err.Error(), "not a database") {
		t.Errorf("damaged file: %v", err)
	}
}

func TestFailedUpdateHasNoEffect(t *testing.T) {
	s := createStore(t, t.TempDir())
	failure := errors.New("write failed")
	err := s.Update(t.Context(), func(tx *Tx) error {
		tx.OnCommit(func() { t.Error("OnCommit callback ran") })
		return errors.Join(tx.PutState("name", State{Format: 1}), failure)
	})
	if !errors.Is(err, failure) {
		t.Fatalf("Update returned %v", err)
	}
	mustUpdate(t, s, func(tx *Tx) error {
		_, found, err := tx.GetState("name")
		if found {
			t.Error("the state was stored")
		}
		return err
	})
}

func TestContactRoundTrip(t *testing.T) {
	expected := Contact{
		Fingerprint: "AB", Name: "Zoë", Version: 1<<32 - 1, Blocked: true, Certificate: []byte{0, 1},
		Addresses: []address.Address{"a@one.test", "a@two.test"}, FormerAddresses: []address.Address{"a@old.test"},
		LastSeen: time.UnixMilli(1767225600123).UTC(),
	}
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		if err := errors.Join(tx.PutContact(Contact{Fingerprint: "AB", Certificate: []byte{9}}), tx.PutContact(expected)); err != nil {
			return err
		}
		actual, _, err := tx.GetContact("AB")
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("contact = %+v, expected %+v", actual, expected)
		}
		return err
	})
}

func TestCertificateCacheEvictsOldestEntries(t *testing.T) {
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		for index := range MaxCachedCertificates + 1 {
			if err := tx.PutCachedCertificate(cert.Fingerprint(fmt.Sprint(index)), []byte{1}); err != nil {
				return err
			}
		}
		_, foundOldest, oldestErr := tx.GetCachedCertificate("0")
		_, foundNext, nextErr := tx.GetCachedCertificate("1")
		if foundOldest || !foundNext {
			t.Errorf("found oldest: %t, found next: %t", foundOldest, foundNext)
		}
		return errors.Join(oldestErr, nextErr)
	})
}

func TestPublishAccountKeepsCursorsOfRemainingMailboxes(t *testing.T) {
	first, second := Mailbox{Address: "a@one.test", Password: "1"}, Mailbox{Address: "a@two.test", Password: "2"}
	draining := Mailbox{Address: first.Address, Password: "1", Draining: true}
	closing := Mailbox{Address: "a@gone.test", Draining: true, Closing: true}
	cursor := Cursor{UIDValidity: 7, UID: 9}
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		err := errors.Join(
			tx.PublishAccount([]byte{1}, []Mailbox{first, {Address: "a@gone.test"}}),
			tx.SetStoredCursor(first.Address, cursor, ""),
			tx.PublishAccount([]byte{2}, []Mailbox{second, draining}))
		mailboxes, listErr := tx.ListMailboxes()
		progress, _, progressErr := tx.GetMailboxProgress(first.Address)
		if !slices.Equal(mailboxes, []Mailbox{second, draining, closing}) || progress.Stored != cursor {
			t.Errorf("mailboxes = %v, progress = %+v", mailboxes, progress)
		}
		return errors.Join(err, listErr, progressErr)
	})
}

func TestMessageDeduplicationAndFilters(t *testing.T) {
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		for _, message := range []Message{
			{Contact: "A", MessageID: "1", Text: "first"},
			{Contact: "A", MessageID: "1", Text: "duplicate"},
			{Contact: "B", MessageID: "1", Text: "other-sender"},
			{Contact: "A", MessageID: "2", Text: "own", Outgoing: true, State: types.MessageStateQueued},
		} {
			if _, inserted, err := tx.InsertMessage(message); err != nil || inserted == (message.Text == "duplicate") {
				t.Errorf("%s: inserted = %t, error = %v", message.Text, inserted, err)
			}
		}
		for expected, filter := range map[string]MessageFilter{
			"first other-sender own": {},
			"first own":              {Contact: "A"},
			"first other-sender":     {IncomingOnly: true},
			"other-sender own":       {Limit: 2},
			"first":                  {BeforeID: 2},
			"own":                    {AfterID: 2},
		} {
			var texts []string
			err := tx.ScanMessages(filter, func(message Message) error {
				texts = slices.Insert(texts, 0, message.Text)
				return nil
			})
			if err != nil || strings.Join(texts, " ") != expected {
				t.Errorf("%+v: texts = %v, error = %v, expected %q", filter, texts, err, expected)
			}
		}
		return nil
	})
}

func TestLockExcludesOtherHandles(t *testing.T) {
	directory := t.TempDir()
	first, second := createStore(t, directory), openStore(t, directory)
	unlock, err := first.TryLock("name")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := second.TryLock("name"); !errors.Is(err, ErrLocked) {
		t.Fatalf("TryLock returned %v", err)
	}
	go unlock()
	unlockSecond, err := second.Lock(t.Context(), "name")
	if err != nil {
		t.Fatal(err)
	}
	unlockSecond()
}

// The notification precedes the commit, and no other follows it.
func TestWatcherSeesCommitOfNotifyingTransaction(t *testing.T) {
	directory := t.TempDir()
	watcher, writer := createStore(t, directory), openStore(t, directory)
	results := make(chan bool)
	done := make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		done <- watcher.Watch(ctx, func(Topics) error {
			return watcher.View(ctx, func(tx *Tx) error {
				_, found, err := tx.GetState("name")
				results <- found
				return err
			})
		})
	}()
	if <-results {
		t.Error("the state exists at the start")
	}
	if err := writer.Watch(ctx, nil); !errors.Is(err, ErrLocked) {
		t.Errorf("second Watch returned %v", err)
	}
	mustUpdate(t, writer, func(tx *Tx) error {
		tx.NotifyWatcher()
		time.Sleep(50 * time.Millisecond) // Lets a watcher that does not wait read too early.
		return tx.PutState("name", State{Format: 1})
	})
	if !<-results {
		t.Error("the watcher ran before the commit")
	}
	cancel()
	if err := <-done; !errors.Is(err, context.Canceled) {
		t.Errorf("Watch returned %v", err)
	}
}

func TestOpenCheckpointsTheLogOfAKilledProcess(t *testing.T) {
	directory, afterKill, afterPowerLoss := t.TempDir(), t.TempDir(), t.TempDir()
	copyFile := func(from, to, name string) {
		content, err := os.ReadFile(filepath.Join(from, name))
		if err = errors.Join(err, os.WriteFile(filepath.Join(to, name), content, privateFileMode)); err != nil {
			t.Fatal(err)
		}
	}
	createStore(t, directory) // Its only commit is in the log.
	copyFile(directory, afterKill, databaseFileName)
	copyFile(directory, afterKill, databaseFileName+"-wal")
	openStore(t, afterKill)
	copyFile(afterKill, afterPowerLoss, databaseFileName)
	if err := CheckNoProfile(afterPowerLoss); !errors.Is(err, ErrProfileExists) {
		t.Errorf("without the log, CheckNoProfile returned %v, expected the commit that Open had shown", err)
	}
}
