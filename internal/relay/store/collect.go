package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store/segment"
)

const (
	// collectInterval is the least time between two collections. It grows with
	// the number of blobs, so that counting them takes about 0.1% of a core.
	collectInterval, collectIntervalPerBlob = 10 * time.Second, 100 * time.Microsecond
	// purgeInterval is the time after which deleted data is removed at any cost. It
	// leaves a large store some hours of a day for that.
	purgeInterval = 20 * time.Hour
	// defaultLivePercent is how full a file may be and be collected while there is room.
	// The log of a busy holder has just over half in mail, and the rest in rows that Pebble has too.
	defaultLivePercent = 66
	// scarceLivePercent applies while less than four times the reserve is free.
	scarceLivePercent = 90
	// While there is room, each count of the blobs that finds nothing to collect doubles the
	// delay of the next, up to maxCountDelay.
	maxCountDelay = 80 * time.Second
	// A removal costs a flush. So while deletions go on, it waits until it frees one part in
	// freedShareDivisor of all files.
	freedShareDivisor = 4
	// While there is room, a file is copied only after settleTime in which it has lost less than one
	// part in declineDivisor of its live bytes. Otherwise most of the copy would soon be deleted.
	settleTime, declineDivisor = 35 * time.Second, 16
	// While there is room, one flush serves the removal of the files of up to maxArchivesPerFlush archives.
	maxArchivesPerFlush = 16
	// maxMovedBlobs bounds the memory of one collection.
	maxMovedBlobs = 1 << 18
	// smallFileDivisor defines the archives that a purge merges.
	smallFileDivisor = 8
)

var collectedByteCount = counter.New("collected_bytes", "Bytes of live blobs that were copied to free their files.")

// fileUsage describes a file that the log no longer needs.
type fileUsage struct {
	id              segment.FileID
	size, liveBytes int64
	blobCount       int
}

// collector is the state of the goroutine that removes deleted data.
type collector struct {
	*Disk
	// purgeAt is the time of the next purge, by options.Clock.
	purgeAt time.Time
	// purgeBefore is 0 unless a purge waits for the log to start at that segment.
	purgeBefore uint64
	// blobCount is that of the last collection.
	blobCount int
	// The blobs are counted again no sooner than countDelay after countedAt.
	countedAt  time.Time
	countDelay time.Duration
	// postponedBytes is what the last round could have freed, and did not.
	postponedBytes int64
	// declines has the latest decline of each file of the last count.
	declines map[segment.FileID]decline
}

// decline is the first count of a file, or one at which it had lost one part in declineDivisor since the previous decline.
type decline struct {
	countedAt time.Time
	liveBytes int64
}

// recordDeclines reports whether a file of the previous count has declined.
func (c *collector) recordDeclines(files []fileUsage) (hasDeclined bool) {
	previous := c.declines
	c.declines = make(map[segment.FileID]decline, len(files))
	for _, file := range files {
		last, found := previous[file.id]
		if !found || file.liveBytes < last.liveBytes-last.liveBytes/declineDivisor {
			last, hasDeclined = decline{c.countedAt, file.liveBytes}, hasDeclined || found
		}
		c.declines[file.id] = last
	}
	return hasDeclined
}

// isSettling reports whether a copy of file should wait for further deletions.
func (c *collector) isSettling(file fileUsage) bool {
	return file.liveBytes > 0 && c.countedAt.Sub(c.declines[file.id].countedAt) < settleTime
}

// runCollector sleeps while nothing is written and no purge is due.
func (d *Disk) runCollector() {
	c := &collector{Disk: d}
	for d.written.notify(); d.options.Clock.WaitUntil(d.intactRows, c.purgeAt, d.written) == nil; {
		if err := c.runRound(); err != nil && d.intactRows.Err() == nil && d.getFailure() == nil {
			d.logger.Error("cannot remove deleted data", "error", err)
			d.written.notify()
		}
		interval := collectInterval + time.Duration(c.blobCount)*collectIntervalPerBlob
		_ = d.options.Clock.Sleep(d.intactRows, time.Duration(float64(interval)*d.options.Clock.Scale())) // The loop sees the end.
	}
}

func (c *collector) runRound() (err error) {
	if err := c.checkCurrentSegment(); err != nil {
		return err
	}
	if err := c.moveLegacyBlobs(); err != nil {
		return err
	}
	if err := c.startPurge(); err != nil {
		return err
	}
	if start, _ := c.GetLogStart(); c.purgeBefore != 0 && start.Segment >= c.purgeBefore {
		return c.finishPurge()
	}
	return c.collectSparseFiles()
}

