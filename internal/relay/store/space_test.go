package store

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func putTestBlob(tx *Tx) error {
	_, err := tx.PutBlob(make([]byte, 100<<10), 1)
	return errors.Join(err, incrementRow(tx, 0))
}

func TestNearlyFullDiskRefusesBlobsAndAcceptsDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		s := openTestStore(t, fileSystem)
		setAvailableBytes := func(byteCount uint64) {
			fileSystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: byteCount, TotalBytes: 1 << 40})
			time.Sleep(spaceCheckInterval)
		}
		require.NoError(t, s.Update(t.Context(), putTestBlob))
		setAvailableBytes(ReservedBytes - 1)
		if err := s.Update(t.Context(), putTestBlob); !errors.Is(err, ErrDiskFull) {
			t.Fatalf("PutBlob returned %v, expected ErrDiskFull", err)
		}
		require.NoError(t, s.Update(t.Context(), func(tx *Tx) error { return tx.ReleaseBlob(1<<1, 1) }))
		setAvailableBytes(ReservedBytes)
		require.NoError(t, s.Update(t.Context(), putTestBlob))
	})
}

// The disk fills up at every write in turn: to the log, a table or the manifest.
func TestFullDiskDelaysWritesAndLosesNone(t *testing.T) {
	for writeCount := range int32(60) {
		var remainingWrites atomic.Int32
		remainingWrites.Store(1 << 30)
		disk := vfs.NewCrashableMem()
		s := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			allocates := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpReuseForWrite
			if allocates && remainingWrites.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		})))
		remainingWrites.Store(writeCount)
		confirmedCounts := make(chan uint64)
		go func() {
			var confirmedCount uint64
			for isLast := false; !isLast; {
				isLast = remainingWrites.Load() > writeCount
				if s.Update(t.Context(), putTestBlob) == nil {
					confirmedCount++
				}
			}
			confirmedCounts <- confirmedCount
		}()
		for s.disk.fs.blockedCount.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		if err := s.Update(t.Context(), putTestBlob); !errors.Is(err, ErrDiskFull) {
			t.Errorf("Update on a full disk returned %v, expected ErrDiskFull", err)
		}
		remainingWrites.Store(1 << 30)
		expected := <-confirmedCounts
		recovered := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		if actual := readRows(t, recovered)[0]; actual != expected {
			t.Fatalf("full after %d writes: the store has %d transactions, expected %d", writeCount, actual, expected)
		}
		require.NoError(t, recovered.Verify(t.Context()))
	}
}

// limitedFS has a number of descriptors.
type limitedFS struct {
	vfs.FS
	freeCount *atomic.Int32
}

type limitedFile struct {
	vfs.File
	freeCount *atomic.Int32
}

func (f limitedFile) Close() error { f.freeCount.Add(1); return f.File.Close() }

func (f limitedFS) openFile(open func() (vfs.File, error)) (file vfs.File, err error) {
	if err = syscall.EMFILE; f.freeCount.Add(-1) >= 0 {
		file, err = open()
	}
	if err != nil {
		f.freeCount.Add(1)
		return nil, err
	}
	return limitedFile{file, f.freeCount}, nil
}

func (f limitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f limitedFS) OpenDir(name string) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f limitedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func TestStoreWorksWhileConnectionsTakeEveryFreeDescriptor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var freeCount atomic.Int32
		freeCount.Store(100)
		s, expected := openTestStore(t, limitedFS{vfs.NewMem(), &freeCount}), map[BlobID][]byte{}
		for index := range 20 { // They fill several segments, and cause a flush.
			synctest.Wait()
			freeCount.Store(0)
			data := buildRandomBytes(byte(index), 100<<10)
			expected[putBlob(t, s, data)] = data
		}
		requireBlobs(t, s, expected)
	})
}

func TestFailedWriteOfTheHeadStopsTheStore(t *testing.T) {
	var isFailing atomic.Bool
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && isFailing.Load() {
			return syscall.EIO
		}
		return nil
	})))
	isFailing.Store(true)
	if err := s.Update(t.Context(), putTestBlob); !errors.Is(err, syscall.EIO) {
		t.Errorf("Update returned %v, expected EIO", err)
	}
}
