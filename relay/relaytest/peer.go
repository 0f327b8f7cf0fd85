package relaytest

import (
	"crypto/tls"
	"path/filepath"

	"example.org/vostok/internal/relay/peer"
)

// NewPeer returns a service that presents the certificate of the relay
// at index, and claims to be claimedDomain.
func (n *Network) NewPeer(index int, claimedDomain string) *peer.Service {
	n.t.Helper()
	config := n.Config(index)
	certificate, err := tls.LoadX509KeyPair(
		filepath.Join(config.Directory, config.TLS.CertificateFile), filepath.Join(config.Directory, config.TLS.KeyFile))
	n.requireNoError(err)
	service := peer.New(peer.Options{Domain: claimedDomain, Network: n.network, TLSConfig: &tls.Config{Certificates: []tls.Certificate{certificate}}})
	n.t.Cleanup(service.Close)
	return service
}
