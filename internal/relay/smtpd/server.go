// Package smtpd has the relay's two SMTP servers.
//
// NewSubmission takes mail from the relay's own users (RFC 6409) and queues
// it. NewInbound takes mail from other relays (RFC 5321) for local mailboxes
// only. Both require TLS, accept only what package intake admits, and reply with
// success only once the message is durable.
package smtpd

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/emersion/go-smtp"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// Defaults of Options, equal to the limits of stock chatmail relays.
const (
	DefaultMaxMessageBytes = 50 << 20
	DefaultMaxRecipients   = 1000
)

const (
	// readTimeout covers the wait for one command and the data that follows it
	// (RFC 5321 section 4.5.3.2).
	readTimeout  = 10 * time.Minute
	writeTimeout = time.Minute
	maxLineBytes = 8192
)

// Options configure both servers. Logger and the limits are optional.
type Options struct {
	// Domain is the relay's own domain.
	Domain    string
	Store     *store.Store
	Accounts  *account.Service
	Mailboxes *mailbox.Service
	Queue     *queue.Queue
	Clock     *clock.Clock
	Logger    *slog.Logger
	TLSConfig *tls.Config
	// LookupTXT finds the DKIM keys of other relays.
	LookupTXT       mailauth.LookupTXT
	MaxMessageBytes int64
	// MaxRecipients applies to one transaction.
	MaxRecipients int
	// AdmitRecipients, if set, can defer a submission with an error whose text
	// is safe to show to the sender.
	AdmitRecipients func(sender address.Address, recipientCount int) error
	// HandlePostmasterMail, if set, gets the submissions to [notice.Sender], which
	// has no mailbox. An error defers the submission.
	HandlePostmasterMail func(ctx context.Context, sender address.Address, data []byte) error
}

// Server is one SMTP service. Its methods are safe for concurrent use.
type Server struct {
	options     Options
	protocol    *smtp.Server
	implicitTLS bool

	// ctx ends at Close, and with it every listener, connection and request.
	ctx    context.Context
	cancel context.CancelFunc
	// serving is read-locked by each call of Serve.
	serving sync.RWMutex
}

func newServer(options Options, newSession func(*Server, *smtp.Conn) smtp.Session) *Server {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Server{options: options}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.protocol = smtp.NewServer(smtp.BackendFunc(func(connection *smtp.Conn) (smtp.Session, error) {
		return newSession(s, connection), nil
	}))
	s.protocol.Domain = options.Domain + intake.GreetingMarker // Only the greeting uses it.
	s.protocol.TLSConfig = options.TLSConfig
	s.protocol.MaxMessageBytes = cmp.Or(options.MaxMessageBytes, DefaultMaxMessageBytes)
	s.protocol.MaxRecipients = cmp.Or(options.MaxRecipients, DefaultMaxRecipients)
	s.protocol.MaxLineLength = maxLineBytes
	s.protocol.ReadTimeout = readTimeout
	s.protocol.WriteTimeout = writeTimeout
	s.protocol.ErrorLog = protocolLogger{options.Logger}
	return s
}

// Serve accepts connections from a plain TCP listener, and closes it at Close.
// It then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	s.serving.RLock()
	defer s.serving.RUnlock()
	defer context.AfterFunc(s.ctx, func() { listener.Close() })()
	var accepting net.Listener = cancellableListener{listener, s.ctx}
	if s.implicitTLS {
		accepting = tls.NewListener(accepting, s.options.TLSConfig)
	}
	if err := s.protocol.Serve(accepting); err != nil && s.ctx.Err() == nil && !errors.Is(err, net.ErrClosed) {
		return fmt.Errorf("accept SMTP connection: %w", err)
	}
	return nil
}

// Close ends all listeners and connections, and waits for their goroutines.
func (s *Server) Close() error {
	s.cancel()
	s.serving.Lock()
	defer s.serving.Unlock()
	err := s.protocol.Shutdown(context.Background())
	if errors.Is(err, net.ErrClosed) || errors.Is(err, smtp.ErrServerClosed) {
		return nil
	}
	return err
}

// cancellableListener closes its connections when ctx ends. The Close method of
// smtp.Server would do so too, but has a data race with STARTTLS.
type cancellableListener struct {
	net.Listener
	ctx context.Context
}

func (l cancellableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &cancellableConnection{connection, context.AfterFunc(l.ctx, func() { connection.Close() })}, nil
}

type cancellableConnection struct {
	net.Conn
	stop func() bool
}

func (c *cancellableConnection) Close() error {
	c.stop()
	return c.Conn.Close()
}

// protocolLogger logs panics. It drops the other messages of go-smtp, which are
// routine connection errors with the peer's IP address.
type protocolLogger struct{ logger *slog.Logger }

func (l protocolLogger) Printf(_ string, arguments ...any) {
	if len(arguments) == 0 {
		return
	}
	if stack, isPanic := arguments[len(arguments)-1].([]byte); isPanic {
		l.logger.Error("panic in SMTP session", "stack", string(stack))
	}
}

func (protocolLogger) Println(...any) {}
