package segment

import (
	"encoding/binary"
	"fmt"
)

// Position is a place in the log. The zero value is before the first segment.
type Position struct {
	Segment uint64
	Offset  int64
}

// IsBefore reports whether p was written before other.
func (p Position) IsBefore(other Position) bool {
	return p.Segment < other.Segment || p.Segment == other.Segment && p.Offset < other.Offset
}

func (p Position) String() string {
	return fmt.Sprintf("offset %d of %s/%s", p.Offset, directoryName, IdentifySegment(p.Segment))
}

// Kind says what a Record holds.
type Kind byte

// The kinds of records.
const (
	// kindStart is the first record of a segment. Its Term is formatVersion, and
	// its Index the length of the previous segment's records.
	kindStart Kind = 1 + iota
	// KindChanges is a change set of a one-node relay, committed once it is durable.
	KindChanges
	// KindEntry is a Raft entry with a change set or no data.
	KindEntry
	// KindConfiguration is a Raft entry that changes the voters.
	KindConfiguration
	// KindVote is Raft's term, vote and commit index.
	KindVote
)

const formatVersion = 1

// Record is the unit of the log.
type Record struct {
	Kind        Kind
	Term, Index uint64
	Data        []byte
	// PayloadBytes is the length of the blobs at the end of Data. Damage in them
	// leaves the rest of the record usable.
	PayloadBytes int

	// Start is set by the Log.
	Start Position
	// IsPayloadDamaged is set when the record is read.
	IsPayloadDamaged bool
}

// GetEnd returns the position after the record.
func (r Record) GetEnd() Position {
	return Position{r.Start.Segment, r.Start.Offset + headerBytes + int64(len(r.Data))}
}

// header is the start of a stored record, in little-endian order after a checksum
// of itself and its position.
type header struct {
	kind Kind
	// isFirstOfWrite means that all earlier records were durable before this one
	// was written.
	isFirstOfWrite                bool
	dataBytes, payloadBytes       uint32
	rowsChecksum, payloadChecksum uint32
	term, index                   uint64
}

const headerBytes = checksumBytes + 2 + 4*4 + 2*8

func appendRecord(output []byte, record Record, isFirstOfWrite bool) []byte {
	start, rowsBytes := len(output), len(record.Data)-record.PayloadBytes
	output = append(output, 0, 0, 0, 0, byte(record.Kind), 0)
	if isFirstOfWrite {
		output[len(output)-1] = 1
	}
	for _, field := range [...]uint32{
		uint32(len(record.Data)), uint32(record.PayloadBytes),
		computeChecksum(0, 0, record.Data[:rowsBytes]), computeChecksum(0, 0, record.Data[rowsBytes:]),
	} {
		output = binary.LittleEndian.AppendUint32(output, field)
	}
	output = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(output, record.Term), record.Index)
	binary.LittleEndian.PutUint32(output[start:], computeChecksum(record.Start.Segment, uint64(record.Start.Offset), output[start+checksumBytes:]))
	return append(output, record.Data...)
}

// readFunc fills buffer from offset of one segment.
type readFunc func(buffer []byte, offset int64) error

func readHeader(read readFunc, start Position) (header, error) {
	encoded := make([]byte, headerBytes)
	if err := read(encoded, start.Offset); err != nil {
		return header{}, err
	}
	result, isValid := decodeHeader(encoded, start)
	if !isValid {
		return header{}, fmt.Errorf("%w: the record header at %s fails its checksum", ErrCorrupt, start)
	}
	return result, nil
}

func decodeHeader(encoded []byte, start Position) (result header, isValid bool) {
	order := binary.LittleEndian
	result = header{
		Kind(encoded[4]), encoded[5] == 1, order.Uint32(encoded[6:]), order.Uint32(encoded[10:]),
		order.Uint32(encoded[14:]), order.Uint32(encoded[18:]), order.Uint64(encoded[22:]), order.Uint64(encoded[30:]),
	}
	return result, result.payloadBytes <= result.dataBytes && result.dataBytes <= maxDataBytes &&
		order.Uint32(encoded) == computeChecksum(start.Segment, uint64(start.Offset), encoded[checksumBytes:])
}

// maxDataBytes is above the largest entry that the previous release wrote.
const maxDataBytes = 1 << 30

// readRecord reuses buffer for the record's data if it is large enough.
func readRecord(read readFunc, start Position, buffer []byte) (Record, error) {
	fields, err := readHeader(read, start)
	if err != nil {
		return Record{}, err
	}
	if cap(buffer) < int(fields.dataBytes) {
		buffer = make([]byte, fields.dataBytes)
	}
	record := Record{Kind: fields.kind, Term: fields.term, Index: fields.index, Data: buffer[:fields.dataBytes], PayloadBytes: int(fields.payloadBytes), Start: start}
	if len(record.Data) > 0 {
		if err := read(record.Data, start.Offset+headerBytes); err != nil {
			return Record{}, err
		}
	}
	rowsBytes := len(record.Data) - record.PayloadBytes
	if computeChecksum(0, 0, record.Data[:rowsBytes]) != fields.rowsChecksum {
		return Record{}, fmt.Errorf("%w: the record at %s fails its checksum", ErrCorrupt, start)
	}
	record.IsPayloadDamaged = computeChecksum(0, 0, record.Data[rowsBytes:]) != fields.payloadChecksum
	return record, nil
}

// ReadRecord returns the record at start.
func (f *Files) ReadRecord(start Position) (Record, error) {
	return readRecord(f.bindSegment(start.Segment), start, nil)
}

func (f *Files) bindSegment(number uint64) readFunc {
	return func(buffer []byte, offset int64) error { return f.ReadAt(IdentifySegment(number), buffer, offset) }
}
