package segment

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	// ErrCorrupt means that stored data failed its checksum, is missing or cannot be read.
	ErrCorrupt = errors.New("stored data is damaged")
	// ErrUnreadable is the ErrCorrupt of a read that the device failed. A later read may
	// succeed, so it never justifies giving data up.
	ErrUnreadable = fmt.Errorf("%w, or the device cannot read it now", ErrCorrupt)
)

const (
	directoryName    = "segments"
	segmentExtension = ".seg"
	archiveExtension = ".arc"
)

// FileID names a segment or an archive. It is never 0.
type FileID uint64

// IdentifySegment returns the ID of the log's segment with number.
func IdentifySegment(number uint64) FileID { return FileID(number << 1) }

func identifyArchive(number uint64) FileID { return FileID(number<<1 | 1) }

// IsArchive reports whether the file is an archive.
func (id FileID) IsArchive() bool { return id&1 != 0 }

// GetNumber returns the file's number among those of its kind, from 1.
func (id FileID) GetNumber() uint64 { return uint64(id >> 1) }

// String returns the file's name.
func (id FileID) String() string {
	if id.IsArchive() {
		return fmt.Sprintf("%08d%s", id.GetNumber(), archiveExtension)
	}
	return fmt.Sprintf("%08d%s", id.GetNumber(), segmentExtension)
}

func parseFileName(name string) (id FileID, isValid bool) {
	digits, _, _ := strings.Cut(name, ".")
	number, err := strconv.ParseUint(digits, 10, 63)
	if id = IdentifySegment(number); strings.HasSuffix(name, archiveExtension) {
		id = identifyArchive(number)
	}
	return id, err == nil && number > 0 && id.String() == name
}

// Files is the set of segments and archives of one store. It is safe for
// concurrent use.
type Files struct {
	fs             vfs.FS
	storeDirectory string
	maxOpenCount   int
	// lastArchiveNumber is the highest one that this process has seen.
	lastArchiveNumber atomic.Uint64
	readFailure       atomic.Pointer[error]

	mutex   sync.Mutex
	handles map[FileID]*handle
	// generation changes whenever handles are invalidated.
	generation uint64
}

// handle is a file that is open for reading.
type handle struct {
	vfs.File
	references atomic.Int32
}

func (h *handle) release() {
	if h.references.Add(-1) == 0 {
		_ = h.Close() // Nothing was written.
	}
}

// OpenFiles returns the files of the store in storeDirectory, of which it keeps at
// most maxOpenCount open between reads.
func OpenFiles(fileSystem vfs.FS, storeDirectory string, maxOpenCount int) (*Files, error) {
	f := &Files{fs: fileSystem, storeDirectory: storeDirectory, maxOpenCount: maxOpenCount, handles: map[FileID]*handle{}}
	ids, err := f.List()
	for _, id := range ids {
		if id.IsArchive() {
			f.lastArchiveNumber.Store(id.GetNumber())
		}
	}
	return f, err
}

func (f *Files) getDirectory() string { return f.fs.PathJoin(f.storeDirectory, directoryName) }

func (f *Files) buildPath(id FileID) string { return f.fs.PathJoin(f.getDirectory(), id.String()) }

