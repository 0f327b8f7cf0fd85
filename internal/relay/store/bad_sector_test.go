package store

import (
	"bytes"
	"errors"
	"path"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/knownissue"
)

// badSectorFS fails each read that includes one byte of the files called name.
type badSectorFS struct {
	vfs.FS
	name   string
	offset int64
}

type badSectorFile struct {
	vfs.File
	badOffset int64
}

func (f badSectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || path.Base(name) != f.name {
		return file, err
	}
	return badSectorFile{file, f.offset}, nil
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= f.badOffset && f.badOffset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestAbandonedBlobKeepsItsReadableBlocksAndLeavesItsBadFile(t *testing.T) {
	const name, intactOffset = "00000001.seg", 8 << 10
	fileSystem, data, neighbour := vfs.NewMem(), buildRandomBytes(1, 20<<10), buildRandomBytes(2, 100)
	s := openTestStore(t, fileSystem)
	id, neighbourID := putBlob(t, s, data), putBlob(t, s, neighbour)
	requireNoError(t, s.Close())
	requireNoError(t, openTestStore(t, fileSystem).Close()) // The next start reads only later segments.
	offset := bytes.Index(readAllFiles(t, fileSystem, "store/segments")["store/segments/"+name], data[:100])
	s = openTestStore(t, badSectorFS{fileSystem, name, int64(offset)})
	requireNoError(t, s.disk.Scrub(t.Context()))
	if count := must(s.disk.AbandonDamagedBlobs()); count != 1 {
		t.Fatalf("%d blobs were abandoned, expected 1", count)
	}
	must(s.disk.collectFiles(func(file fileUsage) bool { return file.id == 1 }))
	if _, err := fileSystem.Stat("store/segments/" + name); err != nil {
		t.Errorf("a collection has removed the unreadable bytes: %v", err)
	}
	must(s.disk.Checkpoint(t.Context(), "copy"))
	if _, err := fileSystem.Stat("copy/segments/" + name); err == nil {
		t.Error("the checkpoint has the file with the bad sector")
	}
	copied := must(Open("copy", Options{FS: fileSystem}))
	defer func() { requireNoError(t, copied.Close()) }()
	for _, database := range []*Store{s, copied} {
		requireNoError(t, database.View(t.Context(), func(reader Reader) error {
			if _, err := reader.GetBlob(id); !errors.Is(err, ErrBlobAbandoned) {
				t.Errorf("reading the whole blob returned %v, expected ErrBlobAbandoned", err)
			}
			intact, err := reader.GetBlobRange(id, intactOffset, int64(len(data)-intactOffset))
			if !bytes.Equal(intact, data[intactOffset:]) || !bytes.Equal(must(reader.GetBlob(neighbourID)), neighbour) {
				t.Error("readable data has changed")
			}
			return err
		}))
	}
}

func TestKnownIssueBadSegmentHeaderFailsACheckpoint(t *testing.T) {
	s := openTestStore(t, badSectorFS{vfs.NewMem(), "00000001.seg", 0})
	putBlob(t, s, buildRandomBytes(1, 20<<10))
	_, err := s.disk.Checkpoint(t.Context(), "copy")
	knownissue.ExpectFailure(t, err == nil, "Checkpoint returned %v, expected no error", err)
}
