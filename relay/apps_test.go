package relay_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// runIMAPCommand returns all that the relay sends in a session with one command.
func runIMAPCommand(t *testing.T, relays *relaytest.Network, login api.Credentials, command string) string {
	t.Helper()
	connection, err := relays.Network().DialTLS(t.Context(), relays.Domain(0), network.IMAP)
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, "a LOGIN %s %s\r\nb %s\r\nc LOGOUT\r\n", login.Address, login.Password, command)
	output, err := io.ReadAll(connection)
	require.NoError(t, err)
	return string(output)
}

func TestChatReachesTheConfiguredNotifier(t *testing.T) {
	t.Parallel()
	tokens := make(chan string, 1)
	notifier := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		token, _ := io.ReadAll(request.Body)
		tokens <- request.Method + " " + request.URL.Path + " " + string(token)
	}))
	defer notifier.Close()
	relays := relaytest.Start(t, 1, relaytest.Options{Configure: func(config *relay.Config) { config.Apps.NotifierURL = notifier.URL + "/notify" }})
	sender, recipient := relays.CreateAccount(0), relays.CreateAccount(0)
	if output := runIMAPCommand(t, relays, recipient, `SETMETADATA "INBOX" (/private/devicetoken "openpgp:AAAA")`); !strings.Contains(output, "b OK") {
		t.Fatalf("SETMETADATA got %q", output)
	}
	relays.Stop(0)
	relays.Restart(0)
	require.NoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), recipient.Address))
	if call := <-tokens; call != "POST /notify openpgp:AAAA" {
		t.Errorf("the notifier got %q", call)
	}
}

func TestLocalNetworkHasNoDefaultNotifier(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	if output := runIMAPCommand(t, relays, relays.CreateAccount(0), "CAPABILITY"); strings.Contains(output, "XDELTAPUSH") {
		t.Errorf("the relay offers push notifications: %q", output)
	}
}