// collectSparseFiles removes the files whose copies are worth the space that they free.
func (c *collector) collectSparseFiles() (err error) {
	availableBytes := c.measureAvailableBytes()
	if time.Since(c.countedAt) < c.countDelay && availableBytes >= 4*ReservedBytes {
		c.written.notify()
		return nil
	}
	storeBytes := int64(c.GetStats().DiskBytes)
	c.countedAt = time.Now()
	var files []fileUsage
	if files, c.blobCount, err = c.measureFiles(); err != nil {
		return err
	}
	if c.recordDeclines(files) {
		c.countDelay = 0 // Deletions have begun.
	}
	maxLivePercent, freedBytes := int64(defaultLivePercent), int64(0)
	if availableBytes < 4*ReservedBytes {
		maxLivePercent = scarceLivePercent
	}
	files = slices.DeleteFunc(files, func(file fileUsage) bool { return file.liveBytes*100 > file.size*maxLivePercent })
	if len(files) == 0 {
		c.countDelay, c.postponedBytes = min(max(2*c.countDelay, collectInterval), maxCountDelay), 0
		return nil
	}
	c.countDelay = 0
	hasRoom := availableBytes >= max(4*ReservedBytes, storeBytes)
	if hasRoom && slices.ContainsFunc(files, c.isSettling) {
		files = slices.DeleteFunc(files, c.isSettling)
		c.written.notify()
	}
	for _, file := range files {
		freedBytes += file.size - file.liveBytes
	}
	if hasRoom && freedBytes > c.postponedBytes+c.postponedBytes/16 && freedBytes < storeBytes/freedShareDivisor {
		c.postponedBytes = freedBytes
		c.written.notify()
		return nil
	}
	c.postponedBytes = 0
	return c.replaceFiles(files)
}

// checkCurrentSegment stops the writes to a file that was removed or truncated, which
// would succeed and be lost.
func (d *Disk) checkCurrentSegment() error {
	end := d.log.GetEnd()
	size, err := d.files.GetSize(segment.IdentifySegment(end.Segment))
	if !errors.Is(err, ErrCorrupt) && (err != nil || size >= end.Offset) {
		return err
	}
	d.logger.Warn("the current segment is missing or truncated; continuing in a new one")
	d.damage.rescan.notify()
	return d.releaseLog()
}

// startPurge ends the current segment if a purge is due.
func (c *collector) startPurge() error {
	if c.purgeBefore != 0 {
		return nil
	}
	value, found, err := c.getRows().Get(purgeKey)
	if err != nil {
		return err
	}
	now, lastPurgeAt := c.options.Clock.Now(), NewDecoder(value, 1).ReadTime()
	if !found {
		return c.recordPurge()
	}
	// A time in the future comes from a wrong clock.
	if c.purgeAt = lastPurgeAt.Add(purgeInterval); now.Before(c.purgeAt) && now.After(lastPurgeAt.Add(-purgeInterval)) {
		return nil
	}
	if err := c.releaseLog(); err != nil {
		return err
	}
	c.purgeAt, c.purgeBefore = time.Time{}, c.GetReleaseRequest()
	return nil
}

// releaseLog starts a new segment, and has the log start there.
func (d *Disk) releaseLog() error {
	err := d.write(func() error {
		err := d.log.Rotate()
		d.releaseBefore.Store(d.log.GetEnd().Segment)
		return err
	})
	if err != nil {
		return err
	}
	return d.flush()
}

// finishPurge rewrites every file that holds deleted data.
func (c *collector) finishPurge() (err error) {
	c.blobCount, err = c.collectFiles(func(file fileUsage) bool {
		return file.liveBytes < file.size || file.size < c.options.SegmentBytes/smallFileDivisor
	})
	if err != nil {
		return err
	}
	if err := c.compactRows(); err != nil {
		return err
	}
	c.purgeBefore = 0
	return c.recordPurge()
}

// compactRows removes deleted and overwritten rows from Pebble's files.
func (d *Disk) compactRows() error {
	// A table that overlaps no other would only be moved, with what a snapshot once
	// kept in it. So the first key of each is written again.
	tables, err := d.listTables()
	if err != nil {
		return err
	}
	var tableBytes int64
	for _, table := range tables {
		tableBytes += int64(table.Size)
	}
	if stepBytes := min(tableBytes, 2*compactionStepBytes); stepBytes > d.measureCopySpace() {
		return fmt.Errorf("%w: compacting the rows needs %d bytes", ErrDiskFull, stepBytes)
	}
	err = d.write(func() (err error) {
		batch := d.db.NewBatch()
		for _, table := range tables {
			key := table.Smallest.UserKey
			if value, found, readErr := d.getRows().Get(key); found {
				err = errors.Join(err, batch.Set(key, value, nil))
			} else if readErr == nil {
				err = errors.Join(err, batch.Delete(key, nil))
			}
		}
		return errors.Join(err, d.commitBatch(batch))
	})
	if err = cmp.Or(err, d.flush()); err != nil {
		return err
	}
	return d.compactRange([]byte{0}, []byte{0xff})
}

