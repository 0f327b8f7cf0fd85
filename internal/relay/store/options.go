package store

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/clock"
)

const (
	// DefaultMemoryBytes is the default of Options.MemoryBytes.
	DefaultMemoryBytes = 256 << 20
	// DefaultMaxOpenFiles is the default of Options.MaxOpenFiles.
	DefaultMaxOpenFiles = 1024
	minOpenFiles        = 128
	defaultSegmentBytes = 64 << 20
)

// Options configures a Store or a Disk. The zero value is usable.
type Options struct {
	// FS is the file system. Nil means the operating system's.
	FS vfs.FS
	// Logger receives storage errors. Nil discards them.
	Logger *slog.Logger
	// Clock schedules the removal of deleted data. Nil means the system's.
	Clock *clock.Clock
	// MemoryBytes bounds the memtables and all caches together.
	MemoryBytes int64
	// CacheBytes and MemTableBytes replace the shares of MemoryBytes that the
	// block cache and one memtable get.
	CacheBytes    int64
	MemTableBytes uint64
	// MaxOpenFiles bounds the descriptors that stay open. The least is 128.
	MaxOpenFiles int
	// SegmentBytes is the size at which an archive ends, and a segment at the latest.
	SegmentBytes int64
	// MustExist makes a missing or empty directory ErrCorrupt.
	MustExist bool
	// FailsWhenFull, unless nil, is polled while a write waits for disk space. Once it
	// returns true, the Disk fails with ErrDiskFull, which ends the calls in progress.
	FailsWhenFull func() bool
}

// ApplyDefaults returns o with no zero field but the optional ones.
func (o Options) ApplyDefaults() Options {
	o.FS, o.Logger, o.Clock = cmp.Or(o.FS, vfs.Default), cmp.Or(o.Logger, slog.New(slog.DiscardHandler)), cmp.Or(o.Clock, clock.System())
	o.MemoryBytes, o.MaxOpenFiles = cmp.Or(o.MemoryBytes, DefaultMemoryBytes), max(cmp.Or(o.MaxOpenFiles, DefaultMaxOpenFiles), minOpenFiles)
	o.SegmentBytes = cmp.Or(o.SegmentBytes, defaultSegmentBytes)
	return o
}

// memoryPlan divides Options.MemoryBytes. Every part grows only on demand.
type memoryPlan struct {
	memTableBytes, blockBytes, rowBytes, referenceBytes, blobBytes int
}

func planMemory(options Options) memoryPlan {
	share := int(options.MemoryBytes / 8)
	return memoryPlan{
		// A busy store has two memtables: one mutable, and one that is being flushed or is
		// kept for reuse. During a slow flush it has a third.
		memTableBytes: cmp.Or(int(options.MemTableBytes), share),
		blockBytes:    cmp.Or(int(options.CacheBytes), 2*share),
		rowBytes:      2 * share, referenceBytes: share, blobBytes: share,
	}
}

func (d *Disk) buildPebbleOptions() *pebble.Options {
	result := &pebble.Options{
		FS:                          d.fs,
		Lock:                        d.lock,
		Logger:                      pebbleLogger{d.logger},
		DisableWAL:                  true,
		Cleaner:                     nonRecyclingCleaner{},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		MaxOpenFiles:                d.options.MaxOpenFiles / 2,
		MemTableSize:                uint64(d.memory.memTableBytes),
		MemTableStopWritesThreshold: 3,
		// Pebble subtracts its memtables from the cache.
		CacheSize: int64(d.memory.blockBytes + 2*d.memory.memTableBytes),
		// Pebble compacts at half as many sublevels.
		L0CompactionThreshold: 12,
		// A store with a damaged table cannot compact, and must still take writes.
		L0StopWritesThreshold: 1000,
		LBaseMaxBytes:         48 << 20,
		MaxManifestFileSize:   1 << 20,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				d.reportDamagedRows(fmt.Errorf("%s: %w", d.fs.PathBase(info.Path), info.Details))
			},
			BackgroundError: d.handleBackgroundError,
		},
	}
	// Until the blobs of store format 2 have moved to archives, compactions must
	// not copy them out of Pebble's blob files.
	result.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: d.hasLegacyBlobs.Load(), MinimumSize: 512, MaxBlobReferenceDepth: 300, RewriteMinimumAge: time.Hour, TargetGarbageRatio: 0.3,
		}
	}
	result.Experimental.SpanPolicyFunc = findSpanEnd
	// Most mail is read once, so rewriting the files that are read gains nothing.
	result.Experimental.ReadSamplingMultiplier = -1
	result.TargetFileSizes[0] = 8 << 20
	// At the default of 0.1, the tombstones of each flush caused a rewrite of the tables below them.
	result.Experimental.TombstoneDenseCompactionThreshold = 0.5
	// With Pebble's metadata, the blocks just fill the size classes of 8 and 32 KiB of Go's allocator.
	result.Levels[0].BlockSize, result.Levels[0].IndexBlockSize = 7<<10+512, 31<<10
	result.Experimental.CompactionScheduler = d.scheduler
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Most stored bytes are ciphertext, which does not compress.
	result.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	result.EnsureDefaults()
	return result
}

// nonRecyclingCleaner deletes obsolete files, the logs of store format 2 included.
// Pebble would keep five logs for reuse, with the deleted mail in them. It keeps
// none for a cleaner that has ArchiveCleaner's marker method, and the deeper
// embedding provides that without its Clean.
type nonRecyclingCleaner struct {
	pebble.DeleteCleaner
	archiveMarker
}

type archiveMarker struct{ pebble.ArchiveCleaner }

// NewPebbleLogger adapts logger to Pebble's interface.
func NewPebbleLogger(logger *slog.Logger) pebble.Logger { return pebbleLogger{logger} }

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
