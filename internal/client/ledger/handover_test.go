package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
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
