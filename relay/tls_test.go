package relay_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/db"
	"github.com/letsencrypt/pebble/v2/va"
	"github.com/letsencrypt/pebble/v2/wfe"
	"github.com/miekg/dns"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// startResolver returns the address of a DNS server that maps every name to loopback.
func startResolver(t *testing.T) string {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go dns.ActivateAndServe(socket, nil, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) { //nolint:errcheck // It ends with the socket.
		reply := new(dns.Msg).SetReply(query)
		if question := query.Question[0]; question.Qtype == dns.TypeA {
			reply.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: net.IPv4(127, 0, 0, 1)}}
		}
		_ = writer.WriteMsg(reply)
	}))
	return socket.Addr().String()
}

// acmeTest is a relay that gets its certificate from Pebble, the test authority
// of Let's Encrypt. Pebble validates the challenges for real.
type acmeTest struct {
	*relaytest.Network
	authority *httptest.Server
	roots     *x509.CertPool
}

func startACMETest(t *testing.T, validity time.Duration) acmeTest {
	t.Setenv("PEBBLE_VA_NOSLEEP", "1")
	t.Setenv("PEBBLE_WFE_NONCEREJECT", "0")
	t.Setenv("PEBBLE_AUTHZREUSE", "0")
	test := acmeTest{authority: httptest.NewUnstartedServer(nil), roots: x509.NewCertPool()}
	// The relay and the authority need each other's ports, so the relay starts
	// with its files first.
	test.Network = relaytest.Start(t, 1, relaytest.Options{TimeScale: 2000, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))})
	test.Stop(0)

	logger, database := log.New(io.Discard, "", 0), db.NewMemoryStore()
	issuer := ca.New(logger, database, "", "ecdsa", 0, 1, map[string]ca.Profile{"default": {ValidityPeriod: uint64(validity.Seconds())}})
	validator := va.New(logger, 0, test.Addr(0, network.HTTPS).Port, false, startResolver(t), database)
	frontEnd := wfe.New(logger, database, validator, issuer, []string{"pebble.test"}, false, false, 0, 0)
	test.authority.Config.Handler = frontEnd.Handler()
	test.authority.StartTLS()
	t.Cleanup(test.authority.Close)
	test.roots.AddCert(issuer.GetRootCert(0).Cert)

	rootsFile := filepath.Join(t.TempDir(), "acme.pem")
	requireNoError(t, os.WriteFile(rootsFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: test.authority.Certificate().Raw}), 0o600))
	test.Reconfigure(0, func(config *relay.Config) {
		config.TLS = relay.TLSConfig{ACMEDirectory: test.authority.URL + wfe.DirectoryPath, ACMECAFile: rootsFile}
	})
	t.Cleanup(func() { test.Stop(0) })
	return test
}

// fetchSerial returns the serial number of a service's certificate, or "" if
// roots do not verify it.
func fetchSerial(relays *relaytest.Network, service network.Service, roots *x509.CertPool) string {
	connection, err := tls.Dial("tcp", relays.Addr(0, service).String(), &tls.Config{ServerName: relays.Domain(0), RootCAs: roots})
	if err != nil {
		return ""
	}
	defer connection.Close()
	return connection.ConnectionState().PeerCertificates[0].SerialNumber.String()
}

func (a acmeTest) waitForNewSerial(previous string) (serial string) {
	a.WaitUntil("the relay has a new certificate", func() bool {
		serial = fetchSerial(a.Network, network.HTTPS, a.roots)
		return serial != "" && serial != previous
	})
	return serial
}

func TestACMECertificateServesAllPortsAndSurvivesRestart(t *testing.T) {
	test := startACMETest(t, 90*day)
	expected := test.waitForNewSerial("")
	test.authority.Close()
	test.Restart(0)
	for _, service := range []network.Service{network.HTTPS, network.IMAP, network.Submission} {
		if serial := fetchSerial(test.Network, service, test.roots); serial != expected {
			t.Errorf("%s has certificate %q, expected %q", service, serial, expected)
		}
	}
}

func TestACMECertificateIsRenewed(t *testing.T) {
	test := startACMETest(t, 6*time.Second)
	test.waitForNewSerial(test.waitForNewSerial(""))
}

func TestPublicAuthorityIsRefusedOnLocalNetwork(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	relays.Stop(0)
	config := relays.Config(0)
	config.TLS.ACMEDirectory = "https://127.0.0.1:" + strconv.Itoa(relays.Addr(0, network.HTTPS).Port)
	_, err := relay.Start(t.Context(), config, relay.Options{Network: relays.Network()})
	requireErrorText(t, err, "local network")
}

func TestReplacedCertificateFilesAreLoaded(t *testing.T) {
	t.Parallel()
	var logs lockedBuffer
	relays := relaytest.Start(t, 1, relaytest.Options{Logger: slog.New(slog.NewTextHandler(&logs, nil))})
	authority, err := testnet.NewAuthority()
	requireNoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.CertificatePEM())
	certificatePEM, keyPEM, err := authority.Issue(relays.Domain(0))
	requireNoError(t, err)
	config := relays.Config(0)

	requireNoError(t, os.WriteFile(filepath.Join(config.Directory, config.TLS.CertificateFile), certificatePEM, 0o600))
	relays.WaitUntil("the relay finds that the key does not match", func() bool {
		relays.Clock().Jump(time.Minute)
		return strings.Contains(logs.String(), "keeping the previous one")
	})
	relays.CreateAccount(0)
	requireNoError(t, os.WriteFile(filepath.Join(config.Directory, config.TLS.KeyFile), keyPEM, 0o600))
	relays.WaitUntil("the relay serves the new certificate", func() bool {
		relays.Clock().Jump(time.Minute)
		return fetchSerial(relays, network.IMAP, roots) != ""
	})
}
