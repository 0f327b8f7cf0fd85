package announce

import (
	"errors"
	"testing"
	"time"
)

func TestClockThatIsSetForwardLengthensNoBackoff(t *testing.T) {
	now, timers, cause := time.Unix(1_800_000_000, 0), Timers{}.withDefaults(), errors.New("unreachable")
	failure := Failure{}.extend(cause, now.Add(-72*time.Hour)).extend(cause, now)
	if delay := failure.computeRetry(timers, now).Sub(now); delay > maxRetryDelay {
		t.Errorf("the request is repeated after %v, expected at most %v", delay, maxRetryDelay)
	}
	if delay := (Copy{At: now, Failure: failure}).computeWriteTime("digest", timers, now).Sub(now); delay > maxRetryDelay {
		t.Errorf("the write is repeated after %v, expected at most %v", delay, maxRetryDelay)
	}

	for range longOutage / maxRetryDelay {
		failure = failure.extend(cause, now)
	}
	if delay := failure.computeRetry(timers, now).Sub(now); delay != longOutageDelay {
		t.Errorf("after a day of attempts, the request is repeated after %v, expected %v", delay, longOutageDelay)
	}
	if delay := (Copy{At: now, Failure: failure}).computeWriteTime("digest", timers, now).Sub(now); delay != longOutage {
		t.Errorf("after a day of attempts, the write is repeated after %v, expected %v", delay, longOutage)
	}
}
