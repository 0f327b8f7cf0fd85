package imapd

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"example.org/vostok/internal/relay/wire"
)

const (
	// maxShortCommandBytes needs no reservation, and is the limit before a login.
	maxShortCommandBytes = 8 << 10
	// maxCommandBytes limits a command without its streamed literal. RFC 7162
	// section 4 recommends at least 8 kB.
	maxCommandBytes = 64 << 10
	// longCommandMemoryBytes covers a command of maxCommandBytes once it is parsed.
	longCommandMemoryBytes = 1 << 20
	// maxListItems limits a parenthesized list.
	maxListItems = 64
)

// decoder reads one command (RFC 3501 section 9). After its first error every
// method returns a zero value, so callers check only the result of readEnd.
type decoder struct {
	session *session
	// line is the unread part of the current line.
	line []byte
	// announced is the literal at the end of the current line, until it is opened.
	announced literal
	// streamed is the unread part of a literal from openLiteral, or nil.
	streamed  *io.LimitedReader
	byteCount int
	release   func() // nil for a short command
	err       error
}

// literal is the announcement "{size}", or "{size+}" (RFC 7888).
type literal struct {
	// textLength is 0 if there is no announcement.
	textLength    int
	size          int64
	isSynchronous bool
}

func parseLiteralSuffix(line []byte) literal {
	start := bytes.LastIndexByte(line, '{')
	if start < 0 || line[len(line)-1] != '}' {
		return literal{}
	}
	digits, hasPlus := strings.CutSuffix(string(line[start+1:len(line)-1]), "+")
	size, err := strconv.ParseUint(digits, 10, 63)
	if err != nil {
		return literal{}
	}
	return literal{len(line) - start, int64(size), !hasPlus}
}

func (d *decoder) fail(format string, arguments ...any) {
	if d.err == nil {
		d.err = newSyntaxError(fmt.Sprintf(format, arguments...))
	}
}

// allowLength reports whether the command may have length bytes.
func (d *decoder) allowLength(length int64) bool {
	switch {
	case length <= maxShortCommandBytes:
	case d.session.state == stateNotAuthenticated:
		d.fail("command exceeds %d bytes", maxShortCommandBytes)
	case length > maxCommandBytes:
		d.fail("command exceeds %d bytes", maxCommandBytes)
	case d.release == nil && d.err == nil:
		d.release, d.err = d.session.reserveMemory(longCommandMemoryBytes)
	}
	return d.err == nil
}

func (d *decoder) releaseMemory() {
	if d.release != nil {
		d.release()
		d.release = nil
	}
}

// readLine ends the session at a line that is too long, because the position of
// the next command is then unknown.
func (d *decoder) readLine() {
	conn := d.session.conn
	line, err := conn.ReadLine(nil, maxShortCommandBytes)
	if errors.Is(err, wire.ErrLineTooLong) && d.allowLength(int64(d.byteCount+len(line))) {
		line, err = conn.ReadLine(line, maxCommandBytes)
	}
	d.line, d.announced, d.byteCount = line, parseLiteralSuffix(line), d.byteCount+len(line)
	d.allowLength(int64(d.byteCount))
	if err != nil {
		d.fail("command is incomplete")
		d.line, d.announced = nil, literal{}
		d.session.logOut("", d.session.translateError(d.err).text)
	}
}

// discardRemainder skips the literals that the client sends without waiting, so
// that no byte of a refused command is taken for another command.
func (d *decoder) discardRemainder() {
	for discardedBytes := int64(0); d.session.state != stateLogout; {
		if d.streamed == nil {
			if d.announced.textLength == 0 || d.announced.isSynchronous {
				return
			}
			d.streamed = &io.LimitedReader{R: d.session.conn, N: d.announced.size}
		}
		if d.streamed.N > d.session.MaxMessageBytes+maxCommandBytes-discardedBytes || d.byteCount > maxCommandBytes {
			d.session.logOut("TOOBIG", "the refused command is too large to skip")
			return
		}
		discardedBytes += d.streamed.N
		d.closeLiteral()
	}
}

// readLiteralSize consumes the announcement of a literal.
func (d *decoder) readLiteralSize() int64 {
	if d.announced.textLength == 0 || d.announced.textLength != len(d.line) {
		d.fail("expected a literal")
	}
	if d.err != nil {
		return 0
	}
	d.line = nil
	return d.announced.size
}

// openLiteral follows readLiteralSize. The caller then calls closeLiteral.
func (d *decoder) openLiteral() io.Reader {
	if d.announced.isSynchronous {
		d.session.conn.Print("+ go ahead\r\n")
	}
	d.streamed = &io.LimitedReader{R: d.session.conn, N: d.announced.size}
	return d.streamed
}

