package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestAddedTargetGetsOnlyTheMailThatStaysUnfetchedAtTheEarlierOne(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	owner, earlier, added := relays.CreateAccount(0), relays.CreateAccount(1), relays.CreateAccount(2)
	setTargets := func(logins ...api.Credentials) {
		forward := relay.Forward{Address: owner.Address.String()}
		for _, login := range logins {
			forward.ForwardTo = append(forward.ForwardTo, login.Address.String())
		}
		_, err := relays.Server(0).SetForward(t.Context(), forward)
		require.NoError(t, err)
	}
	setTargets(earlier)
	for range 2 {
		require.NoError(t, relays.SubmitMail(added, relaytest.NewMail(t, added.Address), owner.Address))
		relays.WaitUntilSettled()
	}
	relays.WaitUntil("the earlier target has confirmed the mail", func() bool {
		status, err := relays.API().GetDrain(t.Context(), owner)
		return err == nil && status.PendingCount == 0 && !status.HasBacklog
	})
	forwarded := relays.FetchMail(earlier)
	require.Len(t, forwarded, 2)
	_, err := relaytest.RunIMAPCommands(t.Context(), relays.Network(), earlier, "SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "EXPUNGE")
	require.NoError(t, err)
	setTargets(earlier, added)
	relays.Clock().Jump(9 * day)
	relays.WaitUntil("the added target has mail", func() bool { return len(relays.FetchMail(added)) > 0 })
	relays.WaitUntilSettled()
	require.Equal(t, forwarded[1:], relays.FetchMail(added))
}
