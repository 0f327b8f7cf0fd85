package replica

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"time"
)

// The nodes authenticate each other with one key, which they derive from the
// shared secret. A replacement changes the secret, so that the old machine
// cannot return under any name.

// clusterServerName is the name in the certificate that all nodes share.
const clusterServerName = "node.vostok.invalid"

var errOtherSecret = errors.New("the certificate is not that of this relay's nodes; one of the two machines has been replaced or belongs to another relay")

func generateSecret() []byte {
	secret := make([]byte, secretLength)
	_, _ = rand.Read(secret) // crypto/rand.Read never fails.
	return secret
}

func deriveKey(secret []byte, purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, secret, nil, "vostok replica "+purpose, sha256.Size) // It fails only for a longer key.
	return key
}

func deriveTLSKey(secret []byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(deriveKey(secret, "tls"))
}

// buildTLSConfig returns a configuration, for both ends, that accepts only a
// peer who knows the current secret. It compares keys, since the encoding of a
// certificate depends on the Go release.
func (n *Node) buildTLSConfig() *tls.Config {
	return &tls.Config{
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.createCertificate() },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return n.createCertificate() },
		InsecureSkipVerify:   true, VerifyConnection: n.verifyPeerKey, ClientAuth: tls.RequireAnyClientCert,
		ServerName: clusterServerName, MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true,
	}
}

// createCertificate is deterministic, because a node of an earlier release accepts only the bytes
// that it creates itself, and must get as far as the greeting, which names the upgrade step.
func (n *Node) createCertificate() (*tls.Certificate, error) {
	key := deriveTLSKey(n.GetMembership().Secret)
	template := &x509.Certificate{
		DNSNames: []string{clusterServerName}, NotAfter: time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC),
		IsCA: true, BasicConstraintsValid: true, SerialNumber: big.NewInt(1),
	}
	template.Subject.CommonName = clusterServerName
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the cluster's certificate: %w", err)
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// verifyPeerKey also completes a change of the secret: the key of the next one
// is visible only once the node that chose it has switched.
func (n *Node) verifyPeerKey(state tls.ConnectionState) error {
	peerKey, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	switch membership := n.GetMembership(); {
	case peerKey.Equal(deriveTLSKey(membership.Secret).Public()):
		return nil
	case membership.NextSecret != nil && peerKey.Equal(deriveTLSKey(membership.NextSecret).Public()):
		return n.updateMembership(func(m *Membership) {
			if bytes.Equal(m.NextSecret, membership.NextSecret) {
				m.Secret, m.NextSecret = m.NextSecret, nil
			}
		})
	}
	return errOtherSecret
}
