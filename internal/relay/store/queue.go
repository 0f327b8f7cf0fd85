package store

import (
	"container/heap"
	"context"
	"maps"
	"sync"
	"time"
)

// urgentAdvance is the commit time by which an owner's urgent transactions may get
// ahead of the others' shares.
const urgentAdvance = 10 * time.Millisecond

// request is one call of Update.
type request struct {
	ctx      context.Context
	maxDelay time.Duration
	isUrgent bool
	// isBulk is set for a request that fills a group by itself.
	isBulk    bool
	function  func(*Tx) error
	callbacks []func()
	err       error
	done      chan struct{}

	flow *flow
	next *request // in flow
}

// flowKey groups the requests that run in arrival order and share one allowance.
type flowKey struct {
	owner    Owner
	isUrgent bool
}

type flow struct {
	first, last *request
	// start is the virtual time at which the next request may run.
	start time.Duration
	// sequence orders flows with an equal start.
	sequence uint64
	// isActive is set while the flow has a waiting or running request.
	isActive bool
}

// requestQueue shares commit time equally between owners, by start-time fair queuing
// (Goyal, Vin and Cheng, 1996). Each request without an owner is a flow of its own.
// Any goroutine may push, and one pops.
type requestQueue struct {
	wake signal

	mutex       sync.Mutex
	flows       map[flowKey]*flow
	waiting     flowHeap
	count       int
	virtualTime time.Duration
	sequence    uint64
	// sweepCount is the size of flows at which idle ones are dropped.
	sweepCount int
	// dueAt is when a group must start. It is valid while count is positive.
	dueAt time.Time
	// nextCommitAt is the earliest dueAt of an ordinary request.
	nextCommitAt time.Time
	isClosed     bool
}

func newRequestQueue() *requestQueue {
	return &requestQueue{wake: newSignal(), flows: map[flowKey]*flow{}}
}

func (q *requestQueue) push(pending *request) {
	key := flowKey{GetOwner(pending.ctx), pending.isUrgent}
	var dueAt time.Time
	if pending.maxDelay > 0 {
		dueAt = time.Now().Add(pending.maxDelay)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !pending.isUrgent && !pending.isBulk && !key.owner.isInternal() && dueAt.Before(q.nextCommitAt) {
		dueAt = q.nextCommitAt
	}
	current := q.findFlow(key)
	if pending.flow = current; current.first == nil {
		current.first = pending
	} else {
		current.last.next = pending
	}
	if current.last = pending; !current.isActive {
		start := q.virtualTime
		if pending.isUrgent {
			start -= urgentAdvance
		}
		current.start, current.isActive = max(current.start, start), true
		q.scheduleFlow(current)
	}
	if q.count++; q.count == 1 || dueAt.Before(q.dueAt) {
		q.dueAt = dueAt
		q.wake.notify()
	}
}

func (q *requestQueue) findFlow(key flowKey) *flow {
	if current := q.flows[key]; current != nil {
		return current
	}
	created := &flow{start: q.virtualTime - urgentAdvance}
	if key.owner == "" {
		return created
	}
	if len(q.flows) >= q.sweepCount {
		// An idle owner keeps its debt only while others wait, and only a large one.
		maps.DeleteFunc(q.flows, func(_ flowKey, other *flow) bool {
			return !other.isActive && (q.count == 0 || other.start <= q.virtualTime+urgentAdvance)
		})
		q.sweepCount = 2*len(q.flows) + maxGroupRequests
	}
	q.flows[key] = created
	return created
}

func (q *requestQueue) scheduleFlow(current *flow) {
	q.sequence++
	current.sequence = q.sequence
	heap.Push(&q.waiting, current)
}

// pop returns the next request, or nil. If ordinary is false, it returns only an
// urgent one. The caller must pass the result to charge.
func (q *requestQueue) pop(ordinary bool) *request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 || !ordinary && !q.waiting[0].first.isUrgent {
		return nil
	}
	current := heap.Pop(&q.waiting).(*flow)
	pending := current.first
	current.first, q.count, q.virtualTime = pending.next, q.count-1, max(q.virtualTime, current.start)
	return pending
}

// charge adds the commit time of a popped request to its flow.
func (q *requestQueue) charge(served *request, cost time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// Time also advances while only new flows are served, which would otherwise
	// starve those that have had a turn.
	q.virtualTime += cost / time.Duration(len(q.waiting)+1)
	current := served.flow
	if current.start, current.isActive = current.start+cost, current.first != nil; current.isActive {
		q.scheduleFlow(current)
	}
}

// delayUntil makes later ordinary requests of clients and peers wait until start.
func (q *requestQueue) delayUntil(start time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.nextCommitAt = start
}

// isDue reports whether a request wants no further delay.
func (q *requestQueue) isDue() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.count > 0 && !q.dueAt.After(time.Now())
}

// waitUntilDue returns false once the queue is closed.
func (q *requestQueue) waitUntilDue() bool {
	for {
		q.mutex.Lock()
		count, dueAt, isClosed := q.count, q.dueAt, q.isClosed
		q.mutex.Unlock()
		switch {
		case count == 0 && isClosed:
			return false
		case count == 0:
			<-q.wake
		case !dueAt.After(time.Now()) || count >= maxGroupRequests:
			return true
		default:
			select {
			case <-q.wake:
			case <-time.After(time.Until(dueAt)):
				return true
			}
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
