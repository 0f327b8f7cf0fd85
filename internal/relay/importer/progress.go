package importer

import (
	"crypto/sha256"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/maildir"
	"example.org/vostok/internal/relay/store"
)

// A cursor of version 1 ends before the directory, and its mailbox has no file records.
const cursorVersion, positionalCursorVersion = 2, 1

// cursor is the state of one mailbox's import. It commits with the messages.
type cursor struct {
	uidValidity uint32
	// lastRun is when the relay had last run at the first import.
	lastRun time.Time
	// directory is the Options.Directory that last had the mailbox.
	directory string

	// Version 1 has imported the messages below skippedUID and, if comparesContent,
	// others under the digest of their content.
	skippedUID      uint32
	comparesContent bool
}

func buildCursorKey(owner address.Address) store.Key {
	return store.NewKey(tableCursors).AppendString(owner.Local())
}

func loadCursor(reader store.Reader, owner address.Address) (loaded cursor, found bool, err error) {
	value, found, err := reader.Get(buildCursorKey(owner))
	if err != nil || !found {
		return cursor{}, false, err
	}
	version := store.SelectVersion(value, positionalCursorVersion, cursorVersion)
	row := store.NewDecoder(value, version)
	if loaded.uidValidity, loaded.skippedUID = uint32(row.ReadUint()), uint32(row.ReadUint()); version == positionalCursorVersion {
		row.ReadBool()
	}
	if loaded.comparesContent, loaded.lastRun = row.ReadBool(), row.ReadTime(); version == cursorVersion {
		loaded.directory = row.ReadString()
	}
	return loaded, true, row.Finish()
}

func (c cursor) save(tx *store.Tx, owner address.Address) {
	tx.Set(buildCursorKey(owner), store.NewEncoder(cursorVersion).PutUint(uint64(c.uidValidity)).PutUint(uint64(c.skippedUID)).
		PutBool(c.comparesContent).PutTime(c.lastRun).PutString(c.directory).Bytes())
}

// fileID identifies a message of the source, whatever its flags and its UID.
type fileID [16]byte

func computeFileID(message maildir.Message) fileID {
	digest := sha256.Sum256([]byte(message.Name))
	return fileID(digest[:len(fileID{})])
}

func buildFileKey(owner address.Address, id fileID) store.Key {
	return store.NewKey(tableFiles).AppendString(owner.Local()).AppendBytes(id[:])
}

func (m *mailboxImport) loadFiles(reader store.Reader) error {
	prefix := store.NewKey(tableFiles).AppendString(m.owner.Local())
	return reader.Scan(prefix, prefix.End(), func(key, value []byte) (bool, error) {
		row := store.NewDecoder(value, 1)
		m.files[fileID(key[len(key)-len(fileID{}):])] = uint32(row.ReadUint())
		return true, row.Finish()
	})
}

// recordFile notes that a file is imported under uid. The record outlives a deletion on
// this relay, so that a later run does not bring the message back.
func (m *mailboxImport) recordFile(tx *store.Tx, id fileID, uid uint32) {
	m.files[id] = uid
	tx.Set(buildFileKey(m.owner, id), store.NewEncoder(1).PutUint(uint64(uid)).Bytes())
}
