package admission

import (
	"context"
	"io"
	"runtime"
	"time"

	"example.org/vostok/internal/relay/budget"
)

// An owner can do workBurst units of work at once, and as much per workPeriod. That is
// about 2% of a processor.
const (
	workUnit   = 10 * time.Microsecond
	workBurst  = 20_000
	workPeriod = 10 * time.Second
	// A shorter debt is carried over, because a sleep costs more than a command.
	minThrottleDelay = 100 * time.Millisecond
	// Addresses are cheap, so strangers past freeWorkBurst per workPeriod also share
	// sharedWorkRate units per processor and second. sleepCost is that of a wake-up
	// with a reply of its own.
	freeWorkBurst  = 1000
	sharedWorkRate = 20_000
	sleepCost      = 10
	// recipientsPerWorkUnit covers the work that follows the reply to a request.
	recipientsPerWorkUnit = 3
)

// processorCount is read before the governor starts to vary it.
var processorCount = runtime.GOMAXPROCS(0)

// newProcessorBudget returns a budget in which strangers can hold one slot per two
// processors, and at least one.
func newProcessorBudget() *budget.Budget {
	return budget.New(int64(2 * (max(processorCount/2, 1) + 1)))
}

// AdmitComputation waits for the turn of ctx's owner to use a processor for a step of
// a few milliseconds, such as a scan or the decoding of a large request. The caller
// must not wait for the network or a commit before it calls release. A stranger's next
// Throttle waits for the step's part of the shared rate.
func (g *Gate) AdmitComputation(ctx context.Context) (release func(), err error) {
	slot, err := g.computations.Reserve(ctx, budget.GetOwner(ctx), 1)
	if err != nil || !getOrigin(ctx).isLimited {
		return slot.Release, err
	}
	start := time.Now()
	return func() {
		slot.Release()
		g.borrowSharedWork(budget.GetOwner(ctx), int(time.Since(start)/workUnit))
	}, nil
}

// Throttle charges ctx's owner for small requests, which are too cheap to take turns,
// and sleeps while the owner is over its rate. A trivial command costs 1.
func (g *Gate) Throttle(ctx context.Context, cost int) {
	if !getOrigin(ctx).isLimited {
		return
	}
	owner := budget.GetOwner(ctx)
	if delay := max(g.work.Borrow(owner, cost), g.borrowSharedWork(owner, cost)); delay > minThrottleDelay {
		_ = g.clock.Sleep(ctx, delay) // The caller's next step meets the end of ctx.
	}
}

func (g *Gate) borrowSharedWork(owner budget.Owner, cost int) (delay time.Duration) {
	if owner.Class == budget.Stranger && g.freeWork.Borrow(owner, cost) > 0 {
		if delay = g.sharedWork.Borrow(struct{}{}, cost); delay > minThrottleDelay {
			delay = g.sharedWork.Borrow(struct{}{}, sleepCost)
		}
	}
	return delay
}

// NewDiscarder returns a destination for refused input, which it charges with Throttle.
func (g *Gate) NewDiscarder(ctx context.Context) io.Writer { return discarder{g, ctx} }

type discarder struct {
	gate *Gate
	ctx  context.Context
}

func (d discarder) Write(data []byte) (int, error) {
	const bytesPerUnit = 4 << 10
	d.gate.Throttle(d.ctx, 1+len(data)/bytesPerUnit)
	return len(data), nil
}
