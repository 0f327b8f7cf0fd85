package movelink_test

import (
	"bytes"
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
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-smtp"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const day = 24 * time.Hour

// moveNetwork has a closing relay with the account old, the relay that it suggests, and a third with sender.
type moveNetwork struct {
	*relaytest.Network
	t           *testing.T
	old, sender api.Credentials
}

func startMoveNetwork(t *testing.T) moveNetwork {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	n := moveNetwork{relays, t, relays.CreateAccount(0), relays.CreateAccount(2)}
	n.suggestRelays("relay2.test")
	return n
}

func (n moveNetwork) suggestRelays(domains ...string) {
	_, err := n.Server(0).SetShutdown(n.t.Context(), &relay.ShutdownNotice{Date: n.Clock().Now().Add(400 * day), SuggestedRelays: domains})
	require.NoError(n.t, err)
}

func (n moveNetwork) getPageURL() string { return relaytest.FindMoveLink(n.FetchQuotaLines(n.old)) }

func (n moveNetwork) getPage(url string) (status int, page string) {
	status, page, err := relaytest.SendHTTPRequest(n.t.Context(), n.Network.Network(), http.MethodGet, url)
	require.NoError(n.t, err)
	return status, page
}

func (n moveNetwork) getSignUpLink() string {
	link, err := relaytest.FetchSignUpLink(n.t.Context(), n.Network.Network(), n.getPageURL())
	require.NoError(n.t, err)
	return link
}

func (n moveNetwork) signUp(link string) api.Credentials {
	login, err := relaytest.SignUpWithLink(n.t.Context(), n.Network.Network(), link)
	require.NoError(n.t, err)
	return login
}

// requireRefusal checks that link creates no account, for the reason expected.
func (n moveNetwork) requireRefusal(link, expected string) {
	n.t.Helper()
	countAccounts := func() uint64 { return n.GetStatus(1).RemainingUsers + n.GetStatus(2).RemainingUsers }
	before := countAccounts()
	if _, err := relaytest.SignUpWithLink(n.t.Context(), n.Network.Network(), link); err == nil || !strings.Contains(err.Error(), expected) || countAccounts() != before {
		n.t.Errorf("%s returned %v, expected %q and no new account", link, err, expected)
	}
}

func (n moveNetwork) runCommands(login api.Credentials, commands ...string) {
	_, err := relaytest.RunIMAPCommands(n.t.Context(), n.Network.Network(), login, commands...)
	require.NoError(n.t, err)
}

func (n moveNetwork) selectMailbox(login api.Credentials) {
	n.runCommands(login, "SELECT INBOX", "NOOP")
}

func (n moveNetwork) manageAccount(request relay.AccountRequest) relay.AccountInfo {
	request.Address = n.old.Address.String()
	info, err := n.Server(0).ManageAccount(n.t.Context(), request)
	require.NoError(n.t, err)
	return info
}

func (n moveNetwork) listTargets() []address.Address {
	return n.manageAccount(relay.AccountRequest{Action: relay.AccountShow}).ForwardTo
}

func (n moveNetwork) waitForTarget(login api.Credentials) {
	n.t.Helper()
	n.WaitUntil("the drain forwards to "+login.Address.String(), func() bool { return slices.Equal(n.listTargets(), []address.Address{login.Address}) })
}

func (n moveNetwork) sendToOldAddress() []byte {
	message := relaytest.NewMail(n.t, n.sender.Address)
	require.NoError(n.t, n.SubmitMail(n.sender, message, n.old.Address))
	n.WaitUntilSettled()
	return message
}

func (n moveNetwork) requireMail(login api.Credentials, expected ...[]byte) {
	n.t.Helper()
	n.WaitUntilSettled()
	if stored := n.FetchMail(login); !slices.EqualFunc(stored, expected, bytes.HasSuffix) {
		n.t.Errorf("%s has %d messages, expected exactly the %d that were sent", login.Address, len(stored), len(expected))
	}
}

// callOrigin sends body as the relay at index, and returns the response's fields.
func (n moveNetwork) callOrigin(index int, body string) (fields struct {
	IsRefused bool `json:"is_refused"`
	Ticket    json.RawMessage
},
) {
	response, err := n.NewPeer(index, n.Domain(index)).Call(n.t.Context(), n.Domain(0), peer.KindMoveLink, []byte(body))
	require.NoError(n.t, err)
	require.NoError(n.t, json.Unmarshal(response.Body, &fields))
	return fields
}

const invalidReason = "used, expired or mistyped"

func TestDrainStartsOnlyOnceTheAppHasSelectedTheNewMailbox(t *testing.T) {
	n := startMoveNetwork(t)
	backlog, url, link := n.sendToOldAddress(), n.getPageURL(), n.getSignUpLink()
	n.signUp(link) // Its response is lost.
	current := n.signUp(link)
	n.runCommands(current, "SELECT INBOX") // So is this one.
	n.runCommands(current, "NOOP")
	n.Restart(1)
	beforeSelection := n.sendToOldAddress()
	if status, _ := n.getPage(url); status != http.StatusOK || n.listTargets() != nil {
		t.Fatalf("the page has the status %d and the drain the targets %v, expected an unused link", status, n.listTargets())
	}

	n.selectMailbox(current)
	n.waitForTarget(current)
	n.requireMail(current, backlog, beforeSelection, n.sendToOldAddress())
	if lines := n.FetchQuotaLines(n.old); !strings.Contains(lines, "it forwards your mail to "+current.Address.String()) {
		t.Errorf("the quota lines are %q, expected the target", lines)
	}
}

func TestUsedTokenDoesNothing(t *testing.T) {
	n := startMoveNetwork(t)
	url, link := n.getPageURL(), n.getSignUpLink()
	check := fmt.Sprintf(`{"operation": "check", "address": %q, "code": %q}`, n.old.Address, url[strings.LastIndex(url, ".")+1:])
	unusedTicket, first := n.callOrigin(1, check).Ticket, n.signUp(link)
	n.selectMailbox(first)
	n.waitForTarget(first)

	n.requireRefusal(link, invalidReason)
	if status, page := n.getPage(url); status != http.StatusNotFound || strings.Contains(page, "dcaccount:") || strings.Contains(page, first.Address.Local()) {
		t.Errorf("the page of a used link has the status %d:\n%s", status, page)
	}
	if !n.callOrigin(1, fmt.Sprintf(`{"operation": "redeem", "address": %q, "ticket": %s, "target": "other@relay2.test"}`, n.old.Address, unusedTicket)).IsRefused {
		t.Error("a ticket for the used token was accepted")
	}
	n.waitForTarget(first)

	// The account's next link corrects a wrong move.
	second := n.signUp(n.getSignUpLink())
	n.selectMailbox(second)
	n.waitForTarget(second)
	n.Minimize(0)
	n.requireRefusal(link, invalidReason)
}

func TestExpiredOrGuessedTokenDoesNothing(t *testing.T) {
	n := startMoveNetwork(t)
	_, err := n.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountCreate, Address: "other@relay1.test"})
	require.NoError(t, err)
	url, link := n.getPageURL(), n.getSignUpLink()
	code := url[strings.LastIndex(url, ".")+1:]
	requireInvalid := func(url, link string) {
		t.Helper()
		if status, page := n.getPage(url); status != http.StatusNotFound || strings.Contains(page, "dcaccount:") {
			t.Errorf("%s has the status %d, expected 404 and no link", url, status)
		}
		n.requireRefusal(link, invalidReason)
	}
	for _, edit := range [][2]string{{code, strings.Repeat("a", len(code))}, {code, code[1:]}, {"." + code, ""}, {n.old.Address.Local(), "other"}, {n.old.Address.Local(), "unknown"}} {
		requireInvalid(strings.Replace(url, edit[0], edit[1], 1), strings.Replace(link, edit[0], edit[1], 1))
	}
	requireInvalid("https://relay1.test/m/", "dcaccount:https://relay2.test/new?move=")

	n.Clock().Jump(6 * day)
	if status, _ := n.getPage(strings.Replace(url, code, strings.ToUpper(code), 1)); status != http.StatusOK {
		t.Errorf("after 6 days and in upper case, the page has the status %d", status)
	}
	n.Clock().Jump(8 * day)
	requireInvalid(url, link)

	url, link = n.getPageURL(), n.getSignUpLink()
	_, err = n.Server(0).SetShutdown(t.Context(), nil)
	require.NoError(t, err)
	requireInvalid(url, link)
}

