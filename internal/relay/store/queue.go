package store

import (
	"container/heap"
	"context"
	"maps"
	"sync"
	"time"
)

// A sender who waits for each reply has no request in the queue when its commit ends, and
// would get one turn per group of other work. So the store stays idle for an owner who has
// returned within anticipationTime before (Iyer and Druschel, "Anticipatory scheduling",
// 2001), until chat has had chatWeight times as long as that group took.
const (
	anticipationTime = 3 * time.Millisecond
	chatWeight       = 3
	// maxHoldTime bounds that after a stalled commit.
	maxHoldTime = 250 * time.Millisecond
)

// request is one call of Update.
type request struct {
	ctx      context.Context
	maxDelay time.Duration
	isUrgent bool
	// isBulk is set for a request that fills a group by itself.
	isBulk bool
	// isPrompt is set for an urgent request that has followed another within anticipationTime.
	isPrompt  bool
	function  func(*Tx) error
	callbacks []func()
	err       error
	done      chan struct{}

	flow *flow
	next *request // in flow
}

// flow has the requests of one owner and class, which run in arrival order.
type flow struct {
	first, last *request
	// start is the virtual time at which the next request may run.
	start time.Duration
	// sequence orders flows with an equal start.
	sequence uint64
	// isActive is set while the flow has a waiting or running request.
	isActive bool
	// finishedAt is the end of the last commit of an urgent flow.
	finishedAt time.Time
}

// fairQueue shares commit time equally between owners, by start-time fair queuing
// (Goyal, Vin and Cheng, 1996). Each request without an owner is a flow of its own.
type fairQueue struct {
	flows       map[Owner]*flow
	waiting     flowHeap
	count       int
	virtualTime time.Duration
	sequence    uint64
	// sweepCount is the size of flows at which idle ones are dropped.
	sweepCount int
}

func (q *fairQueue) push(owner Owner, pending *request) {
	current := q.findFlow(owner)
	if pending.flow = current; current.first == nil {
		current.first = pending
	} else {
		current.last.next = pending
	}
	if current.last, q.count = pending, q.count+1; !current.isActive {
		current.start, current.isActive = max(current.start, q.virtualTime), true
		q.scheduleFlow(current)
	}
}

func (q *fairQueue) findFlow(owner Owner) *flow {
	if current := q.flows[owner]; current != nil {
		return current
	}
	created := &flow{}
	if owner == "" {
		return created
	}
	if len(q.flows) >= q.sweepCount {
		// An idle owner keeps its debt only while others wait, and only a large one.
		maps.DeleteFunc(q.flows, func(_ Owner, other *flow) bool {
			return !other.isActive && (q.count == 0 || other.start <= q.virtualTime+maxGroupTime)
		})
		q.sweepCount = 2*len(q.flows) + maxGroupRequests
	}
	q.flows[owner] = created
	return created
}

func (q *fairQueue) scheduleFlow(current *flow) {
	q.sequence++
	current.sequence = q.sequence
	heap.Push(&q.waiting, current)
}

func (q *fairQueue) pop() *request {
	current := heap.Pop(&q.waiting).(*flow)
	pending := current.first
	if current.first, q.count, q.virtualTime = pending.next, q.count-1, max(q.virtualTime, current.start); current.first == nil {
		current.last = nil // An idle flow keeps no request in memory.
	}
	return pending
}

func (q *fairQueue) charge(current *flow, cost time.Duration) {
	// Time also advances while only new flows are served, which would otherwise
	// starve those that have had a turn.
	q.virtualTime += cost / time.Duration(len(q.waiting)+1)
	if current.start, current.isActive = current.start+cost, current.first != nil; current.isActive {
		q.scheduleFlow(current)
	}
}

// requestQueue has a fairQueue for chat and one for all other work, so that the share of
// either does not depend on the number of the other's owners. Any goroutine may push, and
// one at a time pops.
type requestQueue struct {
	wake signal

	mutex            sync.Mutex
	urgent, ordinary fairQueue
	// dueAt is when a group must start. It is valid while an ordinary request waits.
	dueAt time.Time
	// nextCommitAt is the earliest dueAt of a client's or peer's request.
	nextCommitAt time.Time
	// No ordinary request starts before the earlier of holdLimit and anticipatedUntil.
	holdLimit, anticipatedUntil time.Time
	isClosed                    bool
}