func (c *collector) recordPurge() error {
	now := c.options.Clock.Now()
	c.purgeAt = now.Add(purgeInterval)
	return c.write(func() error {
		batch := c.db.NewBatch()
		return errors.Join(batch.Set(purgeKey, NewEncoder(1).PutTime(now).Bytes(), nil), c.commitBatch(batch))
	})
}

// collectFiles is replaceFiles for the files that isSelected accepts. It returns the number of all blobs.
func (d *Disk) collectFiles(isSelected func(fileUsage) bool) (blobCount int, err error) {
	files, blobCount, err := d.measureFiles()
	if err != nil {
		return 0, err
	}
	return blobCount, d.replaceFiles(slices.DeleteFunc(files, func(file fileUsage) bool { return !isSelected(file) }))
}

// replaceFiles removes files, after it has copied their live blobs to archives.
func (d *Disk) replaceFiles(files []fileUsage) (err error) {
	// The emptiest come first, and make room for the copies of the others.
	slices.SortStableFunc(files, func(a, b fileUsage) int { return cmp.Compare(a.liveBytes, b.liveBytes) })
	for len(files) > 0 && err == nil {
		var group []fileUsage
		group, files = splitFiles(files, maxMovedBlobs, func(file fileUsage) int64 { return int64(file.blobCount) })
		err = d.evacuateFiles(group)
	}
	return err
}

// splitFiles returns the first files, at least one, that measure up to limit.
func splitFiles(files []fileUsage, limit int64, measure func(fileUsage) int64) (first, remaining []fileUsage) {
	count := 1
	for total := measure(files[0]); count < len(files) && total+measure(files[count]) <= limit; count++ {
		total += measure(files[count])
	}
	return files[:count], files[count:]
}

