package imapd

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
	"mime"
	"slices"
	"strings"

	"example.org/vostok/internal/relay/mailauth"
)

// A part past these limits is presented as a leaf. Mail that a relay accepts has
// one level of two or three parts.
const (
	maxPartDepth   = 4
	maxPartCount   = 32
	maxHeaderBytes = mailauth.MaxHeaderBytes
	// maxFieldBytes truncates a field that is parsed.
	maxFieldBytes = 8 << 10
	// scanBufferBytes exceeds the length of any boundary line.
	scanBufferBytes = 1 << 10
)

// part is a message or a body part (RFC 2045), as a range of the stored bytes. It
// is parsed on demand, and holds none of them.
type part struct {
	content *io.SectionReader
	state   *messageState
	depth   int
	// headerSize includes the empty line. It is -1 until it is known.
	headerSize int64
	isSplit    bool
	children   []*part
	// isMessage is set if children has the message that the part encapsulates.
	isMessage bool
}

// messageState is shared by the parts of one message. It records the first error
// of source, after which their results are incomplete.
type messageState struct {
	source    io.ReaderAt
	partCount int
	err       error
}

func (m *messageState) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := m.source.ReadAt(buffer, offset)
	if m.err == nil && !errors.Is(err, io.EOF) {
		m.err = err
	}
	return count, err
}

func newMessagePart(content *io.SectionReader) *part {
	state := &messageState{source: content}
	return &part{content: io.NewSectionReader(state, 0, content.Size()), state: state, headerSize: -1}
}

// scanLines yields the offset and the first scanBufferBytes of each line, with its end.
func scanLines(content *io.SectionReader) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		reader := bufio.NewReaderSize(io.NewSectionReader(content, 0, content.Size()), scanBufferBytes)
		for offset, isLineStart := int64(0), true; ; {
			fragment, err := reader.ReadSlice('\n')
			if len(fragment) == 0 || isLineStart && !yield(offset, fragment) {
				return
			}
			offset, isLineStart = offset+int64(len(fragment)), err == nil
		}
	}
}

func (p *part) getHeaderSize() int64 {
	if p.headerSize >= 0 {
		return p.headerSize
	}
	p.headerSize = min(p.content.Size(), maxHeaderBytes)
	for offset, line := range scanLines(io.NewSectionReader(p.content, 0, p.headerSize)) {
		if string(line) == "\r\n" || string(line) == "\n" {
			p.headerSize = offset + int64(len(line))
			break
		}
	}
	return p.headerSize
}

func (p *part) openHeader() *io.SectionReader {
	return io.NewSectionReader(p.content, 0, p.getHeaderSize())
}

func (p *part) openBody() *io.SectionReader {
	return io.NewSectionReader(p.content, p.getHeaderSize(), p.content.Size()-p.getHeaderSize())
}

func (p *part) readHeader() header {
	data := make([]byte, p.getHeaderSize())
	count, _ := p.content.ReadAt(data, 0) // The state has the error.
	return data[:count]
}

// listChildren returns the parts of a multipart, or the message in a message/rfc822.
func (p *part) listChildren() []*part {
	if p.isSplit || p.depth == maxPartDepth {
		return p.children
	}
	p.isSplit = true
	body := p.openBody()
	addChild := func(start, end int64) {
		if p.state.partCount++; p.state.partCount <= maxPartCount {
			content := io.NewSectionReader(body, start, max(end-start, 0))
			p.children = append(p.children, &part{content: content, state: p.state, depth: p.depth + 1, headerSize: -1})
		}
	}
	mediaType, parameters := p.readHeader().parseContentType()
	if mediaType == "message/rfc822" {
		addChild(0, body.Size())
		p.isMessage = len(p.children) > 0
	}
	if !strings.HasPrefix(mediaType, "multipart/") || parameters["boundary"] == "" {
		return p.children
	}
	// The line end before a delimiter belongs to it (RFC 2046 section 5.1.1).
	delimiter, start, lineEndSize := []byte("--"+parameters["boundary"]), int64(-1), int64(0)
	for offset, line := range scanLines(body) {
		suffix, hasDelimiter := bytes.CutPrefix(line, delimiter)
		if suffix = bytes.TrimSpace(suffix); hasDelimiter && (len(suffix) == 0 || string(suffix) == "--") {
			if start >= 0 {
				addChild(start, offset-lineEndSize)
			}
			if start = offset + int64(len(line)); len(suffix) > 0 {
				return p.children
			}
		}
		if lineEndSize = 2; bytes.HasSuffix(line, []byte("\n")) && !bytes.HasSuffix(line, []byte("\r\n")) {
			lineEndSize = 1
		}
	}
	if start >= 0 {
		addChild(start, body.Size())
	}
	return p.children
}

