package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxRetainedBufferBytes bounds the write buffer that a Log keeps. A group with full batches of updates has 2 to 5 MiB.
const maxRetainedBufferBytes = 8 << 20

// A segment ends at one part in segmentShareDivisor of what its Log has written, and not below
// minSegmentBytes. Data of one age, which is often deleted together, then fills whole files on a
// small relay too.
const minSegmentBytes, segmentShareDivisor = 4 << 20, 8

// Log appends records to the newest segment. Only GetEnd and GetWrittenBytes are safe
// for concurrent use. After an error, the Log must only be closed.
type Log struct {
	files           *Files
	maxSegmentBytes int64
	segment, head   vfs.File
	buffer          []byte
	end             atomic.Pointer[Position]
	writtenBytes    atomic.Int64
}

// StartLog continues the log at end, which Recover has returned, in a new segment.
// No file is ever extended by a second process, so copies can share them.
func (f *Files) StartLog(end Position, maxSegmentBytes int64) (*Log, error) {
	last, err := f.findLastSegment()
	if err != nil {
		return nil, err
	}
	head, err := f.readHead()
	if err != nil {
		return nil, err
	}
	if last = max(last, head.Segment); last > end.Segment {
		end = Position{Segment: last} // The caller has accepted a loss.
	}
	l := &Log{files: f, maxSegmentBytes: maxSegmentBytes}
	if err = l.startSegment(end); err == nil {
		l.head, err = f.openHead(l.GetEnd())
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// GetEnd returns the position after the last durable record.
func (l *Log) GetEnd() Position { return *l.end.Load() }

// GetWrittenBytes returns the length of all records that this Log has made durable.
func (l *Log) GetWrittenBytes() int64 { return l.writtenBytes.Load() }

// Append makes records durable with one write and one fsync, and sets their Start.
func (l *Log) Append(records []Record) error {
	if l.GetEnd().Offset >= min(max(l.GetWrittenBytes()/segmentShareDivisor, minSegmentBytes), l.maxSegmentBytes) {
		if err := l.Rotate(); err != nil {
			return err
		}
	}
	return l.writeRecords(l.GetEnd(), records)
}

// SyncHead makes the end of the log durable, so that Recover reports the loss of any appended
// record also after a power loss. It cannot overlap the fsync of Append: a head that became
// durable before its records would make an interrupted write look like damage.
func (l *Log) SyncHead() error {
	if err := l.head.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", headFileName, err)
	}
	return nil
}

// Rotate ends the current segment.
func (l *Log) Rotate() error {
	if err := l.segment.Close(); err != nil {
		return err
	}
	return l.startSegment(l.GetEnd())
}

func (l *Log) startSegment(previousEnd Position) (err error) {
	start := Position{Segment: previousEnd.Segment + 1}
	if l.segment, err = l.files.createFile(IdentifySegment(start.Segment)); err != nil {
		return fmt.Errorf("create segment: %w", err)
	}
	return l.writeRecords(start, []Record{{Kind: kindStart, Term: formatVersion, Index: uint64(previousEnd.Offset)}})
}

func (l *Log) writeRecords(end Position, records []Record) error {
	buffer := l.buffer[:0]
	for index := range records {
		records[index].Start = end
		buffer, end = appendRecord(buffer, records[index], index == 0), records[index].GetEnd()
	}
	if cap(buffer) <= maxRetainedBufferBytes {
		l.buffer = buffer
	}
	if _, err := l.segment.Write(buffer); err != nil {
		return fmt.Errorf("write segment: %w", err)
	}
	if err := l.segment.SyncData(); err != nil {
		return fmt.Errorf("sync segment: %w", err)
	}
	l.end.Store(&end)
	l.writtenBytes.Add(int64(len(buffer)))
	if l.head != nil {
		// An older head would hide the truncation of later records.
		if _, err := l.head.WriteAt(appendHead(buffer[:0], end), 0); err != nil {
			return fmt.Errorf("write %s: %w", headFileName, err)
		}
	}
	return nil
}

// Close makes the head durable.
func (l *Log) Close() (err error) {
	if l.segment != nil {
		err = l.segment.Close()
	}
	if l.head != nil {
		err = errors.Join(err, l.head.Sync(), l.head.Close())
	}
	return err
}

// The head file holds a position up to which the log is known to be durable. It
// tells a truncated or missing last segment from one that ended there. It is
// overwritten after each fsync, so it is exact unless power was lost before SyncHead.
const (
	headFileName = "HEAD"
	headBytes    = 2*8 + checksumBytes
)

func appendHead(output []byte, end Position) []byte {
	output = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(output, end.Segment), uint64(end.Offset))
	return binary.LittleEndian.AppendUint32(output, computeChecksum(0, 0, output[len(output)-2*8:]))
}

func (f *Files) openHead(end Position) (vfs.File, error) {
	file, err := f.fs.OpenReadWrite(f.fs.PathJoin(f.storeDirectory, headFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteAt(appendHead(nil, end), 0)
	if err = errors.Join(err, file.Sync(), SyncDirectory(f.fs, f.storeDirectory)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// readHead returns the zero Position if the head is missing or damaged.
func (f *Files) readHead() (Position, error) {
	file, err := f.fs.Open(f.fs.PathJoin(f.storeDirectory, headFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return Position{}, nil
	} else if err != nil {
		return Position{}, err
	}
	encoded := make([]byte, headBytes)
	_, _ = file.ReadAt(encoded, 0) // A failure leaves a wrong checksum.
	end := Position{binary.LittleEndian.Uint64(encoded), int64(binary.LittleEndian.Uint64(encoded[8:]))}
	if string(appendHead(nil, end)) != string(encoded) {
		end = Position{}
	}
	return end, file.Close()
}
