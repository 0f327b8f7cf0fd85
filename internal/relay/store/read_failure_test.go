package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// failSegmentReads makes the reads of segments fail with EIO while isFailing returns true.
func failSegmentReads(fileSystem vfs.FS, isFailing func() bool) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".seg") && isFailing() {
			return syscall.EIO
		}
		return nil
	}))
}

func TestUnreadableBlobIsLostOnlyOnceAbandoned(t *testing.T) {
	var isFailing atomic.Bool
	s, data := openTestStore(t, failSegmentReads(vfs.NewMem(), isFailing.Load)), buildRandomBytes(1, 100)
	id := putBlob(t, s, data)
	isFailing.Store(true)
	if _, err := s.disk.ReadBlob(id); !errors.Is(err, ErrCorrupt) || errors.Is(err, ErrBlobLost) {
		t.Fatalf("the read returned %v, expected damage that is not final", err)
	}
	isFailing.Store(false)
	requireBlobs(t, s, map[BlobID][]byte{id: data})

	// Without the scrubber, no earlier successful read removes the blob from the damage list.
	s.disk.cancel()
	s.disk.goroutines.Wait()
	isFailing.Store(true)
	_, _ = s.disk.ReadBlob(id)
	must(s.disk.AbandonDamagedBlobs())
	if _, err := s.disk.ReadBlob(id); !errors.Is(err, ErrBlobLost) {
		t.Fatalf("the read of the abandoned blob returned %v, expected ErrBlobLost", err)
	}
}

func TestFailedReadsDuringAStartLoseNothing(t *testing.T) {
	original, expected := vfs.NewCrashableMem(), map[BlobID][]byte{}
	s := openTestStore(t, original)
	for seed := range byte(3) {
		data := buildRandomBytes(seed, 100)
		expected[putBlob(t, s, data)] = data
	}
	for intactReadCount := range int64(8) {
		var readCount atomic.Int64
		fileSystem := original.CrashClone(vfs.CrashCloneCfg{})
		opened, err := Open("store", Options{FS: failSegmentReads(fileSystem, func() bool { return readCount.Add(1) > intactReadCount })})
		if err == nil {
			require.NoError(t, opened.Close())
		} else if !errors.Is(err, syscall.EIO) {
			t.Fatalf("after %d reads Open returned %v, expected EIO", intactReadCount, err)
		}
		requireBlobs(t, openTestStore(t, fileSystem), expected)
	}
}
