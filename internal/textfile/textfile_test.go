package textfile

import "testing"

func TestDecodeGivesUTF8WithoutAMark(t *testing.T) {
	for _, content := range []string{"aü", "\ufeffaü", "\xff\xfea\x00\xfc\x00", "\xfe\xff\x00a\x00\xfc"} {
		if decoded := string(Decode([]byte(content))); decoded != "aü" {
			t.Errorf("%q is decoded as %q, expected \"aü\"", content, decoded)
		}
	}
}

func TestNormalizeConvertsEveryLineEnd(t *testing.T) {
	if text, err := Normalize([]byte("a\r\nb\r\rc\nd\r")); err != nil || text != "a\nb\n\nc\nd" {
		t.Errorf("Normalize returned %q and %v, expected only LF line ends", text, err)
	}
}
