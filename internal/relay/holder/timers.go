package holder

import (
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/timing"
)

const (
	// evidenceLifetime is how much longer the delivered tags are kept: as long as a progress record.
	evidenceLifetime = timing.RecordLifetime

	// maxRetryDelay bounds the backoff for refused recipients and for reports.
	maxRetryDelay = 6 * time.Hour
)

// timers are the durations that need a minimum in real time on a clock that runs
// fast, because sockets and disks do not. On the system clock they are those of package timing.
type timers struct{ round, lease, takeover, forcedRelease, deferral, deferralStep, mailboxPoll time.Duration }

func newTimers(timeSource *clock.Clock) timers {
	realSecond := time.Duration(float64(time.Second) * timeSource.Scale())
	round, lease := max(timing.RoundInterval, realSecond/20), max(timing.LeaseDuration, realSecond)
	scaleTimeout := func(timeout time.Duration) time.Duration {
		return time.Duration(float64(timeout) / float64(timing.RoundInterval) * float64(round))
	}
	return timers{
		round: round, lease: lease, takeover: max(timing.TakeoverTimeout, 2*lease),
		forcedRelease: scaleTimeout(timing.ForcedReleaseTimeout), deferral: scaleTimeout(timing.DeferralTimeout), deferralStep: scaleTimeout(timing.DeferralStep),
		mailboxPoll: scaleTimeout(timing.MailboxPollInterval),
	}
}

// computeRetryDelay backs off in proportion to the time without progress. On the first
// day it meets the deadline for reach, unless failedCount makes that too expensive.
func (t timers) computeRetryDelay(idle time.Duration, failedCount int) time.Duration {
	const delayPerRecipient = 100 * time.Millisecond
	delay := idle / 4
	if idle < 24*time.Hour {
		delay = min(delay, timing.FirstDayRetryDelay)
	}
	return min(max(delay, t.round, time.Duration(failedCount)*delayPerRecipient), maxRetryDelay)
}

// roundUp returns the first multiple of interval that is not before instant.
func roundUp(instant time.Time, interval time.Duration) time.Time {
	return instant.Add(interval - 1).Truncate(interval)
}
