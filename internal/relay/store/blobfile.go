package store

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blobFile keeps the contents of blobs in one append-only file, so that their
// rows hold only an offset and a length and Pebble never copies the contents. It
// reclaims no space, and is not part of a checkpoint or of replicated changes.
type blobFile struct {
	file vfs.File
	// size is the offset of pending, which the next commit appends.
	size    int64
	pending []byte
}

func openBlobFile(fileSystem vfs.FS, directory string) (*blobFile, error) {
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, "bodies"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	parent, err := fileSystem.OpenDir(directory)
	if err != nil {
		return nil, err
	}
	return &blobFile{file: file, size: info.Size()}, cmp.Or(parent.Sync(), parent.Close())
}

// appendContents returns the value of the blob's row. A transaction that fails
// leaves its contents behind as garbage.
func (f *blobFile) appendContents(data []byte) []byte {
	location := NewEncoder(1).PutInt(f.size + int64(len(f.pending))).PutUint(uint64(len(data))).Bytes()
	f.pending = append(f.pending, data...)
	return location
}

// syncContents must precede the commit of the rows that point at the contents.
func (f *blobFile) syncContents() error {
	if len(f.pending) == 0 {
		return nil
	}
	if _, err := f.file.WriteAt(f.pending, f.size); err != nil {
		return err
	}
	f.size, f.pending = f.size+int64(len(f.pending)), f.pending[:0]
	return f.file.SyncData()
}

// blobFileReader resolves the locations that its Reader returns as blobs.
type blobFileReader struct {
	Reader
	blobs         *blobFile
	isTransaction bool
}

func (r blobFileReader) GetBlob(id BlobID) ([]byte, error) {
	location, err := getBlob(r.Reader, id)
	if err != nil || r.blobs == nil {
		return location, err
	}
	row := NewDecoder(location, 1)
	offset, data := row.ReadInt(), make([]byte, row.ReadUint())
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("read location of blob %d: %w", id, err)
	}
	if r.isTransaction && offset >= r.blobs.size {
		copy(data, r.blobs.pending[offset-r.blobs.size:])
		return data, nil
	}
	_, err = r.blobs.file.ReadAt(data, offset)
	return data, err
}
