package federation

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
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/testnet"
)

// mailHosts has the SMTP server of each MX host of remoteDomain, in order of preference. It is
// their DNS and their network, in memory. A nil server refuses connections.
type mailHosts []*scriptedServer

func formatMailHost(index int) string { return fmt.Sprintf("mx%d.%s", index, remoteDomain) }

func (h mailHosts) LookupMX(context.Context, string) (records []*net.MX, _ error) {
	for index := range h {
		records = append(records, &net.MX{Host: formatMailHost(index), Pref: uint16(index)})
	}
	return records, nil
}

func (mailHosts) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	return []netip.Addr{netip.AddrFrom4([4]byte{203, 0, 113, host[len("mx")] - '0'})}, nil
}

func (mailHosts) LookupTXT(context.Context, string) ([]string, error) { return nil, nil }

func (h mailHosts) startTransport(t *testing.T) *Transport {
	authority, err := testnet.NewAuthority()
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.CertificatePEM())
	relays := network.Public(network.PublicOptions{DNS: h}).WithTLSOptions(func(config *tls.Config) {
		config.RootCAs, config.Time = roots, func() time.Time { return time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC) } // A synctest clock starts in 2000.
	})
	relays = relays.WithDialer(func(_ context.Context, _, hostPort string) (net.Conn, error) {
		endpoint := netip.MustParseAddrPort(hostPort)
		index := int(endpoint.Addr().As4()[3])
		if h[index] == nil || int(endpoint.Port()) != network.SMTP.StandardPort() {
			return nil, errors.New("connection refused")
		}
		certificatePEM, keyPEM, err := authority.Issue(formatMailHost(index))
		if err != nil {
			return nil, err
		}
		certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
		client, server := net.Pipe()
		go h[index].serveConnection(server, &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true})
		return client, err
	})
	signingKey, err := mailauth.GenerateKey()
	require.NoError(t, err)
	signer, err := mailauth.NewSigner("local.test", mailauth.DefaultSelector, signingKey)
	require.NoError(t, err)
	transport := New(Options{Domain: "local.test", Network: relays, Peers: peer.New(peer.Options{Domain: "local.test", Network: relays}), Signer: signer})
	t.Cleanup(transport.Close)
	return transport
}

type sendToHostFunc func(host string) (peer.Response, error)

func (f sendToHostFunc) Send(_ context.Context, host string, _ peer.Kind, _ peer.Payload) (peer.Response, error) {
	return f(host)
}

func TestEachMXHostIsOfferedMXDeliv(t *testing.T) {
	for _, isFirstProxyUp := range []bool{false, true} {
		transport, stock := mailHosts{nil, nil}.startTransport(t), &stockServer{}
		serveWithoutLinks(transport, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Host == formatMailHost(0) {
				writer.WriteHeader(http.StatusBadGateway)
			} else {
				stock.ServeHTTP(writer, request)
			}
		}))
		transport.options.Peers = sendToHostFunc(func(host string) (peer.Response, error) {
			if host == formatMailHost(0) && !isFirstProxyUp {
				return peer.Response{}, errors.New("connection refused")
			}
			return peer.Response{}, &peer.NoLinkError{ProbeStatus: http.StatusNotFound}
		})
		_, _ = deliverAll(t.Context(), transport, buildUpdateBatch())
		results, err := deliverAll(t.Context(), transport, buildUpdateBatch())
		if codes := formatCodes(results); err != nil || codes != "[[250 250]]" || len(stock.keyPacketCounts) != 1 {
			t.Errorf("isFirstProxyUp %t: the retry returned %s, %v, with %d messages, expected 1", isFirstProxyUp, codes, err, len(stock.keyPacketCounts))
		}
	}
}

func TestNextMXHostTakesMailAfterALocalError(t *testing.T) {
	for expectedCodes, second := range map[string]*scriptedServer{"[[250 250]]": newScriptedServer(), "[[451 451]]": nil} {
		first := newScriptedServer()
		first.recipientReply = "451 4.3.0 lookup failure"
		results, err := deliverAll(t.Context(), mailHosts{first, second}.startTransport(t), buildBatch(remoteDomain, buildMessage("a", "b")))
		if codes := formatCodes(results); err != nil || codes != expectedCodes || second != nil && len(second.getReceived()) != 1 {
			t.Errorf("Deliver returned %s, %v, expected %s", codes, err, expectedCodes)
		}
	}
}

func TestOnlyAVostokRelayMustGreetQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newScriptedServer()
		server.greetingDelay = 4 * time.Minute
		batch := buildBatch(remoteDomain, buildMessage("a"))
		if results, err := deliverAll(t.Context(), mailHosts{server}.startTransport(t), batch); err != nil || formatCodes(results) != "[[250]]" {
			t.Errorf("Deliver returned %v, %v, expected a delivery", results, err)
		}
		batch.Previous = queue.Ticket{Epoch: 1, Sequence: 1}
		if _, err := deliverAll(t.Context(), mailHosts{server}.startTransport(t), batch); err == nil {
			t.Error("Deliver waited 4 minutes for the greeting of a relay that has stored a mark")
		}
		time.Sleep(server.greetingDelay)
	})
}

func TestRefusalsThatCloseAConnectionBlockNoOtherRecipient(t *testing.T) {
	for _, extensions := range [][]string{{"STARTTLS", "PIPELINING"}, {"STARTTLS"}} {
		for refusedLocalPart, refusalCode := range map[string]int{"unknown": 550, "busy": 450, "full": 452} {
			server := newScriptedServer()
			server.extensions, server.errorLimit = extensions, 20
			localParts := slices.Concat([]string{"a"}, slices.Repeat([]string{refusedLocalPart}, 65), []string{"b"})
			expected := slices.Concat(repeatResult(1, 250, ""), repeatResult(65, refusalCode, ""), repeatResult(1, 250, ""))
			results, err := deliverAll(t.Context(), startTransport(t, server), buildBatch(remoteDomain, buildMessage(localParts...)))
			if codes := formatCodes(results); err != nil || codes != formatCodes([][]envelope.Result{expected}) {
				t.Errorf("with %q and %s, Deliver returned %s, %v", extensions, refusedLocalPart, codes, err)
			}
		}
	}
}
