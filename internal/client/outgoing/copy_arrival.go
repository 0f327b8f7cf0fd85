package outgoing

import (
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

// buildRestoreStateName names the time at which the device last noticed that the relay of owner had lost state.
func buildRestoreStateName(owner profile.Address) string {
	return "restore_noticed_at " + owner.String()
}

// requestRelayTime returns the clock of a restored relay whose reports omit it, as those of an earlier
// release do. It returns zero if applyCopyArrivals has no use for it, or if the request fails.
func (m *Monitor) requestRelayTime(ctx context.Context, q inquiry) time.Time {
	noticedAt, err := profile.Read(m.service.Profile, func(tx *store.Tx) (time.Time, error) {
		return profile.LoadJSONState[time.Time](tx, buildRestoreStateName(m.owner))
	})
	if err != nil || m.askedAt.Sub(noticedAt) > ledger.ReopenWindow || !slices.Contains(q.domains, m.owner.Domain()) {
		return time.Time{}
	}
	ctx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	info, err := m.service.API.GetInfo(ctx, m.owner.Domain())
	if err != nil {
		return time.Time{}
	}
	return info.Time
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
	// The first gap, which may be that of an upgrade, ends the unrecorded period.
	var unrecordedEnd time.Time
	if !noticedAt.IsZero() && !noticedAt.After(m.service.Clock.Now()) && !slices.ContainsFunc(gaps, func(gap api.Gap) bool { return gap.IsLoss }) {
		unrecordedEnd = noticedAt.Add(-min(m.computeClockLead(api.ProgressReport{Time: reportedAt}), 0))
		for _, gap := range gaps {
			unrecordedEnd = clock.Earliest(unrecordedEnd, reportedAt.Add(-time.Duration(gap.StartAgo)))
		}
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
		isLost[attempt.Message] = !arrivedAt.IsZero() && (ledger.IsArrivalInGap(arrivedAt, gaps, reportedAt) ||
			!unrecordedEnd.IsZero() && ledger.IsArrivalInGap(arrivedAt, []api.Gap{{StartAgo: api.Duration(ledger.ReopenWindow + max(unrecordedEnd.Sub(noticedAt), 0))}}, unrecordedEnd))
	}
	attempts = slices.DeleteFunc(attempts, func(attempt store.Attempt) bool { return !isLost[attempt.Message] })
	return editAttempts(tx, attempts, func(attempt *ledger.Attempt) { attempt.SetOutcome(ledger.OutcomeLost, "", m.service.Clock.Now()) })
}