// measureFiles returns the files to which no blob can be added.
func (d *Disk) measureFiles() (files []fileUsage, blobCount int, err error) {
	d.fileMutex.lock()
	start, _ := d.GetLogStart()
	sizes, err := d.listFileSizes()
	d.fileMutex.unlock()
	usage := map[segment.FileID]*fileUsage{}
	for id, size := range sizes {
		if id.IsArchive() || id.GetNumber() < start.Segment {
			usage[id] = &fileUsage{id: id, size: size}
		}
	}
	if err != nil || len(usage) == 0 {
		return nil, 0, err
	}
	err = d.scanLocations(func(page []locatedBlob) error {
		for _, blob := range page {
			if file := usage[blob.File]; file != nil {
				file.liveBytes, file.blobCount = file.liveBytes+segment.GetStoredSize(blob.Size), file.blobCount+1
			}
		}
		blobCount += len(page)
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	for _, id := range slices.Sorted(maps.Keys(usage)) {
		files = append(files, *usage[id])
	}
	return files, blobCount, nil
}

func (d *Disk) evacuateFiles(files []fileUsage) (err error) {
	blobsByFile := map[segment.FileID][]locatedBlob{}
	for _, file := range files {
		if file.liveBytes > 0 {
			blobsByFile[file.id] = nil
		}
	}
	if len(blobsByFile) > 0 {
		err := d.scanLocations(func(page []locatedBlob) error {
			for _, blob := range page {
				if blobs, isSelected := blobsByFile[blob.File]; isSelected {
					blobsByFile[blob.File] = append(blobs, blob)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	var emptied []segment.FileID
	defer func() { err = errors.Join(err, d.removeFiles(emptied)) }()
	for groupCount := 0; len(files) > 0; groupCount++ {
		if groupCount%maxArchivesPerFlush == 0 || d.measureAvailableBytes() < 4*ReservedBytes {
			removed := emptied
			emptied = nil
			if err := d.removeFiles(removed); err != nil {
				return err
			}
		}
		// A copy that filled the disk would stop the deletions that make the next one smaller.
		copySpace := d.measureCopySpace()
		if files[0].liveBytes > copySpace {
			return fmt.Errorf("%w: a file has %d live bytes, and there is room to copy %d", ErrDiskFull, files[0].liveBytes, copySpace)
		}
		limit := min(d.options.SegmentBytes, copySpace)
		if files[0].liveBytes == 0 {
			limit = 0
		}
		var group []fileUsage
		group, files = splitFiles(files, limit, func(file fileUsage) int64 { return file.liveBytes })
		var blobs []locatedBlob
		for _, file := range group {
			blobs = append(blobs, blobsByFile[file.id]...)
		}
		pinned, err := d.copyBlobs(blobs)
		if err != nil {
			return err
		}
		for _, file := range group {
			if !pinned[file.id] {
				emptied = append(emptied, file.id)
			}
		}
	}
	return nil
}

// copyBlobs moves blobs to a new archive, with their checksums as they are. It
// returns the files that keep one, because its bytes are missing.
func (d *Disk) copyBlobs(blobs []locatedBlob) (pinned map[segment.FileID]bool, err error) {
	var archive *segment.Archive
	var moved []locatedBlob
	var destinations []segment.Location
	var blocks []byte
	pinned = map[segment.FileID]bool{}
	for _, blob := range blobs {
		size := int(segment.GetStoredSize(blob.Size))
		blocks = slices.Grow(blocks[:0], size)[:size]
		if err = cmp.Or(d.ctx.Err(), d.readStoredBlocks(blob, blocks)); errors.Is(err, ErrCorrupt) {
			pinned[blob.File], err = true, nil
			continue
		}
		if err == nil && archive == nil {
			archive, err = d.files.CreateArchive()
		}
		if err != nil {
			break
		}
		moved, destinations = append(moved, blob), append(destinations, archive.Add(blocks, blob.Size))
		collectedByteCount.Add(size)
	}
	if archive != nil {
		err = errors.Join(err, archive.Close())
	}
	if err != nil {
		return nil, err
	}
	return pinned, d.moveBlobs(moved, destinations, false)
}

// readStoredBlocks fills blocks with the stored form of blob. In a checkpoint, the unreadable
// blocks that the operator has given up become zeros, which fail their checksums.
func (d *Disk) readStoredBlocks(blob locatedBlob, blocks []byte) error {
	readErr := d.files.ReadAt(blob.File, blocks, blob.Offset)
	if !errors.Is(readErr, ErrUnreadable) || !d.salvagesAbandonedBlobs {
		return readErr
	}
	abandonedIndexes, isAbandoned, err := d.readAbandonedBlocks(blob.id)
	if err != nil || !isAbandoned {
		return errors.Join(readErr, err)
	}
	return d.files.SalvageBlocks(blob.Location, blocks, abandonedIndexes)
}

// removeFiles first flushes, so that a start needs none of them.
func (d *Disk) removeFiles(ids []segment.FileID) error {
	if len(ids) == 0 {
		return nil
	}
	if err := d.flush(); err != nil {
		return err
	}
	d.fileMutex.lock()
	defer d.fileMutex.unlock()
	return d.files.Remove(ids...)
}

// moveLegacyBlobs moves the blobs of store format 2 from Pebble to archives, once
// the release that wrote them can no longer open the store.
func (d *Disk) moveLegacyBlobs() error {
	if !d.hasLegacyBlobs.Load() || d.HasPreviousFormat() {
		return nil
	}
	table := NewKey(tableBlobs)
	for lower := table; d.CheckSpace() == nil; {
		lastKey, err := d.moveLegacyPage(lower)
		if err != nil {
			return err
		}
		if lastKey == nil {
			d.hasLegacyBlobs.Store(false)
			return nil
		}
		if err := cmp.Or(d.flush(), d.compactRange(table, lastKey.End())); err != nil {
			return err
		}
		lower = lastKey.End()
	}
	return nil
}

// moveLegacyPage fills one archive, and returns the last key that it moved, or nil.
func (d *Disk) moveLegacyPage(lower Key) (lastKey Key, err error) {
	var archive *segment.Archive
	var moved []locatedBlob
	var blocks []byte
	err = d.getRows().Scan(lower, NewKey(tableBlobs).End(), func(key, value []byte) (more bool, err error) {
		if archive == nil {
			if archive, err = d.files.CreateArchive(); err != nil {
				return false, err
			}
		}
		id := parseBlobKey(key)
		lastKey, blocks = bytes.Clone(key), segment.AppendBlocks(blocks[:0], uint64(id), value)
		location := archive.Add(blocks, int64(len(value)))
		moved = append(moved, locatedBlob{id, location})
		return location.Offset+location.Size < d.options.SegmentBytes && len(moved) < maxMovedBlobs, d.ctx.Err()
	})
	if archive != nil {
		err = errors.Join(err, archive.Close())
	}
	if err != nil {
		return nil, err
	}
	crashpoint.Reach("relay.store.after-legacy-archive")
	return lastKey, d.replaceRows(len(moved), func(index int) (key, value []byte) {
		return buildLegacyBlobKey(moved[index].id), nil
	}, func(batch *pebble.Batch, index int) error {
		blob := moved[index]
		return errors.Join(batch.Delete(buildLegacyBlobKey(blob.id), nil), batch.Set(buildLocationKey(blob.id), encodeLocation(blob.Location), nil))
	})
}
