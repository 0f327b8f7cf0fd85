package engine

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testnet"
)

const (
	issuedLocalPart = "issuedbyrelay"
	issuedPassword  = `a"b\c&d+e%f#0123456789-0123456789`
)

// startStockRelay serves the sign-up of a stock relay with an untrusted certificate: credentials at
// signUpPath, and IMAP for the logins that isAllowed accepts.
func startStockRelay(t *testing.T, domain, signUpPath string, isAllowed func(localPart, password string) bool) *network.Network {
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodPost && request.URL.RequestURI() == signUpPath:
			_ = json.NewEncoder(writer).Encode(map[string]string{"email": issuedLocalPart + "@" + domain, "password": issuedPassword})
		case strings.HasPrefix(request.URL.Path, api.PathPrefix):
			t.Errorf("%s was requested from a server whose certificate is not verified", request.URL.Path)
		default:
			http.NotFound(writer, request)
		}
	}))
	web.Config.ErrorLog = log.New(io.Discard, "", 0)
	issuer, err := testnet.NewAuthority()
	require.NoError(t, err)
	certificatePEM, keyPEM, err := issuer.Issue(strings.Trim(domain, "[]"))
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	require.NoError(t, err)
	web.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	web.StartTLS()
	t.Cleanup(web.Close)
	imap, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: web.TLS.Certificates})
	require.NoError(t, err)
	t.Cleanup(func() { imap.Close() })
	go func() {
		for connection, err := imap.Accept(); err == nil; connection, err = imap.Accept() {
			go serveStockIMAP(connection, isAllowed)
		}
	}()
	authority, err := testnet.NewAuthority()
	require.NoError(t, err)
	file := network.File{CAFile: filepath.Join(t.TempDir(), "ca.pem"), Relays: []network.Node{{
		Domain: domain, Host: "127.0.0.1", HTTPSPort: web.Listener.Addr().(*net.TCPAddr).Port, IMAPPort: imap.Addr().(*net.TCPAddr).Port,
	}}}
	require.NoError(t, os.WriteFile(file.CAFile, authority.CertificatePEM(), 0o600))
	relays, err := network.FromFile(file)
	require.NoError(t, err)
	return relays
}

func serveStockIMAP(connection net.Conn, isAllowed func(localPart, password string) bool) {
	defer connection.Close()
	fmt.Fprint(connection, "* OK [CAPABILITY IMAP4rev1] Ready\r\n")
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		fields, reply := strings.Fields(lines.Text()), "OK Done"
		switch fields[1] {
		case "LOGIN":
			localPart, _, _ := strings.Cut(fields[2][1:], "@")
			if password, _ := strconv.Unquote(fields[3]); !isAllowed(localPart, password) {
				reply = "NO [AUTHENTICATIONFAILED] Authentication failed."
			}
		case "SELECT":
			fmt.Fprint(connection, "* 0 EXISTS\r\n* OK [UIDVALIDITY 1] -\r\n")
		}
		fmt.Fprintf(connection, "%s %s\r\n", fields[0], reply)
	}
}

func isIssuedLogin(localPart, password string) bool {
	return localPart == issuedLocalPart && password == issuedPassword
}

func hasIssuedLengths(localPart, password string) bool {
	return len(localPart) == len(issuedLocalPart) && len(password) >= len(issuedPassword)-3
}

