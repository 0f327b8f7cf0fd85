// Package budget shares one amount of a resource, usually a relay's buffer
// memory, among the parties that cause its use.
//
// Start at [Budget.Reserve]. Sharing follows the dynamic thresholds of Choudhury
// and Hahne (IEEE/ACM Transactions on Networking 6(2), 1998): an owner may hold
// at most as much as remains free for its class. However many owners take all
// that they can, as much as each of them holds stays free for the next one.
//
// Each class has a minimum that no other can take: an eighth of the total for
// strangers, an eighth for peers, and a quarter for established accounts.
// Strangers and peers can each use half of the total, and together three
// quarters. Transfers of files, which last long, share three quarters of the
// total by the same rules, so they leave each class an eighth for its requests.
//
// The waiters of a class are served in order of arrival. A small request passes
// them, and an owner that already holds as much as it asks for goes last.
package budget

import (
	"cmp"
	"container/heap"
	"container/list"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"example.org/vostok/internal/relay/counter"
)

const (
	// MaxWait is how long Reserve waits before it returns ErrBusy.
	MaxWait = 30 * time.Second
	// maxWaitersPerOwner bounds the queue of one owner.
	maxWaitersPerOwner = 4096
	// A request that requires at most total/smallDivisor of room waits for no other. One that requires
	// over total/orderedDivisor holds up no other, because transfers may never leave that much.
	smallDivisor, orderedDivisor = 512, 8
)

// minEighths has the part of the total that is kept for each class.
var minEighths = [classCount]int64{Stranger: 1, Peer: 1, Established: 2}

var (
	waitCount        = counter.New("buffer_waits", "Requests and transfers that waited for buffer memory.")
	waitMilliseconds = counter.New("buffer_wait_milliseconds", "The sum of those waits.")
	refusalCount     = counter.New("buffer_refusals", "Requests and transfers that were deferred for a lack of buffer memory.")
)

// ErrBusy is a temporary refusal. Its text is safe to show to the peer.
var ErrBusy = errors.New("the relay is busy; try again later")

// Budget is safe for concurrent use. A nil Budget grants every reservation.
type Budget struct {
	total int64
	// isMemory selects the counters of buffers.
	isMemory bool

	mutex sync.Mutex
	// held includes heldByTransfers.
	held, heldByTransfers [classCount]int64
	// queues has two elements for each class; see Owner.getQueueIndex. The one at nextQueueIndex is served first.
	queues         [2 * classCount]waitQueue
	nextQueueIndex int
	shares         map[Owner]*share
	waitSequence   uint64
	refusedCount   uint64
	expiredCount   uint64
}

// waitQueue has the shares with waiters that compete for the same room.
type waitQueue struct {
	byRoom shareHeap
	// byArrival has those of them that only small requests may pass.
	byArrival list.List
}

// share is the state of an owner that holds or waits for something.
type share struct {
	owner Owner
	held  int64
	// waiters are ordered by amount, and then by arrival.
	waiters []*waiter
	// heapIndex is the position in waitQueue.byRoom, or -1, and arrival the element of waitQueue.byArrival, or nil.
	heapIndex int
	arrival   *list.Element
	// waitSequence orders the shares that require equal room by when each
	// started to wait or was last served.
	waitSequence uint64
}

type waiter struct {
	amount  int64
	granted chan struct{}
}

// New returns a Budget of total units.
func New(total int64) *Budget { return &Budget{total: total, shares: map[Owner]*share{}} }

// NewMemory is New for the buffers of a relay, whose waits and refusals have counters.
func NewMemory(totalBytes int64) *Budget {
	b := New(totalBytes)
	b.isMemory = true
	return b
}

// Reserve charges amount to owner until the reservation is released. If that
// exceeds the owner's share it waits, and returns ErrBusy after MaxWait. An
// amount above a quarter of the total is charged as a quarter.
//
// Reserve once for a whole request: two reservations of one owner can wait for
// each other until MaxWait. Pass each network transfer under the reservation
// through [Reservation.Reader] or [Reservation.Writer].
func (b *Budget) Reserve(ctx context.Context, owner Owner, amount int64) (*Reservation, error) {
	return b.ReserveWithin(ctx, MaxWait, owner, amount)
}

