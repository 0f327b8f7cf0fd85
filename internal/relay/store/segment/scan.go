package segment

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// scanWindowBytes is the unit in which a scan reads small records.
const scanWindowBytes = 256 << 10

// sectorBytes is the smallest unit that a device writes.
const sectorBytes = 512

// Scan calls visit for each record from start to end, which must both be record
// boundaries. The record's data is valid only during the call. Scan returns the
// position after the last record that it visited, and ErrCorrupt if a record or
// a segment is damaged or missing.
func (f *Files) Scan(start, end Position, visit func(Record) error) (reached Position, err error) {
	if start.Segment == 0 {
		start.Segment = 1
	}
	for reached = start; reached.IsBefore(end); reached = (Position{Segment: reached.Segment + 1}) {
		if reached.Segment == end.Segment {
			return f.scanSegment(reached, end.Offset, visit)
		}
		length, lengthErr := f.readPreviousLength(reached.Segment + 1)
		if errors.Is(lengthErr, ErrCorrupt) {
			// What this segment holds is still good.
			length, _ = f.GetSize(IdentifySegment(reached.Segment))
		}
		if reached, err = f.scanSegment(reached, length, visit); err != nil || lengthErr != nil {
			return reached, errors.Join(lengthErr, err)
		}
	}
	return reached, nil
}

// readPreviousLength returns the length of the segment before number.
func (f *Files) readPreviousLength(number uint64) (int64, error) {
	fields, err := readHeader(f.bindSegment(number), Position{Segment: number})
	if err == nil && (fields.kind != kindStart || fields.term != formatVersion) {
		err = fmt.Errorf("%w: %s has format version %d, and this program supports version %d", errors.ErrUnsupported, IdentifySegment(number), fields.term, formatVersion)
	}
	return int64(fields.index), err
}

func (f *Files) scanSegment(position Position, length int64, visit func(Record) error) (Position, error) {
	read := f.bindWindow(position.Segment, length)
	var buffer []byte
	for position.Offset < length {
		record, err := readRecord(read, position, buffer)
		if err == nil && record.Kind != kindStart {
			err = visit(record)
		}
		if err != nil {
			return position, err
		}
		position, buffer = record.GetEnd(), record.Data
	}
	return position, nil
}

// bindWindow is bindSegment with read-ahead up to length.
func (f *Files) bindWindow(number uint64, length int64) readFunc {
	read := f.bindSegment(number)
	var window []byte
	var windowOffset int64
	return func(buffer []byte, offset int64) error {
		if offset < windowOffset || offset+int64(len(buffer)) > windowOffset+int64(len(window)) {
			size := int(min(scanWindowBytes, length-offset))
			if size <= len(buffer) {
				return read(buffer, offset)
			}
			if cap(window) < size {
				window = make([]byte, size)
			}
			if window, windowOffset = window[:size], offset; read(window, offset) != nil {
				window = window[:0] // The damage may lie past buffer.
				return read(buffer, offset)
			}
		}
		copy(buffer, window[offset-windowOffset:])
		return nil
	}
}

// Recover is Scan from start to the end of the log, after a stop or a crash. A
// write that the crash tore is no damage, and is left out. start must have been
// durable.
func (f *Files) Recover(start Position, visit func(Record) error) (end Position, err error) {
	durable, err := f.readHead()
	if err != nil {
		return start, err
	}
	if durable.IsBefore(start) {
		durable = start
	}
	if end, err = f.findEnd(durable); end == (Position{}) || err != nil && !errors.Is(err, ErrCorrupt) {
		return start, err
	}
	reached, scanErr := f.Scan(start, end, visit)
	return reached, errors.Join(scanErr, err)
}

func (f *Files) findLastSegment() (number uint64, err error) {
	ids, err := f.List()
	for _, id := range ids {
		if !id.IsArchive() {
			number = id.GetNumber()
		}
	}
	return number, err
}

// findEnd returns the end of the last complete record at or after durable, and
// makes the log durable up to it.
func (f *Files) findEnd(durable Position) (end Position, err error) {
	last, err := f.findLastSegment()
	if err != nil || last == 0 || last < durable.Segment {
		return durable, err
	}
	if end = durable; last > durable.Segment {
		end = Position{Segment: last}
	}
	if _, err := f.readPreviousLength(last); errors.Is(err, errors.ErrUnsupported) {
		return end, err
	}
	size, err := f.GetSize(IdentifySegment(last))
	if err != nil {
		return end, err
	}
	start := end
	end, err = f.scanSegment(start, size, func(record Record) error {
		if record.IsPayloadDamaged && !f.wasWrittenWhole(record.Start, size) {
			return ErrCorrupt
		}
		return nil
	})
	switch {
	case errors.Is(err, ErrCorrupt) && f.wasWrittenWhole(end, size), err != nil && !errors.Is(err, ErrCorrupt):
		return end, err
	case end.Offset == 0 && size <= headerBytes:
		// The crash came while the segment was being created.
		if err := f.Remove(IdentifySegment(last)); err != nil {
			return end, err
		}
		return f.findEnd(durable)
	case end.Offset == 0:
		return end, err
	}
	return end, f.rewriteRange(start, end.Offset)
}

// wasWrittenWhole reports whether the record at position, which fails a checksum, cannot be
// part of an interrupted write. Such a write is the last one, and leaves a short file or sectors of zeros.
func (f *Files) wasWrittenWhole(position Position, fileSize int64) bool {
	read, end := f.bindWindow(position.Segment, fileSize), position.Offset+headerBytes
	if fields, err := readHeader(read, position); err == nil {
		end += int64(fields.dataBytes)
	}
	return end <= fileSize && (!hasUnwrittenSector(read, position.Offset, end, fileSize) || hasLaterWrite(read, Position{position.Segment, end}, fileSize))
}

// hasUnwrittenSector reports whether a sector that overlaps [start, end) is unreadable, or has only zeros from start on.
func hasUnwrittenSector(read readFunc, start, end, fileSize int64) bool {
	var sector, zeros [sectorBytes]byte
	for start < end {
		length := min(sectorBytes-start%sectorBytes, fileSize-start)
		if read(sector[:length], start) != nil || bytes.Equal(sector[:length], zeros[:length]) {
			return true
		}
		start += length
	}
	return false
}

// hasLaterWrite reports whether a write starts at or after position, so that all earlier
// records were durable. After a damaged header, it searches for the next one.
func hasLaterWrite(read readFunc, position Position, fileSize int64) bool {
	encoded := make([]byte, headerBytes)
	for position.Offset+headerBytes <= fileSize && read(encoded, position.Offset) == nil {
		if fields, isValid := decodeHeader(encoded, position); !isValid {
			position.Offset++
		} else if fields.isFirstOfWrite {
			return true
		} else {
			position.Offset += headerBytes + int64(fields.dataBytes)
		}
	}
	return false
}

// rewriteRange makes records durable that a crashed process has written. An fsync
// alone would not do: after a failed one, Linux keeps the pages and marks them clean.
func (f *Files) rewriteRange(start Position, endOffset int64) error {
	if start.Offset >= endOffset {
		return nil
	}
	file, err := f.fs.OpenReadWrite(f.buildPath(IdentifySegment(start.Segment)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	buffer := make([]byte, min(scanWindowBytes, endOffset-start.Offset))
	for offset := start.Offset; offset < endOffset && err == nil; offset += int64(len(buffer)) {
		buffer = buffer[:min(int64(len(buffer)), endOffset-offset)]
		if err = f.ReadAt(IdentifySegment(start.Segment), buffer, offset); err == nil {
			_, err = file.WriteAt(buffer, offset)
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}
