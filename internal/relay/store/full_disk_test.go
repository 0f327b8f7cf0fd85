package store

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// The disk fills up at every write in turn, while the store is opened, written, copied and closed.
func TestFailsWhenFullEndsEveryCallAndLosesNoWrite(t *testing.T) {
	const maxWriteCount = 64
	results := make(chan error, maxWriteCount)
	for writeCount := range int32(maxWriteCount) {
		go func() { results <- useStoreUntilFull(t, writeCount) }()
	}
	successCount := 0
	for range maxWriteCount {
		if err := <-results; err == nil {
			successCount++
		} else {
			require.ErrorIs(t, err, ErrDiskFull)
		}
	}
	require.NotZero(t, successCount, "maxWriteCount does not cover all writes")
	require.Less(t, successCount, maxWriteCount)
}

func useStoreUntilFull(t *testing.T, writeCount int32) error {
	var remainingWrites atomic.Int32
	remainingWrites.Store(writeCount)
	defer remainingWrites.Store(1 << 30) // This ends an abandoned write to a manifest.
	disk := vfs.NewCrashableMem()
	options := Options{CacheBytes: 1 << 20, MemTableBytes: 256 << 10, SegmentBytes: testSegmentBytes, FailsWhenFull: func() bool { return true }}
	options.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate) && remainingWrites.Add(-1) < 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	s, err := Open("store", options)
	if err != nil {
		return err
	}
	err = s.Update(t.Context(), putTestBlob)
	isConfirmed := err == nil
	if isConfirmed {
		_, err = s.GetDisk().Checkpoint(t.Context(), "copy")
	}
	if closeErr := s.Close(); closeErr != nil {
		err = closeErr
	}
	if IsOutOfSpace(err) {
		err = ErrDiskFull
	}
	options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	recovered, openErr := Open("store", options)
	if openErr != nil {
		return fmt.Errorf("full after %d writes: %w", writeCount, openErr)
	}
	if isConfirmed && readRows(t, recovered)[0] != 1 {
		err = fmt.Errorf("full after %d writes: the confirmed transaction is lost", writeCount)
	}
	if closeErr := recovered.Close(); closeErr != nil {
		return closeErr
	}
	return err
}
