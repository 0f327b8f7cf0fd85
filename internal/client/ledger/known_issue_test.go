package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
)

// The relay answers "stored" in the week of the fetch, and the user sends no read receipts.
func TestKnownIssueDeadRelayRepeatsWhatDeltaChatHasFetched(t *testing.T) {
	s := newScenario(t)
	s.input.MayShowRepeats = true
	s.storeDelivery()
	s.advanceClock(3 * day)
	s.applyAnswers(newAnswer(api.DeliveryStored, ""))
	s.setState(old, api.DomainDown)
	s.moveRecipient()
	s.applyAnswers(newAnswer(api.DeliveryAbsent, ""))
	require.NotEmpty(t, s.SendTo, "the issue is fixed")
}

// The stock relay has banned the user with the message in the mailbox, which no answer shows. The user has sent no read receipt.
func TestKnownIssueDeltaChatLeavesAStockRelayWithUnfetchedChat(t *testing.T) {
	s := newScenario(t)
	s.input.MayShowRepeats = true
	s.handOverDelivery()
	s.moveRecipientAfter(2*day, false)
	s.applyAnswers(newAnswer(api.DeliveryAbsent, ""))
	require.Equal(t, StateClosed, s.State, "the issue is fixed")
}

// The relay is restored an hour after the arrival, and the sender's clock was two hours ahead.
func TestKnownIssueFastClockHidesTheLossOfMailWithoutAnID(t *testing.T) {
	s := newScenario(t)
	s.Delivery = Delivery{State: StateDelivered, Receipt: Receipt{Address: old, SentAt: now.Add(2 * time.Hour).Unix()}, CheckedAt: now}
	s.input.Domains[old.Domain()] = Domain{State: api.DomainUp, Lineage: upDomain.Lineage.WithOrigin(uint64(now.Add(time.Hour).Unix()))}
	s.decideAgain()
	require.False(t, s.NeedsQuery, "the issue is fixed")
}
