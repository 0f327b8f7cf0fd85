package terminal

import "testing"

func TestEscapeRemovesControlSequences(t *testing.T) {
	const input = "Grüße 🚀\x1b[2J\u009b\r\u202e\x9b\n"
	const escaped = `Grüße 🚀\x1b[2J\u009b\r\u202e` + "\ufffd"
	if actual := EscapeText(input); actual != escaped+"\n" {
		t.Errorf("EscapeText returned %q", actual)
	}
	if actual := EscapeLine(input); actual != escaped+`\n` {
		t.Errorf("EscapeLine returned %q", actual)
	}
}
