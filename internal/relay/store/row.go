package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

var errTruncated = errors.New("corrupt row: truncated field")

// Encoder builds a row value: a version byte followed by varint fields.
type Encoder struct{ buffer []byte }

// NewEncoder starts a row of the given version.
func NewEncoder(version byte) *Encoder {
	return &Encoder{append(make([]byte, 0, 64), version)}
}

// Grow makes room for about byteCount more bytes, which spares reallocations.
func (e *Encoder) Grow(byteCount int) *Encoder {
	e.buffer = slices.Grow(e.buffer, byteCount)
	return e
}

// PutUint appends an unsigned number, or the element count of a list.
func (e *Encoder) PutUint(value uint64) *Encoder {
	e.buffer = binary.AppendUvarint(e.buffer, value)
	return e
}

// PutInt appends a signed number.
func (e *Encoder) PutInt(value int64) *Encoder {
	e.buffer = binary.AppendVarint(e.buffer, value)
	return e
}

// PutBool appends a Boolean.
func (e *Encoder) PutBool(value bool) *Encoder {
	if value {
		return e.PutUint(1)
	}
	return e.PutUint(0)
}

// PutTime appends a time with microsecond precision. Times before 1970 are
// stored as the zero time.
func (e *Encoder) PutTime(value time.Time) *Encoder { return e.PutUint(encodeTime(value)) }

// PutString appends a string.
func (e *Encoder) PutString(value string) *Encoder {
	e.PutUint(uint64(len(value)))
	e.buffer = append(e.buffer, value...)
	return e
}

// PutBytes appends a byte slice.
func (e *Encoder) PutBytes(value []byte) *Encoder {
	e.PutUint(uint64(len(value)))
	e.buffer = append(e.buffer, value...)
	return e
}

// Bytes returns the row.
func (e *Encoder) Bytes() []byte { return e.buffer }

// Decoder reads the fields of a row in the order in which they were written.
// After an error its methods return zero values; call Finish at the end.
type Decoder struct {
	remaining []byte
	err       error
}

// NewDecoder starts reading value, which must have the given version.
func NewDecoder(value []byte, version byte) *Decoder {
	d := Decoder{remaining: value} // This function is short enough to be inlined, so d is not allocated.
	d.readVersion(version)
	return &d
}

func (d *Decoder) readVersion(expected byte) {
	if header := d.consumeBytes(1); header != nil && header[0] != expected {
		d.setError(fmt.Errorf("row has version %d, expected %d", header[0], expected))
	}
}

func (d *Decoder) setError(err error) {
	if d.err == nil {
		d.err = err
	}
	d.remaining = nil
}

func (d *Decoder) consumeBytes(length uint64) []byte {
	if length > uint64(len(d.remaining)) {
		d.setError(errTruncated)
		return nil
	}
	field := d.remaining[:length]
	d.remaining = d.remaining[length:]
	return field
}

// ReadUint reads a field written by PutUint.
func (d *Decoder) ReadUint() uint64 {
	value, length := binary.Uvarint(d.remaining)
	if length <= 0 {
		d.setError(errTruncated)
		return 0
	}
	d.remaining = d.remaining[length:]
	return value
}

// ReadCount reads the element count of a list. It rejects a count greater than
// the number of remaining bytes, so the result is safe to allocate.
func (d *Decoder) ReadCount() int {
	count := d.ReadUint()
	if count > uint64(len(d.remaining)) {
		d.setError(errTruncated)
		return 0
	}
	return int(count)
}

// ReadInt reads a field written by PutInt.
func (d *Decoder) ReadInt() int64 {
	zigzag := d.ReadUint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadSharedBytes is ReadBytes without the copy: the result is part of the row.
func (d *Decoder) ReadSharedBytes() []byte { return slices.Clip(d.consumeBytes(d.ReadUint())) }

// ReadFixed64 reads eight big-endian bytes, which suit a random number better than a varint.
func (d *Decoder) ReadFixed64() uint64 {
	if field := d.consumeBytes(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

// ReadRemainingBytes returns the rest of the row, without a copy.
func (d *Decoder) ReadRemainingBytes() []byte { return d.consumeBytes(uint64(len(d.remaining))) }

// ReadBool reads a field written by PutBool.
func (d *Decoder) ReadBool() bool { return d.ReadUint() != 0 }

// ReadTime reads a field written by PutTime, in UTC.
func (d *Decoder) ReadTime() time.Time { return decodeTime(d.ReadUint()) }

// ReadString reads a field written by PutString.
func (d *Decoder) ReadString() string { return string(d.consumeBytes(d.ReadUint())) }

// ReadBytes returns a copy of a field written by PutBytes, or nil if it is empty.
func (d *Decoder) ReadBytes() []byte {
	if field := d.consumeBytes(d.ReadUint()); len(field) > 0 {
		return bytes.Clone(field)
	}
	return nil
}

// Finish returns the first error, or an error if unread bytes remain.
func (d *Decoder) Finish() error {
	if len(d.remaining) > 0 {
		d.setError(fmt.Errorf("corrupt row: %d trailing bytes", len(d.remaining)))
	}
	return d.err
}

func encodeTime(value time.Time) uint64 { return uint64(max(value.UnixMicro(), 0)) }

func decodeTime(microseconds uint64) time.Time {
	if microseconds == 0 {
		return time.Time{}
	}
	return time.UnixMicro(int64(microseconds)).UTC()
}
