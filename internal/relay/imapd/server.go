// Package imapd serves each account's mailbox as the INBOX of an IMAP4rev1
// server (RFC 3501) with IDLE (RFC 2177) and UIDPLUS (RFC 4315).
//
// There are no other mailboxes and no keywords. SEARCH does not match on
// message contents, which are encrypted.
package imapd

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapserver"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

const defaultMaxMessageBytes = 50 << 20

// Dependencies are the collaborators of a Server.
type Dependencies struct {
	Store     *store.Store
	Accounts  *account.Service
	Mailboxes *mailbox.Service
	// Clock and Logger are optional.
	Clock  *clock.Clock
	Logger *slog.Logger
	// MaxMessageBytes bounds APPEND. Zero means 50 MiB.
	MaxMessageBytes int64
	// CheckMessage, unless nil, refuses an APPEND by returning an error, whose
	// text the client sees.
	CheckMessage func(raw []byte) error
}

// Server is an IMAP server.
type Server struct {
	dependencies Dependencies
	protocol     *imapserver.Server
	ctx          context.Context
	cancel       context.CancelFunc
	serving      sync.RWMutex // read-locked by each Serve
}

// New returns a Server.
func New(dependencies Dependencies) *Server {
	dependencies.Logger = cmp.Or(dependencies.Logger, slog.New(slog.DiscardHandler))
	dependencies.Clock = cmp.Or(dependencies.Clock, clock.System())
	dependencies.MaxMessageBytes = cmp.Or(dependencies.MaxMessageBytes, defaultMaxMessageBytes)
	ctx, cancel := context.WithCancel(context.Background())
	server := &Server{dependencies: dependencies, ctx: ctx, cancel: cancel}
	server.protocol = imapserver.New(&imapserver.Options{
		Caps:   imap.CapSet{imap.CapIMAP4rev1: {}, imap.CapUIDPlus: {}},
		Logger: protocolLogger{dependencies.Logger},
		// Serve requires TLS. The library cannot see it through a wrapped
		// connection.
		InsecureAuth: true,
		NewSession: func(conn *imapserver.Conn) (imapserver.Session, *imapserver.GreetingData, error) {
			connection := conn.NetConn().(*bufferedConnection)
			return &session{
				Dependencies: &server.dependencies, ctx: ctx, connection: connection, remoteAddress: connection.RemoteAddr().String(),
				stopCloser: context.AfterFunc(ctx, func() { connection.Conn.Close() }),
			}, nil, nil
		},
	})
	return server
}

// Serve accepts connections until the listener or the Server is closed, and
// then returns nil. The listener must provide TLS: passwords are accepted on
// every connection.
func (s *Server) Serve(listener net.Listener) error {
	s.serving.RLock()
	defer s.serving.RUnlock()
	stopCloser := context.AfterFunc(s.ctx, func() { listener.Close() })
	defer stopCloser()
	return s.protocol.Serve(bufferingListener{listener, &sync.Pool{New: func() any { return new(bytes.Buffer) }}})
}

// Close closes all listeners and connections, and waits for Serve to return. It
// does not use the library's Close, which races with a Serve or a connection
// that has just started.
func (s *Server) Close() error {
	s.cancel()
	s.serving.Lock()
	defer s.serving.Unlock()
	return nil
}

// protocolLogger adapts slog to the library's logger. Apart from panics, the
// library logs peers' disconnections and syntax errors, with their network
// addresses and input, so those entries are reduced to their format string.
type protocolLogger struct{ logger *slog.Logger }

func (l protocolLogger) Printf(format string, arguments ...any) {
	if strings.HasPrefix(format, "panic") {
		l.logger.Error("IMAP session panicked", "message", fmt.Sprintf(format, arguments...))
		return
	}
	l.logger.Debug("IMAP session error", "kind", strings.TrimSuffix(format, ": %v"))
}
