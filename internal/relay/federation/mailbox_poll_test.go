package federation

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/peer"
)

func TestPollOfABlockedRelayFindsNoMailbox(t *testing.T) {
	receiver := newNativeFixture(t, startTransport(t, newScriptedServer())).buildReceiver()
	receiver.options.IsBlocked = func(domain string) bool { return domain == "blocked.test" }
	queries := []api.DeliveryQuery{{Address: alice, IDs: []api.DeliveryID{MailboxPollID}}, {Address: alice, IDs: []api.DeliveryID{{2}}}}
	absent, request := api.DeliveryAnswer{Status: api.DeliveryAbsent}, encodeQueries(mailboxtest.Domain, 0, queries)
	for sender, expected := range map[string]api.DeliveryAnswer{"blocked.test": {Status: api.DeliveryWait, Cause: api.CauseNoMailbox}, "other.test": absent} {
		body, err := receiver.handleQuery(t.Context(), peer.Request{Sender: sender, Length: len(request), Body: bytes.NewReader(request)})
		require.NoError(t, err)
		result, err := decodeQueryResult(body, queries)
		require.NoError(t, err)
		require.Equal(t, [][]api.DeliveryAnswer{{expected}, {absent}}, result.Answers, sender)
	}
}
