package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store/segment"
)

const (
	// scrubBytesPerSecond is the scrubber's average rate, which takes about 0.005%
	// of a core. The least interval between its passes grows from
	// minScrubInterval after a start to steadyScrubInterval.
	scrubBytesPerSecond                                     = 64 << 10
	minScrubInterval, steadyScrubInterval, maxScrubInterval = time.Minute, 15 * time.Minute, 24 * time.Hour
	// A store that has new data, and then writes less than quietBytes in an interval,
	// has its next pass at a higher rate.
	quietBytes, quietScrubBytesPerSecond = 64 << 10, 2 << 20
	// The scrubber pauses after each scrubStepBytes, so that it leaves the disk to
	// the relay's work.
	scrubStepBytes, scrubPause = 4 << 20, 10 * time.Millisecond
)

var scrubbedByteCount = counter.New("scrubbed_bytes", "Stored bytes whose checksums were verified apart from reads.")

// runScrubber verifies all stored data at the start and then regularly.
func (d *Disk) runScrubber() {
	for isFirst, start := true, time.Now(); ; isFirst = false {
		var totalBytes, stepBytes int64
		progress := func(byteCount int64) error {
			if totalBytes, stepBytes = totalBytes+byteCount, stepBytes+byteCount; stepBytes >= scrubStepBytes {
				stepBytes = 0
				time.Sleep(scrubPause)
			}
			return d.ctx.Err()
		}
		err := d.scrub(progress)
		if err == nil && !isFirst { // Opening has read the log.
			err = d.scrubLog(progress)
		}
		if err != nil && d.ctx.Err() == nil && !errors.Is(err, ErrCorrupt) {
			d.logger.Error("cannot verify the store", "error", err)
		}
		if !d.waitForNextScrub(start, totalBytes) {
			return
		}
	}
}

// waitForNextScrub follows a pass of byteCount bytes. It returns false if the Disk is closed.
func (d *Disk) waitForNextScrub(openedAt time.Time, byteCount int64) bool {
	start, scrubbedEnd := time.Now(), d.log.GetWrittenBytes()
	for {
		previousEnd := d.log.GetWrittenBytes()
		select {
		case <-time.After(min(max(time.Since(openedAt)/10, minScrubInterval), steadyScrubInterval)):
		case <-d.damage.rescan:
			return true
		case <-d.ctx.Done():
			return false
		}
		end, bytesPerSecond := d.log.GetWrittenBytes(), int64(scrubBytesPerSecond)
		if end-scrubbedEnd >= quietBytes && end-previousEnd < quietBytes {
			bytesPerSecond = quietScrubBytesPerSecond
		}
		// The pass will also read what has been written since the last.
		if time.Since(start) >= min(time.Duration((byteCount+end-scrubbedEnd)/bytesPerSecond)*time.Second, maxScrubInterval) {
			return true
		}
	}
}

// scrub reads every table and blob from its file, past all caches, and reports the
// damage. It calls progress after each, and returns its error.
func (d *Disk) scrub(progress func(byteCount int64) error) error {
	countBytes := func(byteCount int64) error {
		scrubbedByteCount.Add(int(byteCount))
		return progress(byteCount)
	}
	return cmp.Or(d.scrubTables(countBytes), d.scrubBlobs(countBytes))
}

// Scrub reads every table and blob from its file, so that GetDamage is current.
func (d *Disk) Scrub(ctx context.Context) error {
	if err := d.gate.enter(); err != nil {
		return err
	}
	defer d.gate.leave()
	return d.scrub(func(int64) error { return cmp.Or(ctx.Err(), d.ctx.Err()) })
}

func (d *Disk) listTables() ([]pebble.SSTableInfo, error) {
	levels, err := d.db.SSTables()
	return slices.Concat(levels...), err
}

func (d *Disk) scrubTables(progress func(byteCount int64) error) error {
	tables, err := d.listTables()
	if err != nil {
		return err
	}
	for _, table := range tables {
		name := table.BackingSSTNum.String() + ".sst"
		if err := d.verifyTable(name); err != nil {
			current, listErr := d.listTables()
			if listErr != nil || !slices.ContainsFunc(current, func(other pebble.SSTableInfo) bool { return other.BackingSSTNum == table.BackingSSTNum }) {
				continue // A compaction has replaced it.
			}
			if err = fmt.Errorf("%s: %w", name, err); errors.Is(describeOpenError(err), ErrCorrupt) {
				d.reportDamagedRows(err)
				return nil
			}
			return err
		}
		if err := progress(int64(table.Size)); err != nil {
			return err
		}
	}
	return nil
}

