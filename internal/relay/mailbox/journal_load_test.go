package mailbox_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
)

// The mailboxes get slices at different intervals, and chat moves the start of two tails into the journal's parts.
func TestJournalThatIsLoadedInPartsContinuesEveryMailbox(t *testing.T) {
	const rowCount, ownerCount = 300, 6
	var owners []address.Address
	for index := range ownerCount {
		owners = append(owners, address.Address(fmt.Sprintf("owner%d@%s", index, mailboxtest.Domain)))
	}
	restarted, reference := mailboxtest.New(t, mailbox.Limits{}, owners...), mailboxtest.New(t, mailbox.Limits{}, owners...)
	deliverRow := func(row int) {
		update := envelope.Envelope{From: "keyupdate@other.test", Class: envelope.Update, Data: fmt.Append(nil, "payload", row)}
		for index, owner := range owners {
			if row%(1+index*index*index) == 0 {
				update.Recipients, update.KeyPackets = append(update.Recipients, owner), append(update.KeyPackets, fmt.Append(nil, row, index))
			}
		}
		for _, f := range []*mailboxtest.Fixture{restarted, reference} {
			if f.Deliver(update); row == rowCount/3 || row == rowCount-1 {
				f.Deliver(envelope.Envelope{From: "sender@other.test", Data: fmt.Append(nil, "chat", row), Recipients: owners[1+row%2:][:1]})
			}
		}
	}
	requireSameMailboxes := func() {
		for _, owner := range owners {
			expected, actual := reference.GetStatus(owner), restarted.GetStatus(owner)
			actual.Incarnation, actual.UIDValidity = expected.Incarnation, expected.UIDValidity
			require.Equal(t, expected, actual)
			require.Len(t, restarted.ReadMessages(owner), expected.MessageCount)
		}
	}
	for row := range rowCount {
		deliverRow(row)
	}
	restarted.SimulatePowerLoss()
	require.Equal(t, 4, restarted.Mailboxes.CountGenerations())
	for _, owner := range owners {
		require.True(t, restarted.Mailboxes.HasCompleteHeader(owner), "the first delivery to %s would read its tail", owner)
	}
	deliverRow(0)
	requireSameMailboxes()
	require.NoError(t, restarted.Mailboxes.IndexJournal(t.Context()))
	restarted.SimulatePowerLoss()
	require.True(t, restarted.Mailboxes.IsJournalEmpty())
	requireSameMailboxes()
}
