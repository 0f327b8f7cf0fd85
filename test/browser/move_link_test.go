package browser

import (
	"html"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestMovePageOffersTheSuggestedRelayUntilItIsUsed(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	login := relays.CreateAccount(0)
	_, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{
		Date: time.Date(2099, time.March, 4, 0, 0, 0, 0, time.UTC), SuggestedRelays: []string{relays.Domain(1)},
		Message: "Grüße, and <b>thanks</b>.\r\n" + strings.Repeat("long", 30),
	})
	require.NoError(t, err)
	url := relaytest.FindMoveLink(relays.FetchQuotaLines(login))
	offer := renderPage(t, relays, "move-phone", url, phoneWidth)
	requireRightMargin(t, offer.screenshot)
	offer.requireTexts("shuts down on 4 March 2099", login.Address.String(), ">Add relay2.test</a>", ">Grüße, and &lt;b&gt;thanks&lt;/b&gt;.\nlong")
	link := html.UnescapeString(regexp.MustCompile(`dcaccount:[^"]+`).FindString(offer.document))
	if code, _ := runProgram(t, "zbarimg", "--quiet", "--raw", offer.screenshot); strings.TrimSpace(code) != link {
		t.Errorf("the QR code on the screen reads %q, expected %q", code, link)
	}

	current, err := relaytest.SignUpWithLink(t.Context(), relays.Network(), link)
	require.NoError(t, err)
	relays.FetchMail(current)
	relays.WaitUntil("the drain has started", func() bool { return relays.GetStatus(0).Drains == 1 })
	used := renderPage(t, relays, "move-used-phone", url, phoneWidth)
	if used.requireTexts("This link no longer works"); strings.Contains(used.document, "dcaccount:") {
		t.Error("the page of a used link still offers a relay")
	}
}
