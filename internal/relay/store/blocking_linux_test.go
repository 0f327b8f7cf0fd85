package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A full socket stands in for a slow disk. The write to it completes only if the reading
// goroutine runs meanwhile, and otherwise fails with its timeout.
func TestBlockedWriteLeavesTheOnlyProcessorToOtherGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s, data := must(Open(filepath.Join(t.TempDir(), "store"), Options{})), make([]byte, 4<<10)
	file := must(s.disk.fs.Create(filepath.Join(t.TempDir(), "slow.seg"), vfs.WriteCategoryUnspecified))
	sockets, timeout := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)), unix.NsecToTimeval(time.Minute.Nanoseconds())
	require.NoError(t, errors.Join(
		unix.SetsockoptTimeval(sockets[0], unix.SOL_SOCKET, unix.SO_SNDTIMEO, &timeout), unix.Dup3(sockets[0], int(file.Fd()), 0), unix.Close(sockets[0])))
	for isFull := false; !isFull; {
		isFull = unix.Send(int(file.Fd()), data, unix.MSG_DONTWAIT) != nil
	}
	reader, readResult := os.NewFile(uintptr(sockets[1]), "socket"), make(chan error)
	go func() {
		_, err := io.Copy(io.Discard, reader)
		readResult <- err
	}()
	// The signal with which the runtime preempts does not interrupt a write to a disk either.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var preemption unix.Sigset_t
	preemption.Val[0] = 1 << (unix.SIGURG - 1)
	require.NoError(t, unix.PthreadSigmask(unix.SIG_BLOCK, &preemption, nil))
	_, err := file.Write(data)
	require.NoError(t, errors.Join(err, unix.PthreadSigmask(unix.SIG_UNBLOCK, &preemption, nil), file.Close()))
	require.NoError(t, errors.Join(<-readResult, reader.Close(), s.Close()))
}
