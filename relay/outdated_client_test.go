package relay_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/relay/relaytest"
)

func TestClientThatAsksForProgressGetsAWeeklyUpgradeRequest(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	login, transport := relays.CreateAccount(0), relays.Network().NewHTTPTransport()
	defer transport.CloseIdleConnections()
	for week := range 2 {
		now := relays.Clock().Now()
		relays.Clock().Jump(now.Truncate(7 * day).Add(7*day + time.Hour).Sub(now))
		for range 3 {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+relays.Domain(0)+api.PathPrefix+"/progress", strings.NewReader("{}"))
			require.NoError(t, err)
			request.SetBasicAuth(login.Address.String(), login.Password)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			if require.NoError(t, response.Body.Close()); response.StatusCode != http.StatusBadRequest {
				t.Fatalf("the status is %d, expected %d", response.StatusCode, http.StatusBadRequest)
			}
		}
		mails := relays.FetchMail(login)
		if len(mails) != week+1 {
			t.Fatalf("the mailbox has %d mails, expected %d", len(mails), week+1)
		}
		if text, _ := notice.ParseDamage(relays.Domain(0), mails[week]); !strings.Contains(text, "Upgrade vostok on all your devices") {
			t.Errorf("a client displays %q, expected the upgrade step", text)
		}
	}
}
