package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"syscall"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.org/vostok/internal/relay/store"
)

// replacedDirectoryName is the entry of Options.Directory in which earlier releases
// kept the store while a snapshot took its place.
const replacedDirectoryName = "replaced"

// positionVersion is the first byte of the position in the store.
const positionVersion = 1

// Found makes the content of database the first state of a new cluster, in
// which node 1 is the only voter until the others have copied it. Nothing else
// may use database from then on.
func Found(database *store.Store) error {
	if err := createClusterID(database); err != nil {
		return err
	}
	return database.GetDisk().ResetLog(encodePosition(&raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)),
		ConfState: &raftpb.ConfState{Voters: []uint64{1}, Learners: []uint64{2, 3}},
	}), 1, 1)
}

// IsReplicated reports whether database belongs to a node of a cluster.
func IsReplicated(database *store.Store) (bool, error) {
	applied, err := readPosition(database.GetDisk())
	return applied.GetIndex() > 0, err
}

// Detach turns the store of a stopped node into that of a one-node relay. It
// applies the whole log first, since any entry may have been committed by this
// node and one other. With RefuseLoss it only describes the store, in an error. Only
// StoreDirectory, Directory and Store are read.
func Detach(ctx context.Context, options Options, policy LossPolicy) (err error) {
	options.applyDefaults()
	n := &Node{options: options, logger: options.Store.Logger}
	lock, err := n.lockDirectory()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	log, err := n.openFiles()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.disk.Close()) }()
	if damaged := n.buildWorkPath(damagedDirectoryName); n.hasPath(damaged) {
		return fmt.Errorf("this node's store was damaged and has not been replaced; what remains of it is in %s", damaged)
	}
	// An interrupted call leaves the rows without a position.
	if _, hasDomain, err := log.disk.GetRow(store.NewKey(store.TableRelay)); log.applied.GetIndex() == 0 && !hasDomain {
		return errors.Join(err, fmt.Errorf("the store in %s is missing or empty; mount it, detach another node, or restore a backup", options.StoreDirectory))
	}
	if policy == RefuseLoss {
		return describeDetachLoss(ctx, log)
	}
	if err := log.recordLoss(); err != nil {
		return err
	}
	for index := log.applied.GetIndex() + 1; index <= log.getLastID().Index; index++ {
		if err := log.apply(log.getSummary(index).cached, log.applied.GetConfState()); err != nil {
			return err
		}
	}
	if err := log.disk.ResetLog(nil, 0, 0); err != nil {
		return err
	}
	return errors.Join(options.Store.FS.RemoveAll(n.buildWorkPath()), options.Store.FS.RemoveAll(options.Directory))
}

func encodePosition(applied *raftpb.SnapshotMetadata) []byte {
	position, _ := proto.MarshalOptions{}.MarshalAppend([]byte{positionVersion}, applied) // It has no required field and no string.
	return position
}

// readPosition returns the last entry that disk has applied, with index 0 for none.
func readPosition(disk *store.Disk) (*raftpb.SnapshotMetadata, error) {
	position, err := disk.GetPosition()
	if err != nil {
		return &raftpb.SnapshotMetadata{}, err
	}
	return decodePosition(position)
}

func decodePosition(position []byte) (*raftpb.SnapshotMetadata, error) {
	applied := &raftpb.SnapshotMetadata{}
	if len(position) == 0 {
		return applied, nil
	}
	if position[0] != positionVersion {
		return nil, fmt.Errorf("the store's log position has version %d, and this program supports version %d", position[0], positionVersion)
	}
	return applied, proto.Unmarshal(position[1:], applied)
}

func (n *Node) buildPath(elements ...string) string {
	return n.options.Store.FS.PathJoin(append([]string{n.options.Directory}, elements...)...)
}

func (n *Node) hasPath(path string) bool {
	_, err := n.options.Store.FS.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// lockDirectory excludes other processes. The store's own lock does not while the store is being replaced.
func (n *Node) lockDirectory() (lock io.Closer, err error) {
	if err = n.options.Store.FS.MkdirAll(n.options.Directory, 0o700); err == nil {
		lock, err = n.options.Store.FS.Lock(n.buildPath("LOCK"))
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", n.options.Directory, err)
	}
	return lock, nil
}

// openFiles opens the store and its log. The caller has called lockDirectory.
func (n *Node) openFiles() (log *diskLog, err error) {
	files, replaced := n.options.Store.FS, n.buildPath(replacedDirectoryName)
	// A crash may have interrupted an earlier release between its two renames.
	if !n.hasPath(n.options.StoreDirectory) && n.hasPath(replaced) {
		if err := renameDurably(files, replaced, n.options.StoreDirectory); err != nil {
			return nil, err
		}
	}
	if err := n.finishReplacement(); err != nil {
		return nil, err
	}
	disk, err := store.OpenDisk(n.options.StoreDirectory, n.options.Store)
	if err != nil {
		return nil, n.describeOpenError(err)
	}
	// With the store's lock, the first call discards the snapshots of an earlier process.
	if n.GetDisk() == nil {
		err = errors.Join(files.RemoveAll(n.buildWorkPath(transitDirectoryName)), n.createWorkDirectory(transitDirectoryName),
			files.RemoveAll(n.buildPath(transitDirectoryName)))
	}
	if err = errors.Join(err, files.RemoveAll(replaced)); err == nil {
		err = n.importLegacyLog(disk)
	}
	if err == nil {
		log, err = openLog(disk)
	}
	if err == nil && log.applied.GetIndex() > 0 {
		err = errors.Join(files.RemoveAll(n.buildWorkPath(damagedDirectoryName)), files.RemoveAll(n.buildPath(damagedDirectoryName)))
	}
	if err != nil {
		return nil, n.describeOpenError(errors.Join(err, disk.Close()))
	}
	if log.damage != nil {
		n.logger.Error("the log is damaged, and ends before the damage", "error", log.damage)
	}
	return log, nil
}

// describeOpenError removes store.ErrCorrupt from an error of the device, so that the store is not
// set aside: the error may be transient, and no peer has shown yet that another copy exists.
func (n *Node) describeOpenError(err error) error {
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	return fmt.Errorf("%s; if the %w persists, start this node while both others are serving, so that it copies their store, or copy %s with a tool that skips unreadable sectors",
		err.Error(), syscall.EIO, n.options.StoreDirectory)
}

// openDisk is openFiles for a running node.
func (n *Node) openDisk() (*diskLog, error) {
	log, err := n.openFiles()
	if err != nil {
		return nil, err
	}
	if log.applied.GetIndex() > 0 {
		if err := n.updateMembership(func(m *Membership) { m.MayHaveVoted = true }); err != nil {
			return nil, errors.Join(err, log.disk.Close())
		}
	}
	n.disk.Store(log.disk)
	n.clusterID.Store(new(readClusterID(log)))
	ctx, cancel := context.WithCancel(n.ctx)
	n.stopRepairs = cancel
	n.goroutines.Go(func() { n.runRepairs(ctx, log.disk) })
	return log, nil
}

func (n *Node) closeDisk() error {
	n.stopRepairs()
	return n.GetDisk().Close()
}

// newRaftLogger sends the library's log to logger at debug level. The node logs
// the changes that concern an operator itself.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
