// Package network connects to relays by domain.
//
// Public returns the internet: DNS, the standard ports and the system's trust
// roots. Load returns a local network that a File lists, and never uses DNS
// for a relay domain. All outbound connections of the client and of the relay
// go through a Network.
package network

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
)

const (
	connectTimeout   = 10 * time.Second
	handshakeTimeout = 30 * time.Second
)

// ErrUnknownDomain means that a domain does not exist or accepts no mail.
var ErrUnknownDomain = errors.New("unknown domain")

// Service is one of the listeners of a relay.
type Service int

// The services of a relay. Submission, IMAP and HTTPS use implicit TLS.
const (
	SMTP Service = iota
	Submission
	IMAP
	HTTPS
	// SubmissionSTARTTLS is optional, and only other clients use it.
	SubmissionSTARTTLS
)

// Services returns the services that every relay has.
func Services() []Service { return []Service{SMTP, Submission, IMAP, HTTPS} }

func (s Service) String() string {
	return [...]string{SMTP: "smtp", Submission: "submission", IMAP: "imap", HTTPS: "https", SubmissionSTARTTLS: "submission_starttls"}[s]
}

// HasImplicitTLS reports whether a connection starts with the client's TLS handshake.
func (s Service) HasImplicitTLS() bool { return s != SMTP && s != SubmissionSTARTTLS }

// StandardPort returns the port of the service on the internet.
func (s Service) StandardPort() int {
	return [...]int{SMTP: 25, Submission: 465, IMAP: 993, HTTPS: 443, SubmissionSTARTTLS: 587}[s]
}

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc func(ctx context.Context, network, hostPort string) (net.Conn, error)

// Endpoint is one address at which a relay offers a service.
type Endpoint struct {
	// HostPort is the address to connect to.
	HostPort string
	// ServerName is the name that the TLS certificate must have.
	ServerName string
}

type resolver interface {
	// resolve returns at least one endpoint, in order of preference.
	resolve(ctx context.Context, domain string, service Service) ([]Endpoint, error)
	// changeService returns the endpoint of service on the node of endpoint, which resolve has returned.
	changeService(endpoint Endpoint, service Service) Endpoint
	lookupTXT(ctx context.Context, name string) ([]string, error)
	// lookupMailHosts returns at least one host, in order of preference.
	lookupMailHosts(ctx context.Context, domain string) ([]string, error)
}

// Network is safe for concurrent use.
type Network struct {
	resolver   resolver
	roots      *x509.CertPool // nil: the system's
	clock      *clock.Clock
	dial       DialFunc
	domains    []string
	nodeRoutes map[string]string
	// history is shared with the copies of the Network, except that of WithOwnHistory.
	history *history

	configureTLS      func(*tls.Config)
	acceptsSelfSigned bool
	acceptsPinnedKeys bool
	isInMemory        bool
	pins              KeyPins
	// isExcluded, unless nil, selects the endpoints to which no connection is made.
	isExcluded func(Endpoint) bool
}

// Clock returns the clock that the processes of this network share.
func (n *Network) Clock() *clock.Clock { return n.clock }

// Domains returns the relays of a local network, and nil for the internet.
// The caller must not modify the result.
func (n *Network) Domains() []string { return n.domains }

// IsLocal reports whether a network file defines the network.
func (n *Network) IsLocal() bool { return n.roots != nil }

// WithDialer returns a copy of n that opens its TCP connections with dial.
func (n *Network) WithDialer(dial DialFunc) *Network {
	derived := *n
	derived.dial = dial
	return &derived
}

// WithMemoryDialer is n.WithDialer for a simulation whose hosts all run in this process.
func WithMemoryDialer(n *Network, dial DialFunc) *Network {
	derived := n.WithDialer(dial)
	derived.isInMemory = true
	return derived
}

// IsInMemory reports whether n derives from WithMemoryDialer. No other process then uses its hosts' files.
func IsInMemory(n *Network) bool { return n.isInMemory }

// WithConnectionWrapper returns a copy of n that passes each TCP connection
// through wrap.
func (n *Network) WithConnectionWrapper(wrap func(net.Conn) net.Conn) *Network {
	return n.WithDialer(func(ctx context.Context, network, hostPort string) (net.Conn, error) {
		connection, err := n.dial(ctx, network, hostPort)
		if err != nil {
			return nil, err
		}
		return wrap(connection), nil
	})
}

