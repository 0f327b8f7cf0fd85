package admission

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// See journal/overload.md for the effect of each limit.
const (
	// maxActiveUploadBytes bounds the uploads that are being decoded and
	// committed, and with them what chat waits for in the store.
	maxActiveUploadBytes = 1 << 20
	// Above maxPendingUploadBytes, new connections stay in the socket's backlog.
	maxPendingUploadBytes = 16 << 20
	// uploadConnectionBytes estimates the memory of an upload's connection.
	uploadConnectionBytes = 48 << 10
	// A connection counts only once its upload has arrived. So for pacingDuration
	// after an upload has had to wait, one is accepted per finished upload, or else
	// per processor and pacedAcceptInterval. Both are in real time.
	pacedAcceptInterval = 5 * time.Millisecond
	pacingDuration      = 5 * time.Second
	maxFinishedSignals  = 32
)

// uploadQueue counts the uploads that are active or waiting.
type uploadQueue struct {
	active       *semaphore.Weighted
	pendingBytes atomic.Int64
	// congestedAt is when an upload last had to wait.
	congestedAt atomic.Pointer[time.Time]
	// finished has a signal for each upload that has ended, up to maxFinishedSignals.
	finished chan struct{}
}

func newUploadQueue() *uploadQueue {
	return &uploadQueue{active: semaphore.NewWeighted(maxActiveUploadBytes), finished: make(chan struct{}, maxFinishedSignals)}
}

func (q *uploadQueue) removePending(byteCount int64) {
	q.pendingBytes.Add(-byteCount)
	select {
	case q.finished <- struct{}{}:
	default:
	}
}

// AdmitUpload waits, in arrival order, until an upload of bodySize bytes may be
// decoded and committed. The caller must have read the whole body, so that a slow
// client delays no other, and calls release afterwards. The only error is that
// of ctx.
func (g *Gate) AdmitUpload(ctx context.Context, bodySize int) (release func(), err error) {
	queue := g.uploads
	pendingBytes, activeBytes := int64(bodySize+uploadConnectionBytes), int64(min(bodySize, maxActiveUploadBytes))
	queue.pendingBytes.Add(pendingBytes)
	if !queue.active.TryAcquire(activeBytes) {
		err := queue.active.Acquire(ctx, activeBytes)
		queue.congestedAt.Store(new(time.Now()))
		if err != nil {
			queue.removePending(pendingBytes)
			return nil, err
		}
	}
	return func() {
		queue.active.Release(activeBytes)
		queue.removePending(pendingBytes)
	}, nil
}

// PaceListener returns a listener that accepts nothing from socket while too
// many uploads are pending. A client in the socket's backlog costs the process
// neither memory nor a handshake. Only one goroutine per Gate may call Accept.
func (g *Gate) PaceListener(socket net.Listener) net.Listener {
	return &pacedListener{Listener: socket, uploads: g.uploads, closed: make(chan struct{})}
}

type pacedListener struct {
	net.Listener
	uploads   *uploadQueue
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *pacedListener) Accept() (net.Conn, error) {
	if congestedAt := l.uploads.congestedAt.Load(); congestedAt != nil && time.Since(*congestedAt) < pacingDuration {
		select {
		case <-l.uploads.finished:
		case <-time.After(pacedAcceptInterval / time.Duration(runtime.GOMAXPROCS(0))):
		}
	}
	for l.uploads.pendingBytes.Load() > maxPendingUploadBytes {
		select {
		case <-l.uploads.finished:
		case <-l.closed:
			return nil, net.ErrClosed
		}
	}
	return l.Listener.Accept()
}

func (l *pacedListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}
