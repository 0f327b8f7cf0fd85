package notice

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"example.org/vostok/internal/textfile"
)

const (
	// MaxMessageBytes limits the operator's own text in a notice.
	MaxMessageBytes = 4 << 10

	// messageField holds that text in base64, folded.
	messageField = "Vostok-Message"
	// foldedLineLength is the number of digits on each line of messageField.
	foldedLineLength = 60
)

// ParseMessage returns the operator's text for a notice from the content of a file.
func ParseMessage(content []byte) (string, error) {
	text, err := textfile.Normalize(content)
	if err == nil && len(text) > MaxMessageBytes {
		return "", fmt.Errorf("the text exceeds %d bytes; put the details on a page, and link to it", MaxMessageBytes)
	}
	return text, err
}

// QuoteMessage returns the operator's text under a line that names its author.
func QuoteMessage(domain, message string) string {
	return "The operator of " + domain + " writes:\n" + message
}

func formatMessageField(message string) string {
	var lines []string
	for line := range slices.Chunk(base64.StdEncoding.AppendEncode(nil, []byte(message)), foldedLineLength) {
		lines = append(lines, string(line))
	}
	return messageField + ": " + strings.Join(lines, "\r\n ")
}

// parseMessageField returns "" for an invalid value.
func parseMessageField(value string) string {
	content, err := base64.StdEncoding.DecodeString(strings.ReplaceAll(value, " ", ""))
	if err != nil {
		return ""
	}
	message, _ := ParseMessage(content)
	return message
}
