package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/pgpmime"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/imapd"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/outbox"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/records"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/smtpd"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/website"
)

// maxHeaderBytes limits the header of an HTTP request.
const maxHeaderBytes = 256 << 10

// services is everything that acts on the store. It is built from the store
// alone, so stopping one set and starting another loses nothing.
type services struct {
	gate      *admission.Gate
	shutdown  *shutdown.Service
	accounts  *account.Service
	mailboxes *mailbox.Service
	peers     *peer.Service
	transport *federation.Transport
	slots     *queue.Slots
	queue     *queue.Queue
	outbox    *outbox.Service
	drains    *drain.Service
	records   *records.Service

	cancel     context.CancelFunc
	sockets    []net.Listener
	servers    map[network.Service]protocolServer
	goroutines sync.WaitGroup
}

// protocolServer serves the connections of one socket until it is closed.
type protocolServer interface {
	Serve(net.Listener) error
	io.Closer
}

// activateServices starts the services on database, and makes them the current ones.
func (s *Server) activateServices(ctx context.Context, database *store.Store, attach func(network.Service) net.Listener) (err error) {
	s.servicesMutex.Lock()
	defer s.servicesMutex.Unlock()
	s.store = database
	s.services, err = s.startServices(ctx, attach)
	return err
}

// deactivateServices stops the current services, if there are any.
func (s *Server) deactivateServices() error {
	s.servicesMutex.Lock()
	set := s.services
	s.services = nil
	s.servicesMutex.Unlock()
	if set == nil {
		return nil
	}
	return set.stop()
}

// useServices calls use while the services run; use may also read s.store. On a
// node that is not the leader it returns an error that wraps [ErrNotLeader].
func (s *Server) useServices(use func(*services) error) error {
	s.servicesMutex.RLock()
	defer s.servicesMutex.RUnlock()
	if s.services == nil {
		return s.describeMissingServices()
	}
	return use(s.services)
}

// startServices builds the services and serves the listeners that attach returns.
func (s *Server) startServices(ctx context.Context, attach func(network.Service) net.Listener) (*services, error) {
	set, err := s.buildServices(ctx)
	if err != nil {
		return nil, err
	}
	// Every result handler is registered by the time that the servers exist.
	set.servers = s.buildProtocolServers(set)
	ctx, set.cancel = context.WithCancel(context.WithoutCancel(ctx))
	for name, run := range map[string]func(context.Context) error{
		"certificate": s.certificates.Attach(ctx, s.store),
		"retention":   set.mailboxes.Run,
		"queue":       set.queue.Run,
		"outbox":      set.outbox.Run,
		"records":     set.records.Run,
		"shutdown":    set.shutdown.Run,
		"drain":       set.drains.Run,
	} {
		set.startGoroutine(ctx, s.options.Logger, name, func() error { return run(ctx) })
	}
	for service, server := range set.servers {
		socket := set.gate.LimitListener(attach(service), buildRefusal(service, s.tlsConfig))
		// The SMTP servers add TLS themselves, because one of them needs STARTTLS.
		switch service {
		case network.IMAP:
			socket = tls.NewListener(socket, s.tlsConfig)
		case network.HTTPS:
			socket = tls.NewListener(set.gate.PaceListener(socket), s.addChallenges(set.peers.BuildServerConfig()))
		}
		set.sockets = append(set.sockets, socket)
		set.startGoroutine(ctx, s.options.Logger, service.String(), func() error { return server.Serve(socket) })
	}
	return set, nil
}

func (s *Server) buildServices(ctx context.Context) (set *services, err error) {
	domain, timeSource, logger := s.config.Domain, s.options.Clock, s.options.Logger
	set = &services{gate: admission.New(s.store, timeSource, s.config.Limits.getAdmissionLimits())}
	set.accounts = account.New(account.Dependencies{Store: s.store, Clock: timeSource, Domain: domain, Gate: set.gate})
	set.mailboxes = mailbox.New(mailbox.Dependencies{
		Store: s.store, Accounts: set.accounts, Clock: timeSource, Logger: logger, Limits: s.config.getMailboxLimits(),
	})
	set.peers = peer.New(peer.Options{
		Domain: domain, Network: s.options.Network, TLSConfig: s.tlsConfig, Logger: logger, UsesP256: s.config.Federation.UseP256,
	})
	set.transport = federation.New(federation.Options{Domain: domain, Network: s.options.Network, Peers: set.peers, HTTP: set.peers, Signer: s.signer})
	set.slots = queue.NewSlots(timeSource, domain, time.Duration(s.config.Federation.BatchDelay))
	set.queue, err = queue.New(ctx, queue.Options{
		Domain: domain, Store: s.store, Mailboxes: set.mailboxes, Transport: set.transport, Clock: timeSource, Logger: logger,
		Slots: set.slots,
	})
	if err != nil {
		return nil, err
	}
	set.outbox = outbox.New(outbox.Options{
		Domain: domain, Store: s.store, Queue: set.queue, Clock: timeSource, Logger: logger,
		RestartGrace: time.Duration(s.config.Outbox.RestartGrace),
	})
	set.queue.HandleResults(queue.KindAnnouncement, set.outbox.RecordOutcomes)
	set.drains = drain.New(drain.Options{
		Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Queue: set.queue, Clock: timeSource, Logger: logger,
		Duration: time.Duration(s.config.Retention.Drain),
	})
	set.shutdown = shutdown.New(shutdown.Options{Store: s.store, Accounts: set.accounts, Queue: set.queue, Clock: timeSource, Logger: logger})
	set.records = records.New(records.Options{
		Domain: domain, Store: s.store, Peers: set.peers, Clock: timeSource, Logger: logger,
		VoucherQuotaBytes: s.config.Records.QuotaBytes,
	})
	return set, nil
}