func TestOnlyASuggestedRelayRedeemsAToken(t *testing.T) {
	n := startMoveNetwork(t)
	url := n.getPageURL()
	n.requireRefusal(strings.Replace(n.getSignUpLink(), "relay2.test", "relay3.test", 1), invalidReason)
	code := url[strings.LastIndex(url, ".")+1:]
	ticket := string(n.callOrigin(1, fmt.Sprintf(`{"operation": "check", "address": %q, "code": %q}`, n.old.Address, code)).Ticket)
	for _, attempt := range []struct {
		index          int
		ticket, target string
	}{{2, ticket, "user@relay3.test"}, {2, ticket, "user@relay2.test"}, {1, ticket, "user@relay3.test"}, {1, `{"code": "` + code + `"}`, "user@relay2.test"}} {
		if !n.callOrigin(attempt.index, fmt.Sprintf(`{"operation": "redeem", "address": %q, "ticket": %s, "target": %q}`, n.old.Address, attempt.ticket, attempt.target)).IsRefused {
			t.Errorf("the redemption %+v was accepted", attempt)
		}
	}
	if targets := n.listTargets(); targets != nil {
		t.Errorf("the drain forwards to %v", targets)
	}
}

func TestOnlyTheOwnerWithoutDevicesSeesTheLink(t *testing.T) {
	n := startMoveNetwork(t)
	link := n.getSignUpLink()
	cleartext := []byte("From: " + n.old.Address + "\r\n\r\ntext\r\n")
	if err := n.SubmitMail(n.old, cleartext, n.sender.Address); err == nil || relaytest.FindMoveLink(err.Error()) == "" {
		t.Errorf("a refused submission returned %v, expected the link", err)
	}
	require.NoError(t, n.SubmitMail(n.old, relaytest.NewMail(t, n.old.Address), n.sender.Address))
	_, landingPage := n.getPage("https://relay1.test/")
	texts := []string{landingPage, fmt.Sprint(n.SubmitMail(api.Credentials{Address: n.old.Address, Password: "a wrong password"}, cleartext, n.sender.Address))}

	require.NoError(t, n.API().PutDevice(t.Context(), n.old, "the-phone", api.DeviceCursor{}))
	texts = append(texts, n.FetchQuotaLines(n.old), fmt.Sprint(n.SubmitMail(n.old, cleartext, n.sender.Address)))
	n.requireRefusal(link, invalidReason)
	require.NoError(t, n.API().DeleteDevice(t.Context(), n.old, "the-phone"))

	n.Minimize(0)
	err := n.SubmitMail(n.old, relaytest.NewMail(t, n.old.Address), n.sender.Address)
	if refusal, isRefusal := errors.AsType[*smtp.SMTPError](err); !isRefusal || refusal.Code != 535 || relaytest.FindMoveLink(refusal.Message) == "" {
		t.Errorf("the minimal relay returned %v, expected a refused login with the link", err)
	}
	require.NoError(t, n.SubmitMail(n.sender, relaytest.NewMail(t, n.sender.Address), n.old.Address))
	n.WaitUntil("the sender has a bounce", func() bool { return bytes.Contains(bytes.Join(n.FetchMail(n.sender), nil), []byte("no such mailbox")) })
	texts = append(texts, string(bytes.Join(n.FetchMail(n.sender), nil)), fmt.Sprint(n.SubmitMail(api.Credentials{Address: n.old.Address, Password: "a wrong password"}, cleartext, n.sender.Address)))
	for _, text := range texts {
		if relaytest.FindMoveLink(text) != "" {
			t.Errorf("the link is in %q", text)
		}
	}
}

