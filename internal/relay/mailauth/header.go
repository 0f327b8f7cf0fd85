package mailauth

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/textproto"
	"strings"

	"example.org/vostok/internal/address"
)

// MaxHeaderBytes limits the header section of a message.
const MaxHeaderBytes = 256 << 10

// deduplicationKeyBytes keeps collisions out of reach of a sender who wants to
// suppress another sender's message, which needs a second preimage.
const deduplicationKeyBytes = 16

const copyBufferBytes = 32 << 10

// Header holds the parts of a message that a relay acts on.
type Header struct {
	// From is the only address in the only From field.
	From address.Address
	// MessageID is the value of the Message-ID field, or "". With ReplacedAuthors, it is the original one.
	MessageID string
	// ReplacedAuthors has the earlier values of From in a forward that was signed anew, with the
	// original last. Only the domain of From vouches for them.
	ReplacedAuthors []address.Address

	// section is the header with the empty line that ends it.
	section []byte
	body    *io.SectionReader
}

// ErrUnreadable is wrapped by an error of the reader that holds a message. It
// says nothing about the message.
var ErrUnreadable = errors.New("cannot read the message")

// ReadHeader is ParseHeader for a message that need not be in memory.
func ReadHeader(message *io.SectionReader) (Header, error) {
	var start []byte
	for length := int64(4 << 10); ; length = MaxHeaderBytes {
		start = make([]byte, min(length, message.Size()))
		if count, err := message.ReadAt(start, 0); count < len(start) {
			return Header{}, fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		if length == MaxHeaderBytes || bytes.Contains(start, []byte("\r\n\r\n")) {
			break
		}
	}
	header, err := ParseHeader(start)
	offset := int64(len(header.section))
	header.body = io.NewSectionReader(message, offset, message.Size()-offset)
	return header, err
}

// openBody returns a new reader of the first length bytes of the body.
func (h Header) openBody(length int64) io.Reader { return io.NewSectionReader(h.body, 0, length) }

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
	author, err := address.NewHeaderParser().Parse(fields.Get("From"))
	if err != nil {
		return Header{}, fmt.Errorf("the From field is not exactly one address: %w", err)
	}
	from, err := address.Parse(author.Address)
	if err != nil {
		return Header{}, fmt.Errorf("the From field: %w", err)
	}
	header := Header{From: from, section: section, body: io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body)))}
	if values := fields["Message-Id"]; len(values) > 0 {
		header.MessageID = values[len(values)-1] // A signature covers the last one.
	}
	for _, text := range fields[address.ReplacedAuthorField] {
		if replaced, err := address.Parse(text); err == nil && from.Local() == address.ForwardLocalPart {
			header.ReplacedAuthors, header.MessageID = append(header.ReplacedAuthors, replaced), fields.Get(address.ReplacedMessageIDField)
		}
	}
	return header, nil
}

// ReplaceAuthor returns the header with from as its author, and without the signatures that
// this breaks. It also returns the new header section, and the body. The Message-ID changes too:
// Delta Chat discards an update in this form, and would then skip its original.
func (h Header) ReplaceAuthor(from address.Address) (replaced Header, section string, body *io.SectionReader) {
	text := fmt.Appendf(nil, "From: <%s>\r\n%s: %s\r\n", from, address.ReplacedAuthorField, h.From)
	text = fmt.Appendf(text, "Message-ID: <%.16x@localhost>\r\n%s: %s\r\n", sha256.Sum256(h.section), address.ReplacedMessageIDField, h.MessageID)
	for _, kept := range splitFields(string(h.section)) {
		if kept.name != "from" && kept.name != "dkim-signature" && kept.name != "message-id" && !strings.EqualFold(kept.name, address.ReplacedMessageIDField) {
			text = append(text, kept.raw...)
		}
	}
	h.ReplacedAuthors = append([]address.Address{h.From}, h.ReplacedAuthors...)
	h.From, h.section = from, append(text, "\r\n"...)
	return h, string(h.section), h.body
}

// ComputeDeduplicationKey identifies the message across retries and forwards.
// It ignores the fields that a relay adds or regenerates, such as signatures,
// and covers the body, so that reusing a Message-ID suppresses nothing. It also
// counts the header's extra fields; see ListPlainerKeys.
// It is for a result of ParseHeader, whose body cannot fail to be read.
func (h Header) ComputeDeduplicationKey() []byte {
	key, _ := h.ReadDeduplicationKey()
	return key
}

// ReadDeduplicationKey is ComputeDeduplicationKey for a result of ReadHeader.
func (h Header) ReadDeduplicationKey() ([]byte, error) {
	buffer, length := make([]byte, min(h.body.Size()+1, copyBufferBytes)), h.body.Size()
	for isTrimmed := false; length > 0 && !isTrimmed; {
		tail := buffer[:min(length, int64(len(buffer)))]
		if count, err := h.body.ReadAt(tail, length-int64(len(tail))); count < len(tail) {
			return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		keptCount := len(bytes.TrimRight(tail, "\r\n"))
		length, isTrimmed = length-int64(len(tail)-keptCount), keptCount > 0
	}
	digest := sha256.New()
	digest.Write([]byte(h.From.String() + "\n" + h.MessageID + "\n"))
	if _, err := io.CopyBuffer(digest, h.openBody(length), buffer); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return buildKey(digest.Sum(nil), countExtraFields(h.section)), nil
}
