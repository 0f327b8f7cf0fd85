package network

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
)

// ErrKeyChanged means that a relay's self-signed certificate does not have the pinned key.
var ErrKeyChanged = errors.New("the key of the self-signed certificate has changed")

// KeyPins stores one key per relay domain: the SHA-256 digest of a SubjectPublicKeyInfo, in hexadecimal.
type KeyPins interface {
	// PinKey stores key if domain has none or if replaces is set, and returns the key that is then stored.
	PinKey(domain, key string, replaces bool) (pinned string, err error)
}

// WithKeyPins returns a copy of n whose WithPinnedKeys uses pins.
func (n *Network) WithKeyPins(pins KeyPins) *Network {
	derived := *n
	derived.pins = pins
	return &derived
}

// WithPinnedKeys returns a copy of n that also accepts a self-signed certificate from a host for
// which address.IsSelfSigned is true, if it has the key that the host has had so far. Without
// WithKeyPins it accepts none. See journal/finding-a-relay.md.
func (n *Network) WithPinnedKeys() *Network {
	derived := *n
	derived.acceptsPinnedKeys = n.pins != nil
	return &derived
}

// verifyPinnedKey replaces the verification of crypto/tls. A valid certificate replaces the pinned
// key, so a relay that has shown one cannot be impersonated with a self-signed one.
func (n *Network) verifyPinnedKey(serverName string, state tls.ConnectionState) error {
	host, leaf, intermediates := strings.Trim(serverName, "[]"), state.PeerCertificates[0], x509.NewCertPool()
	// This keeps the key of a captive portal from being pinned. A stock relay lists its IP address as a DNS name.
	if err := leaf.VerifyHostname(host); err != nil && !slices.Contains(leaf.DNSNames, host) {
		return err
	}
	for _, certificate := range state.PeerCertificates[1:] {
		intermediates.AddCert(certificate)
	}
	_, chainErr := leaf.Verify(x509.VerifyOptions{DNSName: host, Roots: n.roots, Intermediates: intermediates})
	key := fmt.Sprintf("%x", sha256.Sum256(leaf.RawSubjectPublicKeyInfo))
	pinned, err := n.pins.PinKey(address.BracketIP(host), key, chainErr == nil)
	if err == nil && pinned != key {
		return fmt.Errorf("%w, so someone may be intercepting the connection; if the operator confirms the new key, run 'vostok relays trust %s %s'", ErrKeyChanged, host, key)
	}
	return err
}
