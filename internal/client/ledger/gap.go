package ledger

import (
	"slices"
	"time"

	"example.org/vostok/internal/api"
)

// IsLostInGap reports whether the relay of attempt.To may have lost the message in gap. The
// less else can reveal a loss, the less certainty it requires.
func (f Facts) IsLostInGap(attempt Attempt, gap api.Gap, now time.Time) bool {
	if !attempt.isConfirmed() && (attempt.Ticket != "" || attempt.Outcome != OutcomeSubmitted) {
		return false
	}
	start, end := now.Add(-time.Duration(gap.StartAgo)), now.Add(-time.Duration(gap.EndAgo))
	overlapsGap := attempt.SubmittedAt.Before(end) && attempt.getLatestArrival().After(start)
	isInsideGap := attempt.SubmittedAt.After(start) && attempt.getLatestArrival().Before(end)
	// The mark of a working relay confirms every gap in which its mail was lost.
	hasMark := f.IsWorking(attempt.Via) && now.Sub(attempt.SubmittedAt) < ReopenWindow
	switch {
	case attempt.Reason == reasonUnmarked:
		// Nothing else can reveal its loss.
	case !gap.IsLoss && attempt.Ticket == "" && (!f.IsWorking(attempt.Via) || attempt.To.Domain() == attempt.Via.Domain()):
		// No mark covers the mail between two users of one relay.
		// The arrival is known only to within ReportDelay, so the submission decides. Its date has whole seconds.
		return overlapsGap && attempt.SubmittedAt.After(start) && attempt.getLatestArrival().Add(2*latencyMargin-ReportDelay).Before(end)
	case !gap.IsLoss:
		return isInsideGap && !hasMark
	case hasMark && attempt.Ticket != "":
		// The ticket is exact, unless an earlier release sent the message over SMTP, or its receipt was lost too.
		return isInsideGap && attempt.To.Domain() != attempt.Via.Domain()
	}
	return overlapsGap
}

// IsLostFromQueue reports whether the relay of Via may have lost the message in gap, before
// delivering it. An attempt with a ticket has better evidence.
func (a Attempt) IsLostFromQueue(gap api.Gap, now time.Time) bool {
	return gap.IsLoss && a.Ticket == "" && a.Outcome == OutcomeSubmitted &&
		now.Sub(a.SubmittedAt) > time.Duration(gap.EndAgo) && now.Sub(a.OutcomeAt)-2*latencyMargin < time.Duration(gap.StartAgo)
}

// ShiftSubmission converts the start of a sibling's first attempt, which the arrival of its copy may
// have dated, to a clock that is lead ahead of the relay's. It never passes the latest submission.
func (a Attempt) ShiftSubmission(lead time.Duration) Attempt {
	if a.Ticket == "" && a.Count == 1 {
		a.SubmittedAt = a.SubmittedAt.Add(max(min(lead, a.getLatestArrival().Sub(a.SubmittedAt)-ReportDelay), 0))
	}
	return a
}

// PrependLostPeriods returns the gaps of a relay after those of its lost periods that start before
// all of them. The relay recorded no gaps then, because it ran an earlier release.
func PrependLostPeriods(gaps, periods []api.Gap) []api.Gap {
	return append(slices.DeleteFunc(slices.Clone(periods), func(period api.Gap) bool {
		return slices.ContainsFunc(gaps, func(gap api.Gap) bool { return gap.StartAgo >= period.StartAgo })
	}), gaps...)
}

// IsArrivalInGap reports whether arrivedAt, which has whole seconds, is certainly inside one of gaps,
// whose ages count from reportedAt.
func IsArrivalInGap(arrivedAt time.Time, gaps []api.Gap, reportedAt time.Time) bool {
	age := reportedAt.Sub(arrivedAt)
	return slices.ContainsFunc(gaps, func(gap api.Gap) bool {
		return age < time.Duration(gap.StartAgo) && age-time.Second > time.Duration(gap.EndAgo)
	})
}
