package api

import (
	"reflect"
	"strings"
	"testing"
)

const testChunks = "\x00\x01\x02\x01\x08A@b.test\x03key"

func TestBinaryChunksAreDecoded(t *testing.T) {
	var amendment Amendment
	err := DecodeBody([]byte(`{"recipients":{}}`+testChunks), &amendment)
	expected := []Chunk{{SEIPDVersion: 2, Recipients: []Recipient{{"a@b.test", []byte("key")}}}}
	if err != nil || !reflect.DeepEqual(amendment.Recipients.Chunks, expected) {
		t.Fatalf("recipients are %v with error %v, expected the chunks %v", amendment.Recipients, err, expected)
	}
	for body, expected := range map[string]string{
		`{}` + testChunks:                                  "without recipients",
		`{"recipients":{}}` + testChunks[:15]:              "truncated",
		`{"recipients":{}}` + "\x00\x02":                   "version 1",
		`{"recipients":{}}` + "\x00\x01\x02\xff\x7f":       "16383 entries",
		`{"recipients":{}}` + "\x00\x01\x02\x01\x01a\x01k": "no @",
	} {
		if err := DecodeBody([]byte(body), &Amendment{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("body %q returned %v, expected an error with %q", body, err, expected)
		}
	}
}

func FuzzDecodeBody(f *testing.F) {
	seed, _, err := encodeBody(newValidAnnouncement())
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, again Announcement
		if DecodeBody(data, &decoded) != nil || decoded.Validate() != nil {
			return
		}
		encoded, _, err := encodeBody(decoded)
		if err == nil {
			err = DecodeBody(encoded, &again)
		}
		if chunks := decoded.Recipients.Chunks; err != nil || len(chunks) > 0 && !reflect.DeepEqual(again.Recipients.Chunks, chunks) {
			t.Fatalf("chunks are %v with error %v after a round trip, expected %v", again.Recipients.Chunks, err, chunks)
		}
	})
}
