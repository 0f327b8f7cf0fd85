package vcard

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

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
	// Line is the line of the card's BEGIN:VCARD or armor, starting at 1.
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
// line ends, folded lines and the encodings of version 2.1. In a file of OpenPGP
// keys or revocations instead, each counts as one card. Each unusable card yields a *[CardError] in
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
	isKeyFile := len(entries) == 0
	if isKeyFile {
		if entries, err = splitKeys(text); err != nil {
			return nil, nil, err
		}
	}
	parallel.ForEach(len(entries), func(index int) {
		switch entry := &entries[index]; {
		case entry.err != nil:
		case isKeyFile:
			entry.card, entry.err = parseKeyEntry(entry.text)
		case entry.isComplete:
			entry.card, entry.err = parseCard(entry.text)
		default:
			entry.err = errors.New("END:VCARD is missing")
		}
	})
	if isKeyFile && len(entries) == 1 && entries[0].err != nil {
		return nil, nil, entries[0].err
	}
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
	// text is the card with unfolded lines, or a binary key.
	text                    []byte
	isComplete, isVersion21 bool

	card Card
	err  error
}

// agentStart matches a nested card of version 2.1 that starts on the line of its property.
var agentStart = regexp.MustCompile(`^(?i)AGENT:\s*BEGIN:VCARD$`)

// getPropertyName returns the name in line in upper case, without its group.
func getPropertyName(line []byte) string {
	name := line[:max(bytes.IndexAny(line, ";:"), 0)]
	return strings.ToUpper(string(name[bytes.LastIndexByte(name, '.')+1:]))
}

// splitCards separates the cards before they are decoded, so that a syntax error
// stays within its card. It also unfolds lines, for which the decoder takes
// quadratic time.
func splitCards(text []byte) ([]fileEntry, error) {
	var entries []fileEntry
	var current *fileEntry
	lineNumber, isQuotedPrintable := 0, false
	// name is that of the current property. agentDepth counts the enclosing AGENT cards.
	name, isValueEmpty, agentDepth := "", false, 0
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	for line := range bytes.SplitSeq(text, []byte("\n")) {
		lineNumber++
		// Concatenated files have a byte-order mark before each first card.
		switch keyword := bytes.TrimPrefix(bytes.TrimRight(line, " \t"), []byte("\uFEFF")); {
		case current != nil && agentStart.Match(keyword), name == "AGENT" && isValueEmpty && bytes.EqualFold(keyword, []byte("BEGIN:VCARD")):
			name, agentDepth = "", agentDepth+1
		case bytes.EqualFold(keyword, []byte("BEGIN:VCARD")):
			if len(entries) == MaxCardCount {
				return nil, fmt.Errorf("vCard file has more than %d cards", MaxCardCount)
			}
			entries = append(entries, fileEntry{line: lineNumber, text: []byte("BEGIN:VCARD")})
			current, name, agentDepth = &entries[len(entries)-1], "", 0
		case current == nil:
		case agentDepth > 0 && bytes.EqualFold(keyword, []byte("END:VCARD")):
			name, agentDepth = "", agentDepth-1
		case agentDepth > 0:
			name, isValueEmpty = getPropertyName(line), bytes.HasSuffix(keyword, []byte(":"))
		case bytes.EqualFold(keyword, []byte("END:VCARD")):
			current.text, current.isComplete = append(current.text, "\nEND:VCARD\n"...), true
			current, name = nil, ""
		case isQuotedPrintable && bytes.HasSuffix(current.text, []byte("=")):
			current.text = append(current.text[:len(current.text)-1], line...) // A soft line break.
		case len(line) == 0:
		case (line[0] == ' ' || line[0] == '\t') && current.isVersion21 && (name == "FN" || name == "N"):
			current.text = append(current.text, line...) // Version 2.1 folds at white space, which stays.
		case line[0] == ' ' || line[0] == '\t':
			current.text = append(current.text, line[1:]...)
			isValueEmpty = false
		case !bytes.Contains(line, []byte(":")):
			current.text = append(current.text, line...) // Version 2.1 need not indent base64.
		default:
			head, value, _ := bytes.Cut(line, []byte(":"))
			head, name, isValueEmpty = nameBareParameters(head), getPropertyName(line), len(bytes.TrimSpace(value)) == 0
			if name == "VERSION" {
				current.isVersion21 = string(bytes.TrimSpace(value)) == "2.1"
			}
			isQuotedPrintable = bytes.Contains(bytes.ToUpper(head), []byte("ENCODING="+quotedPrintable))
			current.text = append(append(append(append(current.text, '\n'), head...), ':'), value...)
		}
	}
	return entries, nil
}

// nameBareParameters rewrites "EMAIL;PREF;INTERNET", as in version 2.1, to
// "EMAIL;TYPE=PREF;TYPE=INTERNET". The decoder reads only named parameters.
func nameBareParameters(head []byte) []byte {
	if bytes.Contains(head, []byte(`"`)) {
		return head // Later versions quote values, which may hold semicolons.
	}
	parameters := bytes.Split(head, []byte(";"))
	for index, parameter := range parameters {
		switch {
		case index == 0 || bytes.Contains(parameter, []byte("=")):
		case bytes.EqualFold(parameter, []byte(quotedPrintable)):
			parameters[index] = []byte("ENCODING=" + quotedPrintable)
		default:
			parameters[index] = append([]byte("TYPE="), parameter...)
		}
	}
	return bytes.Join(parameters, []byte(";"))
}