func TestRedemptionOutlastsOutagesAndAChangedNotice(t *testing.T) {
	n := startMoveNetwork(t)
	backlog, link := n.sendToOldAddress(), n.getSignUpLink()
	current := n.signUp(link)
	n.suggestRelays("relay3.test")
	n.Stop(0)
	n.requireRefusal(link, "relay1.test cannot confirm the move link now")
	n.selectMailbox(current)
	n.Restart(1)
	n.Clock().Jump(20 * day)
	n.Restart(0)
	n.waitWithJumps(10*time.Minute, func() bool { return n.listTargets() != nil })
	n.requireMail(current, backlog)
}

func TestRedemptionWaitsForARestrictedOrLostAccount(t *testing.T) {
	t.Parallel()
	n, backup := moveNetwork{Network: relaytest.Start(t, 2, relaytest.Options{}), t: t}, t.TempDir()+"/store"
	n.Stop(0)
	require.NoError(t, os.CopyFS(backup, os.DirFS(n.Config(0).Directory+"/store")))
	n.Restart(0)
	n.old = n.CreateAccount(0)
	n.suggestRelays("relay2.test")
	url := n.getPageURL()
	ticket := n.callOrigin(1, fmt.Sprintf(`{"operation": "check", "address": %q, "code": %q}`, n.old.Address, url[strings.LastIndex(url, ".")+1:])).Ticket
	redemption := fmt.Sprintf(`{"operation": "redeem", "address": %q, "ticket": %s, "target": "user@relay2.test"}`, n.old.Address, ticket)
	requireTemporaryFailure := func() {
		response, err := n.NewPeer(1, n.Domain(1)).Call(t.Context(), n.Domain(0), peer.KindMoveLink, []byte(redemption))
		require.NoError(t, err)
		require.Equal(t, peer.StatusUnavailable, response.Status)
	}
	for _, action := range []relay.AccountAction{relay.AccountSuspend, relay.AccountBan} {
		n.manageAccount(relay.AccountRequest{Action: action})
		requireTemporaryFailure()
	}
	n.Stop(0)
	require.NoError(t, os.RemoveAll(n.Config(0).Directory+"/store"))
	require.NoError(t, os.CopyFS(n.Config(0).Directory+"/store", os.DirFS(backup)))
	n.RestartWithoutWitnesses(0)
	requireTemporaryFailure()
	n.selectMailbox(n.old)
	require.False(t, n.callOrigin(1, redemption).IsRefused)
	require.Equal(t, []address.Address{"user@relay2.test"}, n.listTargets())
}

