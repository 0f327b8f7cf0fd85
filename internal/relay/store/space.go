package store

import (
	"errors"
	"sync"
	"time"
)

const (
	// reservedBytes stay free for flushes, compactions and the writes that
	// delete mail.
	reservedBytes = 256 << 20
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

	mutex     sync.Mutex
	checkedAt time.Time
	isLow     bool
}

func (m *spaceMonitor) checkSpace() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.checkedAt) >= spaceCheckInterval {
		// A file system that cannot report its usage counts as having room.
		usage, err := m.fs.GetDiskUsage(m.directory)
		isLow := err == nil && usage.AvailBytes < reservedBytes
		if isLow && !m.isLow {
			m.fs.logger.Error("disk is nearly full; new mail is deferred", "available_bytes", usage.AvailBytes)
		}
		m.checkedAt, m.isLow = time.Now(), isLow
	}
	if m.isLow {
		return ErrDiskFull
	}
	return nil
}

// CheckSpace returns ErrDiskFull if no more than the reserve is free. PutBlob
// calls it, and so should any transaction that accepts other bulk data.
func (tx *Tx) CheckSpace() error { return tx.space.checkSpace() }
