package replica

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/store"
)

// The previous release kept the log in a Pebble database of its own, with these
// keys. An entry's key is legacyEntryPrefix and its index.
const (
	legacyLogDirectoryName = "log"
	legacyHardStateKey     = "h"
	legacyBaseKey          = "b"
	legacyEntryPrefix      = 'e'
	// importBatchBytes bounds the memory of the import.
	importBatchBytes = 4 << 20
)

// importLegacyLog moves the previous release's log, if there is one, into disk.
// After a crash it starts again.
func (n *Node) importLegacyLog(disk *store.Disk) error {
	files, directory := n.options.Store.FS, n.buildPath(legacyLogDirectoryName)
	if _, err := files.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	db, err := pebble.Open(directory, &pebble.Options{FS: files, Logger: store.NewPebbleLogger(n.logger), ReadOnly: true})
	if err == nil {
		err = errors.Join(copyLegacyLog(db, disk), db.Close())
	}
	if err != nil {
		return fmt.Errorf("import the Raft log in %s (if it is damaged, delete it): %w", directory, err)
	}
	crashpoint.Reach("replica.after-log-import")
	discarded := n.buildPath(transitDirectoryName)
	if err := renameDurably(files, directory, discarded); err != nil {
		return err
	}
	return files.RemoveAll(discarded)
}

func copyLegacyLog(db *pebble.DB, disk *store.Disk) (err error) {
	iterator, err := db.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	hardState, base := &raftpb.HardState{}, &raftpb.Entry{}
	readRow := func(key string, message proto.Message) error {
		if !iterator.SeekGE([]byte(key)) || string(iterator.Key()) != key {
			return iterator.Error()
		}
		return proto.Unmarshal(iterator.Value(), message)
	}
	position, err := disk.GetPosition()
	if err = errors.Join(err, readRow(legacyHardStateKey, hardState), readRow(legacyBaseKey, base)); err != nil {
		return err
	}
	if len(position) == 0 {
		position = encodePosition(&raftpb.SnapshotMetadata{})
	}
	if err := disk.ResetLog(position, base.GetTerm(), base.GetIndex()); err != nil {
		return err
	}
	var entries []*raftpb.Entry
	byteCount := 0
	for iterator.SeekGE([]byte{legacyEntryPrefix}); iterator.Valid() && iterator.Key()[0] == legacyEntryPrefix; iterator.Next() {
		entry := &raftpb.Entry{}
		if err := proto.Unmarshal(iterator.Value(), entry); err != nil {
			return err
		}
		if entries, byteCount = append(entries, entry), byteCount+len(entry.GetData())+entryOverheadBytes; byteCount >= importBatchBytes {
			if err := disk.AppendRecords(encodeRecords(entries, hardState)); err != nil {
				return err
			}
			entries, byteCount = nil, 0
		}
	}
	return disk.AppendRecords(encodeRecords(entries, hardState))
}
