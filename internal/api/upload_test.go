package api

import (
	"reflect"
	"strings"
	"testing"

	"example.org/vostok/internal/format/record"
)

func newTestUpload() Upload {
	return Upload{
		Version: 7, RecordRelays: []string{"a.test", "b.test", "c.test"}, Release: record.Record{Sequence: 7 << 32},
		ProgressSeed: make([]byte, 32), EncryptionKey: make([]byte, 32),
		Groups: []Group{{KeyID: KeyID{1}, SEIPDVersion: 2, Payload: []byte("payload"), Recipients: []TaggedRecipient{
			{Address: "z@a.test", Tag: 1 << 39, KeyPacket: []byte("first")}, {Address: "a@b.test", Tag: 2, Counter: 300, KeyPacket: []byte("second")},
		}}},
	}
}

func TestUploadRoundTripsAndTruncationIsRefused(t *testing.T) {
	expected := newTestUpload()
	encoded, _, err := EncodeBody(expected)
	var decoded Upload
	if err != nil || DecodeBody(encoded, &decoded) != nil || decoded.Validate() != nil || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("the upload decodes to %+v (%v), expected %+v", decoded, err, expected)
	}
	for cutCount := 1; cutCount < len(AppendGroup(nil, expected.Groups[0])); cutCount++ {
		if err := DecodeBody(encoded[:len(encoded)-cutCount], new(Upload)); err == nil {
			t.Errorf("an upload without its last %d bytes is accepted", cutCount)
		}
	}
}

func TestInvalidUploadNamesTheCause(t *testing.T) {
	for expected, edit := range map[string]func(*Upload){
		"version is missing":   func(u *Upload) { u.Version = 0 },
		"progress_seed":        func(u *Upload) { u.ProgressSeed = nil },
		"expected 0, 2 or 3":   func(u *Upload) { u.RecordRelays = u.RecordRelays[:1] },
		"occurs once":          func(u *Upload) { u.RecordRelays[2] = "a.test" },
		"not sorted by domain": func(u *Upload) { u.Groups[0].Recipients[0].Address = "z@z.test" },
		"hold is":              func(u *Upload) { u.Hold = Duration(2 * MaxHold) },
	} {
		upload := newTestUpload()
		edit(&upload)
		if err := upload.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func FuzzReadGroup(f *testing.F) {
	f.Add(AppendGroup(nil, newTestUpload().Groups[0]))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		group, _, err := ReadGroup(encoded)
		if err != nil {
			return
		}
		if again, remaining, err := ReadGroup(AppendGroup(nil, group)); err != nil || len(remaining) > 0 || !reflect.DeepEqual(again, group) {
			t.Errorf("%+v is read again as %+v, %v", group, again, err)
		}
	})
}
