package replica

import (
	"archive/tar"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/store/segment"
)

// A snapshot is a checkpoint of the store, sent as a Raft message followed by
// a tar stream of its files. Both ends hold one buffer of it at a time.
const (
	stagingDirectoryName = "incoming"
	// snapshotTimeout limits each wait, such as for the fsync of a large file.
	snapshotTimeout = time.Minute
	// snapshotReserveBytes must stay free for the log that follows a snapshot.
	snapshotReserveBytes = 64 << 20
)

var errSnapshotRefused = errors.New("the node has refused it")

// snapshotResult is the receiver's answer.
type snapshotResult struct {
	Error string `json:"error,omitempty"`
}

// startSnapshotTransfer sends a snapshot in the background, and tells Raft the
// outcome. Raft asks for no other until then.
func (n *Node) startSnapshotTransfer(remote *peer, message *raftpb.Message) {
	disk := n.GetDisk()
	n.goroutines.Go(func() {
		status := raft.SnapshotFailure
		// A transfer from an earlier term may still be running.
		if remote.isSendingSnapshot.CompareAndSwap(false, true) {
			start := time.Now()
			if err := n.sendSnapshot(disk, remote.id, message); err == nil {
				status, remote.snapshotDelay = raft.SnapshotFinish, 0
			} else if n.ctx.Err() == nil {
				n.logger.Warn("could not send a snapshot", "node", remote.id, "error", err)
				// Each attempt reads the whole store. A refusal, as for a full disk, is likely to last.
				delay := min(max(n.getElectionTimeout(), 2*time.Since(start)), snapshotTimeout)
				if errors.Is(err, errSnapshotRefused) {
					remote.snapshotDelay = min(max(delay, remote.snapshotDelay*5/4), snapshotTimeout)
					delay = remote.snapshotDelay
				}
				sleep(n.ctx, delay)
			}
			remote.isSendingSnapshot.Store(false)
		}
		_ = n.enqueue(n.ctx, func(l *loop) error { // It fails only if the node has stopped.
			if l.raft != nil {
				l.raft.ReportSnapshot(remote.id, status)
			}
			return nil
		})
	})
}

func (n *Node) sendSnapshot(disk *store.Disk, id uint64, message *raftpb.Message) (err error) {
	files, directory := n.options.Store.FS, n.buildWorkPath(transitDirectoryName, strconv.FormatUint(id, 10))
	defer func() {
		err = errors.Join(err, files.RemoveAll(directory), segment.SyncDirectory(files, files.PathDir(directory)))
	}()
	if report := n.peers[id].report.Load(); report.Role == RoleUnreachable || report.Role == RoleRecovering {
		return fmt.Errorf("the node has the role %q", report.Role)
	}
	damaged, err := disk.Checkpoint(n.ctx, directory)
	if err != nil {
		return err
	}
	// The snapshot must not replace an intact copy of a blob with a damaged one.
	if count, err := n.repairBlobs(n.ctx, disk, id, damaged, map[store.BlobID]int{}); err != nil {
		return fmt.Errorf("ask the node for %d damaged blobs: %w", len(damaged), err)
	} else if count > 0 {
		return fmt.Errorf("the snapshot had %d damaged blobs, which are now repaired", count)
	}
	size, err := measurePath(files, directory)
	if err != nil {
		return err
	}
	message.Snapshot = &raftpb.Snapshot{Metadata: message.GetSnapshot().GetMetadata(), Data: binary.AppendUvarint(nil, size)}
	connection, err := n.dialPeer(n.ctx, id, kindSnapshot)
	if err != nil {
		return err
	}
	defer closeWhenDone(n.ctx, connection)()
	stream := newChannel(connection, tls.Client, n.tlsConfig)
	stream.socket.readTimeout, stream.socket.writeTimeout = snapshotTimeout, snapshotTimeout
	if err := stream.writeMessage(message); err != nil {
		return err
	}
	archive := tar.NewWriter(stream.writer)
	if err := writeArchive(archive, files, directory, "."); err != nil {
		return err
	}
	if err := errors.Join(archive.Close(), stream.writer.Flush()); err != nil {
		return err
	}
	var result snapshotResult
	if err := stream.receiveJSON(&result); err != nil {
		return err
	}
	if result.Error != "" {
		return fmt.Errorf("%w: %s", errSnapshotRefused, result.Error)
	}
	return nil
}

func (n *Node) receiveSnapshot(stream *channel) error {
	message, err := stream.receiveMessage()
	if err != nil {
		return err
	}
	// The sender of an unfinished transfer has lost the leadership or its machine.
	n.incomingSnapshot.replace(stream.socket)
	stream.socket.readTimeout = snapshotTimeout
	var result snapshotResult
	if err = n.acceptSnapshot(message, tar.NewReader(stream.reader)); err != nil {
		result.Error = err.Error()
		n.logger.Warn("could not take a snapshot", "error", err)
	}
	return errors.Join(err, stream.sendJSON(result))
}

// acceptSnapshot stages the files of archive, and lets Raft decide whether they
// replace the store.
func (n *Node) acceptSnapshot(message *raftpb.Message, archive *tar.Reader) (err error) {
	n.stagingMutex.Lock()
	defer n.stagingMutex.Unlock()
	files, directory := n.options.Store.FS, n.buildWorkPath(transitDirectoryName, stagingDirectoryName)
	defer func() {
		if n.ctx.Err() == nil { // Otherwise the Raft loop may be using it; the next start removes it.
			err = errors.Join(err, files.RemoveAll(directory))
		}
	}()
	if err := n.makeRoom(message); err != nil {
		return err
	}
	if err := extractArchive(archive, files, directory); err != nil {
		return err
	}
	// The checkpoint is later than the message, so it supplies its own position.
	options := n.options.Store
	options.MustExist = true
	staged, err := store.OpenDisk(directory, options)
	if err != nil {
		return err
	}
	applied, err := readPosition(staged)
	if err = errors.Join(err, staged.Close()); err != nil {
		return err
	}
	message.Snapshot = &raftpb.Snapshot{Metadata: applied}
	return n.call(func(l *loop) error {
		if err := l.receive(message); err != nil {
			return err
		}
		return l.processReady()
	})
}

