// Package store is the relay's durable key-value store, built on Pebble.
//
// Start at [Store.Update], the only write path, and [Store.View], which reads
// durable state. Keys are built with [NewKey] and values with [NewEncoder].
// Large immutable values are reference-counted blobs (see [Tx.PutBlob]).
//
// Table numbers and the key and row encodings are on-disk format; see
// docs/storage.md.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// formatVersion is the version of the table layout that this package reads
// and writes. It also opens the previous one; see [Store.Migrate].
const formatVersion, previousFormatVersion = 3, 2

const (
	defaultCacheBytes    = 64 << 20
	defaultMemTableBytes = 32 << 20
)

// ErrClosed is returned by Update and View after Close.
var ErrClosed = errors.New("store is closed")

// Options configures a Store. The zero value is usable.
type Options struct {
	// FS is the file system. Nil means the operating system's.
	FS vfs.FS
	// Logger receives storage errors. Nil discards them.
	Logger *slog.Logger
	// CacheBytes bounds the block cache. Zero means 64 MiB.
	CacheBytes int64
	// MemTableBytes bounds one memtable. Zero means 32 MiB.
	MemTableBytes uint64
}

// Store is an open database. Its methods are safe for concurrent use.
type Store struct {
	db     *pebble.DB
	logger *slog.Logger
	space  *spaceMonitor
	blobs  *blobCache

	failed   chan struct{} // closed when failure is set
	requests chan *request
	stopped  chan struct{} // closed when the commit loop has returned

	groupMutex sync.Mutex // held while a group executes and commits
	overlay    *overlay
	// bytesSinceResize counts the writes since the last resizeBlobCache.
	bytesSinceResize int
	failure          error // first storage error
	logFailure       error // first error of log.Commit

	applyMutex sync.Mutex // orders the snapshots of concurrent calls of Apply

	mutex      sync.Mutex
	closed     bool
	log        Log            // written under groupMutex and mutex
	durable    *snapshot      // state as of the last completed fsync
	operations sync.WaitGroup // calls in progress
}

// Open opens the store in directory, and creates it if it does not exist.
func Open(directory string, options Options) (*Store, error) {
	fileSystem := newStoreFS(options)
	db, err := pebble.Open(directory, buildPebbleOptions(options, fileSystem))
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", directory, err)
	}
	if err := checkFormatVersion(db); err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", directory, err), db.Close())
	}
	s := &Store{
		db:       db,
		logger:   fileSystem.logger,
		space:    &spaceMonitor{fs: fileSystem, directory: directory},
		blobs:    newBlobCache(),
		failed:   make(chan struct{}),
		requests: make(chan *request, maxGroupRequests),
		stopped:  make(chan struct{}),
		durable:  newSnapshot(db),
		overlay:  newOverlay(db),
	}
	s.resizeBlobCache()
	go s.runCommitLoop()
	return s, nil
}

func (s *Store) resizeBlobCache() {
	mail := NewKey(TableMessages)
	if diskBytes, err := s.db.EstimateDiskUsage(mail, mail.End()); err == nil { // Otherwise the limit stays.
		s.blobs.setMailSize(diskBytes)
	}
	s.bytesSinceResize = 0
}

// BuildPebbleOptions returns the options with which Open opens Pebble.
func BuildPebbleOptions(options Options) *pebble.Options {
	return buildPebbleOptions(options, newStoreFS(options))
}

func newStoreFS(options Options) *storeFS {
	return &storeFS{FS: cmp.Or(options.FS, vfs.Default), logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler))}
}

func buildPebbleOptions(options Options, fileSystem *storeFS) *pebble.Options {
	result := &pebble.Options{
		FS:                          fileSystem,
		Logger:                      pebbleLogger{fileSystem.logger},
		Cleaner:                     nonRecyclingCleaner{},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		MemTableSize:                cmp.Or(options.MemTableBytes, defaultMemTableBytes),
		MemTableStopWritesThreshold: 3,
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       32,
		LBaseMaxBytes:               48 << 20,
	}
	// Pebble subtracts its memtables from the cache, and a busy store has three:
	// one mutable, one being flushed and one kept for reuse.
	result.CacheSize = cmp.Or(options.CacheBytes, defaultCacheBytes) + 3*int64(result.MemTableSize)
	// Bodies go to append-only blob files, which compactions do not rewrite; see
	// journal/payload-storage.md.
	result.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 300, RewriteMinimumAge: time.Hour, TargetGarbageRatio: 0.3,
		}
	}
	result.Experimental.SpanPolicyFunc = findSpanEnd
	// Most mail is read once, so rewriting the files that are read gains nothing.
	result.Experimental.ReadSamplingMultiplier = -1
	result.TargetFileSizes[0] = 8 << 20
	result.Levels[0].BlockSize = 16 << 10
	result.Experimental.CompactionScheduler = &serialScheduler{}
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Nearly all stored bytes are ciphertext, which does not compress.
	result.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	return result
}

// nonRecyclingCleaner deletes obsolete files, logs included. Pebble would keep
// five logs for reuse, with the deleted mail and addresses in them. It keeps none
// for a cleaner that has ArchiveCleaner's marker method, and the deeper embedding
// provides that without its Clean.
type nonRecyclingCleaner struct {
	pebble.DeleteCleaner
	archiveMarker
}

type archiveMarker struct{ pebble.ArchiveCleaner }

// checkFormatVersion stamps a new database and refuses one of another version.
func checkFormatVersion(db *pebble.DB) error {
	if version, err := readFormatVersion(pebbleReader{db}); err != nil || version != 0 {
		return err
	}
	return db.Set(NewKey(tableFormat), []byte{formatVersion}, pebble.Sync)
}

// Close waits for the calls in progress and closes the database. A second call
// does nothing.
func (s *Store) Close() error {
	s.mutex.Lock()
	wasClosed := s.closed
	s.closed = true
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	s.operations.Wait()
	close(s.requests)
	<-s.stopped
	return errors.Join(s.failure, s.durable.release(), s.db.Close())
}

// Failed is closed when a storage error has made the store refuse all writes.
// Close returns that error.
func (s *Store) Failed() <-chan struct{} { return s.failed }

// beginOperation keeps the store open until the caller calls operations.Done.
func (s *Store) beginOperation() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return ErrClosed
	}
	s.operations.Add(1)
	return nil
}

// Stats describes the disk usage and the background work of a Store.
type Stats struct {
	DiskBytes             uint64 `json:"disk_bytes"`
	CompactionDebtBytes   uint64 `json:"compaction_debt_bytes"`
	CompactionsInProgress int64  `json:"compactions_in_progress"`
	FlushesInProgress     int64  `json:"flushes_in_progress"`
}

// Stats returns current figures, or the zero value after Close.
func (s *Store) Stats() Stats {
	if s.beginOperation() != nil {
		return Stats{}
	}
	defer s.operations.Done()
	metrics := s.db.Metrics()
	return Stats{
		DiskBytes:             metrics.DiskSpaceUsage(),
		CompactionDebtBytes:   metrics.Compact.EstimatedDebt,
		CompactionsInProgress: metrics.Compact.NumInProgress,
		FlushesInProgress:     metrics.Flush.NumInProgress,
	}
}

// pebbleLogger adapts slog to Pebble's logger interface.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when it cannot continue safely.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	pebble.DefaultLogger.Fatalf(format, arguments...)
}
