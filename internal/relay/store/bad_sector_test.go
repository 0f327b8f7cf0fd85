package store

import (
	"bytes"
	"errors"
	"path"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
	require.NoError(t, s.Close())
	require.NoError(t, openTestStore(t, fileSystem).Close()) // The next start reads only later segments.
	offset := bytes.Index(readAllFiles(t, fileSystem, "store/segments")["store/segments/"+name], data[:100])
	s = openTestStore(t, badSectorFS{fileSystem, name, int64(offset)})
	require.NoError(t, s.disk.Scrub(t.Context()))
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
	defer func() { require.NoError(t, copied.Close()) }()
	for _, database := range []*Store{s, copied} {
		require.NoError(t, database.View(t.Context(), func(reader Reader) error {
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

func TestReadErrorInAnAbandonedBlobIsNewDamage(t *testing.T) {
	const name, rangeOffset, rangeBytes = "00000001.seg", 9 << 10, 100
	for _, earlierDamage := range []string{"flipped bit", "bad sector", "row of an earlier release"} {
		t.Run(earlierDamage, func(t *testing.T) {
			memory, data := vfs.NewMem(), buildRandomBytes(1, 20<<10)
			s := openTestStore(t, memory)
			id, expected := putBlob(t, s, data), data[rangeOffset:][:rangeBytes]
			require.NoError(t, s.Close())
			require.NoError(t, openTestStore(t, memory).Close()) // The next start reads only later segments.
			stored := readAllFiles(t, memory, "store/segments")["store/segments/"+name]
			var fileSystem vfs.FS = memory
			if earlierDamage == "bad sector" {
				fileSystem = badSectorFS{memory, name, int64(bytes.Index(stored, data[:rangeBytes]))}
			} else {
				flipFirstBit(t, memory, data[:rangeBytes])
			}
			s = openTestStore(t, fileSystem)
			require.NoError(t, s.disk.Scrub(t.Context()))
			must(s.disk.AbandonDamagedBlobs())
			if earlierDamage == "row of an earlier release" {
				require.NoError(t, s.disk.db.Set(buildAbandonedKey(id), nil, pebble.NoSync))
				require.NoError(t, s.disk.db.Flush())
			}
			require.NoError(t, s.Close())

			s = openTestStore(t, badSectorFS{fileSystem, name, int64(bytes.Index(stored, expected))})
			if _, err := s.disk.readBlob(s.disk.getRows(), id, rangeOffset, rangeBytes, nil); !errors.Is(err, ErrUnreadable) || errors.Is(err, ErrBlobLost) {
				t.Errorf("the read returned %v, expected ErrUnreadable", err)
			}
			if damaged := must(s.disk.Checkpoint(t.Context(), "copy")); len(damaged) != 1 {
				t.Errorf("the checkpoint has %d damaged blobs, expected 1", len(damaged))
			}
			copied := must(Open("copy", Options{FS: memory}))
			if actual, err := copied.disk.readBlob(copied.disk.getRows(), id, rangeOffset, rangeBytes, nil); !bytes.Equal(actual, expected) {
				t.Errorf("the checkpoint lacks the range once it is readable: %v", err)
			}
			require.NoError(t, copied.Close())
			must(s.disk.AbandonDamagedBlobs())
			if damaged := must(s.disk.Checkpoint(t.Context(), "second copy")); len(damaged) != 0 {
				t.Errorf("after the second acceptance the checkpoint has %d damaged blobs, expected 0", len(damaged))
			}
		})
	}
}

func TestBadSegmentHeaderFailsNoCheckpoint(t *testing.T) {
	s := openTestStore(t, badSectorFS{vfs.NewMem(), "00000001.seg", 0})
	putBlob(t, s, buildRandomBytes(1, 20<<10))
	for _, directory := range []string{"copy", "second copy"} {
		if damaged, err := s.disk.Checkpoint(t.Context(), directory); err != nil || len(damaged) > 0 || s.disk.GetDamage() != (Damage{}) {
			t.Errorf("Checkpoint to %q returned %v and %v with the damage %q, expected none", directory, damaged, err, s.disk.GetDamage())
		}
	}
}
