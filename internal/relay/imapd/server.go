package imapd

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"log/slog"
	"net/http"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/records"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/wire"
)

const (
	defaultMaxMessageBytes = 50 << 20
	// readBufferBytes holds a typical command. Every idle connection has one buffer.
	readBufferBytes = 512
)

var (
	commandCount = counter.New("imap_commands", "IMAP commands that were received.")
	wakeUpCount  = counter.New("wake_ups", "Times that an idle IMAP connection was woken for new mail.")
)

// Dependencies are the collaborators of a Server.
type Dependencies struct {
	Store     *store.Store
	Accounts  *account.Service
	Mailboxes *mailbox.Service
	Gate      *admission.Gate

	// The remaining fields are optional.
	Memory *budget.Budget
	Clock  *clock.Clock
	Logger *slog.Logger
	// MaxMessageBytes bounds APPEND. Zero means 50 MiB.
	MaxMessageBytes int64
	// ServerMetadata has the function that returns the value of each server
	// annotation (RFC 5464), by its name in lower case. "" stands for NIL.
	ServerMetadata map[string]func(context.Context) string
	// Records watches the lookups of asynchronous API requests.
	Records *records.Service
	// AddDeviceToken stores a token for push notifications.
	AddDeviceToken func(ctx context.Context, owner address.Address, token string) error
	// RecordDownload is called after a whole message that the relay itself wrote has been sent to owner.
	RecordDownload func(ctx context.Context, owner address.Address, receivedAt time.Time, hasDevices bool)
	MoveLinks      MoveLinks
	// FindDeliveredUID returns the UID through which a drain has brought the mail of owner to another of its addresses.
	FindDeliveredUID func(ctx context.Context, owner address.Address) (uint32, error)
	// IdentityKey signs the challenge of XIDENTITY for Domain.
	IdentityKey ed25519.PrivateKey
	Domain      string
	// ServeAPI answers the request of an account that has logged in.
	ServeAPI func(request *http.Request, holder account.Account) (status int, body []byte)
}

// Server is an IMAP server. Its listeners must provide TLS: passwords are accepted
// on every connection.
type Server struct {
	*wire.Server
	dependencies Dependencies
	deletions    deletionLogs
}

// New returns a Server. Call it before the first transaction.
func New(dependencies Dependencies) *Server {
	dependencies.Logger = cmp.Or(dependencies.Logger, slog.New(slog.DiscardHandler))
	dependencies.Clock = cmp.Or(dependencies.Clock, clock.System())
	dependencies.MaxMessageBytes = cmp.Or(dependencies.MaxMessageBytes, defaultMaxMessageBytes)
	server := &Server{dependencies: dependencies}
	server.Server = wire.NewServer(dependencies.Logger, readBufferBytes, server.newSession)
	dependencies.Accounts.OnStateChange(server.deleteStartUIDs)
	return server
}
