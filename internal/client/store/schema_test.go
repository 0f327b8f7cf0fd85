package store

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/vostok/client/types"
)

// openReleasedProfile opens a copy of a profile that commit 7266670 wrote. Its user
// has a sibling, a draining address, two contacts, a group, and the messages
// "delivered", "delayed", "incoming" and "queued".
func openReleasedProfile(t *testing.T) *Store {
	t.Helper()
	return openCompressedProfile(t, "testdata/schema-2.db.gz")
}

func openCompressedProfile(t *testing.T, path string) *Store {
	t.Helper()
	compressed, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		t.Fatal(err)
	}
	database, err := io.ReadAll(reader)
	directory := t.TempDir()
	if err := errors.Join(err, os.WriteFile(GetDatabasePath(directory), database, privateFileMode)); err != nil {
		t.Fatal(err)
	}
	return openStore(t, directory)
}

func TestOpenUpgradesReleasedProfile(t *testing.T) {
	s := openReleasedProfile(t)
	states := make(map[string]types.MessageState)
	mustUpdate(t, s, func(tx *Tx) error {
		return tx.ScanMessages(MessageFilter{}, func(message Message) error {
			states[message.Text] = message.State
			return nil
		})
	})
	for text, expected := range map[string]types.MessageState{"delivered": types.MessageStateSubmitted, "delayed": types.MessageStateSubmitted, "incoming": types.MessageStateReceived, "queued": types.MessageStateQueued} {
		if states[text] != expected {
			t.Errorf("message %q has state %q, expected %q", text, states[text], expected)
		}
	}
	upgraded, created := describeSchema(t, s), describeSchema(t, createStore(t, t.TempDir()))
	if len(created) == 0 || !slices.Equal(upgraded, created) {
		t.Errorf("the upgraded schema is %q, expected %q", upgraded, created)
	}
}

// describeSchema lists the definition of every column and index.
func describeSchema(t *testing.T, s *Store) (lines []string) {
	t.Helper()
	mustUpdate(t, s, func(tx *Tx) (err error) {
		lines, err = listRows(tx, decodeColumn[string], `
			SELECT concat_ws(' ', s.name, c.cid, c.name, c.type, c."notnull", c.dflt_value, c.pk) FROM sqlite_schema s, pragma_table_info(s.name) c
			UNION SELECT concat_ws(' ', name, sql) FROM sqlite_schema WHERE type = 'index' ORDER BY 1`)
		return err
	})
	return lines
}

func TestCommitsUseFullFsync(t *testing.T) {
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		isOn, _, err := getRow(tx, decodeColumn[bool], "PRAGMA fullfsync")
		if !isOn {
			t.Error("PRAGMA fullfsync is off")
		}
		return err
	})
}

func TestImportIgnoresLogOfDeletedProfile(t *testing.T) {
	putValue := func(value string) func(*Tx) error {
		return func(tx *Tx) error { return tx.PutState("owner", State{Format: 1, Value: []byte(value)}) }
	}
	deletedDirectory, directory := t.TempDir(), t.TempDir()
	mustUpdate(t, createStore(t, deletedDirectory), putValue("deleted"))
	log, err := os.ReadFile(GetDatabasePath(deletedDirectory) + "-wal")
	if err := errors.Join(err, os.WriteFile(GetDatabasePath(directory)+"-wal", log, privateFileMode)); err != nil || len(log) == 0 {
		t.Fatalf("copy log of %d bytes: %v", len(log), err)
	}
	exportPath := filepath.Join(t.TempDir(), "link")
	if err := createStore(t, t.TempDir()).Export(t.Context(), exportPath, putValue("imported"), func() error { return nil }); err != nil {
		t.Fatal(err)
	}
	export, err := os.ReadFile(exportPath)
	if err != nil {
		t.Fatal(err)
	}
	imported, err := Import(t.Context(), directory, bytes.NewReader(export), func(*Tx) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = imported.Close() }()
	mustUpdate(t, imported, func(tx *Tx) error {
		state, _, err := tx.GetState("owner")
		if string(state.Value) != "imported" {
			t.Errorf("state is %q, expected \"imported\"", state.Value)
		}
		return err
	})
}
