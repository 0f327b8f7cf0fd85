package smtpd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/wire"
	"example.org/vostok/internal/stack"
)

const (
	// commandTimeout limits the wait for a command (RFC 5321 section 4.5.3.2.7).
	commandTimeout = 10 * time.Minute
	// maxCommandBytes fits AUTH with the longest address and password.
	maxCommandBytes = 2048
	// maxMalformedCommands ends a connection that is not speaking SMTP.
	maxMalformedCommands = 20
	// Up to maxUnchargedRecipients count as part of the connection.
	maxUnchargedRecipients = 32
	recipientListBytes     = MaxRecipients * 320
)

// session is one connection. The goroutine that commits its messages uses only
// pipeline and the fields that never change.
type session struct {
	*Options
	policy policy
	conn   *wire.Conn
	// ctx carries the owner that is charged.
	ctx context.Context

	isGreeted      bool
	isClosing      bool
	login          address.Address
	malformedCount int
	// unreadCommand is a line that ended a sequence of BDAT commands, or "".
	unreadCommand string
	// transaction is nil before MAIL.
	transaction *transaction
	pipeline    pipeline
}

// recipient is the argument of RCPT. id may be zero.
type recipient struct {
	address address.Address
	id      api.DeliveryID
}

// setRecipients gives message each address of recipients once, in order. A repeated address keeps
// an ID if it has any. It reorders recipients.
func setRecipients(message *envelope.Envelope, recipients []recipient) {
	slices.SortFunc(recipients, func(a, b recipient) int {
		return cmp.Or(cmp.Compare(a.address, b.address), bytes.Compare(b.id[:], a.id[:]))
	})
	message.Recipients, message.DeliveryIDs = make([]address.Address, 0, len(recipients)), nil
	for _, each := range slices.CompactFunc(recipients, func(a, b recipient) bool { return a.address == b.address }) {
		message.AddRecipient(each.address, each.id)
	}
}

// transaction is the envelope of the next message.
type transaction struct {
	from       address.Address
	recipients []recipient
	// memory is nil for a short list of recipients.
	memory    *budget.Reservation
	stopWatch func()
}

func (s *Server) newSession(ctx context.Context, conn *wire.Conn) wire.Session {
	conn.Print("220 ", s.options.Domain, intake.GreetingMarker, " ESMTP\r\n")
	return &session{Options: &s.options, policy: s.policy, conn: conn, ctx: s.options.Gate.ChargeConnection(ctx, conn.GetSocket())}
}

// Resume implements wire.Session.
func (s *session) Resume() (isOpen bool) {
	stack.Grow()
	for line, found := s.readCommand(); found; line, found = s.readCommand() {
		s.runCommand(line)
	}
	s.drainPipeline()
	return false
}

// Close implements wire.Session.
func (s *session) Close() {
	s.resetTransaction()
	s.pipeline.committing.Wait()
}

// closeWith ends the session once all replies have been sent.
func (s *session) closeWith(last *reply) {
	if !s.isClosing {
		s.addReply(last)
		s.isClosing = true
	}
}

// readCommand sends replies as they become ready, until the next line has arrived.
func (s *session) readCommand() (line string, found bool) {
	if line, s.unreadCommand = s.unreadCommand, ""; line != "" {
		return line, true
	}
	for deadline := time.Now().Add(commandTimeout); !s.isClosing; {
		s.writeReadyReplies()
		hasInput, err := s.conn.WaitForInput(deadline)
		var data []byte
		if hasInput {
			data, err = s.conn.ReadLine(nil, maxCommandBytes)
		}
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			s.closeWith(newReply(421, "4.4.2 no command for "+commandTimeout.String()))
		case errors.Is(err, wire.ErrLineTooLong):
			s.closeWith(newReply(500, fmt.Sprintf("5.5.2 command exceeds %d bytes", maxCommandBytes)))
		case err != nil:
			s.isClosing = true
		case hasInput:
			return string(data), true
		}
	}
	return "", false
}

