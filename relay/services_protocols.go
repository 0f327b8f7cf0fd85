package relay

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/deliveries"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/imapd"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/smtpd"
)

func (s *Server) buildProtocolServers(set *services) map[network.Service]protocolServer {
	timeSource, logger, limits := s.options.Clock, s.options.Logger, s.config.Limits
	smtpOptions := smtpd.Options{
		Domain: s.config.Domain, Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Queue: set.queue,
		Gate: set.gate, Memory: set.memory, Clock: timeSource, Logger: logger, TLSConfig: set.gate.LimitHandshakes(s.tlsConfig),
		LookupTXT: s.options.Network.LookupTXT, MaxMessageBytes: limits.MessageBytes, HandlePostmasterMail: set.shutdown.HandleMail,
		MoveLinks: set.moveLinks,
	}
	submissionServer := smtpd.NewSubmission(smtpOptions)
	set.routes = append(set.routes, httpd.MessagesAPI{Submit: submissionServer.SubmitMessage}.ListRoutes()...)
	set.api = s.buildAPIHandler(set)
	imapDependencies := imapd.Dependencies{
		Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Gate: set.gate, Memory: set.memory, Clock: timeSource, Logger: logger,
		MaxMessageBytes: limits.MessageBytes, ServerMetadata: s.buildServerMetadata(),
		ServeAPI: set.api.ServeTunneled, MoveLinks: set.moveLinks, Records: set.records, RecordDownload: set.shutdown.RecordDownload,
		FindDeliveredUID: set.drains.FindDeliveredUID, IdentityKey: set.identityKey, Domain: s.config.Domain,
	}
	if set.push = s.buildPushService(set); set.push != nil {
		imapDependencies.AddDeviceToken = set.push.AddToken
	}
	imapServer := imapd.New(imapDependencies)
	httpsServer := httpd.NewServer(logger, set.gate, s.buildHTTPHandler(set, set.api))
	httpsServer.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		peer.Protocol: func(_ *http.Server, stream *tls.Conn, _ http.Handler) {
			admission.StopMetering(stream)
			set.peers.ServeLink(stream)
		},
		network.ProtocolIMAP: func(_ *http.Server, stream *tls.Conn, _ http.Handler) { imapServer.ServeConnection(stream) },
		network.ProtocolSMTP: func(_ *http.Server, stream *tls.Conn, _ http.Handler) { submissionServer.ServeConnection(stream) },
	}
	servers := map[network.Service]protocolServer{
		network.SMTP: smtpd.NewInbound(smtpOptions), network.Submission: submissionServer, network.IMAP: imapServer, network.HTTPS: httpsServer,
	}
	if s.sockets[network.SubmissionSTARTTLS] != nil {
		servers[network.SubmissionSTARTTLS] = submissionServer
	}
	return servers
}

// wrapListener adds the limits and TLS to the socket of service.
func (s *Server) wrapListener(set *services, service network.Service, attached net.Listener) net.Listener {
	socket := set.gate.LimitListener(attached, service, buildRefusal(service, s.tlsConfig))
	switch service {
	case network.SMTP, network.SubmissionSTARTTLS:
		return socket
	case network.HTTPS:
		return httpd.NewListener(socket, set.gate.LimitHandshakes(addMailProtocols(s.addChallenges(set.peers.BuildServerConfig()))))
	}
	config := set.gate.LimitHandshakes(s.tlsConfig)
	config.DynamicRecordSizingDisabled = true // Each record is a system call, and wakes the client.
	return tls.NewListener(socket, config)
}

func addMailProtocols(config *tls.Config) *tls.Config {
	config.NextProtos = append(slices.Clip(config.NextProtos), "http/1.1", network.ProtocolIMAP, network.ProtocolSMTP)
	return config
}

func (s *Server) buildAPIHandler(set *services) *httpd.Handler {
	options := s.buildDeliveriesOptions(set)
	options.FindHeld = set.holder.FindDeliveries
	options.GetSizeLimit = func(ctx context.Context, domain string) (int64, error) {
		if domain == s.config.Domain {
			return s.config.Limits.MessageBytes, nil
		}
		info, err := api.NewClient(set.peers).GetInfo(ctx, domain)
		return info.Limits.MessageSize, err
	}
	set.routes = append(set.routes, httpd.DeliveriesAPI{
		Deliveries: deliveries.New(options),
		Store:      s.store, Mailboxes: set.mailboxes, Gate: set.gate, Clock: s.options.Clock,
	}.ListRoutes()...)
	set.routes = append(set.routes, httpd.ReachabilityAPI{Network: s.options.Network}.ListRoutes()...)
	return httpd.New(httpd.Options{
		Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Routes: set.routes, IssueMovedAccount: set.moveLinks.IssueAccount,
		Memory: set.memory, Clock: s.options.Clock, Logger: s.options.Logger,
		Limits:       api.Limits{MessageSize: s.config.Limits.MessageBytes, DrainDuration: api.Duration(s.config.Retention.Drain)},
		RecordRelays: set.records.GetDirectory(), PartnerRelays: s.config.PartnerRelays, Gate: set.gate, IdentityKey: set.identityKey,
	})
}

func (s *Server) buildHTTPHandler(set *services, apiHandler *httpd.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(api.PathPrefix+"/", apiHandler)
	for _, path := range httpd.ListSignUpPaths() {
		mux.HandleFunc(path, apiHandler.ServeSignUp)
	}
	s.addIrohRoutes(mux)
	mux.Handle("/", s.buildWebsite(set))
	mux.HandleFunc("POST "+federation.PathMXDeliv, set.receiver.ServeMXDeliv)
	mux.HandleFunc("POST "+federation.PathQuery, set.receiver.ServeQuery)
	set.peers.Handle(peer.KindRecords, set.records.ServePeer)
	set.peers.Handle(peer.KindRecordChanges, set.records.ServePoll)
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
		MaxHeaderBytes:    httpd.MaxHeaderBytes,
		// These messages are failed handshakes, with the peer's IP address.
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}
