package admission

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/counter"
)

const (
	// maxLookupTime is when a query gets its reply, finished or not. Its sender waits 5 s, so no lookup runs for one who has given up.
	maxLookupTime = 3 * time.Second
	// lookupStep is how long an owner runs lookups before the next has its turn.
	lookupStep = 5 * time.Millisecond
	// contentionPeriod is how long after a wait in the processorQueue users count as short of processor time.
	contentionPeriod = time.Second
)

var deferredLookupCount = counter.New("deferred_lookups", "Mailboxes that a query did not reach in time, for a lack of processor time.")

// lookupShare is the processor time for the delivery queries of other relays, or for those of this one.
type lookupShare struct {
	slots *budget.Budget
	// owedNanoseconds is the time that lookups have taken from waiting users, and not yet returned.
	owedNanoseconds atomic.Int64
}

// RunLookups calls lookUp with the indexes below count, in the turns of ctx's owner, until that fails or maxLookupTime
// has passed. It returns the number of calls. Other relays together get half of the processors, and so do
// this relay's own queries. While users wait for a processor, each gets half as much.
func (g *Gate) RunLookups(ctx context.Context, count int, lookUp func(index int) error) (doneCount int, err error) {
	owner, share := budget.GetOwner(ctx), &g.ownLookups
	if owner.Class == budget.Peer {
		share = &g.peerLookups
	}
	for deadline := time.Now().Add(maxLookupTime); doneCount < count && err == nil && time.Now().Before(deadline); {
		// All owners are in one class, so that the limit of a class bounds their sum.
		slot, waitErr := share.slots.ReserveWithin(ctx, time.Until(deadline), budget.IdentifyPeer(owner.String()), 1)
		if errors.Is(waitErr, budget.ErrBusy) {
			break
		} else if waitErr != nil {
			return doneCount, waitErr
		}
		start := time.Now()
		for isFirst := true; isFirst || doneCount < count && err == nil && time.Since(start) < lookupStep; isFirst = false {
			err = lookUp(doneCount)
			doneCount++
		}
		if g.processors.isContended() && time.Duration(share.owedNanoseconds.Add(int64(time.Since(start)))) >= lookupStep {
			time.AfterFunc(min(time.Duration(share.owedNanoseconds.Swap(0)), contentionPeriod), slot.Release)
		} else {
			slot.Release()
		}
	}
	deferredLookupCount.Add(count - doneCount)
	return doneCount, err
}

// isContended reports whether a user has waited within contentionPeriod.
func (q *processorQueue) isContended() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Since(q.waitedAt) < contentionPeriod
}
