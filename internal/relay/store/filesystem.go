package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/relay/counter"
)

// retryInterval separates the attempts of an operation that lacks a resource.
const retryInterval = 100 * time.Millisecond

var (
	fsyncCount       = counter.New("fsyncs", "Calls of fsync and fdatasync on the store's files.")
	writtenByteCount = counter.New("written_bytes", "Bytes written to the store's files.")
)

// storeFS changes these behaviours of a file system:
//
//   - An operation that lacks disk space or a descriptor blocks until there is one,
//     because Pebble cannot continue after a failed write to its manifest. See
//     Options.FailsWhenFull for the exception.
//   - Any other failed write, and any failed fsync, is the failure of the Disk.
//   - Preallocation is ignored, because Pebble reserves a whole memtable's size for
//     its log, which stays empty.
//   - Manifests have mirrors.
type storeFS struct {
	vfs.FS
	logger        *slog.Logger
	failsWhenFull func() bool
	// directory is opened for each of spares.
	directory string
	spares    chan vfs.File
	isClosed  atomic.Bool
	// blockedCount is the number of operations that are waiting for disk space.
	blockedCount atomic.Int32
	// failure ends with the first failed write as its cause.
	failure    context.Context
	setFailure context.CancelCauseFunc
}

func newStoreFS(directory string, options Options) *storeFS {
	s := &storeFS{FS: options.FS, logger: options.Logger, failsWhenFull: options.FailsWhenFull, directory: directory, spares: make(chan vfs.File, spareCount)}
	s.failure, s.setFailure = context.WithCancelCause(context.Background())
	return s
}

func (s *storeFS) fail(err error) {
	if s.failure.Err() == nil {
		s.logger.Error("a write failed; the store refuses further writes", "error", err)
		s.setFailure(fmt.Errorf("store has failed: %w", err))
	}
}

// IsOutOfSpace reports whether err is a file system's refusal for lack of space.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isManifestPath reports whether Pebble would terminate the process after a failed write to the file at path.
func (s *storeFS) isManifestPath(path string) bool {
	return strings.Contains(s.PathBase(path), manifestPrefix) // Its mirror and its marker file have the name too.
}

// retryOperation runs an operation on the file at path. That on a manifest keeps waiting
// after the Disk has failed, and waitUnlessFailed abandons it.
func (s *storeFS) retryOperation(path string, operation func() error) error {
	err := s.useSpares(operation)
	if lacksDescriptor(err) {
		s.logger.Error("the process has used up its descriptors; the store waits for one", "error", err)
	}
	for ; lacksDescriptor(err); err = s.useSpares(operation) {
		time.Sleep(retryInterval / 10)
	}
	if !IsOutOfSpace(err) {
		return err
	}
	if s.blockedCount.Add(1) == 1 {
		s.logger.Error("disk is full; writes wait until there is room", "error", err)
	}
	defer s.blockedCount.Add(-1)
	for IsOutOfSpace(err) || lacksDescriptor(err) {
		if IsOutOfSpace(err) && s.failsWhenFull != nil && s.failsWhenFull() {
			cause := fmt.Errorf("%w: %w", ErrDiskFull, err)
			if s.fail(cause); !s.isManifestPath(path) {
				return cause
			}
		}
		time.Sleep(retryInterval)
		err = s.useSpares(operation)
	}
	return err
}