// WithClock returns a copy of n that uses c.
func (n *Network) WithClock(c *clock.Clock) *Network {
	derived := *n
	derived.clock = c
	return &derived
}

// WithTLSOptions returns a copy of n that applies configure to each result of
// TLSConfig.
func (n *Network) WithTLSOptions(configure func(*tls.Config)) *Network {
	derived := *n
	derived.configureTLS = configure
	return &derived
}

// WithSelfSignedRelays returns a copy of n that takes any certificate from a host for which
// address.IsSelfSigned is true. Chatmail relays deliver to those, and rely on end-to-end encryption.
// A connection that carries a password needs WithPinnedKeys instead.
func (n *Network) WithSelfSignedRelays() *Network {
	derived := *n
	derived.acceptsSelfSigned = true
	return &derived
}

// WithoutHost returns a copy of n that connects to no endpoint whose ServerName is host.
func (n *Network) WithoutHost(host string) *Network {
	derived := *n
	derived.isExcluded = func(endpoint Endpoint) bool { return endpoint.ServerName == host }
	return &derived
}

// LookupTXT returns the TXT records of name. Failures are *net.DNSError.
func (n *Network) LookupTXT(ctx context.Context, name string) ([]string, error) {
	return n.resolver.lookupTXT(ctx, name)
}

// LookupMailHosts returns at least one MX host of domain, in order of preference.
func (n *Network) LookupMailHosts(ctx context.Context, domain string) ([]string, error) {
	if strings.HasPrefix(domain, "[") {
		return []string{domain}, nil
	}
	hosts, err := n.resolver.lookupMailHosts(ctx, domain)
	if err != nil {
		return nil, fmt.Errorf("look up the MX of %s: %w", domain, err)
	}
	return hosts[:min(len(hosts), maxEndpointCount)], nil
}

// HasAddress reports whether the IP address of remote is one at which Dial would
// try the HTTPS port of domain. On a local network, where connections pass through
// proxies, it is true for every listed domain.
func (n *Network) HasAddress(ctx context.Context, domain string, remote net.Addr) bool {
	endpoints, err := n.resolver.resolve(ctx, domain, HTTPS)
	if err != nil || n.IsLocal() {
		return err == nil
	}
	return slices.ContainsFunc(endpoints, func(endpoint Endpoint) bool { return hasSameHost(endpoint.HostPort, remote.String()) })
}

// ProbeAddress opens and closes a connection to a service of domain at ip, an address for which
// HasAddress is true. On a local network it connects to domain.
func (n *Network) ProbeAddress(ctx context.Context, domain string, service Service, ip netip.Addr) error {
	if !n.IsLocal() {
		domain = "[" + ip.Unmap().String() + "]"
	}
	connection, err := n.Dial(ctx, domain, service)
	if err == nil {
		connection.Close()
	}
	return err
}

// TLSConfig returns a new client configuration that verifies serverName
// against the network's trust roots.
func (n *Network) TLSConfig(serverName string) *tls.Config {
	config := &tls.Config{ServerName: serverName, RootCAs: n.roots, MinVersion: tls.VersionTLS12}
	// Every Vostok relay has this post-quantum hybrid, whose P-256 half costs less than
	// the X25519 of the default. Other servers take its share for P-256 alone.
	config.CurvePreferences = []tls.CurveID{tls.SecP256r1MLKEM768, tls.X25519, tls.CurveP256, tls.CurveP384, tls.CurveP521}
	config.InsecureSkipVerify = (n.acceptsSelfSigned || n.acceptsPinnedKeys) && address.IsSelfSigned(serverName)
	if config.InsecureSkipVerify && n.acceptsPinnedKeys {
		config.VerifyConnection = func(state tls.ConnectionState) error { return n.verifyPinnedKey(serverName, state) }
	}
	if n.configureTLS != nil {
		n.configureTLS(config)
	}
	return config
}

// Dial opens a TCP connection to one of the endpoints of a relay's service.
func (n *Network) Dial(ctx context.Context, domain string, service Service) (net.Conn, error) {
	connection, _, err := n.DialEndpoint(ctx, domain, service)
	return connection, err
}

// DialEndpoint is Dial, and also returns the endpoint that answered. STARTTLS
// needs its ServerName, which for SMTP on the internet is the MX host.
func (n *Network) DialEndpoint(ctx context.Context, domain string, service Service) (net.Conn, Endpoint, error) {
	return connect(ctx, n, domain, service, false, func(ctx context.Context, current *attempt) (net.Conn, net.Conn, error) {
		socket, err := n.dialTCP(ctx, current.Endpoint)
		return socket, socket, err
	})
}

