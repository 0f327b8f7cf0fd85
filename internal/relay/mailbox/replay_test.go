package mailbox_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

func TestFetchedIndexEvictsItsOldestIDsAndKeepsNoMailOut(t *testing.T) {
	const maxIDCount, roundCount, idsPerRound = 128, 10, 64
	f := mailboxtest.New(t, mailbox.Limits{UpdateQuotaBytes: 4 * api.DeliveryIDSize * maxIDCount}, alice)
	f.Acknowledge(alice, "device", 0)
	for number := 1; number <= roundCount*idsPerRound; number++ {
		junk := newChat("junk", alice)
		junk.DeliveryIDs = newIDs(number)
		requireElements(t, f.Deliver(junk), envelope.Delivered)
		f.Acknowledge(alice, "device", uint32(number))
	}
	requireElements(t, f.Deliver(newUpdate("update", "contact.test")), envelope.Delivered)
	requireElements(t, findStatuses(f, t, alice, 1, roundCount*idsPerRound-idsPerRound, roundCount*idsPerRound), absent, stored, stored)
	verifyMailboxes(f)
}

func TestThirdPartyCannotStoreAMailAgainWithANewID(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	deliver := func(idNumber int, isFromThirdParty bool) (isStored bool) {
		message := addIDs(newChat("text", alice), idNumber)
		message.IsFromThirdParty = isFromThirdParty
		requireElements(t, f.Deliver(message), envelope.Delivered)
		isStored = len(f.ReadMessages(alice)) > 0
		f.Update(func(tx *store.Tx) error { return f.Mailboxes.Delete(tx, alice, []uint32{1, 2, 3}) })
		return isStored
	}
	require.True(t, deliver(1, true))
	require.False(t, deliver(2, true), "a replay")
	require.True(t, deliver(1, true), "the repeat of a copy that nobody has fetched")
	require.True(t, deliver(3, false), "a repeat by the author's relay")
}

func TestCopyWithAddedFieldsDoesNotSuppressItsOriginal(t *testing.T) {
	const original = "From: <carol@other.test>\r\nMessage-ID: <new@localhost>\r\nAuto-Submitted: no\r\n\r\nbody\r\n"
	for _, added := range []string{"Message-ID: <old@localhost>", "X-Microsoft-Original-Message-ID: <old@localhost>", "Vostok-Drain-Order: copied"} {
		f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
		altered, traced := added+"\r\n"+original, "Received: from a\r\n b: c\r\n"+original
		for _, delivery := range []envelope.Envelope{
			newChat(altered, alice), newChat(original, alice), newChat(traced, alice), newChat(original, bob), newChat(altered, bob),
		} {
			header, err := mailauth.ParseHeader(delivery.Data)
			require.NoError(t, err)
			delivery.DeduplicationKey = header.ComputeDeduplicationKey()
			requireElements(t, f.Deliver(delivery), envelope.Delivered)
		}
		requireElements(t, f.ReadMessages(alice), altered, original)
		requireElements(t, f.ReadMessages(bob), original)
	}
}
