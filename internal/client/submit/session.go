package submit

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/watchdog"
)

const (
	// helloName is an address literal (RFC 5321, section 4.1.3): stock relays refuse
	// a name without a domain, and the real one would identify the device.
	helloName = "[127.0.0.1]"
	// maxReplySize bounds one reply, in bytes.
	maxReplySize = 64 << 10
	// initialWindowSize and its double exceed the stock relays' burst of 10 by little.
	initialWindowSize = 4
	// maxStockWindowSize deferred mails, with two failed commands each, stay below the 20 after which Postfix hangs up.
	maxStockWindowSize = 8
	// codeClosing ends the connection and says nothing about the message.
	codeClosing = 421
	// codeInsufficientStorage concerns one message, unlike the codes of a rate limit.
	codeInsufficientStorage = 452
)

// replyError is a negative reply (RFC 5321, section 4.2.1).
type replyError struct {
	code int
	text string
}

func (e *replyError) Error() string { return fmt.Sprintf("SMTP error %d: %.300q", e.code, e.text) }

// session is an authenticated connection. The SMTP library is not used, because
// it neither pipelines nor measures progress.
type session struct {
	connection *watchdog.Connection
	sender     address.Address
	// input is the connection, limited to one reply.
	input  io.LimitedReader
	reader *textproto.Reader
	writer *bufio.Writer

	canPipeline, canChunk, takesIDs bool
	// maxSize is the announced limit of a mail in bytes, or 0.
	maxSize int
	// windowSize is the number of mails that may await their replies.
	windowSize int
	// usedAt is the end of the last batch.
	usedAt time.Time
}

func openSession(ctx context.Context, connection *watchdog.Connection, login api.Credentials) (*session, error) {
	s := &session{connection: connection, sender: login.Address, windowSize: initialWindowSize}
	s.input.R = s.connection
	s.reader, s.writer = textproto.NewReader(bufio.NewReader(&s.input)), bufio.NewWriterSize(s.connection, 16<<10)
	err := s.connection.Run(ctx, func() error {
		if _, err := s.readReply(); err != nil {
			return err
		}
		extensions, err := s.runCommand("EHLO " + helloName)
		if err != nil {
			return err
		}
		keywords := strings.Split(strings.ToUpper(extensions), "\n")
		s.canPipeline = slices.Contains(keywords, "PIPELINING")
		s.canChunk = s.canPipeline && slices.Contains(keywords, "CHUNKING")
		s.takesIDs = slices.Contains(keywords, api.DeliveryIDKeyword)
		for _, keyword := range keywords {
			if value, found := strings.CutPrefix(keyword, "SIZE "); found {
				s.maxSize, _ = strconv.Atoi(value) // Any other value is no limit.
			}
		}
		_, err = s.runCommand("AUTH PLAIN " + base64.StdEncoding.EncodeToString([]byte("\x00"+login.Address.String()+"\x00"+login.Password)))
		return err
	})
	if err != nil {
		s.close()
		return nil, fmt.Errorf("SMTP login: %w", err)
	}
	return s, nil
}

func (s *session) close() { s.connection.Drop() }

// readReply returns a *replyError for a negative reply that leaves the connection
// usable.
func (s *session) readReply() (string, error) {
	s.input.N = maxReplySize
	code, text, err := s.reader.ReadResponse(0)
	switch {
	case err != nil:
		return "", err
	case code == codeClosing:
		return "", errors.New((&replyError{code, text}).Error())
	case code >= 400:
		return "", &replyError{code, text}
	}
	return text, nil
}

func (s *session) runCommand(line string) (string, error) {
	if err := textproto.NewWriter(s.writer).PrintfLine("%s", line); err != nil {
		return "", err
	}
	return s.readReply()
}