func (s *storeFS) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	result := &storeFile{fs: s, path: path}
	err := s.retryOperation(path, func() (err error) {
		result.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

// createFile is Create without a mirror or a buffer.
func (s *storeFS) createFile(name string) (vfs.File, error) {
	if err := context.Cause(s.failure); err != nil && (!errors.Is(err, ErrDiskFull) || !s.isManifestPath(name)) {
		time.Sleep(retryInterval) // Pebble repeats a failed flush at once.
		return nil, err
	}
	file, err := s.openFile(name, func() (vfs.File, error) { return s.FS.Create(name, vfs.WriteCategoryUnspecified) })
	if err != nil {
		s.fail(err)
	}
	return file, err
}

func (s *storeFS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.createFile(name)
	if err != nil {
		return nil, err
	}
	if extension := path.Ext(name); extension == ".sst" || extension == ".blob" {
		return &bufferedFile{File: file, buffer: tableBuffers.Get().(*tableBuffer)[:0]}, nil
	}
	if mirrorPath := s.buildMirrorPath(name); mirrorPath != "" {
		mirror, err := s.createFile(mirrorPath)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return mirroredFile{file, mirror}, nil
	}
	return file, nil
}

func (s *storeFS) Remove(name string) error {
	if mirrorPath := s.buildMirrorPath(name); mirrorPath != "" {
		if err := s.FS.Remove(mirrorPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.FS.Remove(name)
}

func (s *storeFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return s.openFile(name, func() (vfs.File, error) { return s.FS.OpenReadWrite(name, category, options...) })
}

func (s *storeFS) OpenDir(name string) (vfs.File, error) {
	return s.openFile(name, func() (vfs.File, error) { return s.FS.OpenDir(name) })
}

func (s *storeFS) Rename(oldName, newName string) error {
	return s.retryOperation(newName, func() error { return s.FS.Rename(oldName, newName) })
}

func (s *storeFS) Unwrap() vfs.FS { return s.FS }

// storeFile does not retry Sync: after a failed fsync, the kernel may have
// dropped the data.
type storeFile struct {
	vfs.File
	fs   *storeFS
	path string
}

func (f *storeFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fs.retryOperation(f.path, func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	writtenByteCount.Add(writtenCount)
	return writtenCount, f.checkResult(err)
}

// WriteAt can lack space although it overwrites, on a file system that copies on write.
func (f *storeFile) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	err = f.fs.retryOperation(f.path, func() (err error) {
		writtenCount, err = f.File.WriteAt(data, offset)
		return err
	})
	return writtenCount, f.checkResult(err)
}

func (f *storeFile) Sync() error {
	fsyncCount.Add(1)
	return f.checkResult(f.File.Sync())
}

func (f *storeFile) SyncData() error {
	fsyncCount.Add(1)
	return f.checkResult(f.File.SyncData())
}

// Close offers the file's descriptor to the spares.
func (f *storeFile) Close() error {
	defer f.fs.refillSpares()
	return f.File.Close()
}

func (f *storeFile) checkResult(err error) error {
	if err != nil {
		f.fs.fail(err)
	}
	return err
}

func (*storeFile) Preallocate(_, _ int64) error { return nil }

// tableWriteBytes is the unit in which table and blob files are written.
const tableWriteBytes = 256 << 10

type tableBuffer [tableWriteBytes]byte

var tableBuffers = sync.Pool{New: func() any { return new(tableBuffer) }}

// bufferedFile is a file that is written sequentially and then synced. Pebble
// writes each block by itself, and the page cache takes large writes faster.
type bufferedFile struct {
	vfs.File
	// buffer is a part of a tableBuffer, or nil after Close.
	buffer []byte
}

func (f *bufferedFile) Write(data []byte) (int, error) {
	if f.buffer == nil {
		return 0, fs.ErrClosed
	}
	for remaining := data; len(remaining) > 0; {
		count := min(len(remaining), tableWriteBytes-len(f.buffer))
		if f.buffer, remaining = append(f.buffer, remaining[:count]...), remaining[count:]; len(f.buffer) < tableWriteBytes {
			break
		}
		if err := f.flush(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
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

func (f *bufferedFile) Close() error {
	err := errors.Join(f.flush(), f.File.Close())
	if f.buffer != nil {
		tableBuffers.Put((*tableBuffer)(f.buffer[:tableWriteBytes]))
		f.buffer = nil
	}
	return err
}

func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
