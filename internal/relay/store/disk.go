package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/vostok/internal/relay/store/segment"
)

// failedCloseTimeout is how long closing waits for a Disk that has failed, whose
// Pebble may never finish a flush.
const failedCloseTimeout = 2 * time.Second

// diskMode says what a Disk is opened for.
type diskMode int

const (
	// modeAlone records a loss if the log is damaged, unless the store is replicated.
	modeAlone diskMode = iota
	modeNode
	// modeCopy refuses a damaged log, and runs no background work.
	modeCopy
)

// Disk is one node's copy of a store. Its methods are safe for concurrent use.
type Disk struct {
	// salvagesAbandonedBlobs is set for a checkpoint. The original keeps bytes that may become readable again.
	salvagesAbandonedBlobs bool

	directory     string
	mode          diskMode
	options       Options
	memory        memoryPlan
	logger        *slog.Logger
	fs            *storeFS
	space         *spaceMonitor
	lock          *pebble.Lock
	pebbleOptions *pebble.Options
	scheduler     *serialScheduler
	db            *pebble.DB
	files         *segment.Files
	rowCache      *rowCache
	gate          gate
	runMarker     runMarker

	// ctx ends when the Disk is closed, and intactRows also when rows are damaged.
	ctx, intactRows          context.Context
	cancel, cancelIntactRows context.CancelFunc
	goroutines               sync.WaitGroup
	// written wakes the collector.
	written               signal
	damage                damageList
	backgroundDamageCount atomic.Int32
	// hasLegacyBlobs is set while tableBlobs may have rows.
	hasLegacyBlobs atomic.Bool
	// storeCount is the number of open Stores, which is 0 on a follower.
	storeCount atomic.Int32
	// releaseBefore is the segment before which the log should be given up.
	releaseBefore atomic.Uint64

	// fileMutex is held while files are removed, linked or added by a repair. It is
	// taken before writeMutex.
	fileMutex diskMutex
	// writeMutex guards the next fields, and orders all writes to db.
	writeMutex diskMutex
	log        *segment.Log
	cursor     cursor
	// isReplicated is set if Raft, and not the Disk, decides where the log starts.
	isReplicated bool
	// flushedPosition is cursor.replayStart as of flushedAt, the start of the last
	// flush that Pebble did not start by itself.
	flushedPosition segment.Position
	flushedAt       time.Time
	// unflushedBytes is the length of the records that have been applied since.
	unflushedBytes int64
	// lastFlush is closed when the latest flush has ended. It is nil if rows have
	// been written since that began.
	lastFlush <-chan struct{}
	// logDamage is what ended the log when it was opened, or nil.
	logDamage error

	snapshotMutex sync.Mutex
	snapshot      *snapshot // nil if none has been taken since the last write
}

// OpenDisk opens the copy of a three-node relay's store in directory, and creates
// it if it does not exist. Its error is ErrCorrupt if the rows cannot be opened. A
// damaged log ends before the damage, and an unreadable one gives ErrUnreadable.
func OpenDisk(directory string, options Options) (*Disk, error) {
	return openDisk(directory, options, modeNode)
}

func openDisk(directory string, options Options, mode diskMode) (*Disk, error) {
	options = options.ApplyDefaults()
	d := &Disk{
		directory: directory, mode: mode, options: options, memory: planMemory(options), logger: options.Logger, fs: newStoreFS(directory, options),
		written: newSignal(), fileMutex: newDiskMutex(), writeMutex: newDiskMutex(),
		damage: damageList{blobs: map[BlobID]bool{}, found: newSignal(), rescan: newSignal(), lost: newSignal()},
	}
	d.rowCache = newRowCache(d.memory.rowBytes)
	d.space = &spaceMonitor{fs: d.fs, directory: directory}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.intactRows, d.cancelIntactRows = context.WithCancel(d.ctx)
	opened := make(chan struct{})
	err := d.waitUnlessFailed(func() error {
		defer close(opened)
		if err := d.openRows(); err != nil {
			return err
		}
		return d.recoverLog(mode)
	})
	if err != nil {
		d.cancel()
		if closeErr := d.waitUnlessFailed(func() error { <-opened; return d.closeFiles() }); !errors.Is(err, closeErr) {
			err = errors.Join(err, closeErr)
		}
		return nil, fmt.Errorf("open store %s: %w", directory, err)
	}
	if mode != modeCopy {
		// A full disk must not prevent the start.
		if err := d.openRunMarker(); err != nil {
			d.logger.Warn("cannot mark the store as running", "error", err)
		}
		d.goroutines.Go(d.runCollector)
		d.goroutines.Go(d.runScrubber)
	}
	return d, nil
}

