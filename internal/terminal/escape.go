// Package terminal makes untrusted text safe to print.
package terminal

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// EscapeLine returns text with control characters, including line breaks, and
// bidirectional overrides replaced by their Go escape sequences.
func EscapeLine(text string) string { return escape(text, "") }

// EscapeText is EscapeLine, but keeps line feeds and tabs.
func EscapeText(text string) string { return escape(text, "\n\t") }

// escape also replaces invalid UTF-8. It copies nothing if text is safe.
func escape(text, keptCharacters string) string {
	var escaped strings.Builder
	copiedLength := 0
	for index := 0; index < len(text); index++ {
		if text[index] >= ' ' && text[index] <= '~' {
			continue
		}
		character, size := utf8.DecodeRuneInString(text[index:])
		isInvalid := character == utf8.RuneError && size == 1
		if isInvalid || isUnsafe(character) && !strings.ContainsRune(keptCharacters, character) {
			escaped.WriteString(text[copiedLength:index])
			if copiedLength = index + size; isInvalid {
				escaped.WriteRune(utf8.RuneError)
			} else {
				escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
			}
		}
		index += size - 1
	}
	if copiedLength == 0 {
		return text
	}
	escaped.WriteString(text[copiedLength:])
	return escaped.String()
}

func isUnsafe(character rune) bool {
	isOverride := character >= '\u202a' && character <= '\u202e' || character >= '\u2066' && character <= '\u2069'
	return isOverride || unicode.IsControl(character) || character == '\u2028' || character == '\u2029'
}
