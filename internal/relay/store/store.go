package store

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
)

// ErrClosed is returned by Update and View after Close.
var ErrClosed = errors.New("store is closed")

// Log makes a Store's writes durable.
type Log interface {
	// Commit is called for one group of transactions at a time. It returns nil once
	// changes are durable and applied to the Disk, and then keeps no reference to them.
	// After an error their outcome is unknown, and every later Update fails.
	Commit(changes []byte) error
	// Confirm returns nil if, at some time after the call began, the Disk had
	// applied every committed change. It is called before each View, and before
	// a group that wrote nothing returns.
	Confirm(ctx context.Context) error
}

// Store runs transactions on a Disk. Its methods are safe for concurrent use.
type Store struct {
	disk *Disk
	log  Log
	// ownsDisk makes Close close the disk too.
	ownsDisk bool
	logger   *slog.Logger
	blobs    *blobCache
	gate     gate
	requests *requestQueue
	stopped  chan struct{} // closed when the commit loop has returned
	history  atomic.Pointer[history]

	// The remaining fields belong to the commit loop.

	// group has the transactions whose writes are in overlay and not sealed.
	group   group
	overlay *overlay
	failure error // first error of log.Commit
	// nextHistory becomes history with the next commit.
	nextHistory history
}

// Open opens the store of a one-node relay in directory, and creates it if it does
// not exist. If the end of its log is damaged, it opens with the transactions
// before the damage; see [GetLoss].
func Open(directory string, options Options) (*Store, error) {
	disk, err := openDisk(directory, options, modeAlone)
	if err != nil {
		return nil, err
	}
	s := disk.NewStore(localLog{disk})
	s.ownsDisk = true
	return s, nil
}

// NewStore returns a Store that commits to log, which must apply its changes to d.
// The Store caches rows, so nothing else may change d while it can commit. Close
// it before d.
func (d *Disk) NewStore(log Log) *Store {
	s := &Store{
		disk: d, log: log, logger: d.logger, blobs: newBlobCache(d.memory.blobBytes),
		requests: newRequestQueue(), stopped: make(chan struct{}), overlay: newOverlay(d),
	}
	s.history.Store(&history{})
	d.storeCount.Add(1)
	go s.runCommitLoop()
	return s
}

// GetDisk returns the Disk below the Store.
func (s *Store) GetDisk() *Disk { return s.disk }

// Close waits for the calls in progress, and closes the Disk if Open opened it. A
// second call does nothing.
func (s *Store) Close() error {
	if !s.gate.close() {
		return nil
	}
	s.disk.storeCount.Add(-1)
	return s.disk.waitUnlessFailed(func() error {
		s.gate.operations.Wait()
		s.requests.close()
		if <-s.stopped; s.ownsDisk {
			return s.disk.Close()
		}
		return nil
	})
}

// Failed is closed when a storage error has made the store refuse all writes.
// Close returns that error.
func (s *Store) Failed() <-chan struct{} { return s.disk.Failed() }

// Stats returns current figures, or the zero value after Close.
func (s *Store) Stats() Stats { return s.disk.GetStats() }

// gate counts the calls in progress, and refuses new ones once it is closed.
type gate struct {
	mutex      sync.Mutex
	isClosed   bool
	operations sync.WaitGroup
}

// enter must be followed by leave if it returns nil.
func (g *gate) enter() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return ErrClosed
	}
	g.operations.Add(1)
	return nil
}

func (g *gate) leave() { g.operations.Done() }

func (g *gate) close() (wasOpen bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	wasOpen, g.isClosed = !g.isClosed, true
	return wasOpen
}

// diskMutex is a mutex that may be held across disk I/O, because waiting for it
// counts as blocked under testing/synctest.
type diskMutex chan struct{}

func newDiskMutex() diskMutex { return make(diskMutex, 1) }
func (m diskMutex) lock()     { m <- struct{}{} }
func (m diskMutex) unlock()   { <-m }

// signal wakes one goroutine. Notifications that it has not received yet merge.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