func TestSignUpFollowsTheRulesOfAStockRelay(t *testing.T) {
	t.Parallel()
	const loginLink = "dclogin:issuedbyrelay@[192.0.2.1]?p=a%22b%5Cc%26d%2Be%25f%230123456789-0123456789&v=1&ih=192.0.2.1&sh=192.0.2.1&ic=3"
	for _, test := range []struct {
		typed, domain, signUpPath string
		isAllowed                 func(localPart, password string) bool
		expectedError             string
	}{
		{"_stock.test", "_stock.test", "/new", hasIssuedLengths, ""},
		{"192.0.2.1", "[192.0.2.1]", "/new", hasIssuedLengths, ""},
		{"[192.0.2.1]", "[192.0.2.1]", "/new", isIssuedLogin, ""},
		{"DCACCOUNT:https://192.0.2.1/new_email?t=1w_7", "[192.0.2.1]", "/new_email?t=1w_7", isIssuedLogin, ""},
		{loginLink, "[192.0.2.1]", "/none", isIssuedLogin, ""},
		{loginLink + "&iu=other", "[192.0.2.1]", "/none", isIssuedLogin, "parameter iu"},
		{"_closed.test", "_closed.test", "/new", func(_, _ string) bool { return false }, "Authentication failed"},
		{"stock.test", "stock.test", "/new", hasIssuedLengths, "certificate"},
	} {
		t.Run(test.typed, func(t *testing.T) {
			t.Parallel()
			relays := startStockRelay(t, test.domain, test.signUpPath, test.isAllowed)
			device, err := Create(t.Context(), t.TempDir(), test.typed, types.Options{Network: relays})
			if test.expectedError != "" {
				if err == nil || !strings.Contains(err.Error(), test.expectedError) {
					t.Fatalf("Create returned %v, expected an error with %q", err, test.expectedError)
				}
				return
			}
			require.NoError(t, err)
			defer func() { require.NoError(t, device.Close()) }()
			a, err := device.Records.ReadAccount()
			require.NoError(t, err)
			login, _ := a.State.FindCredentials(a.State.ListAddresses()[0])
			if login.Address.Domain() != test.domain || !test.isAllowed(login.Address.Local(), login.Password) {
				t.Errorf("the profile has the login %+v, expected one that %s accepts", login, test.domain)
			}
		})
	}
}

func TestPasswordGoesOnlyToTheKeyThatASelfSignedRelayHadAtSignUp(t *testing.T) {
	t.Parallel()
	const domain = "[192.0.2.1]"
	var hasLoggedIn atomic.Bool
	original := startStockRelay(t, domain, "/new", hasIssuedLengths)
	other := startStockRelay(t, domain, "/new", func(_, _ string) bool { hasLoggedIn.Store(true); return true })
	directory := t.TempDir()
	device, err := Create(t.Context(), directory, domain, types.Options{Network: original})
	require.NoError(t, err)
	mailboxes, err := profile.Read(device.Profile, (*store.Tx).ListMailboxes)
	require.NoError(t, errors.Join(err, device.Close()))
	logIn := func(relays *network.Network, trustedKey string) error {
		device, err := Open(directory, types.Options{Network: relays})
		require.NoError(t, err)
		defer func() { require.NoError(t, device.Close()) }()
		if trustedKey != "" {
			require.NoError(t, device.TrustRelayKey("192.0.2.1", trustedKey))
		}
		session, err := fetch.Dial(t.Context(), device.Network, mailboxes[0].Address, mailboxes[0].Password)
		if err == nil {
			session.Close()
		}
		return err
	}
	refusal := logIn(other, "")
	if !errors.Is(refusal, network.ErrKeyChanged) || hasLoggedIn.Load() {
		t.Fatalf("the login with another key returned %v, expected ErrKeyChanged before the password is sent", refusal)
	}
	require.NoError(t, logIn(original, ""))
	require.NoError(t, logIn(other, regexp.MustCompile(`[0-9a-f]{64}`).FindString(refusal.Error())))
	if err := logIn(original, ""); !errors.Is(err, network.ErrKeyChanged) {
		t.Errorf("the login with the replaced key returned %v, expected ErrKeyChanged", err)
	}
}

func TestLoginLinkOfAVostokRelayKeepsItsAddress(t *testing.T) {
	_, alice, _ := startChat(t, 2)
	result, err := alice.Move(t.Context(), "dclogin:chosen@relay2.test?p=Q7ZK2WMX4JTB6RVC3HNY5DPLGF&v=1", types.MoveOptions{})
	if err != nil || result.Address != "chosen@relay2.test" {
		t.Errorf("Move = %+v, %v; expected the address of the link", result, err)
	}
}

func TestDevicesThatProposeOneLoginGetOneAddressFromAStockRelay(t *testing.T) {
	t.Parallel()
	relays, proposed := startStockRelay(t, "_stock.test", "/new", hasIssuedLengths), profile.GenerateCredentials("_stock.test")
	var logins [2]api.Credentials
	for index := range logins {
		info, _, err := newClient(types.Options{Network: relays}).Moves.CreateAddress(t.Context(), proposed, "")
		require.NoError(t, err)
		logins[index] = *info.Login
	}
	if logins[0] != logins[1] || logins[0].Address.Local() == issuedLocalPart {
		t.Errorf("the logins are %+v, expected one that follows from the proposal", logins)
	}
}
