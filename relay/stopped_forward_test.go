package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestCorrectedForwardSendsNoQueuedMailToTheFormerTarget(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	owner, stranger, target := relays.CreateAccount(0), relays.CreateAccount(1), relays.CreateAccount(1)
	submitMails(t, relays, owner, 3)
	relays.Stop(1)
	for _, login := range []api.Credentials{stranger, target} {
		_, err := relays.Server(0).SetForward(t.Context(), relay.Forward{Address: owner.Address.String(), ForwardTo: []string{login.Address.String()}})
		require.NoError(t, err)
		relays.WaitUntil("the mail is queued", func() bool {
			status, err := relays.API().GetDrain(t.Context(), owner)
			return err == nil && status.PendingCount == 3
		})
	}
	relays.Restart(0)
	relays.Restart(1)
	relays.WaitUntil("the target has the mail", func() bool {
		relays.Clock().Jump(time.Minute)
		return len(relays.FetchMail(target)) == 3
	})
	relays.WaitUntilSettled()
	require.Empty(t, relays.FetchMail(stranger))
}
