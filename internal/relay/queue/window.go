package queue

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/relay/store"
)

const (
	// An entry that is still pending after lagAge waits for a slow or a dead destination.
	lagAge = 8 * time.Second
	// maxWindowAge is how long such an entry stays in the log. An update whose origin needs no
	// outcomes stays for maxUpdateAge, so that a short outage in a surge writes no rows.
	maxWindowAge, maxUpdateAge = 30 * time.Second, 3 * time.Minute
	// An entry is replaced by a copy of its pending sections once that takes a part of
	// 1/shrinkFactor of its memory, or of 1/laggingShrinkFactor if it lags, and saves at least minSavedBytes.
	shrinkFactor, laggingShrinkFactor, minSavedBytes = 4, 2, 4 << 10
	itemOverheadBytes                                = 128
)

// window is the entries of one kind of stream that are in tableLog, oldest first. Its methods
// require Queue.mutex.
type window struct {
	items []*logItem
	// byteCount is the memory of items, and laggingBytes that of the lagging ones. The oldest
	// entries move to rows past maxBytes, or past half as much for the lagging ones. Past twice
	// as much, Append refuses.
	byteCount, laggingBytes, maxBytes int64
	// uncommittedBytes is the memory of the entries that wait for their commit.
	uncommittedBytes atomic.Int64
	// No section through flushedThrough waits for a slot. unflushedBytes were appended after it.
	flushedThrough uint64
	unflushedBytes int64
	// hasRoom, unless nil, is closed when the window is no longer crowded.
	hasRoom chan struct{}
}

// logItem is a row of tableLog.
type logItem struct {
	sequence uint64
	// The row has a reference to each of these that is not zero.
	blob, body store.BlobID
	charged    account
	charge     int64

	// entry has at least the pending sections, and is nil once there are none.
	entry                     *entry
	pendingCount              int
	memoryBytes, pendingBytes int64
	isLagging, isRemoved      bool
}

func newLogItem(e *entry, blob store.BlobID) *logItem {
	return &logItem{sequence: e.Ticket.Sequence, blob: blob, body: e.getBodyID(), charged: e.getAccount(), charge: e.charge, entry: e}
}

// iteratePending yields the sections that are in their streams.
func (item *logItem) iteratePending(yield func(*section) bool) {
	for index, count := 0, 0; count < item.pendingCount; index++ {
		if each := &item.entry.sections[index]; each.position > each.stream.droppedCount {
			if count++; !yield(each) {
				return
			}
		}
	}
}

func (s *section) countMemoryBytes() int64 {
	return int64(len(s.domain) + len(s.packed) + sectionOverheadBytes)
}

// isCrowded reports whether the entries that do not lag fill half of the window.
func (w *window) isCrowded() bool { return w.byteCount-w.laggingBytes > w.maxBytes/2 }

func (w *window) setMemory(item *logItem, byteCount int64) {
	if w.byteCount += byteCount - item.memoryBytes; item.isLagging {
		w.laggingBytes += byteCount - item.memoryBytes
	}
	if item.memoryBytes = byteCount; w.hasRoom != nil && !w.isCrowded() {
		close(w.hasRoom)
		w.hasRoom = nil
	}
}

