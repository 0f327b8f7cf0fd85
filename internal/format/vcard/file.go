package vcard

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.org/vostok/internal/parallel"
)

const (
	// MaxFileSize is the greatest size of a file, in bytes. It leaves room for
	// photos in thousands of cards.
	MaxFileSize = 256 << 20
	// MaxCardCount is the greatest number of cards in a file.
	MaxCardCount = 100_000
)

// CardError describes a card that Parse left out.
type CardError struct {
	// Line is the line of the card's BEGIN:VCARD, starting at 1.
	Line int
	// Name is the card's display name, if it has one.
	Name string
	Err  error
}

func (e *CardError) Error() string {
	if e.Name == "" {
		return fmt.Sprintf("card at line %d: %v", e.Line, e.Err)
	}
	return fmt.Sprintf("card %.80q at line %d: %v", e.Name, e.Line, e.Err)
}

func (e *CardError) Unwrap() error { return e.Err }

// Parse reads all cards of a file, in order. It accepts a byte-order mark, any
// line ends and folded lines. Each unusable card yields a *[CardError] in
// cardErrors and blocks no other. err is set only if the file as a whole cannot
// be read, exceeds a limit or holds no card.
func Parse(reader io.Reader) (cards []Card, cardErrors []error, err error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), MaxFileSize+1))
	if err != nil {
		return nil, nil, fmt.Errorf("read vCard file: %w", err)
	}
	if len(text) > MaxFileSize {
		return nil, nil, fmt.Errorf("vCard file exceeds %d bytes", MaxFileSize)
	}
	entries, err := splitCards(text)
	if err != nil {
		return nil, nil, err
	}
	parallel.ForEach(len(entries), func(index int) {
		if entry := &entries[index]; entry.isComplete {
			entry.card, entry.err = parseCard(entry.text)
		} else {
			entry.err = errors.New("END:VCARD is missing")
		}
	})
	for _, entry := range entries {
		if entry.err != nil {
			cardErrors = append(cardErrors, &CardError{Line: entry.line, Name: entry.card.Name, Err: entry.err})
		} else {
			cards = append(cards, entry.card)
		}
	}
	return cards, cardErrors, nil
}

type fileEntry struct {
	line int
	// text is the card with unfolded lines.
	text       []byte
	isComplete bool

	card Card
	err  error
}

// splitCards separates the cards before they are decoded, so that a syntax error
// stays within its card. It also unfolds lines, for which the decoder takes
// quadratic time.
func splitCards(text []byte) ([]fileEntry, error) {
	var entries []fileEntry
	var current *fileEntry
	lineNumber := 0
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	for line := range bytes.SplitSeq(text, []byte("\n")) {
		lineNumber++
		// Concatenated files have a byte-order mark before each first card.
		switch keyword := bytes.TrimPrefix(bytes.TrimRight(line, " \t"), []byte("\uFEFF")); {
		case bytes.EqualFold(keyword, []byte("BEGIN:VCARD")):
			if len(entries) == MaxCardCount {
				return nil, fmt.Errorf("vCard file has more than %d cards", MaxCardCount)
			}
			entries = append(entries, fileEntry{line: lineNumber, text: []byte("BEGIN:VCARD")})
			current = &entries[len(entries)-1]
		case current == nil || len(line) == 0:
		case bytes.EqualFold(keyword, []byte("END:VCARD")):
			current.text, current.isComplete = append(current.text, "\nEND:VCARD\n"...), true
			current = nil
		case line[0] == ' ' || line[0] == '\t':
			current.text = append(current.text, line[1:]...)
		default:
			current.text = append(append(current.text, '\n'), nameBareParameter(line)...)
		}
	}
	if len(entries) == 0 {
		return nil, errors.New("file is not a vCard: it has no BEGIN:VCARD line")
	}
	return entries, nil
}

// nameBareParameter rewrites "EMAIL;HOME:", which older address books write, to
// "EMAIL;TYPE=HOME:". The decoder would read the value as the parameter's.
func nameBareParameter(line []byte) []byte {
	head, _, hasValue := bytes.Cut(line, []byte(":"))
	start := bytes.LastIndexByte(head, ';') + 1
	if !hasValue || start == 0 || bytes.Contains(head[start:], []byte("=")) {
		return line
	}
	return slices.Concat(line[:start], []byte("TYPE="), line[start:])
}
