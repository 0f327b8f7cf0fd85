package queue

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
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

// appendBuffers has the temporary data of one Append. A closing relay calls that for each update that it forwards.
type appendBuffers struct {
	groups []domainGroup
	// groupIndexes is by domain, memberships by recipient, and counts by group.
	groupIndexes                 map[string]int
	memberships, counts, indexes []int
	sections                     []section
	packed                       []byte
}

var idleAppendBuffers = sync.Pool{New: func() any { return &appendBuffers{groupIndexes: map[string]int{}} }}

// release drops the buffers of a large message, whose map would make each later use slow.
func (b *appendBuffers) release() {
	const maxGroupCount = 256
	if len(b.groups) <= maxGroupCount && len(b.memberships) <= MaxMessageRecipients {
		clear(b.groups)
		clear(b.groupIndexes)
		clear(b.sections)
		idleAppendBuffers.Put(b)
	}
}

// groupByDomain drops a repeated recipient, unless message is sliced. The result is valid until release.
func (b *appendBuffers) groupByDomain(message envelope.Envelope) []domainGroup {
	var seen map[address.Address]bool
	if !message.IsSliced() && len(message.Recipients) > 1 {
		seen = make(map[address.Address]bool, len(message.Recipients))
	}
	// The first pass counts, so that all groups can share one array.
	b.groups, b.counts, b.memberships = b.groups[:0], b.counts[:0], b.memberships[:0]
	for _, recipient := range message.Recipients {
		if seen[recipient] {
			b.memberships = append(b.memberships, -1)
			continue
		} else if seen != nil {
			seen[recipient] = true
		}
		domain := recipient.Domain()
		groupIndex, found := b.groupIndexes[domain]
		if !found {
			groupIndex, b.groups, b.counts = len(b.groups), append(b.groups, domainGroup{domain: domain}), append(b.counts, 0)
			b.groupIndexes[domain] = groupIndex
		}
		b.memberships = append(b.memberships, groupIndex)
		b.counts[groupIndex]++
	}
	b.indexes = slices.Grow(b.indexes[:0], len(message.Recipients))
	unused := b.indexes[:len(message.Recipients)]
	for groupIndex, count := range b.counts {
		b.groups[groupIndex].indexes, unused = unused[:0:count], unused[count:]
	}
	for index, groupIndex := range b.memberships {
		if groupIndex >= 0 {
			b.groups[groupIndex].indexes = append(b.groups[groupIndex].indexes, index)
		}
	}
	return b.groups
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
	buffers, _ := idleAppendBuffers.Get().(*appendBuffers)
	defer buffers.release()
	groups := buffers.groupByDomain(message)
	var local domainGroup
	if index := slices.IndexFunc(groups, func(g domainGroup) bool { return g.domain == q.options.Domain }); index >= 0 && groups[index].countSections() == 1 {
		local = groups[index]
		groups = slices.Delete(groups, index, index+1)
	}
	groups, waiting := q.splitWaitingForwards(message, terms, groups)
	// Each entry has the next MaxMessageRecipients of each group. All sections share one buffer.
	var sectionLists [][]section
	var domains []byte
	buffers.packed = slices.Grow(buffers.packed[:0], message.CountBytes()-int(message.GetSize())+4*len(message.Recipients))
	buffers.sections = slices.Grow(buffers.sections[:0], len(groups))[:len(groups)]
	buffer := buffers.packed
	for _, group := range groups {
		for entryIndex := range group.countSections() {
			if len(sectionLists) == 0 {
				sectionLists = append(sectionLists, buffers.sections[:0])
			} else if entryIndex == len(sectionLists) {
				sectionLists = append(sectionLists, make([]section, 0, len(groups)))
			}
			indexes := group.indexes[entryIndex*MaxMessageRecipients:]
			indexes = indexes[:min(len(indexes), MaxMessageRecipients)]
			start, middle := len(buffer), len(buffer)+len(group.domain)
			buffer = PackRecipients(append(buffer, group.domain...), message, indexes)
			sectionLists[entryIndex] = append(sectionLists[entryIndex], section{domain: buffer[start:middle], count: len(indexes), packed: buffer[middle:]})
			if terms.IsTracked {
				domains = append(append(domains, group.domain...), ' ')
			}
		}
	}
	template := q.newEntry(message, terms)
	if len(sectionLists) > 0 {
		template.sections = sectionLists[0]
	}
	if err := q.admitWaitingForwards(tx, template.getAccount(), waiting); err != nil {
		return Ticket{}, err
	}
	if err := q.assignTicket(tx, template, len(sectionLists), domains); err != nil {
		return Ticket{}, err
	}
	if err := q.storeWaitingForwards(tx, template.header, message, waiting); err != nil {
		return Ticket{}, err
	}
	if len(sectionLists) > 0 {
		if err := template.storeData(tx, len(sectionLists)); err != nil {
			return Ticket{}, err
		}
	}
	for entryIndex, sections := range sectionLists {
		e := *template
		e.Ticket.Sequence += uint64(entryIndex)
		e.sections = sections
		e.setCharge(len(sectionLists))
		if err := q.appendToLog(tx, &e); err != nil {
			return Ticket{}, err
		}
	}
	if len(local.indexes) == 0 {
		return template.Ticket, nil
	}
	if message.Body = template.Envelope.Body; template.Envelope.HasBody() && !message.IsSliced() {
		message.Data = nil // The mailboxes share the blob.
	}
	return template.Ticket, q.deliverAtOnce(tx, template, message.SelectRecipients(local.indexes...))
}