func (s *session) runCommand(line string) {
	verb, arguments, _ := strings.Cut(line, " ")
	previous := s.transaction
	var err error
	switch verb = strings.ToUpper(verb); verb {
	case "EHLO", "HELO":
		err = s.runHello(verb == "EHLO", arguments)
	case "STARTTLS":
		err = s.runStartTLS()
	case "AUTH":
		err = s.runAuth(arguments)
	case "MAIL":
		err = s.runMail(arguments)
	case "RCPT":
		err = s.runRecipient(arguments)
	case "DATA":
		err = s.runData()
	case "BDAT":
		err = s.runChunk(arguments)
	case "RSET":
		s.resetTransaction()
		s.addReply(replyOK)
	case "NOOP":
		s.addReply(replyOK)
	case "VRFY":
		s.addReply(newReply(252, "2.5.0 addresses are not verified"))
	case "QUIT":
		s.closeWith(newReply(221, "2.0.0 closing"))
	default:
		err = newReply(500, "5.5.2 unknown command")
		s.malformedCount++
	}
	if err != nil && !s.isClosing {
		s.addReply(s.addMoveAdvice(s.convertError(err)))
	}
	// Accepted messages are limited by their recipients and by commit time.
	if err != nil || !slices.Contains([]string{"MAIL", "RCPT", "DATA", "BDAT"}, verb) {
		cost := 1
		if previous != nil && previous != s.transaction {
			cost += len(previous.recipients)
		}
		s.Gate.Throttle(s.ctx, cost)
	}
	if s.malformedCount >= maxMalformedCommands {
		s.closeWith(newReply(421, "4.7.0 too many unknown commands"))
	}
}

func (s *session) runHello(isExtended bool, name string) error {
	if name == "" {
		return newReply(501, "5.5.4 expected a domain or an address literal")
	}
	s.resetTransaction()
	s.isGreeted = true
	lines := []string{s.Domain}
	if isExtended {
		lines = append(lines, "PIPELINING", "8BITMIME", "ENHANCEDSTATUSCODES", "CHUNKING", api.DeliveryIDKeyword,
			fmt.Sprint("SIZE ", s.MaxMessageBytes), fmt.Sprint("LIMITS RCPTMAX=", MaxRecipients))
		if !s.conn.HasTLS() {
			lines = append(lines, "STARTTLS")
		} else if s.policy.offersLogin() {
			lines = append(lines, "AUTH PLAIN")
		}
	}
	var text strings.Builder
	for _, line := range lines[:len(lines)-1] {
		text.WriteString("250-" + line + "\r\n")
	}
	s.addReply(&reply{text.String() + "250 " + lines[len(lines)-1] + "\r\n"})
	return nil
}

func (s *session) runStartTLS() error {
	if s.conn.HasTLS() {
		return newReply(503, "5.5.1 TLS is already active")
	}
	s.addReply(newReply(220, "2.0.0 ready to start TLS"))
	s.drainPipeline()
	s.isGreeted, s.isClosing = false, s.conn.StartTLS(s.ctx, s.TLSConfig) != nil
	return nil
}

// parsePath splits the arguments of MAIL or RCPT (RFC 5321 section 4.1.2). It drops
// a source route.
func parsePath(arguments, prefix string) (path string, parameters []string, err error) {
	if len(arguments) >= len(prefix) && strings.EqualFold(arguments[:len(prefix)], prefix) {
		bracketed, hasStart := strings.CutPrefix(strings.TrimLeft(arguments[len(prefix):], " "), "<")
		if path, remainder, hasEnd := strings.Cut(bracketed, ">"); hasStart && hasEnd {
			if _, mailbox, hasRoute := strings.Cut(path, ":"); hasRoute && path[0] == '@' {
				path = mailbox
			}
			return path, strings.Fields(strings.ToUpper(remainder)), nil
		}
	}
	return "", nil, newReply(501, "5.5.2 expected "+prefix+"<address>")
}

