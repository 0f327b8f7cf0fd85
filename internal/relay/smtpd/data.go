package smtpd

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"strings"

	"example.org/vostok/internal/relay/wire"
)

// errAborted means that another command has ended a sequence of BDAT commands.
var errAborted = errors.New("message is incomplete")

var replyNoRecipients = newReply(503, "5.5.1 a message must follow an accepted RCPT")

func (s *session) hasRecipients() bool {
	return s.transaction != nil && len(s.transaction.recipients) > 0
}

func (s *session) runData() error {
	if !s.hasRecipients() {
		return replyNoRecipients
	}
	s.addReply(newReply(354, "end the message with <CRLF>.<CRLF>"))
	s.drainPipeline()
	source := &dotReader{conn: s.conn, isLineStart: true}
	err := s.receiveMessage(source)
	if err != nil {
		s.discardData(source, err)
	}
	return err
}

// runChunk implements RFC 3030. It reads the BDAT commands that follow too.
func (s *session) runChunk(arguments string) (err error) {
	source := &chunkReader{session: s}
	if !source.startChunk(arguments) {
		return nil
	}
	if err = replyNoRecipients; s.hasRecipients() {
		err = s.receiveMessage(source)
	}
	if err == nil || errors.Is(err, errAborted) {
		return nil
	}
	s.resetTransaction()
	s.discardData(io.LimitReader(s.conn, source.remainingBytes), err)
	return err
}

// discardData skips the rest of a refused message, or ends the session if that is
// longer than any valid one.
func (s *session) discardData(source io.Reader, cause error) {
	if _, err := io.CopyN(s.Gate.NewDiscarder(s.ctx), source, s.MaxMessageBytes+1); err == nil {
		s.closeWith(s.convertError(cause))
	}
}

// receiveMessage ends the transaction. Unless it fails, the pipeline replies.
func (s *session) receiveMessage(source io.Reader) error {
	defer s.resetTransaction()
	limited := &sizeLimiter{session: s, source: source, remainingBytes: s.MaxMessageBytes}
	// A long transfer must not hold back the replies to earlier messages.
	message, err := s.conn.ReadMessage(s.ctx, s.Store, s.Memory, limited, s.drainPipeline)
	if err != nil {
		return err
	}
	message.From = s.transaction.from
	setRecipients(&message.Envelope, s.transaction.recipients)
	storeMessage, err := s.policy.prepareMessage(s, message)
	if err != nil {
		message.Release(s.ctx)
		return err
	}
	s.addMessage(&pendingMessage{message: message, store: storeMessage, recipientMemory: s.transaction.memory})
	s.transaction.memory = nil
	return nil
}

type sizeLimiter struct {
	session        *session
	source         io.Reader
	remainingBytes int64
}

func (l *sizeLimiter) Read(buffer []byte) (int, error) {
	count, err := l.source.Read(buffer)
	if l.remainingBytes -= int64(count); l.remainingBytes < 0 {
		return 0, l.session.newTooLargeReply()
	}
	return count, err
}

// dotReader decodes the data of RFC 5321 section 4.5.2. Only CRLF ends a line, so
// that no other server can see the end of the message elsewhere.
type dotReader struct {
	conn        *wire.Conn
	fragment    []byte
	isLineStart bool
	endsWithCR  bool
	isDone      bool
}

func (r *dotReader) Read(buffer []byte) (count int, err error) {
	for count < len(buffer) && err == nil {
		if len(r.fragment) == 0 {
			err = r.readFragment()
		}
		copied := copy(buffer[count:], r.fragment)
		count, r.fragment = count+copied, r.fragment[copied:]
	}
	return count, err
}

func (r *dotReader) readFragment() error {
	if r.isDone {
		return io.EOF
	}
	fragment, err := r.conn.ReadFragment()
	if err != nil {
		return err
	}
	if r.isDone = r.isLineStart && string(fragment) == ".\r\n"; r.isDone {
		return io.EOF
	}
	if r.fragment = fragment; r.isLineStart {
		r.fragment = bytes.TrimPrefix(fragment, []byte("."))
	}
	r.isLineStart = bytes.HasSuffix(fragment, []byte("\r\n")) || r.endsWithCR && string(fragment) == "\n"
	r.endsWithCR = fragment[len(fragment)-1] == '\r'
	return nil
}

// chunkReader reads the chunks of consecutive BDAT commands, and confirms all but
// the last.
type chunkReader struct {
	session        *session
	remainingBytes int64
	isLast         bool
}

// startChunk ends the session at malformed arguments, because the length of the
// data that follows is then unknown.
func (r *chunkReader) startChunk(arguments string) (isValid bool) {
	digits, marker, _ := strings.Cut(strings.TrimSpace(arguments), " ")
	size, err := strconv.ParseUint(digits, 10, 63)
	r.remainingBytes, r.isLast = int64(size), marker != ""
	if isValid = err == nil && (marker == "" || strings.EqualFold(marker, "LAST")); !isValid {
		r.session.closeWith(newReply(501, "5.5.4 expected BDAT size [LAST]"))
	}
	return isValid
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	for s := r.session; r.remainingBytes == 0; {
		if r.isLast {
			return 0, io.EOF
		}
		s.addReply(replyOK)
		s.Gate.Throttle(s.ctx, 1)
		line, _ := s.readCommand()
		verb, arguments, _ := strings.Cut(line, " ")
		if !strings.EqualFold(verb, "BDAT") {
			s.unreadCommand = line
			return 0, errAborted
		}
		if !r.startChunk(arguments) {
			return 0, errAborted
		}
	}
	count, err := r.session.conn.Read(buffer[:min(int64(len(buffer)), r.remainingBytes)])
	r.remainingBytes -= int64(count)
	return count, err
}
