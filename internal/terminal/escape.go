// Package terminal makes untrusted text safe to print.
package terminal

import (
	"strconv"
	"strings"
	"unicode"
)

// EscapeLine returns text with control characters, including line breaks, and
// bidirectional overrides replaced by their Go escape sequences.
func EscapeLine(text string) string { return escape(text, "") }

// EscapeText is EscapeLine, but keeps line feeds and tabs.
func EscapeText(text string) string { return escape(text, "\n\t") }

func escape(text, keptCharacters string) string {
	var escaped strings.Builder
	escaped.Grow(len(text))
	for _, character := range text {
		if isUnsafe(character) && !strings.ContainsRune(keptCharacters, character) {
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

func isUnsafe(character rune) bool {
	if character >= ' ' && character <= '~' {
		return false
	}
	isOverride := character >= '\u202a' && character <= '\u202e' || character >= '\u2066' && character <= '\u2069'
	return isOverride || unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp)
}
