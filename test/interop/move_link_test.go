package interop

import (
	"html"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// startMoveNetwork starts three relays. The first closes, and has Bob and Carol. The core cannot be given
// the test's certificate authority, so the second has a name for which it accepts any certificate.
func startMoveNetwork(t *testing.T) (_ *relaytest.Network, bob *deltaChatUser, carol vostokUser) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{Domains: map[int]string{1: "_relay2.test"}})
	login, carol := relays.CreateAccount(0), newVostokUser(t, relays, 0, "Carol")
	_, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: time.Now().AddDate(1, 0, 0), SuggestedRelays: []string{relays.Domain(1)}})
	require.NoError(t, err)
	// The core keeps a quota for a minute, so it connects after the notice.
	bob = newDeltaChatProfile(t, relays, "Bob")
	bob.callMethod(nil, "set_config", "proxy_url", startTunnel(t, relays, 2))
	bob.callMethod(nil, "set_config", "proxy_enabled", "1")
	bob.login = bob.logIn(findNode(t, relays, relays.Domain(0)), login)
	return relays, bob, carol
}

// openMoveLink returns the link of the button on the page whose URL is in text.
func (u *deltaChatUser) openMoveLink(text string) (link string) {
	u.t.Helper()
	u.relays.WaitUntil("the page offers a relay", func() bool {
		link, _ = relaytest.FetchSignUpLink(u.t.Context(), u.relays.Network(), relaytest.FindMoveLink(text))
		return link != ""
	})
	return link
}

func (u *deltaChatUser) countTransports() int {
	var transports []any
	u.callMethod(&transports, "list_transports")
	return len(transports)
}

func TestDeltaChatMovesWithTheLinkInItsConnectivityView(t *testing.T) {
	relays, bob, carol := startMoveNetwork(t)
	// Alice and Carol are strangers to Bob's app, so no update reaches them.
	alice := newDeltaChatUser(t, relays, 2, "Alice")
	_, aliceToBob := alice.importCard(bob.exportCard())
	carolToBob := carol.importCard(bob.exportCard())
	var view string
	relays.WaitUntil("the view has the link", func() bool {
		bob.callMethod(&view, "get_connectivity_html")
		return relaytest.FindMoveLink(view) != ""
	})
	link := bob.openMoveLink(html.UnescapeString(view))
	bob.callMethod(nil, "add_transport_from_qr", link)
	relays.WaitUntil("the drain has started", func() bool { return relays.GetStatus(0).Drains == 1 })

	response := <-bob.process.sendRequest("add_transport_from_qr", bob.accountID, link)
	if !strings.Contains(string(response.Error), "the move link is used") || bob.countTransports() != 2 {
		t.Fatalf("a second use returned %s and left %d transports, expected the refusal and 2", response.Error, bob.countTransports())
	}
	carol.sendText(carolToBob, "to both mailboxes")
	relays.WaitUntilSettled()
	bob.callMethod(nil, "delete_transport", bob.login.Address)
	carol.sendText(carolToBob, "from Vostok")
	alice.submitText(aliceToBob, "from Delta Chat")
	_, bobToAlice := bob.importCard(alice.exportCard())
	_, bobToCarol := bob.importCard(carol.exportCard())
	bob.waitForTexts(bobToAlice, "from Delta Chat")
	bob.waitForTexts(bobToCarol, "to both mailboxes", "from Vostok")
}

func TestDeltaChatKeepsItsMessageAndMovesWithTheLinkOfAMinimalRelay(t *testing.T) {
	relays, bob, carol := startMoveNetwork(t)
	carolID, bobToCarol := bob.importCard(carol.exportCard())
	carol.importCard(bob.exportCard())
	bob.callMethod(nil, "stop_io")
	carolAddresses := carol.moveNow(2).Addresses
	relays.Minimize(0)
	bob.callMethod(nil, "start_io")
	bob.waitForAddresses(carolID, carolAddresses...)

	bob.callMethod(nil, "misc_send_text_message", bobToCarol, "waiting")
	var view string
	relays.WaitUntil("the view has the failure and the link", func() bool {
		bob.callMethod(&view, "get_connectivity_html")
		return strings.Contains(view, "SMTP connection failure") && relaytest.FindMoveLink(view) != ""
	})
	bob.callMethod(nil, "add_transport_from_qr", bob.openMoveLink(html.UnescapeString(view)))
	bob.callMethod(nil, "delete_transport", bob.login.Address)
	bob.sendText(bobToCarol, "from the new relay")
	carol.waitForTexts("waiting", "from the new relay")
}
