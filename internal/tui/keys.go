package tui

import (
	"bufio"
	"io"
	"strings"
	"time"
	"unicode"

	"example.org/vostok/client"
)

type keyCode int

const (
	keyNone keyCode = iota
	keyText
	keyEnter
	keyBackspace
	keyDelete
	keyClear
	keyLeft
	keyRight
	keyHome
	keyEnd
	keyUp
	keyDown
	keyPageUp
	keyPageDown
	keyQuit
)

const (
	escape = '\x1b'
	// The terminal brackets pasted text, so that its line breaks send nothing.
	pasteStart = "200~"
	pasteEnd   = "\x1b[201~"

	// sequenceTimeout is the longest pause within the sequence of one key, in real time.
	sequenceTimeout = 50 * time.Millisecond

	maxSequenceLength = 16
	maxPasteSize      = 2 * client.MaxTextSize
)

// key is one key press, or one paste. text is set for keyText.
type key struct {
	code keyCode
	text string
}

// keyReader decodes the input of a terminal in raw mode.
type keyReader struct {
	input *bufio.Reader
	// peekDone is closed once the goroutine of waitForInput has stopped using input. It is nil before the first.
	peekDone chan struct{}
}

func newKeyReader(input io.Reader) *keyReader { return &keyReader{input: bufio.NewReader(input)} }

// waitForInput reports whether a read would return within sequenceTimeout.
func (r *keyReader) waitForInput() bool {
	if r.input.Buffered() > 0 {
		return true
	}
	done := make(chan struct{})
	r.peekDone = done
	go func() {
		defer close(done)
		_, _ = r.input.Peek(1) // The next read gets the error again.
	}()
	select {
	case <-done:
		return true
	case <-time.After(sequenceTimeout):
		return false
	}
}

// readKey returns keyNone for a key without a function.
func (r *keyReader) readKey() (key, error) {
	if r.peekDone != nil {
		<-r.peekDone
	}
	character, _, err := r.input.ReadRune()
	if err != nil {
		return key{}, err
	}
	switch character {
	case escape:
		return r.readSequence()
	case '\r', '\n':
		return key{code: keyEnter}, nil
	case '\x7f', '\b':
		return key{code: keyBackspace}, nil
	case '\t', 'N' - '@':
		return key{code: keyDown}, nil
	case 'P' - '@':
		return key{code: keyUp}, nil
	case 'A' - '@':
		return key{code: keyHome}, nil
	case 'E' - '@':
		return key{code: keyEnd}, nil
	case 'U' - '@':
		return key{code: keyClear}, nil
	case 'C' - '@', 'D' - '@':
		return key{code: keyQuit}, nil
	}
	if unicode.IsControl(character) {
		return key{}, nil
	}
	return key{code: keyText, text: string(character)}, nil
}

// readSequence reads what follows an escape character (ECMA-48, section 5.4).
// If nothing follows at once, it was the Escape key.
func (r *keyReader) readSequence() (key, error) {
	if !r.waitForInput() {
		return key{}, nil
	}
	introducer, err := r.input.ReadByte()
	if err != nil {
		return key{}, err
	}
	if introducer != '[' && introducer != 'O' {
		return key{}, r.input.UnreadByte()
	}
	var sequence []byte
	for isFinal := false; !isFinal && len(sequence) < maxSequenceLength; {
		if len(sequence) == 0 && !r.waitForInput() { // The user has typed the introducer.
			return key{code: keyText, text: string(rune(introducer))}, nil
		}
		next, err := r.input.ReadByte()
		if err != nil {
			return key{}, err
		}
		sequence, isFinal = append(sequence, next), next >= '@'
	}
	if string(sequence) == pasteStart {
		return r.readPaste()
	}
	return key{code: map[string]keyCode{
		"A": keyUp, "Z": keyUp, "B": keyDown, "C": keyRight, "D": keyLeft, "H": keyHome, "1~": keyHome,
		"F": keyEnd, "4~": keyEnd, "3~": keyDelete, "5~": keyPageUp, "6~": keyPageDown,
	}[string(sequence)]}, nil
}

// readPaste discards what exceeds maxPasteSize. The rest is still too long to
// send, so the user gets an error instead of a truncated message.
func (r *keyReader) readPaste() (key, error) {
	var pasted []byte
	for {
		next, err := r.input.ReadByte()
		if err != nil {
			return key{}, err
		}
		if next == escape {
			if following, _ := r.input.Peek(len(pasteEnd) - 1); string(following) == pasteEnd[1:] {
				_, err := r.input.Discard(len(following))
				text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.ToValidUTF8(string(pasted), "\uFFFD"))
				return key{code: keyText, text: text}, err
			}
		}
		if len(pasted) <= maxPasteSize {
			pasted = append(pasted, next)
		}
	}
}

// editor is the text of the input line, split at the cursor.
type editor struct{ before, after string }

func (e editor) getText() string { return e.before + e.after }

// applyKey ignores keys that do not edit.
func (e editor) applyKey(pressed key) editor {
	last, first := getLastGrapheme(e.before), getFirstGrapheme(e.after)
	head, tail := e.before[:len(e.before)-len(last)], e.after[len(first):]
	switch pressed.code {
	case keyText:
		return editor{e.before + pressed.text, e.after}
	case keyBackspace:
		return editor{head, e.after}
	case keyDelete:
		return editor{e.before, tail}
	case keyLeft:
		return editor{head, last + e.after}
	case keyRight:
		return editor{e.before + first, tail}
	case keyHome:
		return editor{after: e.getText()}
	case keyEnd:
		return editor{before: e.getText()}
	case keyClear:
		return editor{}
	}
	return e
}
