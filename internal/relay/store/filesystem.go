package store

import (
	"errors"
	"log/slog"
	"path"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fullDiskRetryInterval separates the attempts of a write to a full disk.
const fullDiskRetryInterval = 100 * time.Millisecond

// storeFS changes two behaviours of a file system. A write to a full disk
// blocks until there is room, because Pebble cannot continue after a failed
// write to its log or manifest. And preallocation is ignored, because Pebble
// reserves a whole memtable's size for each log, even in an empty store.
type storeFS struct {
	vfs.FS
	logger *slog.Logger
	// blockedCount is the number of operations that are waiting for room.
	blockedCount atomic.Int32
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (fs *storeFS) retryWhileFull(operation func() error) error {
	err := operation()
	if !isOutOfSpace(err) {
		return err
	}
	if fs.blockedCount.Add(1) == 1 {
		fs.logger.Error("disk is full; writes wait until there is room", "error", err)
	}
	defer fs.blockedCount.Add(-1)
	for isOutOfSpace(err) {
		time.Sleep(fullDiskRetryInterval)
		err = operation()
	}
	return err
}

func (fs *storeFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	result := &storeFile{fs: fs}
	err := fs.retryWhileFull(func() (err error) {
		result.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

func (fs *storeFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.openFile(func() (vfs.File, error) { return fs.FS.Create(name, category) })
	if extension := path.Ext(name); err == nil && (extension == ".sst" || extension == ".blob") {
		file = &bufferedFile{File: file}
	}
	return file, err
}

func (fs *storeFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

func (fs *storeFS) Rename(oldName, newName string) error {
	return fs.retryWhileFull(func() error { return fs.FS.Rename(oldName, newName) })
}

func (fs *storeFS) Unwrap() vfs.FS { return fs.FS }

// storeFile does not retry Sync: after a failed fsync, the kernel may have
// dropped the data.
type storeFile struct {
	vfs.File
	fs *storeFS
}

func (f *storeFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fs.retryWhileFull(func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	return writtenCount, err
}

func (*storeFile) Preallocate(_, _ int64) error { return nil }

// tableWriteBytes is the unit in which table and blob files are written.
const tableWriteBytes = 256 << 10

// bufferedFile is a file that is written sequentially and then synced. Pebble
// writes each block by itself, and the page cache takes large writes faster.
type bufferedFile struct {
	vfs.File
	buffer []byte
}

func (f *bufferedFile) Write(data []byte) (int, error) {
	if f.buffer = append(f.buffer, data...); len(f.buffer) < tableWriteBytes {
		return len(data), nil
	}
	return len(data), f.flush()
}

func (f *bufferedFile) flush() (err error) {
	if len(f.buffer) > 0 {
		_, err = f.File.Write(f.buffer)
		f.buffer = f.buffer[:0]
	}
	return err
}

func (f *bufferedFile) Sync() error     { return errors.Join(f.flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error { return errors.Join(f.flush(), f.File.SyncData()) }
func (f *bufferedFile) Close() error    { return errors.Join(f.flush(), f.File.Close()) }

func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
