package replica

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/store/segment"
)

// The store's directory may be a mount point or a symbolic link. So it is never renamed:
// its entries are replaced, from a work directory inside it. One rename or new directory
// decides each replacement, and finishReplacement completes it, also after a crash.
const (
	workDirectoryName = "raft"
	// transitDirectoryName holds the snapshots that are being sent or received.
	transitDirectoryName = "transit"
	// acceptedDirectoryName holds the next store while the old one is removed, and
	// installingDirectoryName afterwards.
	acceptedDirectoryName, installingDirectoryName = "accepted", "installing"
	// damagedDirectoryName holds a damaged store until a snapshot has replaced it. It is
	// filled under partialDirectoryName.
	damagedDirectoryName, partialDirectoryName = "damaged", "damaged.partial"
)

func (n *Node) buildWorkPath(elements ...string) string {
	return n.options.Store.FS.PathJoin(append([]string{n.options.StoreDirectory, workDirectoryName}, elements...)...)
}

// createWorkDirectory durably creates name in the work directory.
func (n *Node) createWorkDirectory(name string) error {
	files := n.options.Store.FS
	if err := files.MkdirAll(n.buildWorkPath(name), 0o700); err != nil {
		return err
	}
	return errors.Join(segment.SyncDirectory(files, n.buildWorkPath()), segment.SyncDirectory(files, n.options.StoreDirectory))
}

// renameDurably syncs both directories, so that no crash leaves both names.
func renameDurably(files vfs.FS, oldPath, newPath string) error {
	if err := files.Rename(oldPath, newPath); err != nil {
		return err
	}
	return errors.Join(segment.SyncDirectory(files, files.PathDir(newPath)), segment.SyncDirectory(files, files.PathDir(oldPath)))
}

// setStoreAside keeps the closed store, in case no other node has an intact one.
func (n *Node) setStoreAside() error {
	if n.hasPath(n.buildWorkPath(damagedDirectoryName)) {
		return n.deleteStore() // It has been empty since that one was set aside.
	}
	return n.createWorkDirectory(partialDirectoryName)
}

// deleteStore makes the closed store open empty.
func (n *Node) deleteStore() error { return n.createWorkDirectory(acceptedDirectoryName) }

// replaceStore moves the store in directory into place, and opens it.
func (n *Node) replaceStore(directory string) (*diskLog, error) {
	if err := n.closeDisk(); err != nil {
		return nil, err
	}
	if err := renameDurably(n.options.Store.FS, directory, n.buildWorkPath(acceptedDirectoryName)); err != nil {
		return nil, err
	}
	return n.openDisk()
}

// finishReplacement precedes each opening of the store.
func (n *Node) finishReplacement() error {
	files, directory := n.options.Store.FS, n.options.StoreDirectory
	if partial := n.buildWorkPath(partialDirectoryName); n.hasPath(partial) {
		if err := moveEntries(files, directory, partial); err != nil {
			return err
		}
		return renameDurably(files, partial, n.buildWorkPath(damagedDirectoryName))
	}
	installing := n.buildWorkPath(installingDirectoryName)
	if accepted := n.buildWorkPath(acceptedDirectoryName); n.hasPath(accepted) {
		names, err := listStoreEntries(files, directory)
		for _, name := range names {
			err = errors.Join(err, files.RemoveAll(files.PathJoin(directory, name)))
		}
		if err := errors.Join(err, segment.SyncDirectory(files, directory)); err != nil {
			return err
		}
		crashpoint.Reach("replica.between-store-renames")
		if err := renameDurably(files, accepted, installing); err != nil {
			return err
		}
	}
	if !n.hasPath(installing) {
		return nil
	}
	if err := moveEntries(files, installing, directory); err != nil {
		return err
	}
	return errors.Join(files.RemoveAll(installing), segment.SyncDirectory(files, n.buildWorkPath()))
}

func listStoreEntries(files vfs.FS, directory string) ([]string, error) {
	names, err := files.List(directory)
	return slices.DeleteFunc(names, func(name string) bool {
		return name == workDirectoryName || name == "lost+found" || strings.HasPrefix(name, store.CheckpointPrefix)
	}), err
}

// moveEntries durably moves the files of a store from one directory to another.
func moveEntries(files vfs.FS, source, target string) error {
	names, err := listStoreEntries(files, source)
	for _, name := range names {
		// A crash between the two syncs below can leave both names.
		if err == nil {
			err = errors.Join(files.RemoveAll(files.PathJoin(target, name)), files.Rename(files.PathJoin(source, name), files.PathJoin(target, name)))
		}
	}
	return errors.Join(err, segment.SyncDirectory(files, target), segment.SyncDirectory(files, source))
}