func (s *Server) buildProtocolServers(set *services) map[network.Service]protocolServer {
	timeSource, logger, maxMessageBytes := s.options.Clock, s.options.Logger, s.config.Limits.MessageBytes
	smtpOptions := smtpd.Options{
		Domain: s.config.Domain, Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Queue: set.queue,
		Clock: timeSource, Logger: logger, TLSConfig: s.tlsConfig, LookupTXT: s.options.Network.LookupTXT,
		MaxMessageBytes: maxMessageBytes,
		AdmitRecipients: set.gate.AdmitRecipients, HandlePostmasterMail: set.shutdown.HandleMail,
	}
	httpsServer := newHTTPServer(logger, s.buildHTTPHandler(set))
	httpsServer.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		peer.Protocol: func(_ *http.Server, stream *tls.Conn, _ http.Handler) { set.peers.ServeLink(stream) },
	}
	return map[network.Service]protocolServer{
		network.SMTP:       smtpd.NewInbound(smtpOptions),
		network.Submission: smtpd.NewSubmission(smtpOptions),
		network.IMAP: imapd.New(imapd.Dependencies{
			Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Clock: s.options.Clock, Logger: logger,
			MaxMessageBytes: maxMessageBytes, CheckMessage: pgpmime.CheckEncrypted,
		}),
		network.HTTPS: httpsServer,
	}
}

func (s *Server) buildHTTPHandler(set *services) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(api.PathPrefix+"/", httpd.New(httpd.Options{
		Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Outbox: set.outbox, Drains: set.drains,
		Records: set.records, Clock: s.options.Clock, Logger: s.options.Logger,
		Limits:       api.Limits{MessageSize: s.config.Limits.MessageBytes, DrainDuration: api.Duration(s.config.Retention.Drain)},
		RecordRelays: s.config.listRecordRelays(s.options.Network), Gate: set.gate,
	}))
	mux.Handle("/", website.New(website.Options{
		Domain: s.config.Domain, Gate: set.gate, Logger: s.options.Logger, GetSubscriptionLink: set.shutdown.GetInvitation,
		IMAPPort: s.getPublicPort(network.IMAP), SubmissionPort: s.getPublicPort(network.Submission),
		MessageBytes: s.config.Limits.MessageBytes, MailboxBytes: s.config.Limits.ChatQuotaBytes,
		Drain: time.Duration(s.config.Retention.Drain), IdleAccount: time.Duration(s.config.Retention.IdleAccount),
	}))
	receiver := federation.NewReceiver(federation.ReceiverOptions{
		Domain: s.config.Domain, Store: s.store, Mailboxes: set.drains.RequireSignedUpdates(set.mailboxes), Logger: s.options.Logger,
		LookupTXT:       s.options.Network.LookupTXT,
		MaxMessageBytes: s.config.Limits.MessageBytes, Slots: set.slots,
	})
	mux.HandleFunc("POST "+federation.PathMXDeliv, receiver.ServeMXDeliv)
	receiver.Register(set.peers.Handle)
	set.peers.Handle(peer.KindRecords, set.records.ServePeer)
	return mux
}

// getPublicPort returns the port that clients connect to. On the internet that is
// the standard one, whichever port a firewall maps it to.
func (s *Server) getPublicPort(service network.Service) int {
	if socket, isTCP := s.Addr(service).(*net.TCPAddr); isTCP && s.options.Network.IsLocal() {
		return socket.Port
	}
	return service.StandardPort()
}

// startGoroutine runs a function that must not return before ctx is done.
func (set *services) startGoroutine(ctx context.Context, logger *slog.Logger, name string, run func() error) {
	set.goroutines.Go(func() {
		if err := run(); ctx.Err() == nil {
			logger.Error("service stopped unexpectedly", "service", name, "error", err)
		}
	})
}

// stop drops all connections and waits for the background work to end.
func (set *services) stop() error {
	set.cancel()
	for _, socket := range set.sockets {
		socket.Close()
	}
	set.goroutines.Wait()
	var errs []error
	for _, server := range set.servers {
		errs = append(errs, server.Close())
	}
	set.transport.Close()
	set.peers.Close()
	return errors.Join(errs...)
}

// newHTTPServer returns a server that a slow or idle peer cannot tie up.
func newHTTPServer(logger *slog.Logger, handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 30 * time.Second,
		ReadTimeout:       5 * time.Minute,
		WriteTimeout:      10 * time.Minute,
		IdleTimeout:       peer.IdleTimeout + time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
		// These messages are failed handshakes, with the peer's IP address.
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}
