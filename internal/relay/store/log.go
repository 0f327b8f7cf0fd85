package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/store/segment"
)

// maxUnflushedSegments of the greatest size bound the log that a start replays.
const maxUnflushedSegments = 4

// LogStart is where the part of the log begins that Raft still needs.
type LogStart struct {
	segment.Position
	// Term and Index name the entry before that position.
	Term, Index uint64
}

// cursor ties the rows to the log. Each batch writes it, so that it matches
// whatever Pebble has flushed.
type cursor struct {
	// replayStart follows the last record that the rows reflect.
	replayStart segment.Position
	// logStart is never after replayStart.
	logStart LogStart
}

const cursorVersion = 1

func (c cursor) encode() []byte {
	return NewEncoder(cursorVersion).PutUint(c.replayStart.Segment).PutInt(c.replayStart.Offset).
		PutUint(c.logStart.Segment).PutInt(c.logStart.Offset).PutUint(c.logStart.Term).PutUint(c.logStart.Index).Bytes()
}

func readCursor(reader rowReader) (c cursor, err error) {
	value, found, err := reader.Get(cursorKey)
	if err != nil || !found {
		return cursor{}, err
	}
	row := NewDecoder(value, cursorVersion)
	c.replayStart = segment.Position{Segment: row.ReadUint(), Offset: row.ReadInt()}
	c.logStart = LogStart{segment.Position{Segment: row.ReadUint(), Offset: row.ReadInt()}, row.ReadUint(), row.ReadUint()}
	return c, row.Finish()
}

// recoverLog applies the committed change sets that Pebble had not flushed, and
// starts a new segment. Raft's entries are applied by Raft.
func (d *Disk) recoverLog(mode diskMode) (err error) {
	if d.cursor, err = readCursor(d.getRows()); err != nil {
		return err
	}
	position, _, err := d.getRows().Get(NewKey(tablePosition))
	if err != nil {
		return err
	}
	d.isReplicated, d.flushedPosition, d.flushedAt = mode == modeNode || len(position) > 0, d.cursor.replayStart, time.Now()
	var applyErr error
	end, err := d.files.Recover(d.cursor.replayStart, func(record segment.Record) error {
		if record.Kind == segment.KindChanges {
			applyErr = d.applyRecord(record, nil)
		}
		return applyErr
	})
	// After a failed read, the end of the log may only have looked like a torn write.
	if err = cmp.Or(applyErr, d.files.GetReadFailure(), err); errors.Is(err, ErrUnreadable) {
		return err // This may be the only copy of the rest of the log.
	}
	if errors.Is(err, ErrCorrupt) && applyErr == nil && mode != modeCopy {
		if d.logDamage, err = err, nil; !d.isReplicated {
			err = d.RecordLoss(d.logDamage)
		}
	}
	if err != nil {
		return err
	}
	if d.log, err = d.files.StartLog(end, d.options.SegmentBytes); err != nil || d.logDamage == nil {
		return err
	}
	return d.flush() // On one node, this moves the cursor past the damage.
}

// GetLogDamage returns the damage at which the log ended when it was opened, or nil.
func (d *Disk) GetLogDamage() error { return d.logDamage }

// localLog is the Log of a one-node relay.
type localLog struct{ disk *Disk }

func (l localLog) Commit(changes []byte) error {
	records := []segment.Record{{Kind: segment.KindChanges, Data: changes, PayloadBytes: MeasurePayload(changes)}}
	return l.disk.write(func() error {
		if err := l.disk.log.Append(records); err != nil {
			return err
		}
		// No other node could reveal that this record is missing.
		if err := l.disk.log.SyncHead(); err != nil {
			return err
		}
		crashpoint.Reach("relay.store.after-sync")
		return l.disk.applyRecord(records[0], nil)
	})
}

func (localLog) Confirm(context.Context) error { return nil }

// write calls change under writeMutex. An error from it is the Disk's failure.
func (d *Disk) write(change func() error) error {
	d.writeMutex.lock()
	defer d.writeMutex.unlock()
	if err := d.getFailure(); err != nil {
		return err
	}
	if err := change(); err != nil {
		d.fs.fail(err)
		return err
	}
	return nil
}

// commitBatch writes batch with the cursor, and releases it. The caller holds
// writeMutex.
func (d *Disk) commitBatch(batch *pebble.Batch) error {
	d.rowCache.beginWrite()
	err := visitBatch(batch.Repr(), func(key []byte, written row) error {
		d.rowCache.recordWrite(key, written)
		return nil
	})
	if err == nil {
		err = errors.Join(batch.Set(cursorKey, d.cursor.encode(), nil), batch.Commit(pebble.NoSync))
	}
	if err != nil {
		return fmt.Errorf("write rows: %w", err)
	}
	d.rowCache.endWrite()
	d.lastFlush = nil
	d.invalidateSnapshot()
	return batch.Close()
}

// applyRecord writes the change set in record, and position unless it is nil. The
// caller holds writeMutex.
func (d *Disk) applyRecord(record segment.Record, position []byte) error {
	batch := d.db.NewBatch()
	if record.Kind != segment.KindConfiguration && len(record.Data) > 0 {
		if err := d.addChanges(batch, record); err != nil {
			return fmt.Errorf("apply the change set at %s: %w", record.Start, err)
		}
	}
	if position != nil {
		if err := batch.Set(NewKey(tablePosition), position, nil); err != nil {
			return err
		}
	}
	if d.cursor.replayStart = record.GetEnd(); !d.isReplicated {
		d.cursor.logStart = LogStart{Position: d.cursor.replayStart}
	}
	if err := d.commitBatch(batch); err != nil {
		return err
	}
	d.written.notify()
	if d.unflushedBytes += record.GetEnd().Offset - record.Start.Offset; d.unflushedBytes < maxUnflushedSegments*d.options.SegmentBytes {
		return nil
	}
	return d.startFlush()
}

