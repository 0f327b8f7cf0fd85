package machine

import (
	"errors"
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewFS returns the file system for a relay's store.
func (m *Machine) NewFS() vfs.FS { return faultyFS{vfs.Default, m} }

type faultyFS struct {
	vfs.FS
	machine *Machine
}

func newDiskFullError(name string) error {
	return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
}

func (f faultyFS) Unwrap() vfs.FS { return f.FS }

func (f faultyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.machine.isDiskFull() {
		return nil, newDiskFullError(name)
	}
	if err := f.machine.discardUndo(name); err != nil {
		return nil, err
	}
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &appendedFile{File: file, machine: f.machine, name: name}, nil
}

// OpenReadWrite is for overwriting with bytes that a power failure may keep.
func (f faultyFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return &appendedFile{File: file, machine: f.machine, name: name}, nil
}

// ReuseForWrite creates a new file, as the interface allows, so that every
// write is an append.
func (f faultyFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.Create(newName, category)
	if err != nil {
		return nil, err
	}
	if err := f.Remove(oldName); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f faultyFS) Remove(name string) error {
	if err := f.FS.Remove(name); err != nil {
		return err
	}
	return f.machine.discardUndo(name)
}

func (f faultyFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.machine.isDiskFull() {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// appendedFile is a file that Pebble writes from start to end.
type appendedFile struct {
	vfs.File
	machine *Machine
	name    string

	mutex             sync.Mutex
	size              int64
	hasUnsyncedWrites bool
}

func (f *appendedFile) Write(data []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.machine.isDiskFull() {
		return 0, newDiskFullError(f.name)
	}
	if !f.hasUnsyncedWrites {
		if err := f.machine.appendUndo(undoEntry{Path: f.name, Size: f.size}); err != nil {
			return 0, err
		}
		f.hasUnsyncedWrites = true
	}
	length, err := f.File.Write(data)
	f.size += int64(length)
	return length, err
}

// Sync skips the system call: only the simulated power failure can happen.
func (f *appendedFile) Sync() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.machine.delaySync()
	f.hasUnsyncedWrites = false
	return f.machine.discardUndo(f.name)
}

func (f *appendedFile) SyncData() error { return f.Sync() }

// SyncTo promises no durability.
func (f *appendedFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }
