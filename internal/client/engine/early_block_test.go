package engine

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
)

func TestSendAppliesNoBlockToUnreadMail(t *testing.T) {
	relays, laptop, bob := startChat(t, 4)
	carol := createTestDevice(t, relays, 1)
	laptop.importDevice(carol)
	phone := laptop.linkSibling()
	laptop.moveTo(2)
	bob.importDevice(laptop)
	bob.sendText(laptop, "1", types.MessageStateSubmitted)
	laptop.syncAndExpectInbox("1")
	require.NoError(t, errors.Join(laptop.Block(bob.Fingerprint()), laptop.PublishContactChanges(t.Context())))
	syncInTurn(laptop)
	phone.sendText(carol, "2", types.MessageStateSubmitted)
	phone.syncAndExpectInbox("1")
}
