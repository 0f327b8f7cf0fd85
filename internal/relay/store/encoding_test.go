package store

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestEncodingsMatchVectors(t *testing.T) {
	instant := time.UnixMicro(300)
	for expected, actual := range map[string][]byte{
		"f0" + "07" + "00000102" + "000000000000012c" + "026162": NewKey(tableTest).AppendByte(7).AppendUint32(258).AppendTime(instant).AppendString("ab"),
		"01" + "ac02" + "03" + "01" + "ac02" + "00" + "026162":   NewEncoder(1).PutUint(300).PutInt(-2).PutBool(true).PutTime(instant).PutTime(time.Time{}).PutString("ab").Bytes(),
		"f1": NewKey(tableTest).AppendByte(0xff).End(),
	} {
		if hex.EncodeToString(actual) != expected {
			t.Errorf("encoding is %x, expected %s", actual, expected)
		}
	}
}

func TestRowRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		unsigned, signed, text := rapid.Uint64().Draw(t, "unsigned"), rapid.Int64().Draw(t, "signed"), rapid.String().Draw(t, "text")
		instant := time.UnixMicro(rapid.Int64Range(1, 1<<55).Draw(t, "instant"))
		value := NewEncoder(3).PutUint(unsigned).PutInt(signed).PutString(text).PutTime(instant).PutTime(time.Time{}).Bytes()
		row := NewDecoder(value, 3)
		if row.ReadUint() != unsigned || row.ReadInt() != signed || row.ReadString() != text ||
			!row.ReadTime().Equal(instant) || !row.ReadTime().IsZero() || row.Finish() != nil {
			t.Fatalf("row %x does not round-trip", value)
		}
		if NewDecoder(value, 3).Finish() == nil || NewDecoder(value[:1], 4).Finish() == nil {
			t.Fatal("trailing bytes or a wrong version were accepted")
		}
	})
}

func TestKeyPrefixCoversExactlyItsFields(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fields := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 3)
		first, second := fields.Draw(t, "first"), fields.Draw(t, "second")
		number, otherNumber := rapid.Uint64().Draw(t, "number"), rapid.Uint64().Draw(t, "otherNumber")
		prefix, otherPrefix := NewKey(tableTest).AppendBytes(first), NewKey(tableTest).AppendBytes(second)
		key, sibling := otherPrefix.AppendUint64(number), otherPrefix.AppendUint64(otherNumber)
		isCovered := bytes.Compare(prefix, key) <= 0 && bytes.Compare(key, prefix.End()) < 0
		if isCovered != bytes.Equal(first, second) || bytes.Compare(key, sibling) != cmp.Compare(number, otherNumber) {
			t.Fatalf("wrong order of prefix %x, key %x and sibling %x", prefix, key, sibling)
		}
		decoder := NewKeyDecoder(key)
		if !bytes.Equal(decoder.ReadBytes(), second) || decoder.ReadUint64() != number || decoder.Err() != nil {
			t.Fatalf("key %x does not round-trip", key)
		}
	})
}

func FuzzDecoder(f *testing.F) {
	f.Add(NewEncoder(1).PutUint(2).PutString("a").PutString("bc").PutInt(-5).Bytes())
	f.Add([]byte{1, 0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, value []byte) {
		row, encoder := NewDecoder(value, 1), NewEncoder(1)
		count := row.ReadCount()
		encoder.PutUint(uint64(count))
		for range count {
			encoder.PutBytes(row.ReadBytes())
		}
		encoder.PutInt(row.ReadInt())
		if count > len(value) || row.Finish() == nil && len(encoder.Bytes()) > len(value) {
			t.Fatalf("row %x decoded to more data than it holds", value)
		}
		key := NewKeyDecoder(value)
		text := key.ReadString()
		if key.ReadUint64(); key.Err() == nil && len(text)+10 > len(value) {
			t.Fatalf("key %x decoded to more data than it holds", value)
		}
	})
}
