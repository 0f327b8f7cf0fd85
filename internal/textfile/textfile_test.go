package textfile

import "testing"

func TestDecodeGivesUTF8WithoutAMark(t *testing.T) {
	for _, content := range []string{"aü", "\ufeffaü", "\xff\xfea\x00\xfc\x00", "\xfe\xff\x00a\x00\xfc"} {
		if decoded := string(Decode([]byte(content))); decoded != "aü" {
			t.Errorf("%q is decoded as %q, expected \"aü\"", content, decoded)
		}
	}
}
