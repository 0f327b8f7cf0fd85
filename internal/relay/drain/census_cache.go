package drain

import (
	"context"
	"sync"
	"time"
)

// A census is reused for censusReuseFactor times as long as it took, unless it took
// less than cheapCensusDuration.
const (
	censusReuseFactor   = 50
	cheapCensusDuration = 50 * time.Millisecond
)

// censusCache takes one census at a time, on a goroutine that does not depend on any caller.
type censusCache struct {
	mutex sync.Mutex
	// latest is the last result, which is valid for calls that begin before expiresAt.
	latest    Census
	expiresAt time.Time
	running   *censusRun
}

type censusRun struct {
	startedAt time.Time
	// done is closed once census and err are set.
	done   chan struct{}
	census Census
	err    error
}

// get implements Service.GetCensusWithin. take must end once the store is closed.
func (c *censusCache) get(ctx context.Context, maxDuration time.Duration, take func(context.Context) (Census, error)) (_ Census, isOutdated bool, _ error) {
	for calledAt := time.Now(); ; {
		c.mutex.Lock()
		if c.running == nil && !calledAt.Before(c.expiresAt) {
			c.running = &censusRun{startedAt: time.Now(), done: make(chan struct{})}
			go c.finishRun(context.WithoutCancel(ctx), c.running, take)
		}
		latest, run := c.latest, c.running
		c.mutex.Unlock()
		if run == nil {
			return latest, false, nil
		}
		select {
		case <-run.done:
			// A run that began before the call counts only if it may be reused.
			if run.err != nil || !run.startedAt.Before(calledAt) {
				return run.census, false, run.err
			}
		case <-time.After(maxDuration - time.Since(run.startedAt)):
			return latest, true, nil
		case <-ctx.Done():
			return Census{}, false, ctx.Err()
		}
	}
}

func (c *censusCache) finishRun(ctx context.Context, run *censusRun, take func(context.Context) (Census, error)) {
	defer close(run.done)
	run.census, run.err = take(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.running = nil; run.err != nil {
		return
	}
	c.latest = run.census
	if duration := time.Since(run.startedAt); duration > cheapCensusDuration {
		c.expiresAt = run.startedAt.Add(censusReuseFactor * duration)
	}
}
