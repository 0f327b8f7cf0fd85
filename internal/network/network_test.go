package network

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/testnet"
)

func TestLocalNetworkSkipsSilentNodeAndVerifiesDomain(t *testing.T) {
	directory := t.TempDir()
	// Two derivations of one seed stand for two hosts.
	trusted, err := testnet.DeriveAuthority([32]byte{7})
	require.NoError(t, err)
	issuer, err := testnet.DeriveAuthority([32]byte{7})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.pem"), trusted.CertificatePEM(), 0o600))
	certificatePEM, keyPEM, err := issuer.Issue("relay1.test")
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	require.NoError(t, err)

	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	newNode := func(domain string, listener net.Listener) Node {
		return Node{Domain: domain, Host: "127.0.0.1", HTTPSPort: listener.Addr().(*net.TCPAddr).Port}
	}
	path := filepath.Join(directory, "network.json")
	require.NoError(t, File{CAFile: "ca.pem", Relays: []Node{
		newNode("Relay1.test", silent), newNode("relay1.test", server.Listener), newNode("relay2.test", server.Listener),
	}}.Write(path))
	local, err := Load(path)
	require.NoError(t, err)

	for range 6 {
		connection, err := local.DialTLS(t.Context(), "relay1.test", HTTPS)
		require.NoError(t, err)
		connection.Close()
	}
	_, err = local.DialTLS(t.Context(), "relay2.test", HTTPS)
	if _, found := errors.AsType[*tls.CertificateVerificationError](err); !found {
		t.Errorf("a certificate for another domain returned %v", err)
	}
	if _, err := local.Dial(t.Context(), "relay3.test", HTTPS); !errors.Is(err, ErrUnknownDomain) {
		t.Errorf("an unlisted domain returned %v", err)
	}
}

func TestParseFileNamesTheCause(t *testing.T) {
	for input, cause := range map[string]string{
		`{"version":2}`:                  "version is 2",
		`{}`:                             "ca_file is missing",
		`{"ca_file":"a","time_scale":5}`: "needs time_origin",
		`{"ca_file":"a","relays":[{"domain":"a b"}]}`:                         "relays[0]: invalid domain",
		`{"ca_file":"a","relays":[{"domain":"a","host":"h","imap_port":-1}]}`: "imap_port is -1",
	} {
		if _, err := parseFile([]byte(input)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("parseFile(%s) returned %v, expected an error with %q", input, err, cause)
		}
	}
}

// fakeDNS answers from maps, without sending a query.
type fakeDNS struct {
	DNS
	mailHosts map[string]string
	ips       map[string]string
}

func (d fakeDNS) LookupMX(_ context.Context, name string) ([]*net.MX, error) {
	if host, found := d.mailHosts[strings.TrimSuffix(name, ".")]; found {
		return []*net.MX{{Host: host}}, nil
	}
	return nil, &net.DNSError{IsNotFound: true}
}

func (d fakeDNS) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	if ip, found := d.ips[strings.TrimSuffix(host, ".")]; found {
		return []netip.Addr{netip.MustParseAddr(ip)}, nil
	}
	return nil, &net.DNSError{IsNotFound: true}
}

func TestPublicResolution(t *testing.T) {
	resolver := dnsResolver{PublicOptions: PublicOptions{DNS: fakeDNS{
		mailHosts: map[string]string{"a.test": "mx.a.test.", "null.test": "."},
		ips:       map[string]string{"a.test": "192.0.2.1", "mx.a.test": "192.0.2.2", "b.test": "192.0.2.3"},
	}}}
	for _, test := range []struct {
		domain   string
		service  Service
		expected Endpoint
	}{
		{"a.test", IMAP, Endpoint{"192.0.2.1:993", "a.test"}},
		{"a.test", SMTP, Endpoint{"192.0.2.2:25", "mx.a.test"}},
		{"b.test", SMTP, Endpoint{"192.0.2.3:25", "b.test"}},
	} {
		if actual, err := resolver.resolve(t.Context(), test.domain, test.service); !slices.Equal(actual, []Endpoint{test.expected}) {
			t.Errorf("resolve(%s, %s) = %v, %v; expected %v", test.domain, test.service, actual, err, test.expected)
		}
	}
	for _, domain := range []string{"null.test", "missing.test"} {
		if _, err := resolver.resolve(t.Context(), domain, SMTP); !errors.Is(err, ErrUnknownDomain) {
			t.Errorf("resolve(%s) returned %v, expected ErrUnknownDomain", domain, err)
		}
	}
}

