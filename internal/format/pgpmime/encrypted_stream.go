package pgpmime

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"mime/quotedprintable"
	"strings"

	"example.org/vostok/internal/format/pgppacket"
)

const (
	// maxOutlineSize bounds the part of a streamed message that is outside its armor.
	maxOutlineSize = 2 * maxOuterHeaderSize
	// placeholderPackets are an empty key packet and an empty data packet, in base64.
	placeholderPackets = "wQDSAA==\r\n"
	streamBufferSize   = 32 << 10
)

var errLongOutline = fmt.Errorf("more than %d bytes are outside the packets", maxOutlineSize)

// CheckEncryptedStream is [CheckEncrypted] in constant memory. It checks the packets
// of the second part as they pass, and then the message with a placeholder for them.
// An error of source is returned as it is.
func CheckEncryptedStream(source io.Reader) error {
	lines := newLineReader(source)
	switch err := lines.outlineMessage(); {
	case lines.err != nil && !errors.Is(lines.err, errLongOutline):
		return lines.err
	case lines.err != nil || err != nil:
		return fmt.Errorf("%w: %w", ErrNotEncrypted, cmp.Or(lines.err, err))
	}
	return CheckEncrypted(lines.outline.Bytes())
}

// lineReader has the current line, or a piece of a long one. It is empty at the end.
type lineReader struct {
	reader *bufio.Reader
	line   []byte
	// isInLine is true if line does not start at the start of a line.
	isInLine, isPartial bool
	err                 error
	// outline has the lines that were kept, and the placeholder.
	outline bytes.Buffer
	// isEnd selects the line before which Read ends.
	isEnd func(line []byte) bool
}

func newLineReader(source io.Reader) *lineReader {
	r := &lineReader{reader: bufio.NewReaderSize(source, streamBufferSize)}
	r.advance()
	return r
}

func isEmptyLine(line []byte) bool { return string(line) == "\r\n" || string(line) == "\n" }

// outlineMessage follows the MIME structure to the body of the second part.
func (r *lineReader) outlineMessage() error {
	_, parameters, _, err := splitEntity(r.keepThrough(isEmptyLine), "multipart/encrypted")
	if err != nil {
		return err
	}
	delimiter := []byte("--" + parameters["boundary"])
	r.isEnd = func(line []byte) bool {
		isDelimiter, _ := matchDelimiter(line, delimiter)
		return isDelimiter
	}
	r.keepThrough(r.isEnd)
	r.keepThrough(r.isEnd)
	header, _, _, err := splitEntity(r.keepThrough(isEmptyLine), "application/octet-stream")
	if err != nil {
		return err
	}
	var body io.Reader
	var encoder io.WriteCloser
	switch strings.ToLower(header.Get("Content-Transfer-Encoding")) {
	case "base64":
		body, encoder = base64.NewDecoder(base64.StdEncoding, r), base64.NewEncoder(base64.StdEncoding, &r.outline)
	case "quoted-printable":
		body, encoder = quotedprintable.NewReader(r), quotedprintable.NewWriter(&r.outline)
	}
	if encoder == nil {
		err = newLineReader(r).outlineArmor(&r.outline)
	} else {
		err = errors.Join(newLineReader(body).outlineArmor(encoder), encoder.Close())
	}
	if err == nil {
		r.outline.WriteString("\r\n")
		r.keepRest()
	}
	return err
}

// outlineArmor checks the packets, and writes the armor with the placeholder to output.
func (r *lineReader) outlineArmor(output io.Writer) error {
	r.keepThrough(func(line []byte) bool { return string(bytes.TrimSpace(line)) == armorBegin })
	r.keepUntil(func(line []byte) bool { return !bytes.Contains(line, []byte(":")) && len(bytes.TrimSpace(line)) > 0 })
	r.isEnd = func(line []byte) bool {
		return line[0] == '-' || line[0] == '=' && len(bytes.TrimSpace(line)) == len("=AAAA")
	}
	if err := skipPackets(bufio.NewReaderSize(base64.NewDecoder(base64.StdEncoding, r), streamBufferSize)); err != nil {
		return cmp.Or(r.err, err)
	}
	r.outline.WriteString(placeholderPackets)
	r.keepRest()
	_, err := r.outline.WriteTo(output)
	return cmp.Or(r.err, err)
}

// keepUntil adds the lines before the first one that isMatch selects to the outline.
func (r *lineReader) keepUntil(isMatch func(line []byte) bool) {
	for ; len(r.line) > 0 && (r.isInLine || !isMatch(r.line)); r.advance() {
		if r.outline.Write(r.line); r.outline.Len() > maxOutlineSize {
			r.line, r.err = nil, errLongOutline
			return
		}
	}
}

// keepThrough also keeps the selected line, and returns what it has kept.
func (r *lineReader) keepThrough(isMatch func(line []byte) bool) []byte {
	start, hasMatched := r.outline.Len(), false
	r.keepUntil(func(line []byte) (followsMatch bool) {
		followsMatch, hasMatched = hasMatched, isMatch(line)
		return followsMatch
	})
	return r.outline.Bytes()[start:]
}

func (r *lineReader) keepRest() { r.keepUntil(func([]byte) bool { return false }) }

func (r *lineReader) advance() {
	line, err := r.reader.ReadSlice('\n')
	r.line, r.isInLine, r.isPartial = line, r.isPartial, errors.Is(err, bufio.ErrBufferFull)
	if err != nil && !r.isPartial && err != io.EOF {
		r.line, r.err = nil, err
	}
}

// Read returns the lines before the one that isEnd selects.
func (r *lineReader) Read(buffer []byte) (count int, err error) {
	for count < len(buffer) {
		if len(r.line) == 0 || !r.isInLine && r.isEnd(r.line) {
			return count, io.EOF
		}
		copiedCount := copy(buffer[count:], r.line)
		if count, r.line, r.isInLine = count+copiedCount, r.line[copiedCount:], true; len(r.line) == 0 {
			r.advance()
		}
	}
	return count, nil
}

// skipPackets is parsedEnvelope.readPackets for a stream.
func skipPackets(packets *bufio.Reader) error {
	var emptied []byte
	for _, err := packets.Peek(1); !errors.Is(err, io.EOF); _, err = packets.Peek(1) {
		tag, skipErr := pgppacket.Skip(packets)
		if emptied = append(emptied, 0xC0|byte(tag), 0); err != nil || skipErr != nil || len(emptied) > maxOutlineSize {
			return cmp.Or(err, skipErr, errLongOutline)
		}
	}
	return new(parsedEnvelope).readPackets(emptied)
}
