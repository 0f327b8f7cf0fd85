package holder

import (
	"container/heap"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

const (
	// A relay with manyUploads fills its batches without alignment. From severalUploads on, it
	// aligns releases to timing.ReleaseAlignment.
	severalUploads, manyUploads = 8, 3000
	// minAlignedHold is below what the last change of a burst has left of the hold.
	minAlignedHold = 3 * timing.RoundInterval
)

// entry is an upload with work left. It waits for a time, for domains, or for both.
type entry struct {
	// rowID belongs to the batch that has taken the entry. Its serial follows latestSerial, which
	// changes if the upload is deleted and stored again.
	rowID
	latestSerial uint64
	// chargedTo shares commit time with others. It can name an IP address, so it is not stored.
	chargedTo store.Owner
	// memory belongs to the batch that has taken the entry, and is nil before the first.
	memory *memory

	// dueAt is the end of the hold, and releaseAt the aligned time of the round that follows it.
	dueAt, releaseAt time.Time
	// runAt is zero if the entry waits for no time. While a batch has the entry, it
	// is the time that a concurrent request has asked for.
	runAt     time.Time
	heapIndex int
	isTaken   bool
	// takenDueAt is dueAt as of the last batch. It orders the entry in batches and wait lists.
	takenDueAt time.Time
	// waiters has an element for each domain that the entry waits for, or has been pulled by.
	waiters []*waiter
	// unqueued is counted in scheduler.unqueuedCounts.
	unqueued []domainCount
	// isIdle and pendingDomains are those of the last wait. hasChanged means that the upload was stored again since that round began.
	isIdle, hasChanged bool
	pendingDomains     []pendingDomain
	// deferred has the addresses that are polled. shouldRetry is set if one of them may receive now.
	deferred    []polledRecipient
	shouldRetry atomic.Bool
	// publishedSequence is the release record that Publish has got confirmed, so that no round writes it again.
	publishedSequence atomic.Uint64
}

// scheduler orders the entries without a timer or a goroutine for any of them. An
// entry that waits for a dead relay costs nothing until that relay answers.
type scheduler struct {
	// changed has an element after the earliest time has moved forward.
	changed chan struct{}
	// phase separates the releases of different relays, so that their receivers see no peak.
	phase time.Duration

	mutex   sync.Mutex
	entries map[identifier]*entry
	byTime  entryHeap
	// changedLists has those of waitLists that the end of the next batch pulls.
	waitLists    map[string]*waitList
	changedLists map[*waitList]bool
	// sending has, for each owner, an entry that may wait for the queue.
	sending map[address.Address]*entry
	// unqueuedCounts has, by domain, the sum of the entries' unqueued recipients.
	unqueuedCounts map[unique.Handle[string]]uint64
}

func newScheduler(domain string) *scheduler {
	return &scheduler{changed: make(chan struct{}, 1), entries: map[identifier]*entry{}, sending: map[address.Address]*entry{},
		waitLists: map[string]*waitList{}, changedLists: map[*waitList]bool{},
		unqueuedCounts: map[unique.Handle[string]]uint64{},
		phase:          time.Duration(crc32.ChecksumIEEE([]byte(domain))%uint32(timing.ReleaseAlignment/timing.RoundAlignment)) * timing.RoundAlignment}
}

// add makes the upload run at its release, and at runAt unless that is zero.
func (s *scheduler) add(id rowID, chargedTo store.Owner, dueAt, runAt, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entries[id.identifier] == nil {
		s.entries[id.identifier] = &entry{rowID: id, chargedTo: chargedTo, heapIndex: -1}
		if len(s.entries) == severalUploads {
			s.realignReleases(now)
		}
	}
	added := s.entries[id.identifier]
	added.hasChanged, added.latestSerial = true, id.serial
	if !added.dueAt.Equal(dueAt) {
		added.dueAt, added.releaseAt = dueAt, s.alignRelease(dueAt, now)
	}
	s.advanceEntry(added, clock.Earliest(runAt, added.releaseAt))
}

// notePublication does nothing for an upload without an entry.
func (s *scheduler) notePublication(id identifier, sequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.entries[id]; found != nil {
		found.publishedSequence.Store(max(sequence, found.publishedSequence.Load()))
	}
}

// wake is add for an upload that may have no entry, and then needs none.
func (s *scheduler) wake(id identifier, runAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.entries[id]; found != nil {
		s.advanceEntry(found, runAt)
	}
}

// wakeSending makes the entry of owner that waits for the queue, if any, run soon.
func (s *scheduler) wakeSending(owner address.Address, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.sending[owner]; found != nil {
		s.advanceEntry(found, roundUp(now, timing.RoundAlignment))
	}
}

// alignRelease delays the end of a long hold to the next multiple of an interval plus the
// phase, so that uploads share their batches to each relay. It requires s.mutex.
func (s *scheduler) alignRelease(dueAt, now time.Time) time.Time {
	interval := timing.RoundInterval
	switch {
	case dueAt.Sub(now) < minAlignedHold || len(s.entries) >= manyUploads:
		return dueAt
	case len(s.entries) >= severalUploads:
		interval = timing.ReleaseAlignment
	}
	return roundUp(dueAt.Add(-s.phase), interval).Add(s.phase)
}

// realignReleases gives the earlier uploads the interval of the later ones, where they would cost a round of batches
// of their own. It requires s.mutex.
func (s *scheduler) realignReleases(now time.Time) {
	for _, held := range s.byTime {
		if held.dueAt.Sub(now) >= minAlignedHold && held.runAt.Equal(held.releaseAt) {
			held.releaseAt = s.alignRelease(held.dueAt, now)
			held.runAt = held.releaseAt
		}
	}
	heap.Init(&s.byTime)
}

func (s *scheduler) advanceEntry(target *entry, runAt time.Time) {
	if target.runAt = clock.Earliest(target.runAt, runAt); target.isTaken || target.runAt.IsZero() {
		return
	}
	if target.heapIndex < 0 {
		heap.Push(&s.byTime, target)
	} else {
		heap.Fix(&s.byTime, target.heapIndex)
	}
	if target.heapIndex == 0 {
		s.signalChange()
	}
}

func (s *scheduler) signalChange() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// takeDue returns at most limit entries that are due, and the time of the next, or zero.
func (s *scheduler) takeDue(now time.Time, limit int) (due []*entry, next time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.byTime) > 0 {
		if next = s.byTime[0].runAt; next.After(now) || len(due) == limit {
			return due, next
		}
		taken := heap.Pop(&s.byTime).(*entry)
		s.removeWaiters(taken)
		taken.isTaken, taken.runAt, taken.takenDueAt, taken.serial = true, time.Time{}, taken.dueAt, taken.latestSerial
		if taken.memory == nil {
			taken.memory = &memory{}
		}
		taken.isIdle, taken.hasChanged = taken.isIdle && !taken.hasChanged, false
		due, s.sending[taken.owner] = append(due, taken), taken
	}
	return due, time.Time{}
}