func newRequestQueue() *requestQueue {
	return &requestQueue{wake: newSignal(), urgent: fairQueue{flows: map[Owner]*flow{}}, ordinary: fairQueue{flows: map[Owner]*flow{}}}
}

func (q *requestQueue) push(pending *request) {
	owner, now := GetOwner(pending.ctx), time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if pending.isUrgent {
		q.urgent.push(owner, pending)
		if pending.isPrompt = !owner.isInternal() && now.Sub(pending.flow.finishedAt) < anticipationTime; pending.isPrompt {
			q.anticipatedUntil = now.Add(maxHoldTime)
		}
		q.wake.notify()
		return
	}
	dueAt := now.Add(pending.maxDelay)
	if !pending.isBulk && !owner.isInternal() && dueAt.Before(q.nextCommitAt) {
		dueAt = q.nextCommitAt
	}
	if q.ordinary.push(owner, pending); q.ordinary.count >= maxGroupRequests {
		dueAt = now
	}
	if q.ordinary.count == 1 || dueAt.Before(q.dueAt) {
		q.dueAt = dueAt
		q.wake.notify()
	}
}

// getHoldEnd returns the time from which ordinary requests may start.
func (q *requestQueue) getHoldEnd() time.Time {
	if q.anticipatedUntil.Before(q.holdLimit) {
		return q.anticipatedUntil
	}
	return q.holdLimit
}

// pop returns the next request of an allowed class, or nil. The caller must pass it to charge.
func (q *requestQueue) pop(now time.Time, allowsUrgent, allowsOrdinary bool) *request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case allowsUrgent && q.urgent.count > 0:
		return q.urgent.pop()
	case allowsOrdinary && q.ordinary.count > 0 && !now.Before(q.getHoldEnd()):
		return q.ordinary.pop()
	}
	return nil
}

// charge adds the commit time of a popped request to its flow.
func (q *requestQueue) charge(served *request, cost time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if served.isUrgent {
		q.urgent.charge(served.flow, cost)
	} else {
		q.ordinary.charge(served.flow, cost)
	}
}

// finishGroup is called after a commit and before its members return. ordinaryTime is what
// the ordinary members took, with the commit.
func (q *requestQueue) finishGroup(members []*request, ordinaryTime time.Duration) {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, member := range members {
		if !member.isUrgent {
			q.holdLimit = now.Add(min(chatWeight*ordinaryTime, maxHoldTime))
		} else if member.flow.finishedAt = now; member.isPrompt {
			q.anticipatedUntil = now.Add(anticipationTime)
		}
	}
}

// startCommit makes later ordinary requests of clients and peers wait until nextCommitAt. If the
// group hasOrdinary members, chat that is anticipated gets its turn before any further one.
func (q *requestQueue) startCommit(nextCommitAt time.Time, hasOrdinary bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.nextCommitAt = nextCommitAt; hasOrdinary {
		q.holdLimit = time.Now().Add(maxHoldTime) // finishGroup sets the final value.
	}
}

// waitUntilDue returns false once the queue or stop is closed. stop may be nil.
func (q *requestQueue) waitUntilDue(stop <-chan struct{}) bool {
	for {
		q.mutex.Lock()
		urgentCount, ordinaryCount, isClosed := q.urgent.count, q.ordinary.count, q.isClosed
		delay := max(time.Until(q.dueAt), time.Until(q.getHoldEnd()))
		q.mutex.Unlock()
		var due <-chan time.Time
		switch {
		case urgentCount > 0 || ordinaryCount > 0 && delay <= 0:
			return true
		case ordinaryCount > 0:
			due = time.After(delay)
		case isClosed:
			return false
		}
		select {
		case <-q.wake:
		case <-due:
		case <-stop:
			return false
		}
	}
}

func (q *requestQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.wake.notify()
}

// flowHeap implements heap.Interface.
type flowHeap []*flow

func (h flowHeap) Len() int        { return len(h) }
func (h flowHeap) Swap(i, j int)   { h[i], h[j] = h[j], h[i] }
func (h *flowHeap) Push(value any) { *h = append(*h, value.(*flow)) }

func (h flowHeap) Less(i, j int) bool {
	return h[i].start < h[j].start || h[i].start == h[j].start && h[i].sequence < h[j].sequence
}

func (h *flowHeap) Pop() any {
	index := len(*h) - 1
	last := (*h)[index]
	(*h)[index], *h = nil, (*h)[:index]
	return last
}
