package holder

import (
	"container/heap"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"
	"unique"

	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/timing"
)

// A holder claims only what a domain's stream can send within a lease. The other uploads wait in the domain's
// waitList, at no cost, and the stream pulls them in the order of their due times as it gets room.

var (
	pulledCount = counter.New("release_waits", "Times that a due upload waited for a domain to have room or to answer.")
	maxDueAge   = counter.New(counter.MaximumPrefix+"due_update_seconds", "The longest that an update was due before a reachable domain had room for it.")
)

// waitList is the state of one domain. It exists while it has waiters or references, and requires scheduler.mutex.
type waitList struct {
	domain  string
	waiters waiterHeap
	// reservedBytes is the room that batches and pulled entries have taken. A batch that has a reference may add to it without the mutex.
	reservedBytes  atomic.Int64
	referenceCount int
	// isDown is the state at the last pull.
	isDown bool
	// lastAdded merges the destinations of one entry.
	lastAdded *waiter
}

// waiter is an entry in the waitList of one domain. After a pull, it is the room that the entry has there.
type waiter struct {
	entry     *entry
	list      *waitList
	byteCount int64
	// heapIndex is -1 after a pull.
	heapIndex int
}

// ensureWaitList requires s.mutex, as do the other methods up to pullDomain.
func (s *scheduler) ensureWaitList(domain string) *waitList {
	list := s.waitLists[domain]
	if list == nil {
		// The name is a part of a group's index, which it must not keep alive.
		list = &waitList{domain: unique.Make(domain).Value()}
		s.waitLists[list.domain] = list
	}
	return list
}

func (s *scheduler) deleteIfUnused(list *waitList) {
	if len(list.waiters) == 0 && list.referenceCount == 0 {
		delete(s.waitLists, list.domain)
	}
}

// addWaiters has blocked wait for each of domains.
func (s *scheduler) addWaiters(blocked *entry, domains []domainCount) {
	for _, each := range domains {
		list, byteCount := s.ensureWaitList(each.domain.Value()), queue.EstimateUpdateBytes(int(each.recipientCount))
		if last := list.lastAdded; last != nil && last.entry == blocked {
			last.byteCount += byteCount
			continue
		}
		if s.changedLists[list] = true; len(list.waiters) == 0 {
			s.signalChange()
		}
		list.lastAdded = &waiter{entry: blocked, list: list, byteCount: byteCount}
		heap.Push(&list.waiters, list.lastAdded)
		blocked.waiters = append(blocked.waiters, list.lastAdded)
	}
	for _, added := range blocked.waiters {
		added.list.lastAdded = nil
	}
}

// removeWaiters leaves taken only the waiters that were pulled.
func (s *scheduler) removeWaiters(taken *entry) {
	taken.waiters = slices.DeleteFunc(taken.waiters, func(each *waiter) bool {
		if each.heapIndex < 0 {
			return false
		}
		heap.Remove(&each.list.waiters, each.heapIndex)
		s.deleteIfUnused(each.list)
		return true
	})
}

// returnRoom ends a reference to list, and its reservation of byteCount.
func (s *scheduler) returnRoom(list *waitList, byteCount int64) {
	list.reservedBytes.Add(-byteCount)
	if list.referenceCount--; len(list.waiters) > 0 {
		s.changedLists[list] = true
	}
	s.deleteIfUnused(list)
}

// pullWaiters wakes the oldest waiters of list for which its stream has room.
func (s *scheduler) pullWaiters(list *waitList, outgoing Queue, now time.Time) {
	if list == nil || len(list.waiters) == 0 {
		return
	}
	state := outgoing.RequestRoom(list.domain, list.reservedBytes.Load())
	if list.isDown = !state.DownSince.IsZero(); !list.isDown {
		maxDueAge.RaiseTo(int(now.Sub(list.waiters[0].entry.takenDueAt) / time.Second))
	}
	for room := state.UpdateRoom; room > 0 && len(list.waiters) > 0; {
		pulled := heap.Pop(&list.waiters).(*waiter)
		list.reservedBytes.Add(pulled.byteCount)
		list.referenceCount, room = list.referenceCount+1, room-pulled.byteCount
		runAt := pulled.entry.takenDueAt
		if now.Sub(state.RecoveredAt).Abs() < timing.RoundAlignment { // Domains that return together share a lease.
			runAt = roundUp(now, timing.RoundAlignment)
		}
		s.advanceEntry(pulled.entry, runAt)
		pulledCount.Add(1)
	}
}

// pullDomain is pullWaiters for the list of domain, if it has one.
func (s *scheduler) pullDomain(domain string, outgoing Queue, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pullWaiters(s.waitLists[domain], outgoing, now)
}

