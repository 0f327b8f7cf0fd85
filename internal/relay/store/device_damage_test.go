package store

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// pageCacheFS models files with suffix that the device has damaged, and that stay intact in
// the page cache until advice is given on their descriptor.
type pageCacheFS struct {
	vfs.FS
	suffix               string
	isDamaged, isEvicted atomic.Bool
}

type pageCacheFile struct {
	vfs.File
	system *pageCacheFS
}

func (f *pageCacheFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, f.suffix) {
		return file, err
	}
	return pageCacheFile{file, f}, nil
}

func (f pageCacheFile) Fd() uintptr {
	if f.system.isDamaged.Load() {
		f.system.isEvicted.Store(true)
	}
	return vfs.InvalidFd
}

func (f pageCacheFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if f.system.isEvicted.Load() {
		clear(buffer)
	}
	return count, err
}

func TestVerificationReadsPastThePageCache(t *testing.T) {
	for _, suffix := range []string{".seg", ".sst"} {
		fileSystem := &pageCacheFS{FS: vfs.NewMem(), suffix: suffix}
		s := openTestStore(t, fileSystem)
		putBlob(t, s, buildRandomBytes(1, 100))
		require.NoError(t, errors.Join(s.disk.flush(), s.Verify(t.Context())))
		fileSystem.isDamaged.Store(true)
		if err := s.Verify(t.Context()); !errors.Is(err, ErrCorrupt) {
			t.Errorf("with damaged %s files Verify returned %v, expected ErrCorrupt", suffix, err)
		}
	}
}

// isDamageBeforePowerLossReported stores a blob, cuts the power, and calls damage with the blob's segment from the blob on.
func isDamageBeforePowerLossReported(t *testing.T, damage func(tail []byte)) (isReported bool) {
	fileSystem, data := vfs.NewCrashableMem(), buildRandomBytes(1, 2000)
	id := putBlob(t, openTestStore(t, fileSystem), data)
	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	editSegments(t, fileSystem, data, damage)
	require.NoError(t, openTestStore(t, fileSystem).View(t.Context(), func(reader Reader) error {
		_, readErr := reader.GetBlob(id)
		loss, err := GetLoss(reader)
		isReported = loss != "" || errors.Is(readErr, ErrCorrupt)
		return err
	}))
	return isReported
}

func TestFlipJustBeforeAPowerLossIsReported(t *testing.T) {
	if !isDamageBeforePowerLossReported(t, func(tail []byte) { tail[0] ^= 1 }) {
		t.Error("a confirmed blob is missing, and no loss is reported")
	}
}

func TestErasedLastWriteBeforeAPowerLossIsReported(t *testing.T) {
	if !isDamageBeforePowerLossReported(t, func(tail []byte) { clear(tail) }) {
		t.Error("a confirmed blob is missing, and no loss is reported")
	}
}

// flipFirstBit damages data where the segments hold it.
func flipFirstBit(t *testing.T, fileSystem vfs.FS, data []byte) {
	editSegments(t, fileSystem, data, func(tail []byte) { tail[0] ^= 1 })
}

// editSegments lets edit change each segment that holds data, from there on.
func editSegments(t *testing.T, fileSystem vfs.FS, data []byte, edit func(tail []byte)) {
	for path, content := range readAllFiles(t, fileSystem, "store/segments") {
		if offset := bytes.Index(content, data); offset >= 0 {
			edit(content[offset:])
			file := must(fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
			must(file.WriteAt(content[offset:], int64(offset)))
			require.NoError(t, file.Close())
		}
	}
}
