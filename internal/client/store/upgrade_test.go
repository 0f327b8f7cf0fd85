package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOpenRefusesToUpgradeBesideAWatcher(t *testing.T) {
	directory := t.TempDir()
	running, err := newStore(directory, databaseFileName)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = running.Close() }()
	mustUpdate(t, running, func(tx *Tx) error { return tx.executeScript(baseSchema + "PRAGMA user_version = 2") })
	unlock, err := running.TryLock(watcherLockName)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Open(directory); err == nil || !strings.Contains(err.Error(), "earlier release is running") {
		t.Errorf("Open returned %v, expected a refusal", err)
	}
	unlock()
	openStore(t, directory)
}

func TestImportRefusesAFileThatIsCutInItsLastPage(t *testing.T) {
	s, path := createStore(t, t.TempDir()), filepath.Join(t.TempDir(), "link")
	mustUpdate(t, s, func(tx *Tx) error { return tx.PutState("large", State{Value: bytes.Repeat([]byte("x"), 300_000)}) })
	leaveUnchanged := func(*Tx) error { return nil }
	if err := s.Export(t.Context(), path, leaveUnchanged, func() error { return nil }); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Import(t.Context(), t.TempDir(), bytes.NewReader(content[:len(content)-1]), leaveUnchanged); err == nil || !strings.Contains(err.Error(), "truncated") {
		t.Errorf("Import returned %v, expected a refusal", err)
	}
}

// upgradeDeletedContact returns a profile of schema version 3 after its upgrade.
func upgradeDeletedContact(t *testing.T) *Store {
	t.Helper()
	directory := t.TempDir()
	previous, err := newStore(directory, databaseFileName)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = previous.Close() }()
	mustUpdate(t, previous, func(tx *Tx) error {
		return errors.Join(tx.executeScript(baseSchema), migrateChat(tx), migrateRelease(tx), migrateLedger(tx), tx.executeScript(`
INSERT INTO contacts (fingerprint, name, addresses, former_addresses, version, last_seen, blocked, certificate, deleted_at)
	VALUES ('A', '', '', '', 0, 0, 0, x'', 20);
INSERT INTO messages (contact, outgoing, message_id, state, failure, from_address, sent_at, stored_at, text, kind)
	VALUES ('A', 0, 'before', 'received', '', '', 10, 10, '', 1), ('A', 0, 'after', 'received', '', '', 3500, 3500, '', 1);
PRAGMA user_version = 3`))
	})
	return openStore(t, directory)
}

func TestUpgradeDatesADescriptionBeforeItsNewestMessage(t *testing.T) {
	mustUpdate(t, upgradeDeletedContact(t), func(tx *Tx) error {
		contact, _, err := tx.GetContact("A")
		if actual := contact.DescribedAt.UnixMilli(); actual != 2999 {
			t.Errorf("DescribedAt = %d ms, expected 2999", actual)
		}
		return err
	})
}

func TestUpgradeMarksTheTombstonesOfADeletedContact(t *testing.T) {
	mustUpdate(t, upgradeDeletedContact(t), func(tx *Tx) error {
		rows, err := tx.ListChatRows("A")
		for _, row := range rows {
			if row.Details.IsErasedWithContact != (row.MessageID == "before") {
				t.Errorf("IsErasedWithContact of message %q is %v", row.MessageID, row.Details.IsErasedWithContact)
			}
		}
		return err
	})
}