// installSnapshot replaces the store with the staged one.
func (l *loop) installSnapshot() error {
	log, err := l.node.replaceStore(l.node.buildWorkPath(transitDirectoryName, stagingDirectoryName))
	if err != nil {
		return fmt.Errorf("install snapshot: %w", err)
	}
	crashpoint.Reach("replica.after-store-replaced")
	l.node.logger.Info("installed a snapshot", "index", log.applied.GetIndex())
	// Raft keeps its reference to l.log.
	log.hardState = &raftpb.HardState{Term: new(l.log.hardState.GetTerm()), Vote: new(l.log.hardState.GetVote()), Commit: new(log.applied.GetIndex())}
	*l.log, l.damage = *log, store.Damage{}
	return l.log.save(nil, nil, true)
}

// makeRoom deletes this node's own copies of the store if the snapshot in message
// does not fit beside them, and would fit without.
func (n *Node) makeRoom(message *raftpb.Message) error {
	files, damaged := n.options.Store.FS, n.buildWorkPath(damagedDirectoryName)
	size, _ := binary.Uvarint(message.GetSnapshot().GetData())
	storeBytes := n.GetDisk().GetStats().DiskBytes
	usage, err := files.GetDiskUsage(n.options.StoreDirectory)
	if err != nil || usage.AvailBytes >= size+snapshotReserveBytes {
		return nil //nolint:nilerr // A file system that cannot report its usage counts as having room.
	}
	damagedBytes, _ := measurePath(files, damaged) // It is 0 if there is none.
	if usage.AvailBytes+damagedBytes+storeBytes < size+snapshotReserveBytes {
		return fmt.Errorf("%w: the snapshot has %d bytes, and %d are free on node %d", store.ErrDiskFull, size, usage.AvailBytes+damagedBytes+storeBytes, n.id)
	}
	var refusal error
	err = n.call(func(l *loop) error {
		// Only a current leader's store is known to have all that this one has.
		if l.raft == nil || l.raft.BasicStatus().Lead != message.GetFrom() || l.log.applied.GetIndex() >= message.GetSnapshot().GetMetadata().GetIndex() {
			refusal = errors.New("the snapshot is not from the current leader, or is not needed")
			return nil
		}
		if err := files.RemoveAll(damaged); err != nil || usage.AvailBytes+damagedBytes >= size+snapshotReserveBytes {
			return err
		}
		n.logger.Warn("deleting the outdated store, because a snapshot does not fit beside it", "snapshot_bytes", size, "available_bytes", usage.AvailBytes)
		// This process knows what it has promised, so it needs no bound from the third node.
		promised := peerLog{Term: l.raft.BasicStatus().GetTerm(), Last: l.log.getLastID()}
		if l.isCatchingUp() {
			promised.Last = l.floor.last
		}
		err := l.restartEmpty(n.deleteStore)
		l.peerLogs[getThirdNode(n.id, message.GetFrom())] = promised
		return err
	})
	return errors.Join(err, refusal)
}

// measurePath returns the size of a file, or of all files in a directory.
func measurePath(files vfs.FS, path string) (size uint64, err error) {
	info, err := files.Stat(path)
	if err != nil {
		return 0, err
	} else if !info.IsDir() {
		return uint64(info.Size()), nil
	}
	names, err := files.List(path)
	for _, name := range names {
		childSize, childErr := measurePath(files, files.PathJoin(path, name))
		size, err = size+childSize, errors.Join(err, childErr)
	}
	return size, err
}

// writeArchive adds the file or directory root/name to archive, as name.
func writeArchive(archive *tar.Writer, files vfs.FS, root, name string) error {
	fullPath := files.PathJoin(root, name)
	info, err := files.Stat(fullPath)
	if err != nil {
		return err
	}
	if info.IsDir() {
		children, err := files.List(fullPath)
		if err == nil {
			err = archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: name})
		}
		for _, child := range children {
			if err == nil {
				err = writeArchive(archive, files, root, path.Join(name, child))
			}
		}
		return err
	}
	file, err := files.Open(fullPath)
	if err != nil {
		return err
	}
	if err = archive.WriteHeader(&tar.Header{Typeflag: tar.TypeReg, Name: name, Size: info.Size()}); err == nil {
		_, err = io.CopyN(archive, file, info.Size())
	}
	return errors.Join(err, file.Close())
}

// extractArchive writes the content of archive to root, durably.
func extractArchive(archive *tar.Reader, files vfs.FS, root string) error {
	var directories []string
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		switch fullPath := files.PathJoin(root, header.Name); {
		case !filepath.IsLocal(header.Name):
			err = fmt.Errorf("the snapshot names %q, which is outside the store", header.Name)
		case header.Typeflag == tar.TypeDir:
			directories = append(directories, fullPath)
			err = files.MkdirAll(fullPath, 0o700)
		default:
			err = extractFile(archive, files, fullPath)
		}
		if err != nil {
			return err
		}
	}
	for _, directory := range directories {
		if err := segment.SyncDirectory(files, directory); err != nil {
			return err
		}
	}
	return nil
}

func extractFile(content io.Reader, files vfs.FS, fullPath string) error {
	file, err := files.Create(fullPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close())
}