func (s *scheduler) listBlockingDomains() (domains []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, domain := range slices.Sorted(maps.Keys(s.waitLists)) {
		if len(s.waitLists[domain].waiters) > 0 {
			domains = append(domains, domain)
		}
	}
	return domains
}

func (s *scheduler) hasBlocked() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, list := range s.waitLists {
		if len(list.waiters) > 0 {
			return true
		}
	}
	return false
}

// GetOldestDueAge returns for how long the oldest upload has been due that waits for a batch, or for room at a reachable domain.
func (s *Service) GetOldestDueAge() (age time.Duration) {
	now := s.clock.Now()
	s.scheduler.mutex.Lock()
	defer s.scheduler.mutex.Unlock()
	if len(s.scheduler.byTime) > 0 {
		age = max(now.Sub(s.scheduler.byTime[0].runAt), 0)
	}
	for _, list := range s.scheduler.waitLists {
		if len(list.waiters) > 0 && !list.isDown {
			age = max(age, now.Sub(list.waiters[0].entry.takenDueAt))
		}
	}
	return age
}

// roomReservation is the room that one batch has taken, by domain. It admits the batch's uploads, oldest first.
type roomReservation struct {
	service      *Service
	destinations *destinationCache
	domains      map[string]*domainRoom
	// pulled has the waiters of the batch's entries.
	pulled []*waiter
}

type domainRoom struct {
	list *waitList
	// queueRoom is the room of the stream when the batch first needed it, or 0 if it takes nothing.
	queueRoom, takenBytes int64
	// oldestDueAt is that of the list's first waiter then, or zero. No lease is taken for a domain that is down, so any may include it.
	oldestDueAt time.Time
	// pulled is the last entry that has brought its own room, and admitted the last that has taken some.
	pulled, admitted *entry
}

func (r *roomReservation) getDomain(domain string) *domainRoom {
	room := r.domains[domain]
	if room != nil {
		return room
	}
	room = &domainRoom{}
	state := r.destinations.getState(domain)
	if domain == r.service.options.Domain {
		room.queueRoom = math.MaxInt64
	} else if state.isOpen || state.mayReturn {
		room.queueRoom = state.room
	}
	s := r.service.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	room.list, r.domains[domain] = s.ensureWaitList(domain), room
	if room.list.referenceCount++; len(room.list.waiters) > 0 && !state.mayReturn {
		room.oldestDueAt = room.list.waiters[0].entry.takenDueAt
	}
	return room
}

// takePulledRoom moves to the batch the room that taken has been pulled for.
func (r *roomReservation) takePulledRoom(taken *entry) {
	for _, pulled := range taken.waiters {
		r.getDomain(pulled.list.domain).pulled = taken
	}
	r.pulled, taken.waiters = append(r.pulled, taken.waiters...), nil
}

// admitTask sets t.fullDomains to the domains that have no room for t, or an older upload that waits for it.
func (r *roomReservation) admitTask(t *task, now time.Time) {
	for target := range t.upload.iterateDestinations {
		if !target.isReady(func(string) bool { return true }, now) {
			continue
		}
		room := r.getDomain(target.domain)
		if room.pulled == t.entry || t.fullDomains[target.domain] {
			continue
		}
		isNext := room.oldestDueAt.IsZero() || !room.oldestDueAt.Before(t.entry.takenDueAt)
		if room.admitted == t.entry || isNext && room.list.reservedBytes.Load() < room.queueRoom {
			byteCount := queue.EstimateUpdateBytes(len(target.recipients))
			room.list.reservedBytes.Add(byteCount)
			room.takenBytes, room.admitted = room.takenBytes+byteCount, t.entry
			continue
		}
		if t.fullDomains == nil {
			t.fullDomains = map[string]bool{}
		}
		t.fullDomains[target.domain] = true
	}
}

// release follows the batch, whose updates the queue now counts. It pulls the lists that have changed.
func (r *roomReservation) release() {
	s, now := r.service.scheduler, r.service.clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, pulled := range r.pulled {
		s.returnRoom(pulled.list, pulled.byteCount)
	}
	for _, room := range r.domains {
		s.returnRoom(room.list, room.takenBytes)
	}
	for list := range s.changedLists {
		s.pullWaiters(list, r.service.options.Queue, now)
	}
	clear(s.changedLists)
}

// waiterHeap implements heap.Interface, by due time.
type waiterHeap []*waiter

func (h waiterHeap) Len() int           { return len(h) }
func (h waiterHeap) Less(i, j int) bool { return h[i].entry.takenDueAt.Before(h[j].entry.takenDueAt) }

func (h waiterHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *waiterHeap) Push(value any) {
	added := value.(*waiter)
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *waiterHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h, removed.heapIndex = nil, (*h)[:last], -1
	return removed
}
