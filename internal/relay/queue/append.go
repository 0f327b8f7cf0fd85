package queue

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// domainGroup is the recipients of a message in one domain.
type domainGroup struct {
	domain  string
	indexes []int
}

func (g domainGroup) countSections() int {
	return (len(g.indexes) + MaxMessageRecipients - 1) / MaxMessageRecipients
}

// groupByDomain drops a repeated recipient, unless message is sliced.
func groupByDomain(message envelope.Envelope) []domainGroup {
	var seen map[address.Address]bool
	if !message.IsSliced() && len(message.Recipients) > 1 {
		seen = make(map[address.Address]bool, len(message.Recipients))
	}
	// The first pass counts, so that all groups can share one array.
	var groups []domainGroup
	var counts []int
	groupIndexes, memberships := make(map[string]int, min(len(message.Recipients), 256)), make([]int, len(message.Recipients))
	for index, recipient := range message.Recipients {
		if memberships[index] = -1; seen[recipient] {
			continue
		} else if seen != nil {
			seen[recipient] = true
		}
		groupIndex, found := groupIndexes[recipient.Domain()]
		if !found {
			groupIndex, groups, counts = len(groups), append(groups, domainGroup{domain: recipient.Domain()}), append(counts, 0)
			groupIndexes[recipient.Domain()] = groupIndex
		}
		memberships[index] = groupIndex
		counts[groupIndex]++
	}
	unused := make([]int, len(message.Recipients))
	for groupIndex, count := range counts {
		groups[groupIndex].indexes, unused = unused[:0:count], unused[count:]
	}
	for index, groupIndex := range memberships {
		if groupIndex >= 0 {
			groups[groupIndex].indexes = append(groups[groupIndex].indexes, index)
		}
	}
	return groups
}

// Enqueue is Append for mail that the relay itself is charged for.
func (q *Queue) Enqueue(tx *store.Tx, message envelope.Envelope, origin Origin) error {
	_, err := q.Append(tx, message, Terms{Origin: origin})
	return err
}

// Append takes responsibility for message once tx commits. It returns ErrLimited
// before it has written anything. A repeated recipient counts once, unless message
// is sliced. Up to MaxMessageRecipients local recipients are delivered in tx, so the
// handler of the origin may run before Append returns.
func (q *Queue) Append(tx *store.Tx, message envelope.Envelope, terms Terms) (Ticket, error) {
	if terms.IsTracked && terms.Owner == "" {
		return Ticket{}, errors.New("a tracked message needs an owner")
	}
	groups := groupByDomain(message)
	var local domainGroup
	if index := slices.IndexFunc(groups, func(g domainGroup) bool { return g.domain == q.options.Domain }); index >= 0 && groups[index].countSections() == 1 {
		local = groups[index]
		groups = slices.Delete(groups, index, index+1)
	}
	now := q.options.ExpiryClock.Now()
	template := entry{header: header{
		Content: Content{Envelope: message, Date: q.options.Clock.Now(), IsSliced: message.IsSliced()},
		terms:   terms, createdAt: now, queuedAt: now,
	}}
	if template.Envelope.Recipients, template.Envelope.KeyPackets = nil, nil; !message.HasBody() {
		template.Envelope.Body = store.Body{}
	}
	entryCount := 0
	for _, group := range groups {
		entryCount = max(entryCount, group.countSections())
	}
	if entryCount > 0 {
		if err := q.admit(tx, template.getAccount(), groups); err != nil {
			return Ticket{}, err
		}
	}
	ticket, err := q.allocateTickets(tx, max(entryCount, 1))
	if err != nil {
		return Ticket{}, err
	}
	template.Ticket, template.FirstTicket, template.isSplit = ticket, ticket, entryCount > 1
	if terms.IsTracked {
		saveReceipt(tx, &template, groups)
	}
	if err := q.appendEntries(tx, &template, message, groups, entryCount); err != nil || len(local.indexes) == 0 {
		return ticket, err
	}
	// This comes last, because a drain appends from within Deliver, and entries must
	// reach their windows in the order of their tickets.
	if message.Body = template.Envelope.Body; template.Envelope.HasBody() && !message.IsSliced() {
		message.Data = nil // The mailboxes share the blob.
	}
	message = message.SelectRecipients(local.indexes...)
	results, err := q.options.Mailboxes.Deliver(tx, message)
	if err != nil {
		return Ticket{}, err
	}
	return ticket, q.recordResults(tx, &template, message, results, now)
}

