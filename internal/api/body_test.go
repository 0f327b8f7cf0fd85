package api

import (
	"reflect"
	"strings"
	"testing"
)

func TestMalformedBinaryPartNamesTheCause(t *testing.T) {
	encodeUpload := func(edit func(*Upload)) string {
		upload := newTestUpload()
		edit(&upload)
		encoded, _, err := EncodeBody(upload)
		if err != nil {
			t.Fatal(err)
		}
		return string(encoded)
	}
	valid := encodeUpload(func(*Upload) {})
	for expected, body := range map[string]string{
		"truncated":          valid[:len(valid)-1],
		"start with version": "{}\x00\xff",
		"50001 entries":      encodeUpload(func(u *Upload) { u.Groups[0].Recipients = make([]TaggedRecipient, MaxUploadRecipients+1) }),
		"no @":               encodeUpload(func(u *Upload) { u.Groups[0].Recipients[0].Address = "a" }),
	} {
		if err := DecodeBody([]byte(body), &Upload{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
	if err := DecodeBody([]byte("{}\x00\x01"), &DrainRequest{}); err == nil || !strings.Contains(err.Error(), "not an upload") {
		t.Errorf("groups after a drain request returned %v, expected a refusal", err)
	}
}

func FuzzDecodeBody(f *testing.F) {
	seed, _, err := EncodeBody(newTestUpload())
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, again Upload
		if DecodeBody(data, &decoded) != nil || decoded.Validate() != nil {
			return
		}
		encoded, _, err := EncodeBody(decoded)
		if err == nil {
			err = DecodeBody(encoded, &again)
		}
		if err != nil || !reflect.DeepEqual(again.Groups, decoded.Groups) {
			t.Fatalf("groups are %v with error %v after a round trip, expected %v", again.Groups, err, decoded.Groups)
		}
	})
}
