package server

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/imapd"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/smtpd"
	"example.org/vostok/internal/relay/website"
)

// maxHeaderBytes limits the header of an HTTP request.
const maxHeaderBytes = 256 << 10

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

// wrapListener adds the limits and TLS to the socket of service.
func (s *Server) wrapListener(set *services, service network.Service, attached net.Listener) net.Listener {
	socket := set.gate.LimitListener(attached, buildRefusal(service, s.tlsConfig))
	// The SMTP servers add TLS themselves, because one of them needs STARTTLS.
	switch service {
	case network.IMAP:
		socket = tls.NewListener(socket, s.tlsConfig)
	case network.HTTPS:
		socket = tls.NewListener(set.gate.PaceListener(socket), s.addChallenges(set.peers.BuildServerConfig()))
	}
	return socket
}

func (s *Server) buildHTTPHandler(set *services) http.Handler {
	set.routes = append(set.routes, httpd.ProgressAPI{Store: s.store, Queue: set.queue, Clock: s.options.Clock}.ListRoutes()...)
	mux := http.NewServeMux()
	mux.Handle(api.PathPrefix+"/", httpd.New(httpd.Options{
		Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Routes: set.routes,
		Clock: s.options.Clock, Logger: s.options.Logger,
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
