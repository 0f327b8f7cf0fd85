// Package budget shares one amount of a resource, usually a relay's buffer
// memory, among the parties that cause its use.
//
// Start at [Budget.Reserve]. Sharing follows the dynamic thresholds of Choudhury
// and Hahne (IEEE/ACM Transactions on Networking 6(2), 1998): an owner may hold
// at most as much as remains free for its class. However many owners take all
// that they can, as much as each of them holds stays free for the next one.
// Strangers and peers can each use half of the total, and together three
// quarters. The rest is reserved for established accounts and the relay itself.
package budget

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// MaxWait is how long Reserve waits before it returns ErrBusy.
	MaxWait = 30 * time.Second
	// maxWaitersPerOwner bounds the queue of one owner.
	maxWaitersPerOwner = 4096
)

// ErrBusy is a temporary refusal. Its text is safe to show to the peer.
var ErrBusy = errors.New("the relay is busy; try again later")

// Budget is safe for concurrent use. A nil Budget grants every reservation.
type Budget struct {
	total int64

	mutex        sync.Mutex
	held         [classCount]int64
	waiting      [classCount]shareHeap
	shares       map[Owner]*share
	waitSequence uint64
	refusedCount uint64
	expiredCount uint64
}

// share is the state of an owner that holds or waits for something.
type share struct {
	owner Owner
	held  int64
	// waiters are ordered by amount, and then by arrival.
	waiters []*waiter
	// heapIndex is the position in Budget.waiting, or -1.
	heapIndex int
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
	reservation, isGranted := b.tryReserveLocked(owner, amount)
	if isGranted {
		b.mutex.Unlock()
		return reservation, nil
	}
	current := reservation.share
	if len(current.waiters) >= maxWaitersPerOwner {
		b.refusedCount++
		b.mutex.Unlock()
		return nil, ErrBusy
	}
	request := &waiter{amount: reservation.amount, granted: make(chan struct{})}
	index := sort.Search(len(current.waiters), func(index int) bool { return current.waiters[index].amount > request.amount })
	current.waiters = slices.Insert(current.waiters, index, request)
	b.updateShare(current)
	b.mutex.Unlock()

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
	if ctx.Err() == nil {
		b.refusedCount++
	}
	return nil, err
}

// TryReserve is like Reserve, but returns ErrBusy instead of waiting.
func (b *Budget) TryReserve(owner Owner, amount int64) (*Reservation, error) {
	if b == nil {
		return &Reservation{}, nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	reservation, isGranted := b.tryReserveLocked(owner, amount)
	if !isGranted {
		b.updateShare(reservation.share)
		b.refusedCount++
		return nil, ErrBusy
	}
	return reservation, nil
}

func (b *Budget) tryReserveLocked(owner Owner, amount int64) (reservation *Reservation, isGranted bool) {
	current := b.shares[owner]
	if current == nil {
		current = &share{owner: owner, heapIndex: -1}
		b.shares[owner] = current
	}
	amount = max(min(amount, b.total/4), 1)
	if isGranted = computeRequiredRoom(current.held, amount) <= b.computeRoom(owner.Class); isGranted {
		b.charge(current, amount)
	}
	return &Reservation{budget: b, share: current, amount: amount}, isGranted
}

// computeRequiredRoom returns the room in which an owner that holds held can
// take amount, and leave as much free as it then holds.
func computeRequiredRoom(held, amount int64) int64 { return held + 2*amount }

// computeRoom returns how much more the owners of class can use together.
func (b *Budget) computeRoom(class Class) int64 {
	untrusted := b.held[Stranger] + b.held[Peer]
	room := b.total - untrusted - b.held[Established] - b.held[Internal]
	if class == Stranger || class == Peer {
		room = min(room, b.total/2-b.held[class], b.total*3/4-untrusted)
	}
	return room
}

// charge adds amount, which may be negative, to what current holds.
func (b *Budget) charge(current *share, amount int64) {
	current.held += amount
	b.held[current.owner.Class] += amount
	b.updateShare(current)
}

// updateShare restores the invariants of waiting and shares after current has changed.
func (b *Budget) updateShare(current *share) {
	switch waiting, isWaiting := &b.waiting[current.owner.Class], len(current.waiters) > 0; {
	case isWaiting && current.heapIndex < 0:
		b.waitSequence++
		current.waitSequence = b.waitSequence
		heap.Push(waiting, current)
	case isWaiting:
		heap.Fix(waiting, current.heapIndex)
	case current.heapIndex >= 0:
		heap.Remove(waiting, current.heapIndex)
	}
	if current.held == 0 && len(current.waiters) == 0 {
		delete(b.shares, current.owner)
	}
}

// grantWaiters serves the most trusted class first, and in each class the owner
// that would hold least.
func (b *Budget) grantWaiters() {
	for class := classCount - 1; class >= 0; class-- {
		for waiting := &b.waiting[class]; len(*waiting) > 0 && (*waiting)[0].getRequiredRoom() <= b.computeRoom(class); {
			current := (*waiting)[0]
			request := current.waiters[0]
			b.waitSequence++
			current.waiters, current.waitSequence = current.waiters[1:], b.waitSequence
			b.charge(current, request.amount)
			close(request.granted)
		}
	}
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
		stats.WaitingOwners += len(b.waiting[class])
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