func TestHasAddressComparesWithTheResolvedAddresses(t *testing.T) {
	public := Public(PublicOptions{DNS: fakeDNS{ips: map[string]string{"a.test": "192.0.2.1"}}})
	for ip, expected := range map[string]bool{"192.0.2.1": true, "::ffff:192.0.2.1": true, "192.0.2.2": false} {
		if actual := public.HasAddress(t.Context(), "a.test", &net.TCPAddr{IP: net.ParseIP(ip), Port: 50000}); actual != expected {
			t.Errorf("HasAddress(a.test, %s) = %t, expected %t", ip, actual, expected)
		}
	}
}

// The test calls only the resolver, so it opens no connection whatever the result.
func TestPrivateAddressesNeedConfiguration(t *testing.T) {
	for _, ip := range []string{"127.0.0.1", "::1", "10.1.2.3", "::ffff:192.168.0.1", "169.254.1.1", "100.64.0.1", "fd00::1", "0.0.0.0", "64:ff9b::a01:203"} {
		resolver := dnsResolver{PublicOptions: PublicOptions{DNS: fakeDNS{ips: map[string]string{"a.test": ip}}}}
		if _, err := resolver.resolve(t.Context(), "a.test", HTTPS); !errors.Is(err, ErrPrivateAddress) {
			t.Errorf("%s returned %v, expected ErrPrivateAddress", ip, err)
		}
		resolver.AllowedPrivate = []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")}
		_, err := resolver.resolve(t.Context(), "a.test", HTTPS)
		if expectedAllowed := ip == "10.1.2.3" || ip == "64:ff9b::a01:203"; (err == nil) != expectedAllowed {
			t.Errorf("%s with 10.1.0.0/16 allowed returned %v", ip, err)
		}
	}
}

func TestHTTPSPrefersTheLeaderAndFallsBackToAFollower(t *testing.T) {
	directory := t.TempDir()
	authority, err := testnet.NewAuthority()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.pem"), authority.CertificatePEM(), 0o600))
	certificatePEM, keyPEM, err := authority.Issue("relay1.test")
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	require.NoError(t, err)
	file, nodes := File{CAFile: filepath.Join(directory, "ca.pem")}, make([]*httptest.Server, 3)
	for index := range nodes {
		node := httptest.NewUnstartedServer(http.NotFoundHandler())
		node.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if index > 0 && slices.Contains(hello.SupportedProtos, LeaderProtocol) {
				return nil, hello.Conn.Close()
			}
			return nil, nil
		}}
		node.Config.ErrorLog = log.New(io.Discard, "", 0)
		node.StartTLS()
		defer node.Close()
		nodes[index], file.Relays = node, append(file.Relays, Node{Domain: "relay1.test", Host: "127.0.0.1", HTTPSPort: node.Listener.Addr().(*net.TCPAddr).Port})
	}
	local, err := FromFile(file)
	require.NoError(t, err)
	countLeaderConnections := func() (count int) {
		for range 30 {
			connection, err := local.DialTLS(t.Context(), "relay1.test", HTTPS)
			require.NoError(t, err)
			if connection.Close(); connection.RemoteAddr().String() == nodes[0].Listener.Addr().String() {
				count++
			}
		}
		return count
	}
	// On a busy machine, a slow leader loses some of the races.
	if count := countLeaderConnections(); count < 22 {
		t.Errorf("%d of 30 connections went to the leader, expected nearly all", count)
	}
	nodes[0].Close()
	if count := countLeaderConnections(); count != 0 {
		t.Errorf("%d connections went to the stopped leader", count)
	}
}
