package interop

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
)

func TestMailThatArrivesWithTheNewsOfAMoveIsCopiedForSiblings(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	laptop, bob := newVostokUserOn(t, n.Network, stockDomain, "Alice"), newVostokUser(t, n.Network, 0, "Bob")
	aliceKey := bob.importCard(laptop.exportCard())
	phone := laptop.linkDevice()
	addresses, err := laptop.ListAddresses()
	require.NoError(t, err)
	moved, err := laptop.Move(t.Context(), n.Domain(0), client.MoveOptions{})
	require.NoError(t, err)

	waitForMailWith := func(text string) {
		n.WaitUntil("the old mailbox has a mail with "+text, func() bool {
			return slices.ContainsFunc(n.waitForStockMail(addresses[0], 1), func(raw []byte) bool { return bytes.Contains(raw, []byte(text)) })
		})
	}
	waitForMailWith("From: <" + moved.Addresses[0].String() + ">")
	sent, err := bob.Send(t.Context(), aliceKey, "late")
	require.NoError(t, err)
	waitForMailWith(sent.MessageID)
	phone.waitForTexts("late")
	require.NoError(t, phone.Sync(t.Context()))
	require.NoError(t, n.stock.Stop())
	laptop.waitForTexts("late")
}