func TestTURNAndIrohSettings(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "secret"), []byte("secret\n"), 0o600))
	issuer, err := net.Listen("unix", filepath.Join(directory, "turn"))
	require.NoError(t, err)
	defer issuer.Close()
	go func() {
		if connection, err := issuer.Accept(); err == nil {
			fmt.Fprint(connection, "1900000000:cGFzcw==\n")
			connection.Close()
		}
	}()
	iroh := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if connection, buffer, err := http.NewResponseController(writer).Hijack(); err == nil {
			defer connection.Close()
			fmt.Fprint(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
			_, _ = io.CopyN(connection, buffer, 4)
		}
	}))
	defer iroh.Close()
	relays := relaytest.Start(t, 1, relaytest.Options{Configure: func(config *relay.Config) {
		config.Apps = relay.AppsConfig{TURNServer: "turn.test:3478", TURNSocket: issuer.Addr().String(), IrohBackend: iroh.Listener.Addr().String()}
	}})
	login := relays.CreateAccount(0)
	expectMetadata := func(pattern string) {
		t.Helper()
		if output := runIMAPCommand(t, relays, login, `GETMETADATA (DEPTH infinity) "" /shared`); !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("GETMETADATA got %q, expected %s", output, pattern)
		}
	}
	expectMetadata(`irohrelay "https://relay1.test" \S+/maxsmtprecipients "1000" \S+/turn "turn.test:3478:1900000000:cGFzcw=="`)

	connection, err := relays.Network().DialTLS(t.Context(), relays.Domain(0), network.HTTPS)
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprint(connection, "GET /relay HTTP/1.1\r\nHost: relay1.test\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
	reader := bufio.NewReader(connection)
	response, err := http.ReadResponse(reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	fmt.Fprint(connection, "ping")
	if echo, err := reader.Peek(4); string(echo) != "ping" {
		t.Errorf("the iroh relay answered %s, %q and %v, expected an echo", response.Status, echo, err)
	}

	relays.Reconfigure(0, func(config *relay.Config) {
		config.Apps.TURNSocket, config.Apps.TURNSecretFile = "", filepath.Join(directory, "secret")
	})
	expectMetadata(`turn "turn.test:3478:\d{10}:[\w+/]{27}="`)
}

// postSignUpLink does what Delta Chat does with a "dcaccount:https://" code.
func postSignUpLink(t *testing.T, relays *relaytest.Network, link string) (login api.Credentials, reason string) {
	t.Helper()
	client := http.Client{Transport: relays.Network().NewHTTPTransport()}
	defer client.CloseIdleConnections()
	response, err := client.Post(strings.TrimPrefix(link, "dcaccount:"), "", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	var fields map[string]string
	require.NoError(t, json.NewDecoder(response.Body).Decode(&fields))
	if (response.StatusCode == http.StatusOK) != (fields["reason"] == "") {
		t.Fatalf("response has the status %s and the fields %v", response.Status, fields)
	}
	return api.Credentials{Address: address.Address(fields["email"]), Password: fields["password"]}, fields["reason"]
}

func TestSignUpModesAndInvitations(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	const publicLink = "dcaccount:https://relay1.test/new"
	expectSignUp := func(link, expectedReason string) api.Credentials {
		t.Helper()
		login, reason := postSignUpLink(t, relays, link)
		if !strings.Contains(reason, expectedReason) || expectedReason == "" && !strings.Contains(runIMAPCommand(t, relays, login, "SELECT INBOX"), "b OK") {
			t.Fatalf("%s gave the account %q and the reason %q, expected %q", link, login.Address, reason, expectedReason)
		}
		return login
	}
	setMode := func(mode admission.SignUpMode) {
		_, err := relays.Server(0).SetSignUp(t.Context(), relay.SignUpSettings{Mode: mode})
		require.NoError(t, err)
	}
	invite := func(request relay.InvitationRequest) string {
		invitation, err := relays.Server(0).Invite(t.Context(), request)
		require.NoError(t, err)
		return invitation.Link
	}
	existing := expectSignUp(publicLink, "")
	expectSignUp("dcaccount:https://relay1.test/cgi-bin/newemail.py", "")

	setMode(admission.SignUpByInvitation)
	relays.Stop(0)
	relays.Restart(0)
	expectSignUp(publicLink, "without a valid invitation")
	requireLoginRefused(t, relays, api.Credentials{Address: "stranger@relay1.test", Password: existing.Password}, "without a valid invitation")
	request := relay.InvitationRequest{Uses: 2, Lifetime: relay.Duration(time.Hour)}
	used, revoked, expired := invite(request), invite(request), invite(request)
	expectSignUp(used, "")
	expectSignUp(used, "")
	expectSignUp(used, "without a valid invitation")
	invite(relay.InvitationRequest{RevokedLink: revoked})
	expectSignUp(revoked, "without a valid invitation")
	relays.Clock().Jump(time.Hour)
	expectSignUp(expired, "without a valid invitation")

	setMode(admission.SignUpClosed)
	expectSignUp(invite(request), "accepts no new accounts")
	if info, err := relays.API().CreateAccount(t.Context(), existing); err != nil || info.FreeAccounts != 0 {
		t.Errorf("an existing account got %d free accounts and %v, expected 0 and no error", info.FreeAccounts, err)
	}
	setMode(admission.SignUpOpen)
	expectSignUp(publicLink, "")
}

func TestAPIRequestsThroughIMAP(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	login := relays.CreateAccount(0)
	require.NoError(t, relays.SubmitMail(login, relaytest.NewMail(t, login.Address), login.Address))
	body, err := json.Marshal(relays.GetLastCursor(login))
	require.NoError(t, err)
	output := runIMAPCommand(t, relays, login, fmt.Sprintf("XVOSTOK API PUT %sdevice-1 {%d+}\r\n%s", api.PathDevices, len(body), body))
	if !strings.Contains(output, "* XVOSTOK API 204 {0}\r\n") || len(relays.FetchMail(login)) != 0 {
		t.Errorf("the acknowledgement got %q, expected status 204 and an empty mailbox", output)
	}
}
