package mailbatch

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/format/keyupdate"
)

var (
	arrivedAt    = time.Unix(1_800_000_000, 0).UTC()
	sliceEntry   = Entry{UID: 1, ArrivedAt: arrivedAt, From: "k@r", MessageID: "id", KeyPacket: []byte("K"), Data: []byte("PP")}
	wholeEntry   = Entry{UID: 2, ArrivedAt: arrivedAt, KeyPacket: []byte{}, Data: []byte("mail")}
	omittedEntry = Entry{UID: 3, ArrivedAt: arrivedAt, OmittedBytes: 300_000, KeyPacket: []byte{}, Data: []byte{}}
)

func TestEncodingMatchesItsVector(t *testing.T) {
	expected := strings.ReplaceAll("00000001 000000006b49d200 00000000 0000036b4072 0000026964 0000014b 0000025050"+
		"00000002 000000006b49d200 00000000 000000 000000 000000 0000046d61696c"+
		"00000003 000000006b49d200 000493e0 000000 000000 000000 000000", " ", "")
	batch := omittedEntry.AppendTo(wholeEntry.AppendTo(sliceEntry.AppendTo(nil)))
	if actual := hex.EncodeToString(batch); actual != expected {
		t.Fatalf("the batch is %s, expected %s", actual, expected)
	}
	entries, err := Parse(batch)
	if err != nil || !reflect.DeepEqual(entries, []Entry{sliceEntry, wholeEntry, omittedEntry}) {
		t.Fatalf("Parse = %+v, %v; expected the three entries", entries, err)
	}
	for index, expected := range [][]byte{keyupdate.Assemble("k@r", "id", arrivedAt, [][]byte{[]byte("K")}, []byte("PP")), []byte("mail"), nil} {
		if actual := entries[index].Assemble(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("entry %d assembles to %q, expected %q", index, actual, expected)
		}
	}
}

func TestParseRefusesTruncatedAndOversizedBatches(t *testing.T) {
	encoded, oversized := sliceEntry.AppendTo(nil), Entry{Data: make([]byte, MaxMessageBytes+1)}
	batches := [][]byte{bytes.Repeat(encoded, MaxEntries+1), oversized.AppendTo(nil)}
	for length := 1; length < len(encoded); length++ {
		batches = append(batches, encoded[:length])
	}
	for _, batch := range batches {
		if entries, err := Parse(batch); err == nil {
			t.Errorf("Parse accepted %d bytes as %d entries, expected an error", len(batch), len(entries))
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(omittedEntry.AppendTo(wholeEntry.AppendTo(sliceEntry.AppendTo(nil))))
	f.Fuzz(func(t *testing.T, batch []byte) {
		entries, err := Parse(batch)
		var encoded []byte
		for _, entry := range entries {
			entry.Assemble()
			encoded = entry.AppendTo(encoded)
		}
		if err == nil && !bytes.Equal(encoded, batch) {
			t.Errorf("the entries encode to %x, expected %x", encoded, batch)
		}
	})
}
