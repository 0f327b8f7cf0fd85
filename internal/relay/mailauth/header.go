package mailauth

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/mail"
	"net/textproto"

	"example.org/vostok/internal/address"
)

// MaxHeaderBytes limits the header section of a message.
const MaxHeaderBytes = 256 << 10

// deduplicationKeyBytes keeps collisions out of reach of a sender who wants to
// suppress another sender's message, which needs a second preimage.
const deduplicationKeyBytes = 16

// Header holds the parts of a message that a relay acts on.
type Header struct {
	// From is the only address in the only From field.
	From address.Address
	// MessageID is the value of the Message-ID field, or "".
	MessageID string

	body []byte
}

// ParseHeader parses the header section of an RFC 5322 message with CRLF line
// ends. The result refers to message.
func ParseHeader(message []byte) (Header, error) {
	separator := []byte("\r\n\r\n")
	end := bytes.Index(message[:min(len(message), MaxHeaderBytes)], separator)
	if end < 0 {
		return Header{}, fmt.Errorf("no empty CRLF line ends the header within %d bytes", MaxHeaderBytes)
	}
	section, body := message[:end+len(separator)], message[end+len(separator):]
	// Parsers disagree on whether a bare CR or LF ends a line, and so on
	// which From fields a header with one contains.
	lineCount := bytes.Count(section, separator[:2])
	if bytes.Count(section, []byte("\r")) != lineCount || bytes.Count(section, []byte("\n")) != lineCount {
		return Header{}, errors.New("header contains a CR or LF outside a CRLF pair")
	}
	reader := textproto.NewReader(bufio.NewReaderSize(bytes.NewReader(section), len(section)))
	fields, err := reader.ReadMIMEHeader()
	if err != nil {
		return Header{}, errors.New("header contains a line that is not a field")
	}
	for name := range fields {
		if name[len(name)-1] == ' ' {
			return Header{}, errors.New("header contains a field name that ends with a space")
		}
	}
	if fieldCount := len(fields["From"]); fieldCount != 1 {
		return Header{}, fmt.Errorf("header has %d From fields, expected 1", fieldCount)
	}
	author, err := mail.ParseAddress(fields.Get("From"))
	if err != nil {
		return Header{}, fmt.Errorf("the From field is not exactly one address: %w", err)
	}
	from, err := address.Parse(author.Address)
	if err != nil {
		return Header{}, fmt.Errorf("the From field: %w", err)
	}
	return Header{From: from, MessageID: fields.Get("Message-Id"), body: body}, nil
}

// ComputeDeduplicationKey identifies the message across retries and forwards.
// It ignores the fields that a relay adds or regenerates, such as signatures,
// and covers the body, so that reusing a Message-ID suppresses nothing.
func (h Header) ComputeDeduplicationKey() []byte {
	digest := sha256.New()
	digest.Write([]byte(h.From.String() + "\n" + h.MessageID + "\n"))
	digest.Write(bytes.TrimRight(h.body, "\r\n"))
	return digest.Sum(nil)[:deduplicationKeyBytes]
}
