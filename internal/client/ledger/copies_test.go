package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// newTwoAddressScenario returns a delivery that old has stored, and about which moved has given secondAnswer.
func newTwoAddressScenario(t *testing.T, secondAnswer Answer) *scenario {
	s := newScenario(t)
	s.input.Addresses = []ListedAddress{{old, true}, {moved, true}}
	s.RecordSubmission(moved, first, now)
	s.submitDelivery()
	s.applyAnswersByAddress(Answers{old: {newAnswer(api.DeliveryStored, "")}, moved: {secondAnswer}})
	s.advanceClock(time.Hour)
	s.decideAgain()
	require.False(t, s.NeedsQuery)
	return s
}

func TestLossAtTheSecondAddressRevealsADeletedFirstMailbox(t *testing.T) {
	stored, absent, deleted := newAnswer(api.DeliveryStored, ""), newAnswer(api.DeliveryAbsent, ""), newAnswer(api.DeliveryWait, api.CauseNoMailbox)
	restored := Domain{State: api.DomainUp, Lineage: api.Lineage{{Epoch: 3}, {Epoch: 1, Sequence: 4}}}
	for name, secondAnswer := range map[string]Answer{"stored": stored, "queued": newAnswer(api.DeliveryWait, api.CauseQueued)} {
		for _, isDeletedLater := range []bool{false, true} {
			s := newTwoAddressScenario(t, secondAnswer)
			if s.input.Domains[moved.Domain()] = restored; isDeletedLater {
				for range 12 {
					s.applyAnswersByAddress(Answers{old: {stored}, moved: {absent}})
					require.Equal(t, StateDelivered, s.State, name)
					require.Empty(t, s.SendTo, name)
					require.LessOrEqual(t, s.ReviewAt.Sub(s.input.Now), 20*time.Minute, name)
					s.input.Now = s.ReviewAt
				}
			}
			s.applyAnswersByAddress(Answers{old: {deleted}, moved: {absent}})
			require.Equal(t, StatePending, s.State, name)
			s.advanceClock(ForwardDelay)
			s.applyAnswersByAddress(Answers{old: {deleted}, moved: {absent}})
			require.Equal(t, []address.Address{moved}, s.SendTo, name)
		}
	}
}

func TestRestartOfTheSecondRelayCausesNoQuery(t *testing.T) {
	s := newTwoAddressScenario(t, newAnswer(api.DeliveryStored, ""))
	s.input.Domains[moved.Domain()] = Domain{State: api.DomainUp, Lineage: append(api.Lineage{{Epoch: 3}}, upDomain.Lineage...)}
	s.decideAgain()
	require.False(t, s.NeedsQuery)
}
