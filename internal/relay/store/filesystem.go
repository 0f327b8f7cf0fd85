package store

import "github.com/cockroachdb/pebble/v2/vfs"

// unreservedFS creates files that ignore preallocation. Pebble would otherwise
// reserve a whole memtable's size for each log, even in an empty store.
type unreservedFS struct{ vfs.FS }

func (fs unreservedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(fs.FS.Create(name, category))
}

func (fs unreservedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs unreservedFS) Unwrap() vfs.FS { return fs.FS }

type unreservedFile struct{ vfs.File }

func wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unreservedFile{file}, nil
}

func (unreservedFile) Preallocate(_, _ int64) error { return nil }
