package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
)

func TestOutageOfAFormerRelayRepeatsNothingToDeltaChatUntilTheWaitExpires(t *testing.T) {
	s := newScenario(t)
	s.input.MayShowRepeats = true
	s.storeDelivery()
	s.moveRecipientAfter(2*day, false)
	s.applyAnswersAfterMove(newAnswer(api.DeliveryStored, ""))
	s.setState(old, api.DomainDown)
	s.advanceClock(2 * day)
	s.applyAnswers(newAnswer(api.DeliveryAbsent, ""))
	require.Empty(t, s.SendTo)
	s.advanceClock(fetchReportDelay)
	s.applyAnswers(newAnswer(api.DeliveryAbsent, ""))
	require.NotEmpty(t, s.SendTo)
}