func (q *Queue) newEntry(message envelope.Envelope, terms Terms) *entry {
	now := q.options.ExpiryClock.Now()
	e := &entry{header: header{
		Content: Content{Envelope: message, Date: q.options.Clock.Now(), IsSliced: message.IsSliced()},
		terms:   terms, createdAt: now, queuedAt: now,
	}}
	if e.Envelope.Recipients, e.Envelope.DeliveryIDs, e.Envelope.KeyPackets = nil, nil, nil; !message.HasBody() {
		e.Envelope.Body = store.Body{}
	}
	return e
}

// setCharge charges for the sections, and for a share of the data among entryCount entries.
func (e *entry) setCharge(entryCount int) {
	e.charge = e.Envelope.GetSize() / int64(entryCount)
	for index := range e.sections {
		e.charge += int64(len(e.sections[index].domain) + len(e.sections[index].packed) + sectionOverheadBytes)
	}
}

// assignTicket admits a message of entryCount entries, of which first is the first. domains is
// as in its receipt.
func (q *Queue) assignTicket(tx *store.Tx, first *entry, entryCount int, domains []byte) error {
	if first.terms.IsTracked && first.terms.Owner == "" {
		return errors.New("a tracked message needs an owner")
	}
	if entryCount > 0 {
		if err := q.admit(tx, first.getAccount(), first.sections); err != nil {
			return err
		}
	}
	ticket, err := q.allocateTickets(tx, max(entryCount, 1))
	if first.Ticket, first.FirstTicket, first.isSplit = ticket, ticket, entryCount > 1; err == nil && first.terms.IsTracked {
		stored := receipt{epoch: ticket.Epoch, createdAt: first.createdAt, leaseEnd: first.getLeaseEnd(), kind: first.getStream(), domains: domains}
		tx.Set(buildReceiptKey(first.terms.Owner, ticket.Sequence), stored.encode())
	}
	return err
}

// deliverAtOnce delivers the local recipients of e. It must follow the entries, because a drain
// appends from within Deliver, and entries must reach their windows in the order of their tickets.
func (q *Queue) deliverAtOnce(tx *store.Tx, e *entry, message envelope.Envelope) error {
	results, err := q.options.Mailboxes.Deliver(tx, message)
	if err != nil {
		return err
	}
	return q.recordResults(tx, e, message, results, e.createdAt)
}

// admit refuses mail while the log is far ahead of its checkpoints, and mail of an
// owner who is over quota. Such an owner can still write, up to twice the quota, to
// destinations that keep nothing waiting, so one dead relay does not silence them.
func (q *Queue) admit(tx *store.Tx, charged account, sections []section) error {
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
	switch w := &q.windows[charged.kind]; {
	case w.byteCount+w.uncommittedBytes.Load() > 2*w.maxBytes && q.startAttempt != nil && q.handlerDepth == 0:
		return fmt.Errorf("%w: the relay is overloaded", ErrLimited)
	case usage <= limits.ownerBytes:
		return nil
	case usage > 2*limits.ownerBytes:
		return fmt.Errorf("%w: this account has over %d MiB", ErrLimited, limits.ownerBytes>>20)
	}
	var lagging []string
	for _, each := range sections {
		// Any full mailbox causes deferred rows, so those count only once half of the excess is used.
		if d := q.destinations[string(each.domain)]; d != nil && (!d.downAt.IsZero() || d.streams[charged.kind].hasRows() ||
			d.streams[charged.kind].rows.deferredCount > 0 && usage > limits.ownerBytes*3/2) {
			lagging = append(lagging, d.domain)
		}
	}
	if len(lagging) == 0 {
		return nil
	}
	return fmt.Errorf("%w: this account has over %d MiB, %s", ErrLimited, limits.ownerBytes>>20, api.FormatLaggingDomains(lagging))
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