// WaitForRoom returns once the queue has memory for more updates. A producer that calls it
// before each Append is paced by the destinations that keep up, and gets no ErrLimited for that.
func (q *Queue) WaitForRoom(ctx context.Context) error {
	w := &q.windows[StreamUpdate]
	q.mutex.Lock()
	if w.isCrowded() && w.hasRoom == nil {
		w.hasRoom = make(chan struct{})
	}
	hasRoom := w.hasRoom
	q.mutex.Unlock()
	if hasRoom == nil {
		return nil
	}
	select {
	case <-hasRoom:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// addToWindow hands the sections of e to their streams. The caller holds q.mutex.
func (q *Queue) addToWindow(e *entry, blob store.BlobID, now time.Time) {
	kind := e.getStream()
	q.rotateRecent(now)
	w, item := &q.windows[kind], newLogItem(e, blob)
	if e.item, w.items = item, append(w.items, item); len(w.items) == 1 {
		signalWake(q.wakeCheckpoint)
	}
	if e.terms.Owner != "" {
		q.windowUsage[item.charged] += item.charge
	}
	for index := range e.sections {
		added := &e.sections[index]
		d := q.destinations[string(added.domain)]
		if d == nil {
			d = q.ensureDestination(string(added.domain))
		}
		s := &d.streams[kind]
		if added.stream, s.appendedThrough = s, item.sequence; item.sequence <= s.cursor {
			continue
		}
		wasEmpty, wasFull := !s.hasPending(), s.hasFullBatch()
		s.sections, s.sectionBytes = append(s.sections, added), s.sectionBytes+added.countBytes()
		added.position = s.droppedCount + uint64(len(s.sections))
		if s.windowCount += added.count; kind == StreamUpdate {
			s.pendingBytes[e.terms.getProducer()] += int64(added.countBytes())
		}
		q.recent.addSection(added)
		if item.pendingCount, item.pendingBytes = item.pendingCount+1, item.pendingBytes+added.countMemoryBytes(); wasEmpty {
			s.cursor, s.sendAt = item.sequence-1, time.Time{}
		}
		if !s.isRunning && (wasEmpty || wasFull != s.hasFullBatch()) { // Any other section changes no decision.
			q.schedule(d, now)
		}
	}
	w.setMemory(item, e.memoryBytes+itemOverheadBytes)
	w.shrinkItem(item)
	if w.unflushedBytes += item.memoryBytes; w.isCrowded() && w.unflushedBytes > w.maxBytes/4 {
		w.flushedThrough, w.unflushedBytes = item.sequence, 0
		for _, d := range q.destinations {
			q.schedule(d, now)
		}
		signalWake(q.hastenCheckpoint)
	} else if w.byteCount > w.maxBytes {
		signalWake(q.hastenCheckpoint)
	}
}

// dropSections removes the sections of s through sequence. It adds to settled the tracked
// entries that have no other pending section in a window. The caller holds q.mutex.
func (q *Queue) dropSections(s *stream, sequence uint64, settled []*entry) []*entry {
	count := 0
	for ; count < len(s.sections) && s.sections[count].getSequence() <= sequence; count++ {
		dropped := s.sections[count]
		s.sections[count], s.sectionBytes, s.droppedCount = nil, s.sectionBytes-dropped.countBytes(), s.droppedCount+1
		s.windowCount -= dropped.count
		item := dropped.entry.item
		if item.pendingCount, item.pendingBytes = item.pendingCount-1, item.pendingBytes-dropped.countMemoryBytes(); item.pendingCount == 0 && dropped.entry.terms.IsTracked {
			settled = append(settled, dropped.entry)
		}
		// The other sections of a recent entry follow within a slot, so a copy would rarely be of use.
		if w := &q.windows[s.kind]; item.pendingCount == 0 || item.isLagging || w.isCrowded() {
			w.shrinkItem(item)
		}
	}
	const maxKeptCapacity = 64
	if count == len(s.sections) && cap(s.sections) <= maxKeptCapacity {
		s.sections = s.sections[:0]
	} else if s.sections = s.sections[count:]; len(s.sections) == 0 {
		s.sections = nil
	}
	return settled
}

// shrinkItem frees the memory of the sections that are no longer pending, if that is most of it.
// Attempts that have sections of the old entry keep using those.
func (w *window) shrinkItem(item *logItem) {
	old := item.entry
	if item.pendingCount == 0 {
		item.entry = nil
		w.setMemory(item, itemOverheadBytes)
		return
	}
	byteCount := item.pendingBytes + int64(len(old.Envelope.Data)) + entryOverheadBytes + itemOverheadBytes
	factor := int64(shrinkFactor)
	if item.isLagging {
		factor = laggingShrinkFactor
	}
	if item.memoryBytes < max(factor*byteCount, byteCount+minSavedBytes) {
		return
	}
	buffer := make([]byte, 0, item.pendingBytes-int64(item.pendingCount*sectionOverheadBytes))
	e := &entry{header: old.header, item: item, sections: make([]section, 0, item.pendingCount)}
	e.Envelope.Data = slices.Clone(old.Envelope.Data)
	e.Envelope.DeduplicationKey, e.terms.Origin.Reference = slices.Clone(old.Envelope.DeduplicationKey), slices.Clone(old.terms.Origin.Reference)
	for each := range item.iteratePending {
		start, middle := len(buffer), len(buffer)+len(each.domain)
		buffer = append(append(buffer, each.domain...), each.packed...)
		e.sections = append(e.sections, section{e, buffer[start:middle], each.count, buffer[middle:], each.stream, each.position})
		each.stream.sections[each.position-each.stream.droppedCount-1] = &e.sections[len(e.sections)-1]
	}
	item.entry = e
	w.setMemory(item, byteCount)
}

// classifyLagging marks the entries that have reached lagAge, and reports whether a window is
// still crowded.
func (q *Queue) classifyLagging() (isCrowded bool) {
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for kind := range q.windows {
		w := &q.windows[kind]
		for _, item := range w.items {
			if item.isLagging || item.entry == nil {
				continue
			} else if now.Sub(item.entry.queuedAt) < lagAge {
				break
			}
			item.isLagging, w.laggingBytes = true, w.laggingBytes+item.memoryBytes
			w.setMemory(item, item.memoryBytes)
			w.shrinkItem(item)
		}
		isCrowded = isCrowded || w.isCrowded()
	}
	return isCrowded
}

// countEvicted returns how many items, from the first on, must leave the log although they are
// pending. The rows of a stream precede its sections, so none can leave before an older one.
func (w *window) countEvicted(now time.Time) (count int) {
	// Up to here, every pending entry has to leave or has no destination that could take it.
	isStuck := true
	excessBytes := max(w.byteCount-w.maxBytes, w.laggingBytes-w.maxBytes/2)
	for index, item := range w.items {
		e := item.entry
		if e == nil {
			continue
		}
		age, canStay := now.Sub(e.queuedAt), item.charged.kind == StreamUpdate && !e.terms.Origin.Kind.needsDeferrals()
		if excessBytes > 0 || age >= maxUpdateAge || !canStay && age >= maxWindowAge {
			count, excessBytes, isStuck = index+1, excessBytes-item.memoryBytes, true
			continue
		}
		for each := range item.iteratePending {
			if isStuck = isStuck && (each.stream.failureCount > 0 || !each.stream.destination.downAt.IsZero()); !isStuck {
				break
			}
		}
		if isStuck && !canStay { // Only rows are reported as deferred.
			count = index + 1
		} else if !isStuck && age < maxWindowAge {
			break
		}
	}
	return count
}

// removeItems follows the commit that has deleted their rows. The caller holds q.mutex.
func (q *Queue) removeItems(removed []truncatedEntry) {
	for _, truncated := range removed {
		item := truncated.item
		item.isRemoved = true
		if q.windows[item.charged.kind].setMemory(item, 0); item.charged.owner != "" {
			if q.windowUsage[item.charged] -= item.charge; q.windowUsage[item.charged] == 0 {
				delete(q.windowUsage, item.charged)
			}
		}
	}
	for kind := 0; kind < len(q.windows) && len(removed) > 0; kind++ {
		q.windows[kind].items = slices.DeleteFunc(q.windows[kind].items, func(item *logItem) bool { return item.isRemoved })
	}
}