// wait says what an upload waits for after a round. The zero value means that it is finished.
type wait struct {
	until   time.Time
	domains []domainCount
	// isSending adds the wait for the queue.
	isSending bool
	// unqueued has the due recipients whose domain is down, is behind or has deferred them.
	unqueued []domainCount
	// deferred has the recipients whose backoff ends if their mailbox returns.
	deferred []polledRecipient
	// isIdle means that the upload is not sending, and that pendingDomains has all its destinations.
	isIdle         bool
	pendingDomains []pendingDomain
}

func (w wait) isFinished() bool { return w.until.IsZero() && len(w.domains) == 0 }

// release returns an entry of takeDue.
func (s *scheduler) release(taken *entry, next wait) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaceUnqueued(taken, next.unqueued)
	taken.deferred, taken.isIdle, taken.pendingDomains = next.deferred, next.isIdle, next.pendingDomains
	if next.isSending {
		s.sending[taken.owner] = taken
	} else if s.sending[taken.owner] == taken {
		delete(s.sending, taken.owner)
	}
	if taken.isTaken = false; next.isFinished() && taken.runAt.IsZero() {
		delete(s.entries, taken.identifier)
		return
	}
	s.addWaiters(taken, next.domains)
	if next.until.Equal(taken.dueAt) { // An earlier round does not end the alignment.
		next.until = taken.releaseAt
	}
	s.advanceEntry(taken, next.until)
}

func (s *scheduler) countEntries(now time.Time) (stats Stats) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, found := range s.entries {
		if now.Before(found.dueAt) {
			stats.Held++
		} else {
			stats.Released++
		}
	}
	return stats
}

// entryHeap implements heap.Interface, by runAt.
type entryHeap []*entry

func (h entryHeap) Len() int           { return len(h) }
func (h entryHeap) Less(i, j int) bool { return h[i].runAt.Before(h[j].runAt) }

func (h entryHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *entryHeap) Push(value any) {
	added := value.(*entry)
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *entryHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h, removed.heapIndex = nil, (*h)[:last], -1
	return removed
}
