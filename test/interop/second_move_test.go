package interop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay"
)

func TestAddedTargetGetsOnlyWhatDeltaChatHasNotFetched(t *testing.T) {
	relays, bob, _ := startSubscriberNetwork(t)
	carol := newDeltaChatUser(t, relays, 0, "Carol") // Her mail has no delivery IDs.
	_, chatID := carol.importCard(bob.exportCard())
	bob.subscribeToNotices()
	bob.findNoticeChannel()
	bob.moveToSecondRelay()
	relays.WaitUntil("the drain has started", func() bool { return relays.GetStatus(0).Drains == 1 })
	carol.sendText(chatID, "fetched")
	bob.findChatWithText("fetched")
	account, err := relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountShow, Address: bob.login.Address.String()})
	require.NoError(t, err)
	require.Len(t, account.ForwardTo, 1)
	countUnfetched := func() int {
		target, err := relays.Server(1).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountShow, Address: account.ForwardTo[0].String()})
		require.NoError(t, err)
		return target.UnfetchedMessages
	}
	relays.WaitUntil("the target has recorded the fetch", func() bool { return countUnfetched() == 0 })
	bob.callMethod(nil, "stop_io")
	carol.sendText(chatID, "unfetched")
	relays.WaitUntil("the target has confirmed the second message", func() bool {
		status, err := relays.API().GetDrain(t.Context(), bob.login)
		return countUnfetched() == 1 && err == nil && status.PendingCount == 0
	})
	carol.callMethod(nil, "stop_io")

	added := relays.CreateAccount(2)
	_, err = relays.Server(0).SetForward(t.Context(), relay.Forward{Address: bob.login.Address.String(), ForwardTo: []string{account.ForwardTo[0].String(), added.Address.String()}})
	require.NoError(t, err)
	relays.Clock().Jump(9 * 24 * time.Hour)
	relays.WaitUntil("the added target has mail", func() bool { return len(relays.FetchMail(added)) > 0 })
	relays.WaitUntilSettled()
	require.Len(t, relays.FetchMail(added), 1)
}
