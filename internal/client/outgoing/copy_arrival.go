package outgoing

import (
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/store"
)

// applyCopyArrivals reopens a sibling's submissions whose copy has reached another mailbox during a gap of
// the relay that they went through. A relay that is down sends nothing, so it has lost that period. gaps
// are those of the monitored relay, whose clock showed reportedAt. No clock of a device takes part.
func (m *Monitor) applyCopyArrivals(tx *store.Tx, gaps []api.Gap, reportedAt time.Time) error {
	if len(gaps) == 0 {
		return nil
	}
	attempts, err := tx.ListOpenAttempts(m.owner, ledger.OutcomeSubmitted)
	if err != nil {
		return err
	}
	attempts = slices.DeleteFunc(attempts, func(attempt store.Attempt) bool { return attempt.Ticket != "" || attempt.Count > 1 })
	isLost := make(map[int64]bool)
	for _, attempt := range attempts {
		if _, isJudged := isLost[attempt.Message]; isJudged {
			continue
		}
		message, err := requireMessage(tx, attempt.Message)
		if err != nil {
			return err
		}
		arrivedAt := message.Details.CopyArrivedAt
		isLost[attempt.Message] = !arrivedAt.IsZero() && ledger.IsArrivalInGap(arrivedAt, gaps, reportedAt)
	}
	attempts = slices.DeleteFunc(attempts, func(attempt store.Attempt) bool { return !isLost[attempt.Message] })
	return editAttempts(tx, attempts, func(attempt *ledger.Attempt) { attempt.SetOutcome(ledger.OutcomeLost, "", m.service.Clock.Now()) })
}
