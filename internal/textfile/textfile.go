// Package textfile reads text as editors save it.
package textfile

import (
	"errors"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode drops a byte-order mark, and converts UTF-16 that has one to UTF-8.
func Decode(content []byte) []byte {
	// The decoders replace invalid input, and do not fail.
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return decoded
}

// Read returns the decoded content of the file at path.
func Read(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return Decode(content), err
}

// Normalize returns the decoded content with LF line ends, and without white space around it.
func Normalize(content []byte) (string, error) {
	text := strings.TrimSpace(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(Decode(content))))
	if !utf8.ValidString(text) || strings.ContainsRune(text, 0) {
		return "", errors.New("the content is not UTF-8 text; save it in that encoding")
	}
	return text, nil
}