// The app has removed the old relay, and never logs in there again.
func TestRedemptionBringsBackALostAccount(t *testing.T) {
	t.Parallel()
	n, backup := moveNetwork{Network: relaytest.Start(t, 2, relaytest.Options{}), t: t}, t.TempDir()+"/store"
	n.Stop(0)
	require.NoError(t, os.CopyFS(backup, os.DirFS(n.Config(0).Directory+"/store")))
	n.Restart(0)
	n.old = n.signUp("dcaccount:https://relay1.test/new")
	n.suggestRelays("relay2.test")
	current := n.signUp(n.getSignUpLink())
	n.Stop(0)
	require.NoError(t, os.RemoveAll(n.Config(0).Directory+"/store"))
	require.NoError(t, os.CopyFS(n.Config(0).Directory+"/store", os.DirFS(backup)))
	n.RestartWithoutWitnesses(0)
	n.selectMailbox(current)
	n.waitWithJumps(10*time.Minute, func() bool { return n.GetStatus(0).Drains == 1 })
	n.waitForTarget(current)
}

// waitWithJumps advances the clock by step at each of the first polls, so that a retry that is scheduled late becomes due too.
func (n moveNetwork) waitWithJumps(step time.Duration, condition func() bool) {
	jumpCount, lastJump := 0, time.Time{}
	n.WaitUntil("the redemption is repeated", func() bool {
		if jumpCount < 25 && time.Since(lastJump) > time.Duration(jumpCount)*150*time.Millisecond {
			jumpCount, lastJump = jumpCount+1, time.Now()
			n.Clock().Jump(step)
		}
		return condition()
	})
}

func TestSuccessorStartsTheDrainAgainAfterARestore(t *testing.T) {
	n := startMoveNetwork(t)
	directory, backup := n.Config(0).Directory, t.TempDir()+"/store"
	n.Stop(0)
	require.NoError(t, os.CopyFS(backup, os.DirFS(directory+"/store")))
	n.Restart(0)
	current := n.signUp(n.getSignUpLink())
	n.selectMailbox(current)
	n.waitForTarget(current)
	n.Stop(0)
	require.NoError(t, os.RemoveAll(directory+"/store"))
	require.NoError(t, os.CopyFS(directory+"/store", os.DirFS(backup)))
	n.RestartWithoutWitnesses(0)
	n.waitWithJumps(day, func() bool { return n.listTargets() != nil })
	n.requireMail(current, n.sendToOldAddress())
}