// DialTLS opens a verified TLS connection to a relay's service. A node that
// accepts the connection but does not finish the handshake counts as down.
//
// For HTTPS it looks for the leader of a three-node relay, which spares a follower
// the forwarding of every request. Any other node serves if that fails.
//
// ErrOverloaded starts a backoff for the service. A dial waits for that if it is short, and otherwise
// fails without a packet.
func (n *Network) DialTLS(ctx context.Context, domain string, service Service) (net.Conn, error) {
	for port := (relayPort{domain, service}); ; {
		if delay, _ := n.history.getOverloadDelay(port); delay > maxOverloadWait || delay > 0 && !waitFor(ctx, delay) {
			return nil, fmt.Errorf("connect to %s (%s): %w", domain, service, ErrOverloaded)
		}
		connection, err := n.dialTLSOnce(ctx, domain, service)
		if n.history.recordDial(port, err); !errors.Is(err, ErrOverloaded) {
			return connection, err
		}
	}
}

func (n *Network) dialTLSOnce(ctx context.Context, domain string, service Service) (net.Conn, error) {
	return dialWithHandshake(ctx, n, domain, service, service == HTTPS, func(socket net.Conn, current *attempt) (net.Conn, error) {
		config := n.TLSConfig(current.ServerName)
		if service == HTTPS {
			config.DynamicRecordSizingDisabled = true // A relay needs the whole request, and each record may wake it.
		}
		if current.requiresLeader {
			if config.NextProtos == nil {
				config.NextProtos = []string{"http/1.1"}
			}
			config.NextProtos = append(slices.Clip(config.NextProtos), LeaderProtocol)
		}
		secured := tls.Client(socket, config)
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		if err := secured.HandshakeContext(ctx); err != nil {
			return nil, fmt.Errorf("TLS handshake: %w", err)
		}
		return secured, nil
	})
}

// DialWithHandshake returns the result of handshake for the first endpoint of a service at
// which that succeeds. It closes each other socket, which ends its handshake. handshake sets
// its own deadlines.
func DialWithHandshake[T any](ctx context.Context, n *Network, domain string, service Service, handshake func(net.Conn, Endpoint) (T, error)) (T, error) {
	return dialWithHandshake(ctx, n, domain, service, false, func(socket net.Conn, current *attempt) (T, error) { return handshake(socket, current.Endpoint) })
}

func dialWithHandshake[T any](ctx context.Context, n *Network, domain string, service Service, prefersLeader bool, handshake func(net.Conn, *attempt) (T, error)) (T, error) {
	result, _, err := connect(ctx, n, domain, service, prefersLeader, func(ctx context.Context, current *attempt) (result T, socket net.Conn, err error) {
		if socket, err = n.dialTCP(ctx, current.Endpoint); err != nil {
			return result, nil, err
		}
		current.hasConnected.Store(true)
		stop := context.AfterFunc(ctx, func() { socket.Close() })
		if result, err = handshake(socket, current); !stop() {
			err = fmt.Errorf("handshake with %s: %w", current.ServerName, ctx.Err())
		} else if err != nil {
			socket.Close()
		}
		return result, socket, err
	})
	return result, err
}

// NewHTTPTransport returns a transport with its own connection pool, for URLs
// of the form https://DOMAIN/path.
func (n *Network) NewHTTPTransport() *http.Transport {
	return &http.Transport{
		DialTLSContext: func(ctx context.Context, _, hostPort string) (net.Conn, error) {
			domain, _, err := net.SplitHostPort(hostPort)
			if err != nil {
				return nil, err
			}
			domain = address.BracketIP(domain)
			connection, err := n.DialForRequest(ctx, domain, HTTPS)
			if err == nil {
				socket := connection.(*tls.Conn).NetConn().(*CorkedConnection)
				socket.Conn = n.detectFailures(domain, socket.Conn)
			}
			return connection, err
		},
		DialContext: func(_ context.Context, _, hostPort string) (net.Conn, error) {
			return nil, fmt.Errorf("connect to %s: HTTP without TLS is not allowed", hostPort)
		},
		IdleConnTimeout:    90 * time.Second,
		DisableCompression: true,
	}
}

func (n *Network) dialTCP(ctx context.Context, endpoint Endpoint) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return n.dial(ctx, "tcp", endpoint.HostPort)
}