// closeLiteral skips the unread part of the literal, and continues the command.
func (d *decoder) closeLiteral() {
	if d.streamed.N > 0 {
		_, _ = io.Copy(io.Discard, d.streamed) // readLine meets the same error.
	}
	d.streamed = nil
	d.readLine()
}

// hasNext reports whether character is next.
func (d *decoder) hasNext(character byte) bool {
	return d.err == nil && len(d.line) > 0 && d.line[0] == character
}

// accept consumes character if it is next.
func (d *decoder) accept(character byte) bool {
	isNext := d.hasNext(character)
	if isNext {
		d.line = d.line[1:]
	}
	return isNext
}

func (d *decoder) expect(character byte) {
	if !d.accept(character) {
		d.fail("expected %q before %.20q", character, d.line)
	}
}

// readEnd returns the first error of the command.
func (d *decoder) readEnd() error {
	if len(d.line) > 0 {
		d.fail("expected the end of the command before %.20q", d.line)
	}
	return d.err
}

// readWhile returns one or more characters that satisfy isValid.
func (d *decoder) readWhile(description string, isValid func(byte) bool) string {
	length := 0
	for d.err == nil && length < len(d.line) && isValid(d.line[length]) {
		length++
	}
	if length == 0 {
		d.fail("expected %s before %.20q", description, d.line)
	}
	text := string(d.line[:length])
	d.line = d.line[length:]
	return text
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func isKeywordCharacter(character byte) bool {
	return isDigit(character) || 'a' <= character|0x20 && character|0x20 <= 'z' || character == '.' || character == '-'
}

// isAtomCharacter also accepts the wildcards of LIST, and 8-bit characters.
func isAtomCharacter(character byte) bool {
	return character > ' ' && strings.IndexByte("(){\"\\\x7f", character) < 0
}

func isTagCharacter(character byte) bool {
	return isAtomCharacter(character) && character < 0x7f && strings.IndexByte("+*%", character) < 0
}

// readKeyword returns a name of the protocol in upper case.
func (d *decoder) readKeyword() string {
	return strings.ToUpper(d.readWhile("a keyword", isKeywordCharacter))
}

func (d *decoder) readNumber() uint32 {
	digits := d.readWhile("a number", isDigit)
	number, err := strconv.ParseUint(digits, 10, 32)
	if err != nil {
		d.fail("number %.20s exceeds 32 bits", digits)
	}
	return uint32(number)
}

func (d *decoder) readPositiveNumber() uint32 {
	number := d.readNumber()
	if number == 0 {
		d.fail("number is 0, expected at least 1")
	}
	return number
}

// readString returns an atom, a quoted string or a literal.
func (d *decoder) readString() string {
	if d.accept('"') {
		return d.readQuoted()
	}
	if !d.hasNext('{') {
		return d.readWhile("a string", isAtomCharacter)
	}
	size := d.readLiteralSize()
	if !d.allowLength(int64(d.byteCount) + min(size, maxCommandBytes)) {
		return ""
	}
	content := make([]byte, size)
	_, _ = io.ReadFull(d.openLiteral(), content) // closeLiteral meets the same error.
	d.byteCount += len(content)
	d.closeLiteral()
	return string(content)
}

func (d *decoder) readQuoted() string {
	var text strings.Builder
	for !d.accept('"') {
		if d.accept('\\'); len(d.line) == 0 {
			d.fail("quoted string has no end")
			return ""
		}
		text.WriteByte(d.line[0])
		d.line = d.line[1:]
	}
	return text.String()
}

// readArgument returns the string after a space.
func (d *decoder) readArgument() string {
	d.expect(' ')
	return d.readString()
}

// readList calls readItem for each item between parentheses.
func (d *decoder) readList(readItem func()) {
	d.expect('(')
	for count := 0; d.err == nil && !d.accept(')'); count++ {
		if count > 0 {
			d.expect(' ')
		}
		if count == maxListItems {
			d.fail("list exceeds %d items", maxListItems)
		}
		readItem()
	}
}

// readItemOrList is readList, or one call of readItem if no list is next.
func (d *decoder) readItemOrList(readItem func()) {
	if d.hasNext('(') {
		d.readList(readItem)
	} else {
		readItem()
	}
}

// numberRange is a seq-range. Its ends are in any order, and 0 stands for "*".
type numberRange struct{ first, last uint32 }

func (d *decoder) readNumberSet() (set []numberRange) {
	readEndpoint := func() uint32 {
		if d.accept('*') {
			return 0
		}
		return d.readPositiveNumber()
	}
	for len(set) == 0 || d.accept(',') {
		first := readEndpoint()
		if set = append(set, numberRange{first, first}); d.accept(':') {
			set[len(set)-1].last = readEndpoint()
		}
	}
	return set
}
