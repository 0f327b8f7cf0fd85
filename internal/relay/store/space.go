package store

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// ReservedBytes stay free for flushes, compactions and the writes that
	// delete mail.
	ReservedBytes = 256 << 20
	// minFreeBytes stay free while data is copied in order to free more.
	minFreeBytes = 16 << 20
	// spaceCheckInterval bounds the age of the figure for free space.
	spaceCheckInterval = 250 * time.Millisecond
)

// ErrDiskFull means that a write was refused for lack of space. It succeeds once
// there is room.
var ErrDiskFull = errors.New("disk is full")

// spaceMonitor tells whether the store's disk has more than the reserve free.
type spaceMonitor struct {
	fs        *storeFS
	directory string

	// arePeersFull is set while no other node that could complete a majority has the reserve.
	arePeersFull atomic.Bool

	mutex     sync.Mutex
	checkedAt time.Time
	// missingBytes is how much of the reserve is in use.
	missingBytes uint64
}

func (m *spaceMonitor) checkSpace(allowance Allowance) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.checkedAt) >= spaceCheckInterval {
		// A file system that cannot report its usage counts as having room.
		usage, err := m.fs.GetDiskUsage(m.directory)
		var missingBytes uint64
		if err == nil {
			missingBytes = ReservedBytes - min(usage.AvailBytes, ReservedBytes)
		}
		if missingBytes > 0 && m.missingBytes == 0 {
			m.fs.logger.Error("disk is nearly full; new mail is deferred", "available_bytes", usage.AvailBytes)
		}
		m.checkedAt, m.missingBytes = time.Now(), missingBytes
	}
	if m.missingBytes > uint64(allowance) {
		return ErrDiskFull
	}
	return nil
}

// CheckSpace returns ErrDiskFull unless a majority of the nodes has more than the reserve
// free. PutBlob calls it, and so should any transaction that accepts other bulk data.
func (tx *Tx) CheckSpace() error {
	if tx.allowance == 0 && tx.space.arePeersFull.Load() {
		return fmt.Errorf("%w on the other nodes", ErrDiskFull)
	}
	return tx.space.checkSpace(tx.allowance)
}

// CheckSpace is Tx.CheckSpace outside a transaction.
func (s *Store) CheckSpace() error { return (&Tx{space: s.disk.space}).CheckSpace() }

// Allowance is the bytes of the reserve that a write may use because it frees data.
type Allowance uint64

const (
	// HalfReserve is for copying what remains of a blob.
	HalfReserve Allowance = ReservedBytes / 2
	// WholeReserve is for small writes, such as the notification of a refused message.
	WholeReserve Allowance = ReservedBytes
)

// UseReserve lowers the limit of CheckSpace until restore is called.
func (tx *Tx) UseReserve(allowance Allowance) (restore func()) {
	previous := tx.allowance
	tx.allowance = allowance
	return func() { tx.allowance = previous }
}

// SetPeersFull tells the Disk whether every peer that it could commit with lacks the reserve.
func (d *Disk) SetPeersFull(areFull bool) { d.space.arePeersFull.Store(areFull) }

// IsSpaceLow reports whether under four times the reserve is free. Optional data must be given up
// then, because the collector needs time to free its space before the writes reach the reserve.
func (d *Disk) IsSpaceLow() bool { return d.measureAvailableBytes() < 4*ReservedBytes }

// measureCopySpace returns how many bytes background work may add before it frees any.
func (d *Disk) measureCopySpace() int64 { return max(d.measureAvailableBytes()-minFreeBytes, 0) }

func (d *Disk) measureAvailableBytes() int64 {
	usage, err := d.fs.GetDiskUsage(d.directory)
	if err != nil {
		return math.MaxInt64
	}
	return int64(usage.AvailBytes)
}
