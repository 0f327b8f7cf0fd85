package store

import (
	"encoding/binary"
	"slices"
	"time"
)

// Key is a table number followed by fields. Keys of a table sort by their
// fields: numbers and times by value, strings and byte slices by length first.
// No field is a prefix of a different one, so [k, k.End()) holds exactly the
// keys that start with the fields of k.
//
// The Append methods never modify their receiver, so a prefix can be reused.
type Key []byte

// NewKey returns the prefix of all keys in table.
func NewKey(table Table) Key { return Key{byte(table)} }

// cloneWithCapacity copies k into a slice with room for extra more bytes.
func (k Key) cloneWithCapacity(extra int) Key {
	return append(make(Key, 0, len(k)+extra), k...)
}

// AppendByte appends a one-byte field.
func (k Key) AppendByte(value byte) Key { return append(k.cloneWithCapacity(1), value) }

// AppendUint32 appends a four-byte field.
func (k Key) AppendUint32(value uint32) Key {
	return binary.BigEndian.AppendUint32(k.cloneWithCapacity(4), value)
}

// AppendUint64 appends an eight-byte field.
func (k Key) AppendUint64(value uint64) Key {
	return binary.BigEndian.AppendUint64(k.cloneWithCapacity(8), value)
}

// AppendTime appends a time with microsecond precision. Times before 1970 are
// stored as the zero time.
func (k Key) AppendTime(value time.Time) Key { return k.AppendUint64(encodeTime(value)) }

// AppendString appends a variable-length field.
func (k Key) AppendString(value string) Key {
	return append(binary.AppendUvarint(k.cloneWithCapacity(len(value)+2), uint64(len(value))), value...)
}

// AppendBytes appends a variable-length field.
func (k Key) AppendBytes(value []byte) Key { return k.AppendString(string(value)) }

// End returns the least key that is greater than every key with the prefix k.
func (k Key) End() Key {
	for index, value := range slices.Backward(k) {
		if value != 0xff {
			return k[:index].AppendByte(value + 1)
		}
	}
	return nil
}

// KeyDecoder reads the fields of a key in the order in which they were
// appended. After an error its methods return zero values.
type KeyDecoder struct{ fields Decoder }

// NewKeyDecoder returns a decoder positioned after the table number.
func NewKeyDecoder(key []byte) *KeyDecoder {
	decoder := &KeyDecoder{Decoder{remaining: key}}
	decoder.ReadUint8()
	return decoder
}

func (d *KeyDecoder) readFixedWidth(width uint64) (value uint64) {
	for _, digit := range d.fields.consumeBytes(width) {
		value = value<<8 | uint64(digit)
	}
	return value
}

// ReadUint8 reads a field written by AppendByte.
func (d *KeyDecoder) ReadUint8() byte { return byte(d.readFixedWidth(1)) }

// ReadUint32 reads a field written by AppendUint32.
func (d *KeyDecoder) ReadUint32() uint32 { return uint32(d.readFixedWidth(4)) }

// ReadUint64 reads a field written by AppendUint64.
func (d *KeyDecoder) ReadUint64() uint64 { return d.readFixedWidth(8) }

// ReadTime reads a field written by AppendTime.
func (d *KeyDecoder) ReadTime() time.Time { return decodeTime(d.ReadUint64()) }

// ReadString reads a field written by AppendString.
func (d *KeyDecoder) ReadString() string { return d.fields.ReadString() }

// ReadBytes returns a copy of a field written by AppendBytes.
func (d *KeyDecoder) ReadBytes() []byte { return d.fields.ReadBytes() }

// Err returns the first error. Unread fields are no error.
func (d *KeyDecoder) Err() error { return d.fields.err }
