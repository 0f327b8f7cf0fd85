package bytesize

import "testing"

func TestFormatChoosesTheUnit(t *testing.T) {
	for byteCount, expected := range map[int64]string{0: "0 bytes", 1023: "1023 bytes", 1024: "1.0 KiB", 3 << 19: "1.5 MiB", 1 << 50: "1024.0 TiB"} {
		if text := Format(byteCount); text != expected {
			t.Errorf("Format(%d) is %q, expected %q", byteCount, text, expected)
		}
	}
}
