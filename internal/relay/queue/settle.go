package queue

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

// settlement is what one transaction records for a stream.
type settlement struct {
	// sections are delivered, but for exceptions. With isLocal, the transaction
	// delivers them.
	sections   []*section
	exceptions []Exception
	isLocal    bool
	// isAccepted is true if the destination has taken the sections.
	isAccepted bool
	// position is that of the reply, and isHandover is true if that had no mark.
	position   api.Position
	isHandover bool
	// skipped are sections whose lease has ended. Recording that twice is harmless.
	skipped []*section
	// through, unless zero, is the new cursor. change, unless nil, edits the position.
	through uint64
	change  func(*position)
	// isPage makes the transaction wait for those of other streams that set it.
	isPage bool
}

func (t *settlement) applyTo(p *position, version uint64, now time.Time) {
	if p.cursor, p.settleVersion = max(p.cursor, t.through), version; t.isAccepted {
		p.deliveredAt = now
		p.confirmations.addBatch(t.sections, t.position)
	}
	if t.change != nil {
		t.change(p)
	}
}

// commitPage runs function as one of the queue's background transactions, of which
// one at a time is in the store.
func (q *Queue) commitPage(ctx context.Context, function func(*store.Tx) error) error {
	select {
	case q.pageSlot <- struct{}{}:
		defer func() { <-q.pageSlot }()
		return q.options.Store.Update(ctx, function)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// settle commits results together with the cursor, before the stream sends again. A
// later mark therefore implies that all earlier exceptions and skips are recorded.
func (a *attempt) settle(ctx context.Context, t settlement) error {
	ctx = store.WithOwner(ctx, store.Owner("destination:"+a.domain))
	record := func(tx *store.Tx) error { return a.recordSettlement(tx, &t) }
	if t.isPage {
		return a.queue.commitPage(ctx, record)
	}
	// Results are recorded during shutdown too, which spares a repeat.
	ctx = context.WithoutCancel(ctx)
	if a.stream.kind != StreamUpdate {
		return a.queue.options.Store.UpdateUrgently(ctx, record)
	}
	var delay time.Duration
	if !a.hasBacklog && !a.areRows && len(t.sections) > 0 {
		delay = a.queue.options.Slots.getRecordDelay()
	}
	return a.queue.options.Store.UpdateWithin(ctx, delay, record)
}

func (a *attempt) recordSettlement(tx *store.Tx, t *settlement) error {
	q, s := a.queue, a.stream
	q.mutex.Lock()
	next, unreported := s.position, s.unreported
	q.mutex.Unlock()
	if err := q.reportDelivered(tx, s, unreported); err != nil {
		return err
	}
	for _, each := range t.skipped {
		if err := q.recordSkip(tx, each); err != nil {
			return err
		}
	}
	changed, err := a.recordSections(tx, t)
	if err != nil {
		return err
	}
	version, err := store.GetUint(tx, store.NewKey(tableSettleVersion))
	if err != nil {
		return err
	}
	version++
	tx.SetUint(store.NewKey(tableSettleVersion), version)
	now := q.options.ExpiryClock.Now()
	t.applyTo(&next, version, now)
	row, err := updateStreamRow(tx, a.domain, s.kind, func(row *streamRow) error {
		row.position = next
		return deleteRows(tx, buildStreamKey(tableBacklog, a.domain, s.kind), row)
	})
	tx.OnCommit(func() {
		q.mutex.Lock()
		s.settledCursor, s.previousSettleVersion = s.cursor, s.settleVersion
		t.applyTo(&s.position, version, now)
		s.rows, s.unreported, s.isMarkConfirmed = row.rows, nil, s.isMarkConfirmed || t.change != nil
		if s.returnRoom(t.skipped); t.through > 0 {
			s.returnRoom(t.sections)
			changed = append(changed, a.advanceStream()...)
		}
		q.mutex.Unlock()
		a.start.settleVersion = version
		for _, each := range t.skipped {
			changed = append(changed, each.entry)
		}
		q.watchers.notifyEntries(changed)
	})
	return err
}

// recordSections returns the entries whose owners may see a change.
func (a *attempt) recordSections(tx *store.Tx, t *settlement) (changed []*entry, err error) {
	q, exceptions := a.queue, t.exceptions
	for _, each := range t.sections {
		e := each.entry
		for len(exceptions) > 0 && exceptions[0].Sequence < each.getSequence() {
			exceptions = exceptions[1:]
		}
		hasExceptions := len(exceptions) > 0 && exceptions[0].Sequence == each.getSequence()
		if e.terms.IsTracked && (hasExceptions || a.areRows || t.isLocal) {
			changed = append(changed, e)
		}
		if !hasExceptions && !t.isLocal && !q.needsDeliveredOutcomes(e) && (!t.isHandover || !e.needsHandovers()) && (!e.isRetry() || !e.terms.IsTracked) {
			continue
		}
		message, results := each.toMessage().Unpack(a.domain), listDeliveredResults(each.count)
		for ; len(exceptions) > 0 && exceptions[0].Sequence == each.getSequence(); exceptions = exceptions[1:] {
			for index := exceptions[0].Index; index < min(exceptions[0].Index+exceptions[0].Count, len(results)); index++ {
				results[index] = exceptions[0].Result
			}
		}
		if t.isLocal {
			if results, err = q.deliverLocally(tx, message); err != nil {
				return nil, err
			}
		}
		if err := q.recordResults(tx, e, message, results, a.startedAt); err != nil {
			return nil, err
		}
		if t.isHandover && e.needsHandovers() {
			q.saveUpdateOwner(tx, e, message.Data)
			if err := q.indexResults(tx, e, message, results, isDelivered); err != nil {
				return nil, err
			}
		}
	}
	return changed, nil
}

// deliverLocally loads the payload of a sliced update, which the mailboxes pack.
func (q *Queue) deliverLocally(tx *store.Tx, message envelope.Envelope) (_ []envelope.Result, err error) {
	if message.IsSliced() && message.HasBody() {
		if message.Data, err = tx.GetBlob(message.Body.ID); errors.Is(err, store.ErrCorrupt) {
			return slices.Repeat([]envelope.Result{NewDamageResult(err)}, len(message.Recipients)), nil
		} else if err != nil {
			return nil, err
		}
	}
	return q.options.Mailboxes.Deliver(tx, message)
}

func listDeliveredResults(count int) []envelope.Result {
	return slices.Repeat([]envelope.Result{envelope.NewResult(250, "2.0.0 delivered")}, count)
}

// deleteRows deletes the rows under prefix that the cursor of row has passed.
func deleteRows(tx *store.Tx, prefix store.Key, row *streamRow) error {
	if row.rows.backlogCount == 0 || row.rows.firstSequence > row.cursor {
		return nil
	}
	hasMore := false
	err := scanRows(tx, prefix.AppendUint64(row.rows.firstSequence), prefix.End(), func(key []byte, each *section) (bool, error) {
		if hasMore = each.getSequence() > row.cursor; hasMore {
			row.rows.firstSequence, row.rows.firstQueuedAt = each.getSequence(), each.entry.queuedAt
			return false, nil
		}
		tx.Delete(key)
		row.rows.backlogCount -= each.count
		return true, errors.Join(each.entry.releaseBody(tx), addUsage(tx, each.entry.getAccount(), -each.entry.charge))
	})
	if !hasMore {
		row.rows = rowSummary{deferredCount: row.rows.deferredCount}
	}
	return err
}

func (q *Queue) needsDeliveredOutcomes(e *entry) bool {
	kind := e.terms.Origin.Kind
	return kind.needsDeferrals() && kind != KindSubmission && q.handlers[kind] != nil
}

// reportDelivered tells the origins of those sections that the stored cursor of s has
// not passed. The caller then saves a cursor that passes them.
func (q *Queue) reportDelivered(tx *store.Tx, s *stream, sections []*section) error {
	if len(sections) == 0 {
		return nil
	}
	stored, err := loadStreamRow(tx, s.destination.domain, s.kind)
	for _, each := range sections {
		if err == nil && each.getSequence() > stored.cursor {
			message := each.toMessage().Unpack(s.destination.domain)
			err = q.reportOutcomes(tx, each.entry, message, listDeliveredResults(each.count), deferralNone)
		}
	}
	return err
}

// reportOutcomes passes the results that are news to the handler of e. reached is the
// deferral that the age of e has reached.
func (q *Queue) reportOutcomes(tx *store.Tx, e *entry, message envelope.Envelope, results []envelope.Result, reached deferral) error {
	handler := q.handlers[e.terms.Origin.Kind]
	if handler == nil {
		return nil
	}
	var outcomes []Outcome
	for index, result := range results {
		isDeferred := result.Status == envelope.Deferred
		if isDeferred && (reached <= e.reported || result.Code == envelope.CodeSendWhole) ||
			result.Status == envelope.Delivered && !q.needsDeliveredOutcomes(e) {
			continue
		}
		outcomes = append(outcomes, Outcome{message.Recipients[index], result, isDeferred && reached == deferralDelayed, e.Ticket.Sequence})
	}
	if len(outcomes) == 0 {
		return nil
	}
	q.handlerDepth++
	defer func() { q.handlerDepth-- }()
	return handler(tx, e.terms.Origin.Reference, outcomes)
}

// recordResults records the results for the recipients of message, who are in one
// domain and in e. Deferred recipients move to tableRetry, so that they hold up nobody.
// attemptedAt is the start of the attempt, so that a message is never refused on the
// evidence of an attempt from before its lifetime ended.
func (q *Queue) recordResults(tx *store.Tx, e *entry, message envelope.Envelope, results []envelope.Result, attemptedAt time.Time) error {
	// A settlement that failed for lack of space would keep the queue from freeing any.
	defer tx.UseReserve(store.WholeReserve)()
	age := attemptedAt.Sub(e.createdAt)
	var deferredIndexes []int
	wholeIndexes := map[address.Address][]int{}
	for index := range results {
		switch result := &results[index]; {
		case result.Status != envelope.Deferred:
		case age >= timing.QueueLifetime:
			*result = envelope.NewResult(554, "5.4.7 delivery time expired; last error: "+result.Reason)
		case result.Code == envelope.CodeSendWhole && e.IsSliced && !e.SendsWhole:
			wholeIndexes[message.Recipients[index]] = append(wholeIndexes[message.Recipients[index]], index)
		default:
			if result.Code == envelope.CodeSendWhole {
				result.Code = 451
			}
			deferredIndexes = append(deferredIndexes, index)
		}
	}
	// Each address gets a message of its own, since a shared one would show the number of the others.
	for _, recipient := range slices.Sorted(maps.Keys(wholeIndexes)) {
		retry := entry{header: e.header}
		retry.SendsWhole = true
		if err := q.insertRetry(tx, &retry, message, wholeIndexes[recipient], attemptedAt, ""); err != nil {
			return err
		}
	}
	if len(deferredIndexes) > 0 && e.terms.NotAfter.IsZero() {
		retry := entry{header: e.header}
		retry.reported, retry.retryCount = max(e.reported, classifyDeferral(age)), e.retryCount+1
		if err := q.insertRetry(tx, &retry, message, deferredIndexes, q.computeRetryTime(&retry), results[deferredIndexes[0]].String()); err != nil {
			return err
		}
	}
	if e.terms.Origin.Kind == KindSubmission { // A holder keeps its own failures.
		if err := q.indexResults(tx, e, message, results, isException); err != nil {
			return err
		}
	}
	if err := saveExceptions(tx, e, message.Recipients, results); err != nil {
		return err
	}
	return q.reportOutcomes(tx, e, message, results, classifyDeferral(age))
}

// reportUnreachable applies a failed attempt to the rows that have become deferred,
// delayed or expired since the previous one. Each is therefore read three times, and not
// once per attempt.
func (a *attempt) reportUnreachable(ctx context.Context, reason string) error {
	q, s := a.queue, a.stream
	result := envelope.NewResult(451, "4.4.1 "+reason)
	q.mutex.Lock()
	rows, cursor := s.rows, s.cursor
	q.mutex.Unlock()
	if rows.backlogCount == 0 || s.reportedThrough[deferralReported] >= rows.lastSequence && a.startedAt.Before(s.reportAt) {
		return nil
	}
	a.areRows, s.reportAt = true, a.startedAt.Add(timing.QueueLifetime)
	err := a.visitOldRows(ctx, &cursor, timing.QueueLifetime, func(page []*section) error { return a.settleAll(ctx, page, result) })
	for reached, minAge := deferralDelayed, DelayThreshold; reached > deferralNone && err == nil; reached, minAge = reached-1, 0 {
		s.reportedThrough[reached] = max(s.reportedThrough[reached], cursor)
		err = a.visitOldRows(ctx, &s.reportedThrough[reached], minAge, func(page []*section) error { return a.reportDeferral(ctx, page, result, reached) })
	}
	if err != nil {
		s.reportAt = time.Time{}
	}
	return err
}

// visitOldRows passes the rows above *sequence to visit, a page at a time, up to the first
// that is younger than minAge. It advances *sequence, and lowers reportAt to when that
// row comes of age.
func (a *attempt) visitOldRows(ctx context.Context, sequence *uint64, minAge time.Duration, visit func(page []*section) error) error {
	prefix := buildStreamKey(tableBacklog, a.domain, a.stream.kind)
	for {
		var page []*section
		var byteCount int64
		err := a.queue.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
			return scanRows(reader, prefix.AppendUint64(*sequence+1), prefix.End(), func(_ []byte, row *section) (bool, error) {
				if dueAt := row.entry.createdAt.Add(minAge); dueAt.After(a.startedAt) {
					if dueAt.Before(a.stream.reportAt) {
						a.stream.reportAt = dueAt
					}
					return false, nil
				}
				page, byteCount = append(page, row), byteCount+row.entry.memoryBytes
				return len(page) < maxPageEntries/4 && byteCount < SmallBytes, nil // Every dead destination may hold a page.
			})
		})
		if err != nil || len(page) == 0 {
			return err
		}
		if err := visit(page); err != nil {
			return err
		}
		*sequence = getLastSequence(page)
	}
}

func (a *attempt) reportDeferral(ctx context.Context, page []*section, result envelope.Result, reached deferral) error {
	q := a.queue
	var due []*section
	var entries []*entry
	for _, row := range page {
		kind := row.entry.terms.Origin.Kind
		// A submitter hears only of a delay.
		if entries = append(entries, row.entry); row.entry.reported < reached && kind.needsDeferrals() && q.handlers[kind] != nil && (kind != KindSubmission || reached == deferralDelayed) {
			due = append(due, row)
		}
	}
	if reached == deferralReported {
		q.watchers.notifyEntries(entries)
	}
	if len(due) == 0 {
		return nil
	}
	return q.commitPage(ctx, func(tx *store.Tx) error {
		for _, row := range due {
			results := slices.Repeat([]envelope.Result{result}, row.count)
			if err := q.reportOutcomes(tx, row.entry, row.toMessage().Unpack(a.domain), results, reached); err != nil {
				return err
			}
			row.entry.reported = reached
			tx.Set(buildStreamKey(tableBacklog, a.domain, a.stream.kind).AppendUint64(row.getSequence()), row.entry.encode())
		}
		return nil
	})
}