func newMalformedRecipientReply(cause error) *reply {
	return newReply(501, "5.1.3 malformed recipient: "+cause.Error())
}

func (s *session) newTooLargeReply() *reply {
	return newReply(552, fmt.Sprintf("5.3.4 the message exceeds %d bytes", s.MaxMessageBytes))
}

func (s *session) runMail(arguments string) error {
	path, parameters, err := parsePath(arguments, "FROM:")
	switch {
	case !s.conn.HasTLS():
		return replyNeedsTLS
	case !s.isGreeted || s.transaction != nil:
		return newReply(503, "5.5.1 MAIL must follow EHLO, RSET or a message")
	case err != nil:
		return err
	}
	for _, parameter := range parameters {
		switch name, value, _ := strings.Cut(parameter, "="); {
		case name == "SIZE":
			if size, err := strconv.ParseUint(value, 10, 63); err != nil {
				return newReply(501, "5.5.4 SIZE is not a number")
			} else if int64(size) > s.MaxMessageBytes {
				return s.newTooLargeReply()
			}
		case name != "AUTH" && parameter != "BODY=7BIT" && parameter != "BODY=8BITMIME":
			return newReply(555, fmt.Sprintf("5.5.4 unknown parameter %.40s", parameter))
		}
	}
	from, err := s.policy.checkSender(s, path)
	if err == nil {
		s.transaction = &transaction{from: from, stopWatch: func() {}}
		s.addReply(replyOK)
	}
	return err
}

// parseRecipientParameters returns the zero ID if parameters has none.
func parseRecipientParameters(parameters []string) (id api.DeliveryID, err error) {
	for _, parameter := range parameters {
		value, isID := strings.CutPrefix(parameter, api.DeliveryIDKeyword+"=")
		if !isID {
			return id, newReply(555, fmt.Sprintf("5.5.4 unknown parameter %.40s", parameter))
		} else if id, err = api.ParseDeliveryID(value); err != nil {
			return id, newReply(501, fmt.Sprintf("5.5.4 %s needs %d hexadecimal digits", api.DeliveryIDKeyword, 2*api.DeliveryIDSize))
		}
	}
	return id, nil
}

func (s *session) runRecipient(arguments string) error {
	current := s.transaction
	path, parameters, err := parsePath(arguments, "TO:")
	switch {
	case current == nil:
		return newReply(503, "5.5.1 RCPT must follow MAIL")
	case err != nil:
		return err
	case len(current.recipients) == MaxRecipients:
		return newReply(452, fmt.Sprintf("4.5.3 a transaction has at most %d recipients", MaxRecipients))
	case strings.EqualFold(path, "Postmaster"): // RFC 5321 section 4.1.1.3
		path = notice.Sender(s.Domain).String()
	}
	var added recipient
	if added.id, err = parseRecipientParameters(parameters); err != nil {
		return err
	}
	if added.address, err = s.policy.parseRecipient(s, strings.Clone(path)); err != nil { // The copy does not keep the line in memory.
		return err
	}
	if len(current.recipients) == maxUnchargedRecipients {
		if current.memory, err = s.Memory.Reserve(s.ctx, budget.GetOwner(s.ctx), recipientListBytes); err != nil {
			// A client that pipelines would send the message to the other recipients alone.
			s.closeWith(newReply(421, "4.3.2 "+budget.ErrBusy.Error()))
			return nil
		}
		current.stopWatch = s.conn.Watch(current.memory)
	}
	current.recipients = append(current.recipients, added)
	s.addReply(replyOK)
	return nil
}

func (s *session) resetTransaction() {
	if current := s.transaction; current != nil {
		current.stopWatch()
		current.memory.Release()
		s.transaction = nil
	}
}
