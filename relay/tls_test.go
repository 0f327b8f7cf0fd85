package relay_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/db"
	"github.com/letsencrypt/pebble/v2/va"
	"github.com/letsencrypt/pebble/v2/wfe"
	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// startResolver returns the address of a DNS server that maps every name to loopback.
func startResolver(t *testing.T) string {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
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

// renewalBackoff is how long certmagic starts no renewal for a domain after an interrupted one, in all relays of a process.
const renewalBackoff = time.Minute

// acmeAuthority is Pebble, the test authority of Let's Encrypt. It validates the
// challenges for real.
type acmeAuthority struct {
	server *httptest.Server
	roots  *x509.CertPool
	// settings make a relay use it.
	settings relay.TLSConfig
}

func startAuthority(t *testing.T, validity time.Duration, challengePort int) acmeAuthority {
	t.Setenv("PEBBLE_VA_NOSLEEP", "1")
	t.Setenv("PEBBLE_WFE_NONCEREJECT", "0")
	t.Setenv("PEBBLE_AUTHZREUSE", "0")
	logger, database := log.New(io.Discard, "", 0), db.NewMemoryStore()
	issuer := ca.New(logger, database, "", "ecdsa", 0, 1, map[string]ca.Profile{"default": {ValidityPeriod: uint64(validity.Seconds())}})
	validator := va.New(logger, 0, challengePort, false, startResolver(t), database)
	frontEnd := wfe.New(logger, database, validator, issuer, []string{"pebble.test"}, false, false, 0, 0)
	// Without renewal information (RFC 9773), a renewal starts after two thirds of
	// the validity instead of at random, so that a test seldom interrupts one.
	mux := http.NewServeMux()
	handler := frontEnd.Handler()
	mux.Handle("/", handler)
	mux.HandleFunc(wfe.DirectoryPath, func(writer http.ResponseWriter, request *http.Request) {
		directory := httptest.NewRecorder()
		handler.ServeHTTP(directory, request)
		writer.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(writer, strings.Replace(directory.Body.String(), `"renewalInfo"`, `"unused"`, 1)) // The client reports a failure.
	})
	authority := acmeAuthority{server: httptest.NewTLSServer(mux), roots: x509.NewCertPool()}
	t.Cleanup(authority.server.Close)
	authority.roots.AddCert(issuer.GetRootCert(0).Cert)
	authority.settings = relay.TLSConfig{ACMEDirectory: authority.server.URL + wfe.DirectoryPath, ACMECAFile: filepath.Join(t.TempDir(), "acme.pem")}
	rootsPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.server.Certificate().Raw})
	require.NoError(t, os.WriteFile(authority.settings.ACMECAFile, rootsPEM, 0o600))
	return authority
}

// acmeTest is a one-node relay with its authority.
type acmeTest struct {
	*relaytest.Network
	acmeAuthority
}

// trustAuthority makes a relay judge certificates as the authority's clients do.
func trustAuthority(relays *network.Network, authority acmeAuthority) *network.Network {
	return relays.WithTLSOptions(func(config *tls.Config) { config.RootCAs = authority.roots })
}

func startACMETest(t *testing.T, validity time.Duration) acmeTest {
	// The relay and the authority need each other's ports, so the relay starts
	// with its files first.
	var authority acmeAuthority
	relays := relaytest.Start(t, 1, relaytest.Options{
		TimeScale: 2000, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		ConfigureOptions: func(_ int, options *relay.Options) {
			if authority.roots != nil {
				options.Network = trustAuthority(options.Network, authority)
			}
		},
	})
	relays.Stop(0)
	authority = startAuthority(t, validity, relays.Addr(0, network.HTTPS).Port)
	relays.Reconfigure(0, func(config *relay.Config) { config.TLS = authority.settings })
	t.Cleanup(func() { relays.Stop(0) })
	return acmeTest{relays, authority}
}

// fetchSerial returns the serial number of a service's certificate, or "" if
// roots do not verify it.
func fetchSerial(relays *relaytest.Network, service network.Service, roots *x509.CertPool) string {
	return fetchSerialAt(relays.Addr(0, service), roots)
}

func fetchSerialAt(socket net.Addr, roots *x509.CertPool) string {
	connection, err := tls.Dial("tcp", socket.String(), &tls.Config{ServerName: "relay1.test", RootCAs: roots})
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
	test.server.Close()
	test.Restart(0)
	for _, service := range []network.Service{network.HTTPS, network.IMAP, network.Submission} {
		if serial := fetchSerial(test.Network, service, test.roots); serial != expected {
			t.Errorf("%s has certificate %q, expected %q", service, serial, expected)
		}
	}
}

