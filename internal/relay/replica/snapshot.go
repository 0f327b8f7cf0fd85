package replica

import (
	"archive/tar"
	"crypto/tls"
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
)

// A snapshot is a checkpoint of the store, sent as a Raft message followed by
// a tar stream of its files. Both ends hold one buffer of it at a time.
const (
	stagingDirectoryName = "incoming"
	// snapshotTimeout limits each wait, such as for the fsync of a large file.
	snapshotTimeout = time.Minute
)

// snapshotResult is the receiver's answer.
type snapshotResult struct {
	Error string `json:"error,omitempty"`
}

// startSnapshotTransfer sends a snapshot in the background, and tells Raft the
// outcome. Raft asks for no other until then.
func (n *Node) startSnapshotTransfer(remote *peer, message *raftpb.Message) {
	database := n.GetStore()
	n.goroutines.Go(func() {
		status := raft.SnapshotFailure
		// A transfer from an earlier term may still be running.
		if remote.isSendingSnapshot.CompareAndSwap(false, true) {
			if err := n.sendSnapshot(database, remote.id, message); err == nil {
				status = raft.SnapshotFinish
			} else if n.ctx.Err() == nil {
				n.logger.Warn("could not send a snapshot", "node", remote.id, "error", err)
				sleep(n.ctx, n.getElectionTimeout())
			}
			remote.isSendingSnapshot.Store(false)
		}
		_ = n.enqueue(n.ctx, func(l *loop) error { // It fails only if the node has stopped.
			l.raft.ReportSnapshot(remote.id, status)
			return nil
		})
	})
}

func (n *Node) sendSnapshot(database *store.Store, id uint64, message *raftpb.Message) (err error) {
	files, directory := n.options.Store.FS, n.buildPath(transitDirectoryName, strconv.FormatUint(id, 10))
	defer func() { err = errors.Join(err, files.RemoveAll(directory)) }()
	if err := database.Checkpoint(directory); err != nil {
		return err
	}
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
		return errors.New(result.Error)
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
	}
	return errors.Join(err, stream.sendJSON(result))
}

// acceptSnapshot stages the files of archive, and lets Raft decide whether they
// replace the store.
func (n *Node) acceptSnapshot(message *raftpb.Message, archive *tar.Reader) (err error) {
	n.stagingMutex.Lock()
	defer n.stagingMutex.Unlock()
	files, directory := n.options.Store.FS, n.buildPath(transitDirectoryName, stagingDirectoryName)
	defer func() {
		if n.ctx.Err() == nil { // Otherwise the Raft loop may be using it; the next start removes it.
			err = errors.Join(err, files.RemoveAll(directory))
		}
	}()
	if err := extractArchive(archive, files, directory); err != nil {
		return err
	}
	// The checkpoint is later than the message, so it supplies its own position.
	staged, err := store.Open(directory, n.options.Store)
	if err != nil {
		return err
	}
	applied, err := readPosition(staged)
	if err = errors.Join(err, staged.Close()); err != nil {
		return err
	}
	message.Snapshot = &raftpb.Snapshot{Metadata: applied}
	return n.call(func(l *loop) error {
		l.step(message)
		return l.processReady()
	})
}

// installSnapshot replaces the store with the staged one.
func (l *loop) installSnapshot() error {
	applied, err := l.node.replaceStore(l.node.buildPath(transitDirectoryName, stagingDirectoryName))
	if err != nil {
		return fmt.Errorf("install snapshot: %w", err)
	}
	crashpoint.Reach("replica.after-store-replaced")
	l.node.logger.Info("installed a snapshot", "index", applied.GetIndex())
	return l.log.reset(applied)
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
		if err := syncDirectory(files, directory); err != nil {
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