// classifyReply wraps a negative reply in ErrRefused or ErrDeferred. isFatal is
// set for any other error.
func classifyReply(err error) (isFatal bool, classified error) {
	reply, isReply := errors.AsType[*replyError](err)
	switch {
	case !isReply:
		return err != nil, err
	case reply.code/100 == 5:
		return false, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return false, fmt.Errorf("%w: %w", ErrDeferred, err)
}

// sendBatch returns the results that precede a failure of the connection or the account.
//
// It sends a window of mails at a time, and doubles that while the relay keeps up. Past a rate
// limit every command fails, and Postfix answers slowly after 10 failures and hangs up after 20.
// So a window that ends with such a deferral defers the rest of the batch.
func (s *session) sendBatch(ctx context.Context, mails []Mail) (results []Result, err error) {
	err = s.connection.Run(ctx, func() error {
		for len(results) < len(mails) {
			window := mails[len(results):min(len(results)+s.windowSize, len(mails))]
			if index := slices.IndexFunc(window, s.isAboveLimit); index == 0 {
				results = append(results, Result{Err: fmt.Errorf("%w: %w of %d bytes", ErrRefused, ErrAboveLimit, s.maxSize)})
				continue
			} else if index > 0 {
				window = window[:index]
			}
			if err := s.sendWindow(window, func(result Result) { results = append(results, result) }); err != nil {
				return err
			}
			if last := results[len(results)-1]; isRateLimit(last.Err) && last.Rejections == nil {
				s.windowSize = initialWindowSize
				results = append(results, slices.Repeat([]Result{{Err: last.Err}}, len(mails)-len(results))...)
			} else if len(window) == s.windowSize && (s.takesIDs || s.windowSize < maxStockWindowSize) {
				s.windowSize *= 2
			}
		}
		return nil
	})
	return results, err
}

func (s *session) isAboveLimit(mail Mail) bool { return s.maxSize > 0 && len(mail.Raw) > s.maxSize }

// IsLocalFailure reports whether err defers a mail because the relay cannot store it.
func IsLocalFailure(err error) bool {
	reply, isReply := errors.AsType[*replyError](err)
	return isReply && errors.Is(err, ErrDeferred) && strings.HasPrefix(reply.text, "4.3.0 ")
}

func isRateLimit(err error) bool {
	reply, isReply := errors.AsType[*replyError](err)
	return isReply && errors.Is(err, ErrDeferred) && reply.code != codeInsufficientStorage
}

// findLaggingRecipients returns the Rejections of a divisible mail that err defers for only some of its domains.
func findLaggingRecipients(mail Mail, err error) map[address.Address]error {
	reply, isReply := errors.AsType[*replyError](err)
	if !isReply || !errors.Is(err, ErrDeferred) {
		return nil
	}
	rejections, domains := map[address.Address]error{}, api.ParseLaggingDomains(reply.text)
	for _, recipient := range mail.Recipients {
		if slices.Contains(domains, recipient.Domain()) {
			rejections[recipient] = err
		}
	}
	if !mail.canOmit(len(rejections)) {
		return nil
	}
	return rejections
}

func (m Mail) canOmit(recipientCount int) bool {
	return m.IsDivisible && 0 < recipientCount && recipientCount < len(m.Recipients)
}

func (s *session) sendWindow(mails []Mail, record func(Result)) error {
	collect := func(getResult func(Mail) (Result, error)) error {
		for _, mail := range mails {
			result, err := getResult(mail)
			if err != nil {
				return err
			}
			if result.Rejections == nil {
				result.Rejections = findLaggingRecipients(mail, result.Err)
			}
			record(result)
		}
		return nil
	}
	// BDAT sends the content before the replies to RCPT are known. Only a stock relay defers some of them.
	if !s.canChunk || !s.takesIDs && slices.ContainsFunc(mails, func(mail Mail) bool { return len(mail.Recipients) > 1 }) {
		return collect(s.sendWithData)
	}
	return s.pipeline(func() { s.writeChunked(mails) }, func() error { return collect(s.readChunkedResult) })
}

// pipeline writes while it reads, since otherwise both sides could block on full
// buffers (RFC 2920, section 3.1). A failed write shows as a failed read.
func (s *session) pipeline(write func(), read func() error) error {
	flushed := make(chan error, 1)
	go func() {
		write()
		flushed <- s.writer.Flush()
	}()
	if err := read(); err != nil {
		s.close()
		return cmp.Or(err, <-flushed)
	}
	return <-flushed
}

func (s *session) listEnvelopeCommands(mail Mail) []string {
	commands := []string{"MAIL FROM:<" + s.sender.String() + ">"}
	for _, recipient := range mail.Recipients {
		command := "RCPT TO:<" + recipient.String() + ">"
		if id := mail.IDs[recipient]; s.takesIDs && !id.IsZero() {
			command += " " + api.DeliveryIDKeyword + "=" + id.String()
		}
		commands = append(commands, command)
	}
	return commands
}

func (s *session) writeChunked(mails []Mail) {
	for _, mail := range mails {
		// Servers differ in whether a refused BDAT ends the transaction.
		fmt.Fprintf(s.writer, "RSET\r\n%s\r\nBDAT %d LAST\r\n", strings.Join(s.listEnvelopeCommands(mail), "\r\n"), len(mail.Raw))
		_, _ = s.writer.Write(mail.Raw) // Flush returns the error.
	}
}

// readEnvelopeResult calls getReply for MAIL and then for each RCPT. A refused
// MAIL concerns the account, as with a rate limit, and so ends the batch. canAbort means that the content is not sent yet.
func readEnvelopeResult(mail Mail, canAbort bool, getReply func() (string, error)) (result Result, err error) {
	if _, err := getReply(); err != nil {
		return result, fmt.Errorf("SMTP MAIL: %w", err)
	}
	refusal, rejections := fmt.Errorf("%w: it has no recipient", ErrRefused), map[address.Address]error{}
	for _, recipient := range mail.Recipients {
		_, err := getReply()
		switch isFatal, err := classifyReply(err); {
		case isFatal:
			return result, err
		case errors.Is(err, ErrRefused):
			result.Refused, refusal, rejections[recipient] = append(result.Refused, recipient), err, err
		case err != nil:
			result.Err, rejections[recipient] = err, err
		}
	}
	if len(result.Refused) == len(mail.Recipients) {
		result.Err = refusal
	} else if canAbort && mail.canOmit(len(rejections)) {
		result.Err, result.Rejections = cmp.Or(result.Err, refusal), rejections
	}
	return result, nil
}

// readFinalReply completes result with the reply to the content.
func (s *session) readFinalReply(result Result) (Result, error) {
	_, err := s.readReply()
	isFatal, err := classifyReply(err)
	if isFatal {
		return result, err
	}
	result.Err = cmp.Or(result.Err, err)
	return result, nil
}

func (s *session) readChunkedResult(mail Mail) (Result, error) {
	if _, err := s.readReply(); err != nil {
		return Result{}, fmt.Errorf("SMTP RSET: %w", err)
	}
	result, err := readEnvelopeResult(mail, false, s.readReply)
	if err != nil {
		return result, err
	}
	return s.readFinalReply(result)
}

func (s *session) sendEnvelope(mail Mail) (result Result, err error) {
	commands := s.listEnvelopeCommands(mail)
	if !s.canPipeline {
		return readEnvelopeResult(mail, true, func() (string, error) {
			next := commands[0]
			commands = commands[1:]
			return s.runCommand(next)
		})
	}
	err = s.pipeline(func() { fmt.Fprintf(s.writer, "%s\r\n", strings.Join(commands, "\r\n")) }, func() (err error) {
		result, err = readEnvelopeResult(mail, true, s.readReply)
		return err
	})
	return result, err
}

func (s *session) sendWithData(mail Mail) (Result, error) {
	result, err := s.sendEnvelope(mail)
	if err == nil && result.Err == nil {
		_, err = s.runCommand("DATA")
		if isFatal, refusal := classifyReply(err); !isFatal {
			result.Err, err = refusal, nil
		}
	}
	if err != nil {
		return result, err
	}
	if result.Err != nil {
		_, err = s.runCommand("RSET")
		return result, err
	}
	content := textproto.NewWriter(s.writer).DotWriter()
	_, err = content.Write(mail.Raw)
	if err = errors.Join(err, content.Close()); err != nil {
		return result, fmt.Errorf("SMTP DATA: %w", err)
	}
	return s.readFinalReply(result)
}
