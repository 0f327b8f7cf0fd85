package profile

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/clock"
)

// RelayFailure marks an error of background work that a relay caused. Run
// retries it with backoff, and Sync and Move only log it.
type RelayFailure struct{ Err error }

func (f RelayFailure) Error() string { return f.Err.Error() }

func (f RelayFailure) Unwrap() error { return f.Err }

// DropRelayFailure logs a RelayFailure and returns nil. It returns any other error.
func (c *Profile) DropRelayFailure(ctx context.Context, operation string, err error) error {
	if _, isRelayFailure := errors.AsType[RelayFailure](err); isRelayFailure {
		c.LogFailure(ctx, operation, err)
		return nil
	}
	return err
}

// RetryBackoff spaces the attempts of failed network work.
var RetryBackoff = clock.Backoff{Initial: time.Second, Max: time.Minute}

// Task repeats an idempotent step: when it is woken, at the time that the last
// step asked for, and with backoff after a failure.
type Task struct {
	client *Profile
	name   string
	// step returns the time of its next call, or zero for none.
	step    func(context.Context) (time.Time, error)
	Backoff clock.Backoff
	wakeups chan struct{}
}

// NewTask returns a Task that repeats step.
func (c *Profile) NewTask(name string, step func(context.Context) (time.Time, error)) *Task {
	return &Task{client: c, name: name, step: step, Backoff: RetryBackoff, wakeups: make(chan struct{}, 1)}
}

// Wake makes run call the step once more. It does not block.
func (t *Task) Wake() {
	select {
	case t.wakeups <- struct{}{}:
	default:
	}
}

// Run returns when ctx ends. The first step waits for a wake.
func (t *Task) Run(ctx context.Context) {
	var startedAt, next time.Time
	for failureCount := 0; t.client.Clock.WaitUntilFrom(ctx, startedAt, next, t.wakeups) == nil; {
		var err error
		startedAt = t.client.Clock.Now()
		if next, err = t.step(ctx); err == nil {
			failureCount = 0
			continue
		}
		t.client.LogFailure(ctx, t.name, err)
		next = clock.Earliest(next, t.client.Clock.Now().Add(t.Backoff.Delay(failureCount)))
		failureCount++
	}
}

// LogFailure logs err, unless it is nil or the end of ctx caused it.
func (c *Profile) LogFailure(ctx context.Context, operation string, err error) {
	if err != nil && ctx.Err() == nil {
		c.Logger.Warn("operation failed and will be retried", "operation", operation, "error", err)
	}
}
