package holder

import (
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/records"
)

// The tuning values of the holder; docs/protocol.md has the reasons.
const (
	// RoundInterval separates the rounds of an upload that waits for another holder.
	RoundInterval = 30 * time.Second
	// LeaseDuration is how long after the start of a claim its holder may send.
	LeaseDuration = 2 * time.Minute
	// TakeoverTimeout is how long a claim must stay unchanged before it is replaced.
	TakeoverTimeout = 12 * time.Minute
	// StandbyDelay is how much later than its hold a standby is due.
	StandbyDelay = time.Minute
	// Lifetime is how long an upload is kept after recipients were last added.
	Lifetime = 30 * 24 * time.Hour
	// evidenceLifetime is how much longer the delivered tags are kept: as long as a progress record.
	evidenceLifetime = records.Lifetime

	// forcedReleaseTimeout is how long no majority of record relays may answer before a
	// holder sends without a lease.
	forcedReleaseTimeout = 6 * time.Minute
	// burstDuration is how much later than its own a newer version's hold may end for a
	// holder to wait for that version, which it does for deferralTimeout.
	burstDuration   = 10 * time.Minute
	deferralTimeout = 15 * time.Minute
	// deferralStep is added for each further newer version, at most maxDeferralSteps times.
	deferralStep     = 40 * time.Second
	maxDeferralSteps = 3
	// maxUnconfirmedRounds outlast another holder's backoff from a destination that was down.
	maxUnconfirmedRounds = 10
	// unleasedStandbyRounds outlast that backoff too. With StandbyDelay and two holds, they stay under 30 minutes.
	unleasedStandbyRounds = 7
	// maxRetryDelay bounds the backoff for refused recipients and for reports.
	maxRetryDelay = 6 * time.Hour
	// firstDayDelay bounds it on the first day, and for a deferred recipient whose mailbox is not missing.
	firstDayDelay = 25 * time.Minute
	// mailboxPollInterval separates the queries for missing mailboxes. Two fit into the deadline for reach.
	mailboxPollInterval = 10 * time.Minute
	// batchInterval aligns the work that nobody waits for, so that the uploads of a
	// busy relay share record requests and commits.
	batchInterval = 5 * time.Second
)

// timers are the durations that need a minimum in real time on a clock that runs
// fast, because sockets and disks do not. On the system clock they are the constants.
type timers struct{ round, lease, takeover, forcedRelease, deferral, deferralStep, mailboxPoll time.Duration }

func newTimers(timeSource *clock.Clock) timers {
	realSecond := time.Duration(float64(time.Second) * timeSource.Scale())
	round, lease := max(RoundInterval, realSecond/20), max(LeaseDuration, realSecond)
	scaleTimeout := func(timeout time.Duration) time.Duration {
		return time.Duration(float64(timeout) / float64(RoundInterval) * float64(round))
	}
	return timers{
		round: round, lease: lease, takeover: max(TakeoverTimeout, 2*lease),
		forcedRelease: scaleTimeout(forcedReleaseTimeout), deferral: scaleTimeout(deferralTimeout), deferralStep: scaleTimeout(deferralStep),
		mailboxPoll: scaleTimeout(mailboxPollInterval),
	}
}

// computeRetryDelay backs off in proportion to the time without progress. On the first
// day it meets the deadline for reach, unless failedCount makes that too expensive.
func (t timers) computeRetryDelay(idle time.Duration, failedCount int) time.Duration {
	const delayPerRecipient = 100 * time.Millisecond
	delay := idle / 4
	if idle < 24*time.Hour {
		delay = min(delay, firstDayDelay)
	}
	return min(max(delay, t.round, time.Duration(failedCount)*delayPerRecipient), maxRetryDelay)
}

// roundUp returns the first multiple of interval that is not before instant.
func roundUp(instant time.Time, interval time.Duration) time.Time {
	return instant.Add(interval - 1).Truncate(interval)
}
