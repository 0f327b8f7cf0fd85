package network

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
)

type keyPinMap map[string]string

func (m keyPinMap) PinKey(domain, key string, replaces bool) (string, error) {
	if m[domain] == "" || replaces {
		m[domain] = key
	}
	return m[domain], nil
}

func TestOnlyAValidCertificateReplacesAPinnedKey(t *testing.T) {
	web := httptest.NewTLSServer(http.NotFoundHandler()) // Its certificate names 127.0.0.1.
	defer web.Close()
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{web.Certificate()}}
	pins := keyPinMap{"[127.0.0.1]": "earlier"}
	relays := Public(PublicOptions{}).WithKeyPins(pins).WithPinnedKeys()
	relays.roots = x509.NewCertPool()
	if err := relays.TLSConfig("127.0.0.1").VerifyConnection(state); !errors.Is(err, ErrKeyChanged) || pins["[127.0.0.1]"] != "earlier" {
		t.Errorf("an untrusted certificate gives %v and the pins %v, expected ErrKeyChanged and no change", err, pins)
	}
	relays.roots.AddCert(web.Certificate())
	if err := relays.TLSConfig("127.0.0.1").VerifyConnection(state); err != nil || pins["[127.0.0.1]"] == "earlier" {
		t.Errorf("a valid certificate gives %v and the pins %v, expected its key", err, pins)
	}
	if err := relays.TLSConfig("192.0.2.1").VerifyConnection(state); err == nil || len(pins) != 1 {
		t.Errorf("the certificate of another host gives %v and the pins %v, expected an error and no new pin", err, pins)
	}
	if Public(PublicOptions{}).WithPinnedKeys().TLSConfig("127.0.0.1").InsecureSkipVerify || relays.TLSConfig("example.org").InsecureSkipVerify {
		t.Error("verification is skipped without pins, or for a host that can have a valid certificate")
	}
}