func TestACMECertificateIsRenewed(t *testing.T) {
	testutil.SkipIfShort(t)
	// A renewal that the end of another test has interrupted would delay this one by renewalBackoff.
	const childVariable = "VOSTOK_TEST_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "--- PASS: "+t.Name())
		return
	}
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
	require.ErrorContains(t, err, "local network")
}

// certmagic stores a renewed key before its certificate.
func TestPowerLossDuringACMERenewal(t *testing.T) {
	test := startACMETest(t, 90*day)
	previous := test.waitForNewSerial("")
	test.Stop(0)
	_, otherKey := issueCertificate(t, nil, "relay1.test")
	database, err := store.Open(filepath.Join(test.Config(0).Directory, "store"), store.Options{})
	require.NoError(t, err)
	require.NoError(t, database.Update(t.Context(), func(tx *store.Tx) error {
		var keyRow []byte
		table := store.NewKey(store.TableCertificate)
		err := tx.Scan(table, table.End(), func(key, _ []byte) (bool, error) {
			if strings.HasSuffix(string(key), "relay1.test.key") {
				keyRow = slices.Clone(key)
			}
			return true, nil
		})
		tx.Set(keyRow, store.NewEncoder(1).PutTime(time.Now()).PutBytes(otherKey).Bytes())
		return err
	}))
	require.NoError(t, database.Close())
	test.Restart(0)
	if fetchSerial(test.Network, network.IMAP, test.roots) == "" {
		t.Error("the relay serves no valid certificate after the restart")
	}
	test.waitForNewSerial(previous)
}

// issueCertificate uses a new authority, which nobody trusts, if authority is nil.
func issueCertificate(t *testing.T, authority *testnet.Authority, domain string) (certificatePEM, keyPEM []byte) {
	var err error
	if authority == nil {
		authority, err = testnet.NewAuthority()
		require.NoError(t, err)
	}
	certificatePEM, keyPEM, err = authority.Issue(domain)
	require.NoError(t, err)
	return certificatePEM, keyPEM
}

func writeCertificate(t *testing.T, config relay.Config, certificatePEM, keyPEM []byte) {
	require.NoError(t, os.WriteFile(filepath.Join(config.Directory, config.TLS.CertificateFile), certificatePEM, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(config.Directory, config.TLS.KeyFile), keyPEM, 0o600))
}

func TestOnlyAWorkingCertificateReplacesAWorkingOne(t *testing.T) {
	t.Parallel()
	var logs lockedBuffer
	var trusted *testnet.Authority
	relays := relaytest.Start(t, 1, relaytest.Options{
		Logger:          slog.New(slog.NewTextHandler(&logs, nil)),
		EditNetworkFile: func(_ *network.File, authority *testnet.Authority) { trusted = authority },
	})
	roots, config := relays.Network().TLSConfig("").RootCAs, relays.Config(0)
	original := fetchSerial(relays, network.IMAP, roots)
	renewed, renewedKey := issueCertificate(t, trusted, config.Domain)
	otherName, otherNameKey := issueCertificate(t, trusted, "other.test")
	untrusted, untrustedKey := issueCertificate(t, nil, config.Domain)
	for cause, files := range map[string][2][]byte{
		"does not match": {renewed, otherNameKey}, "not relay1.test": {otherName, otherNameKey},
		"unknown authority": {untrusted, untrustedKey}, "PEM": {renewed[:100], renewedKey},
	} {
		writeCertificate(t, config, files[0], files[1])
		relays.WaitUntil("the relay logs: "+cause, func() bool {
			relays.Clock().Jump(time.Minute)
			return strings.Contains(logs.String(), cause)
		})
		running := fetchSerial(relays, network.IMAP, roots)
		relays.Restart(0)
		if restarted := fetchSerial(relays, network.IMAP, roots); running != original || restarted != original {
			t.Errorf("%s: the certificate is %q, and %q after a restart; expected %q", cause, running, restarted, original)
		}
	}
	writeCertificate(t, config, renewed, renewedKey)
	relays.WaitUntil("the relay serves the new certificate", func() bool {
		relays.Clock().Jump(time.Minute)
		serial := fetchSerial(relays, network.IMAP, roots)
		return serial != "" && serial != original
	})
}
