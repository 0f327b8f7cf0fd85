package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/dsn"
)

func TestHandoverThroughAnEarlierReleaseIsVerifiedAfterItsUpgrade(t *testing.T) {
	for name, test := range map[string]struct {
		state  api.DomainState
		answer Answer
	}{
		"relay of the recipient": {api.DomainUnlinked, newAnswer(api.DeliveryHandedOver, "")},
		"relay of the sender":    {api.DomainUnknown, Answer{Via: first, IsStock: true}},
	} {
		for _, hasLoss := range []bool{false, true} {
			s := newScenario(t)
			s.input.WrittenAt, s.input.Domains, s.input.OwnRelays.Relays[0].IsVostok = now, Domains{old.Domain(): {State: test.state}}, true
			s.submitDelivery()
			s.advanceClock(ReportDelay)
			s.applyAnswers(test.answer)
			for range 3 {
				s.advanceClock(31 * day)
				s.decideAgain()
				require.True(t, s.IsOpen() && s.IsUnverified, name)
			}
			if s.input.Domains[old.Domain()] = upDomain; hasLoss {
				s.input.Domains[old.Domain()] = Domain{State: api.DomainUp, Lineage: upDomain.Lineage.WithOrigin(uint64(now.Add(day).Unix()))}
				s.applyAnswers(newAnswer(api.DeliveryAbsent, ""))
				require.NotEmpty(t, s.SendTo, name)
			} else {
				s.decideAgain()
				require.Equal(t, StateClosed, s.State, name)
			}
		}
	}
}

func TestOutdatedNotificationOfADelayIsNoLongerShown(t *testing.T) {
	s, stock := newScenario(t), Answer{Via: first, IsStock: true}
	s.submitDelivery()
	s.RecordReport(dsn.Recipient{Address: old, Action: dsn.Delayed}, s.input.Now)
	s.applyAnswers(stock)
	require.Contains(t, s.Reason, "waiting in the queue")
	s.advanceClock(delayReportLifetime)
	s.applyAnswers(stock)
	require.Empty(t, s.Reason)
	require.True(t, s.State == StatePending && s.IsAssumed && s.IsUnreached, "%+v", s.Decision)
	s.moveRecipient()
	s.applyAnswers(stock)
	require.NotEmpty(t, s.SendTo)
}

func TestHandoverThroughAStockRelayIsNotRepeatedAfterTheUsersMove(t *testing.T) {
	crashedLineage := upDomain.Lineage.WithCrashedRunStart(uint64(now.Add(-day).Unix()))
	for _, firstState := range []api.DomainState{api.DomainUnknown, api.DomainUnlinked} {
		s := newScenario(t)
		s.input.WrittenAt, s.input.Domains = now, Domains{}
		s.submitDelivery()
		s.advanceClock(ReportDelay)
		s.applyAnswers(Answer{Via: first, IsStock: true})
		s.advanceClock(3 * day)
		s.input.OwnRelays.Relays[0].IsCurrent, s.input.OwnRelays.Relays[1].IsVostok = false, true
		for _, domain := range []Domain{{State: firstState}, {State: api.DomainUp, Lineage: crashedLineage}} {
			s.input.Domains[old.Domain()] = domain
			s.decideAgain()
			require.True(t, s.State == StateDelivered && !s.NeedsQuery && len(s.SendTo) == 0, "%+v", s.Decision)
		}
	}
}
