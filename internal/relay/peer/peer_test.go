package peer_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"

	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay/relaytest"
)

// postMalformedBatch returns the status, which is 400 for an authenticated relay.
func postMalformedBatch(t testing.TB, transport http.RoundTripper) int {
	t.Helper()
	response, err := (&http.Client{Transport: transport}).Post("https://relay1.test"+federation.PathDeliveries+"chat", "", strings.NewReader("x"))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if _, err := io.ReadAll(response.Body); err != nil {
		t.Fatal(err)
	}
	return response.StatusCode
}

func TestOnlyTheHolderOfATrustedCertificateIsAuthenticated(t *testing.T) {
	relays := relaytest.Start(t, 3, relaytest.Options{})
	untrusted, err := testnet.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	certificatePEM, keyPEM, err := untrusted.Issue("relay2.test")
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		t.Fatal(err)
	}
	forger := peer.New(peer.Options{Domain: "relay2.test", Network: relays.Network(), TLSConfig: &tls.Config{Certificates: []tls.Certificate{certificate}}})
	defer forger.Close()
	// The holder goes first, so that the others meet a cached verification.
	if status := postMalformedBatch(t, relays.NewPeer(1, "relay2.test")); status != http.StatusBadRequest {
		t.Errorf("the holder got status %d, expected 400", status)
	}
	for name, transport := range map[string]http.RoundTripper{
		"no certificate":              relays.Network().NewHTTPTransport(),
		"another relay's certificate": relays.NewPeer(2, "relay2.test"),
		"an untrusted certificate":    forger,
	} {
		if status := postMalformedBatch(t, transport); status != http.StatusUnauthorized {
			t.Errorf("a client with %s got status %d, expected 401", name, status)
		}
	}
}

func TestRequestIsRepeatedWhenAnIdleConnectionIsDead(t *testing.T) {
	relays := relaytest.Start(t, 2, relaytest.Options{})
	client := relays.NewPeer(1, "relay2.test")
	for range 2 {
		if status := postMalformedBatch(t, client); status != http.StatusBadRequest {
			t.Errorf("status is %d, expected 400", status)
		}
		relays.Stop(0)
		relays.Restart(0)
	}
}

// BenchmarkRequest measures both ends of an empty request; run it with -cpu 1.
func BenchmarkRequest(b *testing.B) {
	relays := relaytest.Start(b, 2, relaytest.Options{})
	client := relays.NewPeer(1, "relay2.test")
	b.Run("reused connection", func(b *testing.B) {
		for b.Loop() {
			postMalformedBatch(b, client)
		}
	})
	client.Close() // It keeps no connection from now on.
	b.Run("new connection", func(b *testing.B) {
		for b.Loop() {
			postMalformedBatch(b, client)
		}
	})
}
