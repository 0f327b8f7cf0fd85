// Package peer carries HTTP requests between relays, authenticated by domain.
//
// Both ends present the TLS certificate of their domain. A relay asks for a
// client certificate only if the client offers the ALPN identifier "vostok-peer",
// so browsers and chat clients on the same port are never asked. Start at New.
package peer

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/pool"
)

const (
	// IdleTimeout is how long a client keeps an unused connection. A server
	// should keep it longer.
	IdleTimeout = 10 * time.Minute

	protocolMarker = "vostok-peer"
	// domainField names the domain that the client certificate must prove.
	domainField = "Vostok-Relay"

	verificationLifetime = time.Hour
	maxVerifiedDomains   = 4096
)

// Options are the dependencies of a Service. All are required.
type Options struct {
	// Domain is this relay's domain.
	Domain  string
	Network *network.Network
	// TLSConfig is the relay's server configuration, with Domain's certificate.
	TLSConfig *tls.Config
}

// Service sends requests to other relays and authenticates theirs. It is safe
// for concurrent use.
type Service struct {
	options Options
	idle    *pool.Pool[*connection]

	mutex    sync.Mutex
	verified map[string]verifiedCertificate
}

type verifiedCertificate struct {
	raw       []byte
	expiresAt time.Time
}

// New returns a Service without open connections.
func New(options Options) *Service {
	return &Service{
		options:  options,
		idle:     pool.New(IdleTimeout, (*connection).close),
		verified: map[string]verifiedCertificate{},
	}
}

// Close closes the idle connections, and each busy one when its response ends.
func (s *Service) Close() { s.idle.Close() }

// BuildServerConfig returns the TLS configuration of the HTTPS listener.
func (s *Service) BuildServerConfig() *tls.Config {
	peerConfig := s.options.TLSConfig.Clone()
	// The handshake proves possession of the key; Authenticate checks the chain.
	peerConfig.ClientAuth = tls.RequireAnyClientCert
	peerConfig.NextProtos = []string{"http/1.1"}
	peerConfig.SessionTicketsDisabled = true
	peerConfig.DynamicRecordSizingDisabled = true
	config := s.options.TLSConfig.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, protocolMarker) {
			return peerConfig, nil
		}
		return nil, nil
	}
	return config
}

func (s *Service) configureClient(config *tls.Config) {
	config.NextProtos = []string{protocolMarker, "http/1.1"}
	config.DynamicRecordSizingDisabled = true
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if server := s.options.TLSConfig; server.GetCertificate != nil {
			return server.GetCertificate(&tls.ClientHelloInfo{ServerName: s.options.Domain})
		}
		return &s.options.TLSConfig.Certificates[0], nil
	}
}

// Authenticate returns the domain of the relay that sent request. The text of
// an error is safe to show to the peer.
func (s *Service) Authenticate(request *http.Request) (domain string, err error) {
	if request.TLS == nil || len(request.TLS.PeerCertificates) == 0 {
		return "", errors.New("connection has no client certificate")
	}
	if domain, err = address.ParseDomain(request.Header.Get(domainField)); err != nil {
		return "", fmt.Errorf("header field %s: %w", domainField, err)
	}
	leaf, now := request.TLS.PeerCertificates[0], time.Now()
	s.mutex.Lock()
	known := s.verified[domain]
	s.mutex.Unlock()
	if now.Before(known.expiresAt) && bytes.Equal(known.raw, leaf.Raw) {
		return domain, nil
	}
	// The certificate is verified for server use, the default, because public
	// authorities no longer issue certificates for client use.
	verifyOptions := x509.VerifyOptions{
		DNSName: domain, Roots: s.options.Network.TLSConfig(domain).RootCAs, Intermediates: x509.NewCertPool(),
	}
	for _, intermediate := range request.TLS.PeerCertificates[1:] {
		verifyOptions.Intermediates.AddCert(intermediate)
	}
	if _, err := leaf.Verify(verifyOptions); err != nil {
		return "", fmt.Errorf("client certificate is not valid for %s: %w", domain, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.verified) >= maxVerifiedDomains {
		clear(s.verified)
	}
	s.verified[domain] = verifiedCertificate{leaf.Raw, now.Add(min(verificationLifetime, leaf.NotAfter.Sub(now)))}
	return domain, nil
}