// admit refuses mail while the log is far ahead of its checkpoints, and mail of an
// owner who is over quota. Such an owner can still write, up to twice the quota, to
// destinations that keep nothing waiting, so one dead relay does not silence them.
func (q *Queue) admit(tx *store.Tx, charged account, groups []domainGroup) error {
	if err := tx.CheckSpace(); err != nil {
		return err
	}
	var rowUsage uint64
	if charged.owner != "" {
		var err error
		if rowUsage, err = store.GetUint(tx, charged.buildKey()); err != nil {
			return err
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	limits, usage := streamLimits[charged.kind], int64(rowUsage)+q.windowUsage[charged]
	switch {
	case q.windows[charged.kind].byteCount > 2*q.windows[charged.kind].maxBytes && q.startAttempt != nil && q.handlerDepth == 0:
		return fmt.Errorf("%w: the relay is overloaded", ErrLimited)
	case usage <= limits.ownerBytes:
		return nil
	case usage > 2*limits.ownerBytes || slices.ContainsFunc(groups, func(group domainGroup) bool {
		d := q.destinations[group.domain]
		return d != nil && (!d.downAt.IsZero() || d.streams[charged.kind].rows.backlog.recipients > 0)
	}):
		return fmt.Errorf("%w: this account has over %d MiB", ErrLimited, limits.ownerBytes>>20)
	}
	return nil
}

// appendEntries writes entryCount entries. Each has the next MaxMessageRecipients of
// each group. It moves the data of template to a blob unless it is small.
func (q *Queue) appendEntries(tx *store.Tx, template *entry, message envelope.Envelope, groups []domainGroup, entryCount int) error {
	if entryCount == 0 {
		return nil
	}
	if err := template.storeData(tx, entryCount); err != nil {
		return err
	}
	// The domains and the recipients of all sections share one buffer.
	buffer := make([]byte, 0, message.CountBytes()-int(message.GetSize())+4*len(message.Recipients))
	for entryIndex := range entryCount {
		e := *template
		e.Ticket.Sequence += uint64(entryIndex)
		e.charge, e.sections = e.Envelope.GetSize()/int64(entryCount), make([]section, 0, len(groups))
		for _, group := range groups {
			if indexes := group.indexes[min(entryIndex*MaxMessageRecipients, len(group.indexes)):]; len(indexes) > 0 {
				indexes = indexes[:min(len(indexes), MaxMessageRecipients)]
				start, middle := len(buffer), len(buffer)+len(group.domain)
				buffer = PackRecipients(append(buffer, group.domain...), message, indexes)
				e.sections = append(e.sections, section{domain: buffer[start:middle], count: len(indexes), packed: buffer[middle:]})
				e.charge += int64(len(buffer) - start + sectionOverheadBytes)
			}
		}
		if err := q.appendToLog(tx, &e); err != nil {
			return err
		}
	}
	return nil
}

// storeData gives the entry referenceCount references to its Body, after moving
// data that is not small to one.
func (e *entry) storeData(tx *store.Tx, referenceCount int) error {
	message := &e.Envelope
	if !message.HasBody() && len(message.Data) <= SmallBytes {
		return nil
	}
	id, err := message.StoreData(tx, referenceCount)
	message.Body, message.Data = store.Body{ID: id, Size: message.GetSize()}, nil
	return err
}

// appendToLog stores e, which must have the newest ticket that has no entry yet.
func (q *Queue) appendToLog(tx *store.Tx, e *entry) error {
	value := e.encode()
	// The decoded entry refers to nothing of the caller's.
	stored, err := decodeEntry(value)
	if err == nil {
		err = writeLogRow(tx, stored, value)
	}
	if err != nil {
		return err
	}
	tx.OnCommit(func() {
		now := q.options.ExpiryClock.Now()
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.epochEnds[q.epoch], q.lastSequence = stored.Ticket.Sequence, stored.Ticket.Sequence
		q.addToWindow(stored, now)
	})
	return nil
}

// window is the entries of one kind of stream that are in tableLog, oldest first.
type window struct {
	entries []*entry
	// Past maxBytes the oldest entries move to rows, and past twice as much Append refuses.
	byteCount, maxBytes int64
}

// addToWindow hands the sections of e to their streams. The caller holds q.mutex.
func (q *Queue) addToWindow(e *entry, now time.Time) {
	kind := e.getStream()
	w := &q.windows[kind]
	if w.entries, w.byteCount = append(w.entries, e), w.byteCount+e.memoryBytes; len(w.entries) == 1 {
		signalWake(q.wakeCheckpoint)
	}
	if q.isWindowCrowded(kind) {
		signalWake(q.hastenCheckpoint)
	}
	if e.terms.Owner != "" {
		q.windowUsage[e.getAccount()] += e.charge
	}
	for index := range e.sections {
		added := &e.sections[index]
		d := q.destinations[string(added.domain)]
		if d == nil {
			d = q.ensureDestination(string(added.domain))
		}
		s := &d.streams[kind]
		added.stream = s
		if s.windowCount++; e.Ticket.Sequence <= s.cursor {
			continue
		}
		wasEmpty, wasFull := !s.hasPending(), s.hasFullBatch()
		s.sections, s.sectionBytes = append(s.sections, added), s.sectionBytes+added.countBytes()
		s.inWindow.addSection(added, 1)
		if e.pendingCount++; wasEmpty {
			s.cursor, s.sendAt = e.Ticket.Sequence-1, time.Time{}
		}
		if !s.isRunning && (wasEmpty || wasFull != s.hasFullBatch()) { // Any other section changes no decision.
			q.schedule(d, now)
		}
	}
}

// isWindowCrowded reports whether a window is half full. The caller holds q.mutex.
func (q *Queue) isWindowCrowded(kind Stream) bool {
	return q.windows[kind].byteCount > q.windows[kind].maxBytes/2
}