func TestMinimalRelayCountsAMoveAndStaysClosed(t *testing.T) {
	n := startMoveNetwork(t)
	link := n.getSignUpLink()
	n.Minimize(0)
	n.selectMailbox(n.signUp(link))
	n.WaitUntil("the user counts as moved", func() bool {
		status, err := n.Server(0).GetFullStatus(t.Context())
		return err == nil && status.Census.MovedUsers == 1
	})
	n.requireRefusal(link, invalidReason)
	if _, page := n.getPage(n.getPageURL()); !strings.Contains(page, "You have already moved") || !strings.Contains(n.FetchQuotaLines(n.old), "you have moved, so remove it") {
		t.Errorf("the quota line %q or the page asks for a further move:\n%s", n.FetchQuotaLines(n.old), page)
	}
	// A refused login makes the app send through its new relay.
	if err := n.SubmitMail(n.old, relaytest.NewMail(t, n.old.Address), n.sender.Address); err == nil || !strings.Contains(err.Error(), "535") {
		t.Errorf("a submission returned %v, expected a refused login", err)
	}
	if info := n.manageAccount(relay.AccountRequest{Action: relay.AccountShow}); info.State != "retired" {
		t.Errorf("the address is %s, expected retired", info.State)
	}
}

// The user has removed the old address, so the copy on a minimal relay would never be fetched.
func TestMinimizeDropsNoQueuedForwardOfALinkUser(t *testing.T) {
	n := startMoveNetwork(t)
	current := n.signUp(n.getSignUpLink())
	n.selectMailbox(current)
	n.waitForTarget(current)
	n.Stop(1)
	require.NoError(t, n.SubmitMail(n.sender, relaytest.NewMail(t, n.sender.Address), n.old.Address))
	n.WaitUntil("the forward is queued", func() bool { return n.GetStatus(0).QueuedDeliveries > 0 })
	n.Stop(0)
	if _, err := relay.MinimizeInPlace(t.Context(), n.Config(0).Directory, relay.MinimizeOptions{}); !errors.Is(err, relay.ErrQueueNotEmpty) {
		t.Errorf("MinimizeInPlace returned %v, expected %v", err, relay.ErrQueueNotEmpty)
	}
}

func TestPageGivesTheTokenOnlyToRelaysThatCanRedeemIt(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{Configure: func(config *relay.Config) {
		if config.Domain == "relay3.test" {
			config.Limits.Accounts = 0
		}
	}, EditNetworkFile: func(file *network.File, authority *testnet.Authority) {
		file.Relays = append(file.Relays, network.Node{Domain: "relay4.test", Host: "127.0.0.1", HTTPSPort: startWebServer(t, authority, "relay4.test")})
	}})
	n := moveNetwork{Network: relays, t: t, old: relays.CreateAccount(0)}
	n.suggestRelays("relay2.test", "relay3.test", "relay4.test", "unknown.test")
	_, page := n.getPage(n.getPageURL())
	for _, expected := range []string{`href="dcaccount:https://relay2.test/new?move=`, `such as <a href="https://relay4.test">`, "openpgp4fpr:", "do not answer now: relay3.test, unknown.test."} {
		if !strings.Contains(page, expected) || strings.Count(page, "move=") != 1 {
			t.Errorf("the page lacks %q, or has the token more than once:\n%s", expected, page)
		}
	}
}

// startWebServer returns the port of an HTTPS server without the Vostok API, as a stock relay has.
func startWebServer(t *testing.T, authority *testnet.Authority, domain string) int {
	certificatePEM, keyPEM, err := authority.Issue(domain)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	require.NoError(t, err)
	web := httptest.NewUnstartedServer(http.NotFoundHandler())
	web.TLS, web.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{certificate}}, log.New(io.Discard, "", 0)
	web.StartTLS()
	t.Cleanup(web.Close)
	return web.Listener.Addr().(*net.TCPAddr).Port
}
