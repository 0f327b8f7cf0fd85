package outgoing

import (
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// buildRestoreStateName names the time at which the device last noticed that the relay of owner had lost state.
func buildRestoreStateName(owner profile.Address) string {
	return "restore_noticed_at " + owner.String()
}

// applyCopyArrivals reopens a sibling's submissions whose copy has reached another mailbox during a gap of
// the relay that they went through. A relay that is down sends nothing, so it has lost that period. gaps
// are those of the monitored relay, whose clock showed reportedAt.
func (m *Monitor) applyCopyArrivals(tx *store.Tx, gaps []api.Gap, reportedAt time.Time) error {
	noticedAt, err := profile.LoadJSONState[time.Time](tx, buildRestoreStateName(m.owner))
	if err != nil || len(gaps) == 0 && noticedAt.IsZero() {
		return err
	}
	// An earlier release records no gaps, so its restore may have lost anything before the device noticed it.
	if len(gaps) == 0 && !noticedAt.After(m.service.Clock.Now()) {
		gaps, reportedAt = []api.Gap{{StartAgo: api.Duration(ledger.ReopenWindow)}}, noticedAt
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
