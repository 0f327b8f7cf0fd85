package uptime_test

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/uptime"
)

// Holds run on the expiry clock, and a negative outage advances it by MaxCountedOutage.
func TestKnownIssueRestartWithASlowerClockEndsEveryHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const debouncePeriod = 10 * time.Minute
		last := time.Now()
		counted := uptime.Resume(clock.New(clock.Settings{Offset: -20 * time.Second}), uptime.Reading{Time: last}).Now().Sub(last)
		knownissue.ExpectFailure(t, counted < debouncePeriod, "a clock that is 20s behind counts as an outage of %v, expected under %v", counted, debouncePeriod)
	})
}
