// Package submit hands messages to the user's relay over SMTP submission with
// implicit TLS (RFC 6409, RFC 8314).
//
// Start at New. A Submitter keeps its connection for a short time, so that a
// conversation costs one TLS handshake instead of one per message.
package submit

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
)

// MaxRecipients is the most recipients that relays accept in one submission.
const MaxRecipients = 1000

// The timeouts are in real time.
const (
	connectTimeout = 20 * time.Second
	commandTimeout = 30 * time.Second
	// dataTimeout covers the upload of a message.
	dataTimeout = 5 * time.Minute
	// idleTimeout is how long an unused connection stays open.
	idleTimeout = time.Minute
)

var (
	// ErrRefused means that the relay refused this message for good.
	ErrRefused = errors.New("relay refused the message")
	// ErrDeferred means that the relay refused this message for now, and may
	// accept others.
	ErrDeferred = errors.New("relay deferred the message")
)

// Submitter submits one message at a time. It is safe for concurrent use.
type Submitter struct {
	relays *network.Network

	mutex sync.Mutex
	// session is the connection of the last Submit, if that is still usable.
	session *session
}

type session struct {
	login      api.Credentials
	connection net.Conn
	client     *smtp.Client
	idleTimer  *time.Timer
}

// New returns a Submitter that connects through relays.
func New(relays *network.Network) *Submitter {
	return &Submitter{relays: relays}
}

// Close drops the kept connection, if there is one.
func (s *Submitter) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropSession()
}

func (s *Submitter) dropSession() {
	if s.session == nil {
		return
	}
	if s.session.idleTimer != nil {
		s.session.idleTimer.Stop()
	}
	s.session.connection.Close()
	s.session = nil
}

// Submit sends message from login.Address. It returns a nil error once the relay
// has accepted it for at least one recipient and deferred none; refused has the
// recipients that the relay refused for good.
//
// ErrRefused and ErrDeferred concern the message. Any other error concerns the
// relay or the account, and the relay may have accepted the message.
func (s *Submitter) Submit(ctx context.Context, login api.Credentials, recipients []address.Address, message []byte) (refused []address.Address, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err = s.startTransaction(ctx, login); err == nil {
		err = s.session.runExchange(ctx, func() (err error) {
			if refused, err = s.session.sendRecipients(recipients); err != nil {
				return err
			}
			return s.session.sendData(message)
		})
	}
	if err != nil {
		s.dropSession()
		return nil, err
	}
	connection := s.session.connection
	s.session.idleTimer = time.AfterFunc(idleTimeout, func() { connection.Close() })
	return refused, nil
}

// startTransaction sends MAIL FROM, on the kept connection if that still works
// and otherwise on a new one.
func (s *Submitter) startTransaction(ctx context.Context, login api.Credentials) error {
	sendMail := func() error { return s.session.client.Mail(login.Address.String(), nil) }
	if s.session != nil && s.session.login == login && s.session.idleTimer.Stop() {
		if s.session.runExchange(ctx, sendMail) == nil {
			return nil
		}
	}
	s.dropSession()

	dialContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := s.relays.DialTLS(dialContext, login.Address.Domain(), network.Submission)
	if err != nil {
		return err
	}
	client := smtp.NewClient(connection)
	client.CommandTimeout, client.SubmissionTimeout = commandTimeout, commandTimeout
	s.session = &session{login: login, connection: connection, client: client}
	return s.session.runExchange(ctx, func() error {
		if err := client.Auth(sasl.NewPlainClient("", login.Address.String(), login.Password)); err != nil {
			return fmt.Errorf("SMTP login: %w", err)
		}
		if err := sendMail(); err != nil {
			return fmt.Errorf("SMTP MAIL: %w", err)
		}
		return nil
	})
}

// runExchange calls exchange, and closes the connection under it if ctx ends.
func (s *session) runExchange(ctx context.Context, exchange func() error) error {
	stop := context.AfterFunc(ctx, func() { s.connection.Close() })
	defer stop()
	err := exchange()
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

func (s *session) sendRecipients(recipients []address.Address) (refused []address.Address, err error) {
	lastRefusal := fmt.Errorf("%w: it has no recipient", ErrRefused)
	for _, recipient := range recipients {
		switch err := classifyReply(s.client.Rcpt(recipient.String(), nil)); {
		case errors.Is(err, ErrRefused):
			refused, lastRefusal = append(refused, recipient), err
		case err != nil:
			return nil, err
		}
	}
	if len(refused) == len(recipients) {
		return nil, lastRefusal
	}
	return refused, nil
}

func (s *session) sendData(message []byte) error {
	data, err := s.client.Data()
	if err != nil {
		return classifyReply(err)
	}
	if err := s.connection.SetWriteDeadline(time.Now().Add(dataTimeout)); err != nil {
		return err
	}
	if _, err := data.Write(message); err != nil {
		return fmt.Errorf("SMTP DATA: %w", err)
	}
	return classifyReply(data.Close())
}

// classifyReply wraps a negative reply (RFC 5321, section 4.2.1) in ErrRefused
// or ErrDeferred. Reply 421 closes the connection and says nothing about the
// message.
func classifyReply(err error) error {
	var reply *smtp.SMTPError
	switch {
	case !errors.As(err, &reply) || reply.Code == 421:
		return err
	case reply.Code/100 == 5:
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return fmt.Errorf("%w: %w", ErrDeferred, err)
}
