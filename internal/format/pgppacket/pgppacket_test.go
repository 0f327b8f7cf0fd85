package pgppacket

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

func TestCutReadsWhatAppendWrites(t *testing.T) {
	for _, length := range []int{0, 1, 191, 192, 8383, 8384, 70000} {
		body := bytes.Repeat([]byte{7}, length)
		encoded := Append(nil, TagLiteralData, body)
		first, rest, err := Cut(slices.Concat(encoded, []byte("rest")))
		if err != nil || first.Tag != TagLiteralData || !bytes.Equal(first.Body, body) || !bytes.Equal(first.Raw, encoded) || string(rest) != "rest" {
			t.Errorf("length %d: tag %d, %d body bytes, rest %q, error %v", length, first.Tag, len(first.Body), rest, err)
		}
		if _, _, err := Cut(encoded[:len(encoded)-1]); err == nil {
			t.Errorf("length %d: a truncated packet was accepted", length)
		}
	}
}

// FuzzCut compares Cut with the framing parser of the OpenPGP library.
func FuzzCut(f *testing.F) {
	f.Add([]byte("\xcb\x03abcrest"))
	f.Add([]byte("\xcb\xe1ab\xe0c\x01d"))
	f.Add([]byte("\xac\x02ab"))
	f.Add([]byte("\xad\x00\x02ab"))
	f.Add([]byte("\xae\x00\x00\x00\x02ab"))
	f.Add([]byte("\xafto the end"))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, rest, err := Cut(data)
		if err != nil {
			return
		}
		if !bytes.Equal(slices.Concat(first.Raw, rest), data) {
			t.Fatal("Raw and rest do not add up to the input")
		}
		expected, err := packet.NewOpaqueReader(bytes.NewReader(data)).Next()
		if err != nil || expected.Tag != byte(first.Tag) || !bytes.Equal(expected.Contents, first.Body) {
			t.Fatalf("Cut returned %+v, the library %+v and error %v", first, expected, err)
		}
	})
}
