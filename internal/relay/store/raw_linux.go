//go:build !race && (amd64 || arm64)

package store

import (
	"io"
	"io/fs"
	"path"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// maxRawReadBytes bounds the time for which a read holds a processor.
	maxRawReadBytes = 256 << 10
	// Calls that can block hold the processor for at most 1/blockingDivisor of the time,
	// in bursts of maxBlockingCredit. A slow call is remembered up to maxBlockingDebt.
	blockingDivisor                    = 10
	maxBlockingCredit, maxBlockingDebt = 20 * time.Millisecond, time.Second
)

// useRawSystemCalls returns the operating system's file system, with frequent calls that
// do not notify the Go scheduler. That notification wakes the runtime's monitor thread and
// then another, which is a third of the cost of a commit; see journal/runtime.md.
//
// Those are the reads that the page cache answers, which never block. If mayBlock is set and
// the process has one processor, they are also the writes to the log, during which nothing
// else runs. A node of three must not set it, since it has to notice that its disk hangs.
func useRawSystemCalls(fileSystem vfs.FS, mayBlock bool) vfs.FS {
	if fileSystem != vfs.Default {
		return fileSystem
	}
	return &rawFS{FS: fileSystem, mayBlock: mayBlock}
}

type rawFS struct {
	vfs.FS
	mayBlock bool

	mutex sync.Mutex
	// credit is the time for which calls may block, as of chargedAt.
	credit    time.Duration
	chargedAt time.Time
}

// callSystem calls trap with the raw or the ordinary function of package syscall.
//
//go:uintptrescapes
func (s *rawFS) callSystem(trap, first, second, third, fourth uintptr) (result uintptr, err error) {
	start := time.Now()
	s.mutex.Lock()
	s.credit, s.chargedAt = min(s.credit+start.Sub(s.chargedAt)/blockingDivisor, maxBlockingCredit), start
	isRaw := s.credit > 0 && runtime.GOMAXPROCS(0) == 1
	s.mutex.Unlock()
	errno := syscall.EINTR
	for errno == syscall.EINTR {
		if isRaw {
			result, _, errno = syscall.RawSyscall6(trap, first, second, third, fourth, 0, 0)
		} else {
			result, _, errno = syscall.Syscall6(trap, first, second, third, fourth, 0, 0)
		}
	}
	s.mutex.Lock()
	s.credit = max(s.credit-time.Since(start), -maxBlockingDebt)
	if s.mutex.Unlock(); errno != 0 {
		return 0, errno
	}
	return result, nil
}

func (s *rawFS) Unwrap() vfs.FS { return s.FS }

func (s *rawFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	name, err := syscall.BytePtrFromString(directory)
	if err != nil || !s.mayBlock {
		return s.FS.GetDiskUsage(directory)
	}
	var status unix.Statfs_t
	_, err = s.callSystem(unix.SYS_STATFS, uintptr(unsafe.Pointer(name)), uintptr(unsafe.Pointer(&status)), 0, 0)
	unit := uint64(status.Frsize)
	return vfs.DiskUsage{AvailBytes: unit * status.Bavail, TotalBytes: unit * status.Blocks, UsedBytes: unit * (status.Blocks - status.Bfree)}, err
}

func (s *rawFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &cachedFile{file, file.Fd()}, nil
}

func (s *rawFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil || !s.mayBlock || path.Ext(name) != ".seg" {
		return file, err
	}
	return &logFile{file, file.Fd(), name, s}, nil
}

// OpenReadWrite is called for the head of the log.
func (s *rawFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(name, category, options...)
	if err != nil || !s.mayBlock {
		return file, err
	}
	return &logFile{file, file.Fd(), name, s}, nil
}

// cachedFile must not be closed during a read.
type cachedFile struct {
	vfs.File
	descriptor uintptr
}

func (f *cachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > 0 && len(buffer) <= maxRawReadBytes && offset >= 0 {
		vector := unix.Iovec{Base: &buffer[0], Len: uint64(len(buffer))}
		count, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, f.descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
		if errno == 0 && int(count) == len(buffer) {
			return len(buffer), nil
		}
	}
	return f.File.ReadAt(buffer, offset)
}

// logFile is used by one goroutine at a time.
type logFile struct {
	vfs.File
	descriptor uintptr
	name       string
	fs         *rawFS
}

func (f *logFile) Write(data []byte) (int, error) { return f.writeAll(unix.SYS_WRITE, data, 0) }

func (f *logFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeAll(unix.SYS_PWRITE64, data, offset)
}

func (f *logFile) writeAll(trap uintptr, data []byte, offset int64) (writtenCount int, err error) {
	for writtenCount < len(data) {
		count, err := f.fs.callSystem(trap, f.descriptor, uintptr(unsafe.Pointer(&data[writtenCount])), uintptr(len(data)-writtenCount), uintptr(offset)+uintptr(writtenCount))
		if err != nil {
			return writtenCount, &fs.PathError{Op: "write", Path: f.name, Err: err}
		} else if count == 0 {
			return writtenCount, io.ErrShortWrite
		}
		writtenCount += int(count)
	}
	return writtenCount, nil
}

func (f *logFile) SyncData() error {
	_, err := f.fs.callSystem(unix.SYS_FDATASYNC, f.descriptor, 0, 0, 0)
	return err
}

// Close makes later calls fail, which could otherwise reach another file.
func (f *logFile) Close() error {
	f.descriptor = vfs.InvalidFd
	return f.File.Close()
}
