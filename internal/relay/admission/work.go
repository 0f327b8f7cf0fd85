package admission

import (
	"context"
	"runtime"
	"time"

	"example.org/vostok/internal/relay/budget"
)

// An owner can do workBurst units of work at once, and as much per workPeriod. A unit
// is about 10 µs of CPU time, so that is 2% of a processor.
const (
	workBurst  = 20_000
	workPeriod = 10 * time.Second
	// A shorter debt is carried over, because a sleep costs more than a command.
	minThrottleDelay = 100 * time.Millisecond
)

// processorCount is read before the governor starts to vary it.
var processorCount = runtime.GOMAXPROCS(0)

// newProcessorBudget returns a budget in which strangers can hold one slot per two
// processors, and at least two.
func newProcessorBudget() *budget.Budget {
	return budget.New(int64(2 * (max(processorCount/2, 2) + 1)))
}

// AdmitComputation waits for the turn of ctx's owner to use a processor for a step of
// a few milliseconds, such as a scan or the decoding of a large request. The caller
// must not wait for the network or a commit before it calls release.
func (g *Gate) AdmitComputation(ctx context.Context) (release func(), err error) {
	slot, err := g.computations.Reserve(ctx, budget.GetOwner(ctx), 1)
	return slot.Release, err
}

// Throttle charges ctx's owner for small requests, which are too cheap to take turns,
// and sleeps while the owner is over its rate. A trivial command costs 1.
func (g *Gate) Throttle(ctx context.Context, cost int) {
	if !getOrigin(ctx).isLimited {
		return
	}
	if delay := g.work.Borrow(budget.GetOwner(ctx), cost); delay > minThrottleDelay {
		_ = g.clock.Sleep(ctx, delay) // The caller's next step meets the end of ctx.
	}
}