// findPart returns the part with the given numbers (RFC 3501 section 6.4.5), or nil.
func (p *part) findPart(path []uint32) *part {
	for position, number := range path {
		isWholeMessage := position == 0
		if p.listChildren(); p.isMessage && position > 0 {
			p, isWholeMessage = p.children[0], true
		}
		children := p.listChildren()
		if len(children) == 0 || p.isMessage {
			if children = nil; isWholeMessage {
				children = []*part{p} // A message that is no multipart has one part.
			}
		}
		if uint64(number) > uint64(len(children)) {
			return nil
		}
		p = children[number-1]
	}
	return p
}

// openSection returns nil if the message has no such section.
func (p *part) openSection(requested *section) *io.SectionReader {
	target := p.findPart(requested.path)
	switch {
	case target == nil:
		return nil
	case len(requested.path) == 0 && requested.specifier == "":
		return p.content
	case len(requested.path) == 0:
	case requested.specifier == "":
		return target.openBody()
	case requested.specifier == "MIME":
		return target.openHeader()
	default:
		if target.listChildren(); !target.isMessage {
			return nil
		}
		target = target.children[0]
	}
	switch requested.specifier {
	case "TEXT":
		return target.openBody()
	case "HEADER":
		return target.openHeader()
	}
	fields := target.readHeader().filterFields(requested.fieldNames, requested.specifier == "HEADER.FIELDS")
	return io.NewSectionReader(bytes.NewReader(fields), 0, int64(len(fields)))
}

// header is a header section as it is stored.
type header []byte

// scanFields yields the name and all lines of each field.
func (h header) scanFields() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, field []byte) bool) {
		for remaining := h; len(remaining) > 0; {
			length := 0
			for line := range bytes.Lines(remaining) {
				if length > 0 && line[0] != ' ' && line[0] != '\t' {
					break
				}
				length += len(line)
			}
			field := remaining[:length]
			remaining = remaining[length:]
			if name, _, isField := bytes.Cut(field, []byte(":")); isField && !yield(bytes.TrimSpace(name), field) {
				return
			}
		}
	}
}

// filterFields overwrites h with the fields that are in names, or with the others.
func (h header) filterFields(names []string, keepsNamed bool) []byte {
	filtered := h[:0]
	for name, field := range h.scanFields() {
		if slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, string(name)) }) == keepsNamed {
			filtered = append(filtered, field...)
		}
	}
	return append(filtered, "\r\n"...)
}

// getField returns the unfolded value of the first field with the given name, or "".
func (h header) getField(name string) string {
	for fieldName, field := range h.scanFields() {
		if len(fieldName) == len(name) && strings.EqualFold(string(fieldName), name) {
			_, value, _ := strings.Cut(string(field[:min(len(field), maxFieldBytes)]), ":")
			return strings.TrimSpace(strings.ReplaceAll(strings.ReplaceAll(value, "\r", ""), "\n", ""))
		}
	}
	return ""
}

// parseContentType returns the default of RFC 2045 section 5.2 for an invalid field.
func (h header) parseContentType() (mediaType string, parameters map[string]string) {
	if mediaType, parameters, _ = mime.ParseMediaType(h.getField("Content-Type")); !strings.Contains(mediaType, "/") {
		return "text/plain", map[string]string{"charset": "us-ascii"}
	}
	return mediaType, parameters
}