// ReserveWithin is like Reserve, with maxWait instead of MaxWait.
func (b *Budget) ReserveWithin(ctx context.Context, maxWait time.Duration, owner Owner, amount int64) (*Reservation, error) {
	if b == nil {
		return &Reservation{}, nil
	}
	b.mutex.Lock()
	reservation, isGranted := b.tryReserveLocked(owner, amount, true)
	if isGranted {
		b.mutex.Unlock()
		return reservation, nil
	}
	current := reservation.share
	if len(current.waiters) >= maxWaitersPerOwner {
		b.countRefusal()
		b.mutex.Unlock()
		return nil, ErrBusy
	}
	request := &waiter{amount: reservation.amount, granted: make(chan struct{})}
	index := sort.Search(len(current.waiters), func(index int) bool { return current.waiters[index].amount > request.amount })
	current.waiters = slices.Insert(current.waiters, index, request)
	b.updateShare(current)
	b.mutex.Unlock()

	if start := time.Now(); b.isMemory {
		waitCount.Add(1)
		defer func() { waitMilliseconds.Add(int(time.Since(start).Milliseconds())) }()
	}
	timeout := time.NewTimer(maxWait)
	defer timeout.Stop()
	err := ErrBusy
	select {
	case <-request.granted:
		return reservation, nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-timeout.C:
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index = slices.Index(current.waiters, request); index < 0 {
		return reservation, nil
	}
	current.waiters = slices.Delete(current.waiters, index, index+1)
	b.updateShare(current)
	if b.grantWaiters(); ctx.Err() == nil {
		b.countRefusal()
	}
	return nil, err
}

func (b *Budget) countRefusal() {
	if b.refusedCount++; b.isMemory {
		refusalCount.Add(1)
	}
}

// TryReserve is like Reserve, but returns ErrBusy instead of waiting. It passes all waiters.
func (b *Budget) TryReserve(owner Owner, amount int64) (*Reservation, error) {
	if b == nil {
		return &Reservation{}, nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	reservation, isGranted := b.tryReserveLocked(owner, amount, false)
	if !isGranted {
		b.updateShare(reservation.share)
		b.countRefusal()
		return nil, ErrBusy
	}
	return reservation, nil
}

// ReserveAvailable returns as much of maxAmount as owner can take at once, or nil and 0 if that is below minAmount.
func (b *Budget) ReserveAvailable(owner Owner, minAmount, maxAmount int64) (_ *Reservation, amount int64) {
	if b == nil {
		return &Reservation{}, maxAmount
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	room := b.computeRoom(owner)
	if current := b.shares[owner]; current != nil {
		room -= current.held
	}
	if amount = min(maxAmount, room/2); amount < max(minAmount, 1) {
		return nil, 0
	}
	reservation, _ := b.tryReserveLocked(owner, amount, false)
	return reservation, amount
}

func (b *Budget) tryReserveLocked(owner Owner, amount int64, keepsOrder bool) (reservation *Reservation, isGranted bool) {
	current := b.shares[owner]
	if current == nil {
		current = &share{owner: owner, heapIndex: -1}
		b.shares[owner] = current
	}
	amount = max(min(amount, b.total/4), 1)
	required := computeRequiredRoom(current.held, amount)
	if isGranted = required <= b.computeRoom(owner) && (!keepsOrder || b.mayPass(&b.queues[owner.getQueueIndex()], required)); isGranted {
		b.charge(current, amount)
	}
	return &Reservation{budget: b, share: current, amount: amount}, isGranted
}

// mayPass reports whether a request that needs requiredRoom can go before the waiters of queue.
func (b *Budget) mayPass(queue *waitQueue, requiredRoom int64) bool {
	return queue.byArrival.Len() == 0 || requiredRoom <= b.total/smallDivisor
}

// computeRequiredRoom returns the room in which an owner that holds held can
// take amount, and leave as much free as it then holds.
func computeRequiredRoom(held, amount int64) int64 { return held + 2*amount }

// computeRoom returns how much more owner and those with its class and kind of work can use together.
func (b *Budget) computeRoom(owner Owner) int64 {
	room := computeClassRoom(b.total, &b.held, owner.Class)
	if owner.isTransfer {
		room = min(room, computeClassRoom(b.total*3/4, &b.heldByTransfers, owner.Class))
	}
	return room
}

// computeClassRoom returns how much more of total the owners of class can use together.
func computeClassRoom(total int64, held *[classCount]int64, class Class) int64 {
	room := total - held[class]
	for other := range classCount {
		if other != class {
			room -= max(held[other], total*minEighths[other]/8)
		}
	}
	if class == Stranger || class == Peer {
		room = min(room, total/2-held[class])
	}
	return room
}

// charge adds amount, which may be negative, to what current holds.
func (b *Budget) charge(current *share, amount int64) {
	current.held += amount
	if b.held[current.owner.Class] += amount; current.owner.isTransfer {
		b.heldByTransfers[current.owner.Class] += amount
	}
	b.updateShare(current)
}

// updateShare restores the invariants of queues and shares after current has changed.
func (b *Budget) updateShare(current *share) {
	queue, isWaiting := &b.queues[current.owner.getQueueIndex()], len(current.waiters) > 0
	switch {
	case isWaiting && current.heapIndex < 0:
		b.waitSequence++
		current.waitSequence = b.waitSequence
		heap.Push(&queue.byRoom, current)
	case isWaiting:
		heap.Fix(&queue.byRoom, current.heapIndex)
	case current.heapIndex >= 0:
		heap.Remove(&queue.byRoom, current.heapIndex)
	}
	isOrdered := isWaiting && current.held < current.waiters[0].amount && current.getRequiredRoom() <= b.total/orderedDivisor
	if isOrdered && current.arrival == nil {
		current.arrival = queue.byArrival.PushBack(current)
	} else if !isOrdered && current.arrival != nil {
		queue.byArrival.Remove(current.arrival)
		current.arrival = nil
	}
	if current.held == 0 && !isWaiting {
		delete(b.shares, current.owner)
	}
}

// grantWaiters lets the queues take turns, until none has a waiter that fits.
func (b *Budget) grantWaiters() {
	for skippedCount := 0; skippedCount < len(b.queues); {
		current := b.selectShare(&b.queues[b.nextQueueIndex])
		if b.nextQueueIndex = (b.nextQueueIndex + 1) % len(b.queues); current == nil {
			skippedCount++
			continue
		}
		request := current.waiters[0]
		b.waitSequence++
		current.waiters, current.waitSequence, skippedCount = current.waiters[1:], b.waitSequence, 0
		b.charge(current, request.amount)
		close(request.granted)
	}
}

// selectShare returns the share of queue whose first waiter is served next, or nil if that has to wait.
func (b *Budget) selectShare(queue *waitQueue) *share {
	if len(queue.byRoom) == 0 {
		return nil
	}
	next := queue.byRoom[0]
	if !b.mayPass(queue, next.getRequiredRoom()) {
		next = queue.byArrival.Front().Value.(*share)
	}
	if next.getRequiredRoom() > b.computeRoom(next.owner) {
		return nil
	}
	return next
}

// Stats is the state of a Budget.
type Stats struct {
	Total, Held int64
	// WaitingOwners is the number of owners with a call of Reserve that waits.
	WaitingOwners int
	// Refused and Expired count reservations since the start.
	Refused, Expired uint64
}

// GetStats returns the current state.
func (b *Budget) GetStats() Stats {
	if b == nil {
		return Stats{}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	stats := Stats{Total: b.total, Refused: b.refusedCount, Expired: b.expiredCount}
	for class := range classCount {
		stats.Held += b.held[class]
	}
	for index := range b.queues {
		stats.WaitingOwners += len(b.queues[index].byRoom)
	}
	return stats
}

func (s *share) getRequiredRoom() int64 { return computeRequiredRoom(s.held, s.waiters[0].amount) }

// shareHeap implements heap.Interface. Its minimum is the share whose first
// waiter requires the least room.
type shareHeap []*share

func (h shareHeap) Len() int { return len(h) }

func (h shareHeap) Less(first, second int) bool {
	return cmp.Or(cmp.Compare(h[first].getRequiredRoom(), h[second].getRequiredRoom()), cmp.Compare(h[first].waitSequence, h[second].waitSequence)) < 0
}

func (h shareHeap) Swap(first, second int) {
	h[first], h[second] = h[second], h[first]
	h[first].heapIndex, h[second].heapIndex = first, second
}

func (h *shareHeap) Push(element any) {
	added := element.(*share)
	added.heapIndex = len(*h)
	*h = append(*h, added)
}

func (h *shareHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex], removed.heapIndex = nil, -1
	*h = (*h)[:lastIndex]
	return removed
}
