package peer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/pool"
	"example.org/vostok/internal/stack"
)

const (
	// Protocol is the ALPN identifier of a link, with the version of its frames.
	Protocol = "vostok-link/1"
	// IdleTimeout is how long an unused connection is kept.
	IdleTimeout = 10 * time.Minute
	// MaxSmallBytes is the size of the largest request that shares a link. A
	// larger one has a connection to itself, so it delays no other.
	MaxSmallBytes = 64 << 10
	// MaxResponseBytes limits a response.
	MaxResponseBytes = 4 << 20
)

// Kind selects the Handler of a request. Its values are wire format.
type Kind byte

// The kinds of requests. Earlier releases have used the other numbers below 12.
const (
	KindRecords       Kind = 3
	KindNotice        Kind = 6
	KindQuery         Kind = 9
	KindStream        Kind = 10
	KindLargeMessage  Kind = 11
	KindMoveLink      Kind = 12
	KindPartner       Kind = 13
	KindRecordChanges Kind = 14
)

// hasHeartbeats reports whether every relay that serves the kind sends heartbeats.
func (k Kind) hasHeartbeats() bool { return k > KindRecords }

// getMaxResponseBytes returns the most that a caller of the kind gets.
func (k Kind) getMaxResponseBytes() int {
	switch k {
	case KindNotice, KindMoveLink, KindPartner:
		return 2 << 10
	default:
		return MaxResponseBytes
	}
}

// textUnknownKind starts the response to a kind that a relay does not have.
const textUnknownKind = "unknown request kind"

var (
	handshakeCount = counter.New("link_handshakes", "TLS handshakes of links, in either direction.")
	frameCount     = counter.New("link_frames", "Requests, responses and heartbeats that the relay has written on links.")
)

// Status is the outcome of a request. Its values are wire format.
type Status byte

// The body of a response with any status but StatusOK is a text.
const (
	StatusOK Status = 0x80 + iota
	// StatusUnavailable asks for a retry.
	StatusUnavailable
	StatusMalformed
	StatusTooLarge
	// StatusUnsupported means that the relay takes no such request from this
	// sender, who may use another protocol.
	StatusUnsupported
)

// Request is a request from another relay.
type Request struct {
	// Sender is the authenticated domain.
	Sender string
	Length int
	// Body has Length bytes, and is valid until the handler returns. One above
	// MaxSmallBytes takes no memory until it is read, and TCP slows its sender.
	Body io.Reader
	// Interrupt makes a blocked read of Body fail.
	Interrupt func()

	// small is the body, if that is in memory.
	small []byte
}

// ReadBody returns all of Body. It may be called once, instead of reading Body.
func (r Request) ReadBody() ([]byte, error) {
	if r.small != nil {
		return r.small, nil
	}
	return readBody(r.Body, r.Length)
}

// Payload is the body of a request: Head and then, if Body is not nil, Body and Tail.
type Payload struct {
	Head []byte
	Body *io.SectionReader
	Tail []byte
	// ReleasesHead lets Send pass Head to ReleaseBuffer.
	ReleasesHead bool
	// Memory, unless nil, is the reservation that a stalled receiver loses.
	Memory *budget.Reservation
}

func (p Payload) getLength() int64 {
	if p.Body == nil {
		return int64(len(p.Head))
	}
	return int64(len(p.Head)+len(p.Tail)) + p.Body.Size()
}

// isLarge reports whether the request needs a link to itself.
func (p Payload) isLarge() bool { return p.Body != nil || len(p.Head) > MaxSmallBytes }

// Response answers a Request.
type Response struct {
	Status Status
	Body   []byte
	// IsRepeat is set by Call if an earlier attempt may have been served too.
	IsRepeat bool

	// followsRequest is false if the link may still be writing the request.
	followsRequest bool
}

// Handler serves requests concurrently. ctx ends when the link is closed.
type Handler func(ctx context.Context, request Request) Response

// Caller sends requests to other relays; see Service.Call.
type Caller interface {
	Call(ctx context.Context, host string, kind Kind, body []byte) (Response, error)
}

// Options are the dependencies and settings of a Service.
type Options struct {
	// Domain is this relay's domain.
	Domain  string
	Network *network.Network
	// TLSConfig is the relay's server configuration, with Domain's certificate.
	TLSConfig *tls.Config
	Logger    *slog.Logger
	// ChargeLink, unless nil, gets each accepted link whose domain is proved.
	ChargeLink func(stream net.Conn, domain string)
	// UsesP256 selects P-256 instead of SecP256r1MLKEM768 for the links that this relay
	// opens, which saves 0.4 ms of CPU on each. It is off because a quantum computer
	// could then read recorded envelopes. Turn it on only if handshakes saturate the
	// relay; see journal/links.md.
	UsesP256 bool
}

// Service sends requests to other relays and serves theirs. It is safe for
// concurrent use, except Handle.
type Service struct {
	options     Options
	linkNetwork *network.Network
	handlers    map[Kind]Handler
	idleHTTP    *pool.Pool[*httpConnection]
	// idleLinks has the links for large requests.
	idleLinks *pool.Pool[*link]
	// handlerPool serves the small requests, and writes those of this side that may block.
	handlerPool stack.Pool

	mutex sync.Mutex
	// opened and accepted have the newest shared link with each host, by the side
	// that connected. An accepted link is preferred once its address is checked.
	opened, accepted map[string]*link
	dials            map[string]*dial
	// links has all open links, and is nil after Close.
	links map[*link]bool
}

