package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/store"
)

// Entries of Options.Directory.
const (
	logDirectoryName = "log"
	// transitDirectoryName holds the snapshots that are being sent or received.
	transitDirectoryName = "transit"
	// replacedDirectoryName holds the store while a snapshot takes its place.
	replacedDirectoryName = "replaced"
)

// positionVersion is the first byte of the position in the store.
const positionVersion = 1

// Found makes the content of database the first state of a new cluster, in
// which node 1 is the only voter until the others have copied it. Nothing else
// may use database from then on.
func Found(database *store.Store) error {
	return errors.Join(applyChanges(database, nil, &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)),
		ConfState: &raftpb.ConfState{Voters: []uint64{1}, Learners: []uint64{2, 3}},
	}), database.Sync())
}

// IsReplicated reports whether database belongs to a node of a cluster.
func IsReplicated(database *store.Store) (bool, error) {
	applied, err := readPosition(database)
	return applied.GetIndex() > 0, err
}

// Detach turns the store of a stopped node into that of a one-node relay. It
// applies the whole log first, since any entry may have been committed by this
// node and one other. Only StoreDirectory, Directory and Store are read.
func Detach(options Options) (err error) {
	options.applyDefaults()
	n := &Node{options: options, logger: options.Store.Logger}
	applied, err := n.openStore()
	if err != nil {
		return err
	}
	database := n.GetStore()
	defer func() { err = errors.Join(err, database.Close()) }()
	raftLog, err := n.openLog(applied)
	if err != nil {
		return err
	}
	for index := applied.GetIndex() + 1; index <= raftLog.getLastID().Index && err == nil; index++ {
		var entries []*raftpb.Entry
		if entries, err = raftLog.Entries(index, index+1, 0); err == nil && entries[0].GetType() == raftpb.EntryNormal {
			applied.Index, applied.Term = entries[0].Index, entries[0].Term
			err = applyChanges(database, entries[0].GetData(), applied)
		}
	}
	if err = errors.Join(err, raftLog.db.Close()); err != nil {
		return err
	}
	if err := errors.Join(applyChanges(database, nil, &raftpb.SnapshotMetadata{}), database.Sync()); err != nil {
		return err
	}
	return options.Store.FS.RemoveAll(options.Directory)
}

// applyChanges writes changes and the position that they lead to, atomically.
func applyChanges(database *store.Store, changes []byte, applied *raftpb.SnapshotMetadata) error {
	position, err := proto.MarshalOptions{}.MarshalAppend([]byte{positionVersion}, applied)
	if err != nil {
		return err
	}
	return database.Apply(changes, position)
}

// readPosition returns the last entry that database has applied, with index 0
// for none.
func readPosition(database *store.Store) (*raftpb.SnapshotMetadata, error) {
	applied := &raftpb.SnapshotMetadata{}
	position, err := database.GetPosition()
	if err != nil || len(position) == 0 {
		return applied, err
	}
	if position[0] != positionVersion {
		return nil, fmt.Errorf("the store's log position has version %d, and this program supports version %d", position[0], positionVersion)
	}
	return applied, proto.Unmarshal(position[1:], applied)
}

func applyStoreDefaults(options store.Options) store.Options {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	return options
}

func (n *Node) buildPath(elements ...string) string {
	return n.options.Store.FS.PathJoin(append([]string{n.options.Directory}, elements...)...)
}

// openStore opens the store as a follower's, and returns its position.
func (n *Node) openStore() (*raftpb.SnapshotMetadata, error) {
	files, replaced := n.options.Store.FS, n.buildPath(replacedDirectoryName)
	if _, err := files.Stat(n.options.StoreDirectory); errors.Is(err, fs.ErrNotExist) {
		// A crash may have interrupted replaceStore between its two renames.
		if err := files.Rename(replaced, n.options.StoreDirectory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	database, err := store.Open(n.options.StoreDirectory, n.options.Store)
	if err != nil {
		return nil, err
	}
	database.SetLog(followerLog{})
	applied, err := readPosition(database)
	if err = errors.Join(err, files.RemoveAll(replaced)); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	n.database.Store(database)
	return applied, nil
}

// reopenStore makes every reference to the store fail, and keeps its content.
func (n *Node) reopenStore() error {
	if err := errors.Join(n.GetStore().Sync(), n.GetStore().Close()); err != nil {
		return err
	}
	_, err := n.openStore()
	return err
}

// replaceStore moves the store in directory into place, and returns its position.
func (n *Node) replaceStore(directory string) (*raftpb.SnapshotMetadata, error) {
	files := n.options.Store.FS
	if err := n.GetStore().Close(); err != nil {
		return nil, err
	}
	if err := files.Rename(n.options.StoreDirectory, n.buildPath(replacedDirectoryName)); err != nil {
		return nil, err
	}
	crashpoint.Reach("replica.between-store-renames")
	if err := errors.Join(syncDirectory(files, n.options.Directory), files.Rename(directory, n.options.StoreDirectory)); err != nil {
		return nil, err
	}
	if err := syncDirectory(files, files.PathDir(n.options.StoreDirectory)); err != nil {
		return nil, err
	}
	return n.openStore()
}

// openLog opens the log, and discards the snapshots of an earlier process. The
// caller holds the store's lock.
func (n *Node) openLog(applied *raftpb.SnapshotMetadata) (*diskLog, error) {
	files, transit := n.options.Store.FS, n.buildPath(transitDirectoryName)
	if err := errors.Join(files.RemoveAll(transit), files.MkdirAll(transit, 0o700), syncDirectory(files, files.PathDir(n.options.Directory))); err != nil {
		return nil, err
	}
	return openLog(n.buildPath(logDirectoryName), store.BuildPebbleOptions(store.Options{
		FS: files, Logger: n.logger, CacheBytes: logCacheBytes, MemTableBytes: logMemTableBytes,
	}), applied)
}

// The log is written once and read from its end.
const logCacheBytes, logMemTableBytes = 1 << 20, 16 << 20

func syncDirectory(files vfs.FS, path string) error {
	directory, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// newRaftLogger sends the library's log to logger at debug level. The node logs
// the changes that concern an operator itself.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