func (d *Disk) startFlush() (err error) {
	d.flushedPosition, d.flushedAt, d.unflushedBytes = d.cursor.replayStart, time.Now(), 0
	d.lastFlush, err = d.db.AsyncFlush()
	return err
}

// flush makes all rows durable, so that a start replays nothing before this call.
func (d *Disk) flush() error {
	var flushed <-chan struct{}
	err := d.write(func() (err error) {
		if !d.isReplicated && d.log != nil && d.cursor.replayStart != d.log.GetEnd() {
			d.cursor = cursor{d.log.GetEnd(), LogStart{Position: d.log.GetEnd()}}
			err = d.commitBatch(d.db.NewBatch())
		}
		if err == nil && d.lastFlush == nil {
			err = d.startFlush()
		}
		flushed = d.lastFlush
		return err
	})
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-d.Failed():
	}
	return d.getFailure()
}

// RecordLoss durably notes that no other node has what cause destroyed; see [GetLoss].
func (d *Disk) RecordLoss(cause error) error {
	description := fmt.Sprintf("confirmed writes from before %s were lost: %v", d.options.Clock.Now().UTC().Format(time.RFC3339), cause)
	d.logger.Error("the store has lost confirmed writes", "error", cause)
	err := d.write(func() error {
		batch := d.db.NewBatch()
		return errors.Join(batch.Set(lossKey, []byte(description), nil), batch.Set(newLossKey, nil, nil), d.commitBatch(batch))
	})
	if err != nil {
		return err
	}
	return d.flush()
}

// The remaining methods are for the owner of a replicated Disk, which calls them
// from one goroutine, and not after Close.

// SetLogGap durably notes why the log lacks entries that a peer may have. An empty
// description removes the note.
func (d *Disk) SetLogGap(description string) error {
	err := d.write(func() error {
		batch := d.db.NewBatch()
		return errors.Join(batch.Set(logGapKey, []byte(description), nil), d.commitBatch(batch))
	})
	return errors.Join(err, d.flush())
}

// GetLogGap returns the last description given to SetLogGap.
func (d *Disk) GetLogGap() (string, error) {
	description, _, err := d.getRows().Get(logGapKey)
	return string(description), err
}

// GetRow reads one row of the latest state.
func (d *Disk) GetRow(key Key) (value []byte, found bool, err error) { return d.getRows().Get(key) }

// AppendRecords makes records durable with one write and one fsync, and sets their
// Start.
func (d *Disk) AppendRecords(records []segment.Record) error {
	previous := d.log.GetEnd()
	err := d.write(func() error { return d.log.Append(records) })
	// A follower reads no blob. Its next writes reuse these pages, which in a virtual
	// machine costs a tenth of using new ones.
	if d.log.GetEnd().Segment != previous.Segment && d.storeCount.Load() == 0 {
		d.files.EvictPages(segment.IdentifySegment(previous.Segment))
	}
	return err
}

// ReadRecord returns the record at start, which must not be before the log's start.
func (d *Disk) ReadRecord(start segment.Position) (segment.Record, error) {
	return d.files.ReadRecord(start)
}

// ScanLog calls visit for each record from start on. Its data is valid only during
// the call.
func (d *Disk) ScanLog(start segment.Position, visit func(segment.Record) error) error {
	_, err := d.files.Scan(start, d.log.GetEnd(), visit)
	return err
}

// Apply atomically writes the change set in record, which may be empty, and
// position, and makes them visible to View. record must be in the log, after the
// last applied one. Apply does not wait for an fsync, or keep its arguments.
func (d *Disk) Apply(record segment.Record, position []byte) error {
	return d.write(func() error { return d.applyRecord(record, position) })
}

// Flush makes every completed Apply independent of the log.
func (d *Disk) Flush() error { return d.flush() }

// GetPosition returns the position of the last Apply or ResetLog, or nil.
func (d *Disk) GetPosition() ([]byte, error) {
	position, _, err := d.getRows().Get(NewKey(tablePosition))
	return position, err
}

// GetLogStart returns where the log starts, and the place after the last record
// that was applied.
func (d *Disk) GetLogStart() (start LogStart, applied segment.Position) {
	d.writeMutex.lock()
	defer d.writeMutex.unlock()
	return d.cursor.logStart, d.cursor.replayStart
}

// SetLogStart gives up the records before start, all of which must have been
// applied or superseded. A crash may undo it.
func (d *Disk) SetLogStart(start LogStart) error {
	defer d.written.notify()
	return d.write(func() error {
		if d.cursor.logStart = start; d.cursor.replayStart.IsBefore(start.Position) {
			d.cursor.replayStart = start.Position
		}
		return d.commitBatch(d.db.NewBatch())
	})
}

// GetReleaseRequest returns the segment before which the log should be given up
// soon, because it holds deleted mail or is damaged.
func (d *Disk) GetReleaseRequest() uint64 { return d.releaseBefore.Load() }

// ResetLog durably sets the position, and empties the log, which then follows the
// entry with term and index and holds only records. An empty position makes the
// store that of a one-node relay.
func (d *Disk) ResetLog(position []byte, term, index uint64, records ...segment.Record) error {
	err := d.write(func() error {
		end := d.log.GetEnd()
		if len(records) > 0 {
			if err := d.log.Append(records); err != nil {
				return err
			}
		}
		d.cursor, d.isReplicated = cursor{end, LogStart{end, term, index}}, len(position) > 0
		batch := d.db.NewBatch()
		return errors.Join(batch.Set(NewKey(tablePosition), position, nil), d.commitBatch(batch))
	})
	if err != nil {
		return err
	}
	d.written.notify()
	return d.flush()
}
