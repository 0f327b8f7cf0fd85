package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/relay"
)

func TestBlockClearsAFailureThatASiblingHasRepaired(t *testing.T) {
	relays, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling()
	request := relay.AccountRequest{Action: relay.AccountBan, Address: bob.getFirstLogin().Address.String()}
	_, err := relays.Server(1).ManageAccount(t.Context(), request)
	require.NoError(t, err)
	laptop.sendDraft(types.Draft{Contact: bob.Fingerprint(), Text: "1"})
	relays.WaitUntil("the refusal", func() bool {
		syncInTurn(laptop, phone)
		return len(listEvents[types.MessageFailed](laptop)) > 0 && len(listEvents[types.MessageFailed](phone)) > 0
	})
	request.Action = relay.AccountResume
	_, err = relays.Server(1).ManageAccount(t.Context(), request)
	require.NoError(t, err)
	relays.Clock().Jump(15 * time.Minute)
	bob.syncUntilInbox([]*testDevice{phone}, "1")
	require.NoError(t, laptop.Block(bob.Fingerprint()))
	syncInTurn(laptop, phone, laptop)
	messages, err := laptop.ListMessages(types.MessageQuery{Contact: bob.Fingerprint()})
	require.NoError(t, err)
	if messages[0].State != types.MessageStateSubmitted {
		t.Errorf("the delivered message is %s", messages[0].State)
	}
}