// New returns a Service without open connections.
func New(options Options) *Service {
	s := &Service{
		options: options, handlers: map[Kind]Handler{}, idleHTTP: pool.New(IdleTimeout, (*httpConnection).close), idleLinks: pool.New(IdleTimeout, (*link).retire),
		opened: map[string]*link{}, accepted: map[string]*link{}, dials: map[string]*dial{}, links: map[*link]bool{},
	}
	s.options.Network = options.Network.WithSelfSignedRelays()
	s.linkNetwork = s.options.Network.WithTLSOptions(s.configureClient).WithConnectionWrapper(newLinkSocket)
	return s
}

// Handle sets the handler for kind. Call it before Call and ServeLink.
func (s *Service) Handle(kind Kind, handler Handler) { s.handlers[kind] = handler }

// Close closes all links and idle connections, and each busy HTTP connection when
// its response ends.
func (s *Service) Close() {
	s.mutex.Lock()
	links := s.links
	s.links = nil
	s.mutex.Unlock()
	for open := range links {
		open.close(errClosed)
	}
	s.idleLinks.Close()
	s.idleHTTP.Close()
	s.handlerPool.Close()
}

// BuildServerConfig returns the TLS configuration of the HTTPS listener.
func (s *Service) BuildServerConfig() *tls.Config {
	peerConfig := s.options.TLSConfig.Clone()
	// The handshake proves possession of the key; authenticate checks the chain.
	peerConfig.ClientAuth = tls.RequireAnyClientCert
	peerConfig.NextProtos = []string{Protocol}
	peerConfig.MinVersion = tls.VersionTLS13
	peerConfig.SessionTicketsDisabled = true
	peerConfig.DynamicRecordSizingDisabled = true
	config := s.options.TLSConfig.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, Protocol) {
			return peerConfig, nil
		}
		return nil, nil
	}
	return config
}

func (s *Service) configureClient(config *tls.Config) {
	config.NextProtos = []string{Protocol, "http/1.1"}
	config.DynamicRecordSizingDisabled = true
	if s.options.UsesP256 {
		// Every TLS 1.3 server has P-256 (RFC 8446, section 9.1).
		config.CurvePreferences = []tls.CurveID{tls.CurveP256, tls.CurveP384}
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if server := s.options.TLSConfig; server.GetCertificate != nil {
			return server.GetCertificate(&tls.ClientHelloInfo{ServerName: s.options.Domain})
		}
		return &s.options.TLSConfig.Certificates[0], nil
	}
}

// ServeLink serves a connection whose handshake selected Protocol, until it ends.
func (s *Service) ServeLink(stream *tls.Conn) {
	claimedDomain, acceptsRequests, err := readGreeting(stream)
	if err != nil {
		stream.NetConn().Close()
		return
	}
	handshakeCount.Add(1)
	state := stream.ConnectionState()
	accepted := s.newLink(stream, claimedDomain, state.PeerCertificates[0].NotAfter)
	accepted.authenticationErr = s.authenticate(claimedDomain, state.PeerCertificates)
	if accepted.authenticationErr == nil && s.options.ChargeLink != nil {
		s.options.ChargeLink(stream, claimedDomain)
	}
	accepted.needsAddressCheck.Store(true)
	// The other relay attributes requests to the name that it asked for.
	s.addLink(accepted, s.accepted, acceptsRequests && accepted.authenticationErr == nil && state.ServerName == s.options.Domain)
	accepted.readFrames()
}

// authenticate checks that chain proves domain. The text of an error is safe to
// show to the peer.
func (s *Service) authenticate(domain string, chain []*x509.Certificate) error {
	if normalized, err := address.ParseDomain(domain); err != nil || normalized != domain {
		return errors.New("the greeting has no normalized domain")
	}
	// The certificate is verified for server use, the default, because public
	// authorities no longer issue certificates for client use.
	verifyOptions := x509.VerifyOptions{DNSName: domain, Roots: s.options.Network.TLSConfig(domain).RootCAs, Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		verifyOptions.Intermediates.AddCert(intermediate)
	}
	if _, err := chain[0].Verify(verifyOptions); err != nil {
		return fmt.Errorf("client certificate is not valid for %s: %w", domain, err)
	}
	return nil
}

// addLink puts added in table if isShared. It closes added if the Service is closed.
func (s *Service) addLink(added *link, table map[string]*link, isShared bool) {
	s.mutex.Lock()
	isOpen := s.links != nil
	if isOpen {
		if s.links[added] = true; isShared {
			table[added.host] = added
		}
	}
	s.mutex.Unlock()
	if !isOpen {
		added.close(errClosed)
	}
}

// stopSharing keeps later requests off removed.
func (s *Service) stopSharing(removed *link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, table := range [...]map[string]*link{s.opened, s.accepted} {
		if table[removed.host] == removed {
			delete(table, removed.host)
		}
	}
}

func (s *Service) removeLink(removed *link) {
	s.stopSharing(removed)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.links, removed)
}
