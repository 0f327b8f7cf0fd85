package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
)

// listUploadDays runs s for 60 days against a recipient's relay that refuses the delivery, and announces getLimit(day).
func (s *scenario) listUploadDays(getLimit func(dayIndex int) int64) (days []int) {
	for s.decideAgain(); s.input.Now.Sub(now) < 60*day; s.decideAgain() {
		switch dayIndex := int(s.input.Now.Sub(now) / day); {
		case len(s.SendTo) > 0:
			days = append(days, dayIndex)
			s.submitDelivery()
		case s.NeedsQuery:
			refused := newAnswer(api.DeliveryAbsent, api.CauseTooLarge)
			refused.SizeLimit = getLimit(dayIndex)
			s.applyAnswers(refused)
		default:
			s.input.Now = s.ReviewAt
		}
	}
	return days
}

func TestUploadsAfterARefusalForTheSize(t *testing.T) {
	for name, test := range map[string]struct {
		earlyLimit, lateLimit int64
		expectedCount         int
	}{
		"unknown limit":              {0, 0, 3},
		"limit below the size":       {10, 99, 1},
		"limit that rises":           {10, 200, 2},
		"limit that seems to permit": {100, 100, 2},
		"both":                       {100, 200, 3},
	} {
		s := newScenario(t)
		s.input.Size = 100
		days := s.listUploadDays(func(dayIndex int) int64 {
			if dayIndex < 40 {
				return test.earlyLimit
			}
			return test.lateLimit
		})
		require.Len(t, days, test.expectedCount, name)
	}
}

func TestRetriesAfterTheOwnRelayHasRefusedTheSize(t *testing.T) {
	for wasUploaded, expectedCount := range map[bool]int{false: 1 + limitCheckCount, true: 1 + len(blindRetryDelays)} {
		s, count := newScenario(t), 0
		s.input.OwnRelays.Relays = s.input.OwnRelays.Relays[:1]
		for ; s.input.Now.Sub(now) < 60*day; s.advanceClock(time.Hour) {
			if s.decideAgain(); len(s.SendTo) > 0 {
				s.RecordRefusal(old, first, "552 5.3.4 too large", s.input.Now)
				s.SizeRetry.WasUploaded, count = wasUploaded, count+1
				s.decideAgain()
			}
			require.Equal(t, StateRefused, s.State)
		}
		require.Equal(t, expectedCount, count)
	}
}

func TestSizeLimitThatRisesBeforeTheQueryAfterARepeatCausesAnUpload(t *testing.T) {
	s := newScenario(t)
	s.input.Size = 100
	days := s.listUploadDays(func(int) int64 {
		if s.GetTarget(old).Count < 2 {
			return 100
		}
		return 200
	})
	require.Len(t, days, 3)
}
