package smtpd

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/wire"
)

// Limits that equal those of stock chatmail relays.
const (
	DefaultMaxMessageBytes = 50 << 20
	// MaxRecipients applies to one transaction.
	MaxRecipients = 1000
)

const readBufferBytes = 4 << 10

// Options configure both servers. Memory, Logger and MaxMessageBytes are optional.
type Options struct {
	// Domain is the relay's own domain.
	Domain    string
	Store     *store.Store
	Accounts  *account.Service
	Mailboxes *mailbox.Service
	Queue     *queue.Queue
	Gate      *admission.Gate
	Memory    *budget.Budget
	Clock     *clock.Clock
	Logger    *slog.Logger
	// TLSConfig serves STARTTLS (RFC 3207), on connections that are no *tls.Conn.
	TLSConfig *tls.Config
	// LookupTXT finds the DKIM keys of other relays.
	LookupTXT       mailauth.LookupTXT
	MaxMessageBytes int64
	// HandlePostmasterMail, if set, gets the submissions to [notice.Sender], which
	// has no mailbox. An error defers the submission.
	HandlePostmasterMail func(ctx context.Context, sender address.Address, data []byte) error
	// MoveLinks, if set, adds the move link to refusals.
	MoveLinks MoveLinks
}

// Server is one SMTP service. Its methods are safe for concurrent use.
type Server struct {
	*wire.Server
	options Options
	policy  policy
}

// policy is what differs between the two servers. Each method returns a *reply to
// refuse, or any other error for a temporary failure.
type policy interface {
	offersLogin() bool
	checkSender(s *session, path string) (address.Address, error)
	parseRecipient(s *session, path string) (address.Address, error)
	// prepareMessage checks a message, and returns the function that stores it.
	prepareMessage(s *session, message *wire.Message) (storeFunc, error)
	// reachCrashPoint runs between a commit and its replies.
	reachCrashPoint()
}

// storeFunc stores a message and returns its final reply. An error aborts tx.
type storeFunc func(tx *store.Tx) (*reply, error)

func newServer(options Options, rules policy) *Server {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.MaxMessageBytes = cmp.Or(options.MaxMessageBytes, DefaultMaxMessageBytes)
	s := &Server{options: options, policy: rules}
	s.Server = wire.NewServer(options.Logger, readBufferBytes, s.newSession)
	return s
}