func (d *Disk) verifyTable(name string) error {
	file, err := d.fs.Open(d.fs.PathJoin(d.directory, name))
	if err != nil {
		return err
	}
	segment.AdviseEviction(file)
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(d.ctx, readable, d.pebbleOptions.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

func (d *Disk) scrubBlobs(progress func(byteCount int64) error) error {
	d.files.CloseHandles()
	suspects := map[BlobID]bool{}
	for _, id := range d.ListDamagedBlobs() {
		suspects[id] = true
	}
	verifier, isEvicted := d.files.NewVerifier(), map[segment.FileID]bool{}
	err := d.scanLocations(func(page []locatedBlob) error {
		slices.SortFunc(page, func(a, b locatedBlob) int {
			return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Offset, b.Offset))
		})
		for index, blob := range page {
			if !isEvicted[blob.File] {
				d.files.EvictPages(blob.File)
				isEvicted[blob.File] = true
			}
			var err error
			if !verifier.IsIntact(uint64(blob.id), blob.Location, findAdjacentEnd(page[index:])) {
				_, err = d.readLocatedBlob(blob, 0, blob.Size, nil) // This tells damage from a move.
			}
			if errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrBlobAbandoned) {
				delete(suspects, blob.id)
			} else if err != nil && !errors.Is(err, ErrBlobAbandoned) && !errors.Is(err, ErrBlobNotFound) {
				return err
			}
			if err := progress(blob.Size); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for id := range suspects { // Their files are back, or they are gone.
		d.damage.removeBlobs(id)
	}
	if !d.hasLegacyBlobs.Load() {
		return nil
	}
	table := NewKey(tableBlobs)
	return d.getRows().Scan(table, table.End(), func(_, value []byte) (bool, error) { return true, progress(int64(len(value))) })
}

// findAdjacentEnd returns the offset up to which reading ahead of sorted[0] finds more of sorted.
func findAdjacentEnd(sorted []locatedBlob) int64 {
	const maxBlobCount, maxGapBytes = 32, 16 << 10
	end := sorted[0].Offset
	for _, blob := range sorted[:min(len(sorted), maxBlobCount)] {
		if blob.File != sorted[0].File || blob.Offset > end+maxGapBytes {
			break
		}
		end = blob.Offset + segment.GetStoredSize(blob.Size)
	}
	return end
}

// scrubLog makes the store independent of a damaged log, whose changes it still has
// in memory. On one node it also flushes, which bounds what later damage can cost.
func (d *Disk) scrubLog(progress func(byteCount int64) error) error {
	d.writeMutex.lock()
	start, replayStart, end, isReplicated, flushedAt := d.cursor.logStart.Position, d.flushedPosition, d.log.GetEnd(), d.isReplicated, d.flushedAt
	d.writeMutex.unlock()
	if !isReplicated {
		start = replayStart
	}
	for number := start.Segment; number <= end.Segment; number++ {
		d.files.EvictPages(segment.IdentifySegment(number))
	}
	_, err := d.files.Scan(start, end, func(record segment.Record) error { return progress(int64(len(record.Data))) })
	if errors.Is(err, ErrCorrupt) && d.needsLogFrom(start) {
		d.logger.Warn("the log is damaged; continuing in a new segment", "error", err)
		err = d.releaseLog()
	} else if errors.Is(err, ErrCorrupt) {
		err = nil // The collector has removed what was being read.
	}
	if err != nil || isReplicated || time.Since(flushedAt) < steadyScrubInterval/2 {
		return err
	}
	return d.flush()
}

// needsLogFrom reports whether a start would read the log from position.
func (d *Disk) needsLogFrom(position segment.Position) bool {
	d.writeMutex.lock()
	defer d.writeMutex.unlock()
	return d.isReplicated && position == d.cursor.logStart.Position || !d.isReplicated && position == d.flushedPosition
}

// Verify reads all tables and blobs from their files, and checks that blobs and
// their reference counts correspond. Its error is ErrCorrupt if anything is damaged.
func (s *Store) Verify(ctx context.Context) error {
	return s.View(ctx, func(reader Reader) error {
		var referenceCheck errgroup.Group
		referenceCheck.Go(func() error { return verifyBlobReferences(ctx, reader) })
		err := s.disk.scrub(func(int64) error { return ctx.Err() })
		referenceErr := referenceCheck.Wait()
		if description := s.disk.GetDamage().String(); err == nil && description != "" {
			return fmt.Errorf("%w: %s", ErrCorrupt, description)
		}
		return cmp.Or(err, referenceErr)
	})
}

func verifyBlobReferences(ctx context.Context, reader Reader) error {
	sizes, err := LoadBlobSizes(reader)
	if err != nil {
		return err
	}
	var blobCount, referencedCount int
	err = reader.Scan(NewKey(tableBlobs), NewKey(tableLocal), func(key, _ []byte) (more bool, err error) {
		switch Table(key[0]) {
		case tableBlobs, tableBlobLocations:
			blobCount++
		case tableChunkLists:
			var list chunkList
			list, err = readChunkList(reader, parseBlobKey(key))
			blobCount += 1 - len(list.chunks)
		case tableBlobReferences, tablePendingBodies:
			referencedCount++
			_, err = sizes.Get(reader, parseBlobKey(key))
		}
		return ctx.Err() == nil, err
	})
	if err == nil && ctx.Err() == nil && blobCount != referencedCount {
		return fmt.Errorf("%w: the store has %d blobs and %d reference counts", ErrCorrupt, blobCount, referencedCount)
	}
	return cmp.Or(err, ctx.Err())
}