// List returns the files in ascending order.
func (f *Files) List() (ids []FileID, err error) {
	names, err := f.fs.List(f.getDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if id, isValid := parseFileName(name); isValid {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids, err
}

// GetSize returns the length of a file.
func (f *Files) GetSize(id FileID) (int64, error) {
	info, err := f.fs.Stat(f.buildPath(id))
	if err != nil {
		return 0, f.describeReadError(id, err)
	}
	return info.Size(), nil
}

// ReadAt fills buffer from a file. Its error is ErrCorrupt if those bytes are
// missing or unreadable.
func (f *Files) ReadAt(id FileID, buffer []byte, offset int64) error {
	file, err := f.acquireHandle(id)
	if err != nil {
		return f.describeReadError(id, err)
	}
	defer file.release()
	if count, err := file.ReadAt(buffer, offset); count < len(buffer) {
		return f.describeReadError(id, err)
	}
	return nil
}

// HasUnreadableSector reports whether the device fails to read any of a file's first size bytes.
func (f *Files) HasUnreadableSector(id FileID, size int64) bool {
	buffer := make([]byte, min(size, scanWindowBytes))
	for offset := int64(0); offset < size; offset += scanWindowBytes {
		if errors.Is(f.ReadAt(id, buffer[:min(size-offset, scanWindowBytes)], offset), ErrUnreadable) {
			return true
		}
	}
	return false
}

// GetReadFailure returns the last ErrUnreadable of any method, or nil.
func (f *Files) GetReadFailure() error {
	if failure := f.readFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// describeReadError tells damage from failures such as a lack of descriptors.
func (f *Files) describeReadError(id FileID, err error) error {
	switch {
	case err == nil, errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%w: %s/%s is truncated", ErrCorrupt, directoryName, id)
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %s/%s is missing", ErrCorrupt, directoryName, id)
	case errors.Is(err, syscall.EIO):
		failure := fmt.Errorf("%w: %w", ErrUnreadable, err)
		f.readFailure.Store(&failure)
		return failure
	}
	return err
}

func (f *Files) acquireHandle(id FileID) (*handle, error) {
	f.mutex.Lock()
	cached, generation := f.handles[id], f.generation
	if cached != nil {
		cached.references.Add(1)
	}
	f.mutex.Unlock()
	if cached != nil {
		return cached, nil
	}
	file, err := f.fs.Open(f.buildPath(id))
	if err != nil {
		return nil, err
	}
	opened := &handle{File: file}
	opened.references.Store(1)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// A cached handle of a removed file would keep its disk space.
	if f.generation == generation && f.handles[id] == nil {
		for evictedID, evicted := range f.handles {
			if len(f.handles) < f.maxOpenCount {
				break
			}
			delete(f.handles, evictedID)
			evicted.release()
		}
		opened.references.Add(1)
		f.handles[id] = opened
	}
	return opened, nil
}

// EvictPages asks the system to drop a file from its page cache.
func (f *Files) EvictPages(id FileID) {
	if file, err := f.acquireHandle(id); err == nil { // Otherwise it has no pages.
		AdviseEviction(file)
		file.release()
	}
}

// CloseHandles makes later reads open their files again, and so notice a file
// that was removed.
func (f *Files) CloseHandles() {
	f.mutex.Lock()
	closed := f.handles
	f.handles = map[FileID]*handle{}
	f.generation++
	f.mutex.Unlock()
	for _, file := range closed {
		file.release()
	}
}

// Remove deletes files durably.
func (f *Files) Remove(ids ...FileID) error {
	defer f.CloseHandles()
	for _, id := range ids {
		if err := f.fs.Remove(f.buildPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return SyncDirectory(f.fs, f.getDirectory())
}

// createFile also creates the directory, which may have been removed.
func (f *Files) createFile(id FileID) (vfs.File, error) {
	if err := f.createDirectory(); err != nil {
		return nil, err
	}
	file, err := f.fs.Create(f.buildPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := SyncDirectory(f.fs, f.getDirectory()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f *Files) createDirectory() error {
	if _, err := f.fs.Stat(f.getDirectory()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.fs.MkdirAll(f.getDirectory(), 0o700); err != nil {
		return err
	}
	return SyncDirectory(f.fs, f.storeDirectory)
}

// Link adds the archives, and the log up to end, to the store in storeDirectory.
// end must be the end of a segment, and no file may be removed meanwhile.
func (f *Files) Link(storeDirectory string, end Position) error {
	target := &Files{fs: f.fs, storeDirectory: storeDirectory}
	ids, err := f.List()
	if err = errors.Join(err, target.createDirectory()); err != nil {
		return err
	}
	for _, id := range ids {
		if id.IsArchive() || id.GetNumber() <= end.Segment {
			if err := vfs.LinkOrCopy(f.fs, f.buildPath(id), target.buildPath(id)); err != nil {
				return err
			}
		}
	}
	head, err := target.openHead(end)
	if err != nil {
		return err
	}
	return errors.Join(head.Close(), SyncDirectory(f.fs, target.getDirectory()))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