func (d *Disk) openRows() (err error) {
	if err := errors.Join(d.fs.MkdirAll(d.directory, 0o700), segment.SyncDirectory(d.fs, d.fs.PathDir(d.directory))); err != nil {
		return err
	}
	if d.lock, err = pebble.LockDirectory(d.directory, d.fs); err != nil {
		return err
	}
	names, err := d.fs.List(d.directory)
	if err != nil {
		return err
	}
	if err := d.fs.repairPebbleFiles(d.directory, names); err != nil {
		return err
	}
	if d.files, err = segment.OpenFiles(d.fs, d.directory, d.options.MaxOpenFiles/4); err != nil {
		return err
	}
	d.hasLegacyBlobs.Store(true)
	d.scheduler = &serialScheduler{isStopped: func() bool { return d.intactRows.Err() != nil }}
	d.pebbleOptions = d.buildPebbleOptions()
	// Pebble would otherwise start empty without its manifest, and delete the tables.
	d.pebbleOptions.ErrorIfNotExists = d.options.MustExist || slices.ContainsFunc(names, func(name string) bool {
		return name == "HEAD" || name == "segments" || strings.HasSuffix(name, ".sst")
	})
	if d.db, err = pebble.Open(d.directory, d.pebbleOptions); err != nil {
		return describeOpenError(err)
	}
	version, err := readFormatVersion(d.getRows())
	if err == nil && version == 0 {
		err = d.db.Set(NewKey(tableFormat), []byte{formatVersion}, pebble.NoSync)
	}
	if err != nil {
		return err
	}
	hasLegacyBlobs, table := version == oldestFormatVersion, NewKey(tableBlobs)
	err = d.getRows().Scan(table, table.End(), func(_, _ []byte) (bool, error) {
		hasLegacyBlobs = true
		return false, nil
	})
	d.hasLegacyBlobs.Store(hasLegacyBlobs || err != nil)
	if errors.Is(err, ErrCorrupt) {
		return nil // It has been reported, and the other rows can be served.
	}
	return err
}

// getRows returns a reader of the latest state.
func (d *Disk) getRows() pebbleReader { return pebbleReader{d.db, d} }

// Close waits for the calls in progress, and returns the Disk's failure, if it had
// one. A second call does nothing.
func (d *Disk) Close() error {
	if !d.gate.close() {
		return nil
	}
	d.cancel()
	return d.waitUnlessFailed(func() error {
		d.gate.operations.Wait()
		d.goroutines.Wait()
		d.removeRunMarker()
		return errors.Join(d.flush(), d.closeFiles())
	})
}

func (d *Disk) closeFiles() (err error) {
	if d.log != nil {
		err = d.log.Close()
	}
	if d.db != nil {
		d.invalidateSnapshot()
		err = errors.Join(err, d.db.Close())
	}
	if d.files != nil {
		d.files.CloseHandles()
	}
	d.fs.closeSpares()
	if d.lock != nil {
		err = errors.Join(err, d.lock.Close())
	}
	return err
}

// waitUnlessFailed calls wait, but abandons it soon after the Disk has failed, so
// that the process can exit.
func (d *Disk) waitUnlessFailed(wait func() error) error {
	var err error
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		err = wait()
	}()
	select {
	case <-finished:
		return cmp.Or(d.getFailure(), err)
	case <-d.Failed():
	}
	select {
	case <-finished:
	case <-time.After(failedCloseTimeout):
	}
	return d.getFailure()
}

// Failed is closed after a failed write or fsync. The Disk then refuses all writes.
func (d *Disk) Failed() <-chan struct{} { return d.fs.failure.Done() }

func (d *Disk) getFailure() error { return context.Cause(d.fs.failure) }

// CheckSpace returns ErrDiskFull if no more than the reserve is free.
func (d *Disk) CheckSpace() error { return d.space.checkSpace(0) }

// Stats describes the disk usage and the background work of a Store.
type Stats struct {
	DiskBytes             uint64 `json:"disk_bytes"`
	CompactionDebtBytes   uint64 `json:"compaction_debt_bytes"`
	CompactionsInProgress int64  `json:"compactions_in_progress"`
	FlushesInProgress     int64  `json:"flushes_in_progress"`
}

// GetStats returns current figures, or the zero value after Close.
func (d *Disk) GetStats() Stats {
	if d.gate.enter() != nil {
		return Stats{}
	}
	defer d.gate.leave()
	metrics := d.db.Metrics()
	stats := Stats{
		DiskBytes:             metrics.DiskSpaceUsage(),
		CompactionDebtBytes:   metrics.Compact.EstimatedDebt,
		CompactionsInProgress: metrics.Compact.NumInProgress,
		FlushesInProgress:     metrics.Flush.NumInProgress,
	}
	sizes, _ := d.listFileSizes() // The figure is only shown.
	for _, size := range sizes {
		stats.DiskBytes += uint64(size)
	}
	return stats
}

func (d *Disk) listFileSizes() (map[segment.FileID]int64, error) {
	ids, err := d.files.List()
	sizes := map[segment.FileID]int64{}
	for _, id := range ids {
		if size, err := d.files.GetSize(id); err == nil { // Otherwise it has just been removed.
			sizes[id] = size
		}
	}
	return sizes, err
}
