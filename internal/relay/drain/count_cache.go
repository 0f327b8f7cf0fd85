package drain

import (
	"context"
	"sync"
	"time"
)

// A count is reused for countReuseFactor times as long as it took, unless it took
// less than cheapCountDuration.
const (
	countReuseFactor   = 50
	cheapCountDuration = 50 * time.Millisecond
)

// countCache takes one count at a time, on a goroutine that does not depend on any caller.
type countCache struct {
	mutex sync.Mutex
	// latest is the last result, which is valid for calls that begin before expiresAt.
	latest    AccountCounts
	expiresAt time.Time
	running   *countRun
}

type countRun struct {
	startedAt time.Time
	// done is closed once counts and err are set.
	done   chan struct{}
	counts AccountCounts
	err    error
}

// get implements Service.GetAccountCountsWithin. take must end once the store is closed.
func (c *countCache) get(ctx context.Context, maxDuration time.Duration, take func(context.Context) (AccountCounts, error)) (_ AccountCounts, isOutdated bool, _ error) {
	for calledAt := time.Now(); ; {
		c.mutex.Lock()
		if c.running == nil && !calledAt.Before(c.expiresAt) {
			c.running = &countRun{startedAt: time.Now(), done: make(chan struct{})}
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
				return run.counts, false, run.err
			}
		case <-time.After(maxDuration - time.Since(run.startedAt)):
			return latest, true, nil
		case <-ctx.Done():
			return AccountCounts{}, false, ctx.Err()
		}
	}
}

func (c *countCache) finishRun(ctx context.Context, run *countRun, take func(context.Context) (AccountCounts, error)) {
	defer close(run.done)
	run.counts, run.err = take(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.running = nil; run.err != nil {
		return
	}
	c.latest = run.counts
	if duration := time.Since(run.startedAt); duration > cheapCountDuration {
		c.expiresAt = run.startedAt.Add(countReuseFactor * duration)
	}
}
