package queue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

const (
	// maxMismatches bounds the marks that a destination can show in a row, without
	// accepting a batch, before it counts as failing.
	maxMismatches = 3
	// maxSingleFailures is how often a message can fail alone before it is deferred.
	maxSingleFailures = 3
	// dnsOutageLimit is how long mail waits for a domain that does not exist. A lapsed
	// registration or a broken zone is often repaired.
	dnsOutageLimit = 24 * time.Hour
	// maxLosses bounds the ranges of a stream. Older ones merge.
	maxLosses = 16
)

var (
	lossCount     = counter.New("mark_losses", "Marks that showed that another relay has lost mail of this one.")
	recoveryCount = counter.New("mark_recoveries", "Marks that confirmed mail whose reply or cursor was lost.")

	shrunkBatchCount     = counter.New("shrunk_batches", "Batches of mail that had less than their full buffer memory.")
	busyReplyCount       = counter.New("busy_replies", "Batches that a working relay has declined for now.")
	updateBatchCount     = counter.New("update_batches", "Batches of updates that the queue has sent to other relays.")
	updateRecipientCount = counter.New("update_batch_recipients", "The recipients in those batches.")
	expiredCount         = counter.New("expired_updates", "Updates whose lease ended while they were queued.")
)

// attempt is one step of a stream. Each stream runs one at a time, and only that one
// changes its mark or moves its cursor past a pending section.
type attempt struct {
	queue     *Queue
	stream    *stream
	domain    string
	startedAt time.Time
	// start is the position when the attempt began.
	start position

	// sections are the first pending sections. areRows says that they are from tableBacklog.
	sections            []*section
	areRows, hasBacklog bool
	memory              *budget.Reservation
	// isKnownDomain, isPing and knownEpoch are as in Batch.
	isKnownDomain, isPing bool
	knownEpoch            api.Epoch
}

// destinationError is a failure of the destination, and not of this relay.
type destinationError struct{ error }

func (e destinationError) Unwrap() error { return e.error }

func (q *Queue) runAttempt(ctx context.Context, s *stream) {
	a := &attempt{queue: q, stream: s, domain: s.destination.domain, startedAt: q.options.ExpiryClock.Now()}
	err := a.run(ctx)
	a.memory.Release()
	if failure, isRemote := errors.AsType[destinationError](err); isRemote && ctx.Err() == nil {
		reason, now := dsn.SanitizeText(failure.Error()), q.options.ExpiryClock.Now()
		q.mutex.Lock()
		if q.applyFailure(s, failure.error, reason, now); len(s.sections) > 0 && s.sections[0].entry.terms.Origin.Kind.needsDeferrals() {
			signalWake(q.hastenCheckpoint) // Only rows are reported as deferred.
		}
		q.mutex.Unlock()
		if err := a.reportUnreachable(ctx, reason); err != nil {
			q.logStoreError(ctx, err)
		}
	} else if err != nil && !errors.Is(err, budget.ErrBusy) {
		q.logStoreError(ctx, err)
	}
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.endAttempt(s, err != nil, now)
}

func (a *attempt) run(ctx context.Context) error {
	q, s := a.queue, a.stream
	q.mutex.Lock()
	a.start = s.position
	d := s.destination
	a.isKnownDomain = !d.getDeliveredAt().IsZero() && (d.downAt.IsZero() || a.startedAt.Sub(d.downAt) < dnsOutageLimit)
	a.isPing, a.knownEpoch = s.needsPing && !s.needsProbe && !s.hasPending(), d.lineage.GetEpoch()
	recovered, needsProbe, isBlocked, refuseThrough := s.recovered, s.needsProbe || a.isPing, q.isBlockedLocked(a.domain), s.refuseThrough
	// Mail that is sent into a known outage would have an unknown outcome.
	isPurged, needsProbe := s.isBeingPurged(), needsProbe || !d.isConnected && !d.downAt.IsZero()
	if s.needsProbe, s.needsPing = s.needsProbe && isPurged, false; isBlocked {
		q.markDownWithResults(d, reasonBlocked, a.startedAt)
	}
	needsMark := q.quarantinedCount > 0 && !s.hasRecordedMark && a.domain != q.options.Domain
	q.mutex.Unlock()
	switch {
	case recovered != nil:
		return a.applyMark(ctx, recovered)
	case isBlocked:
		return a.refuseThrough(ctx, math.MaxUint64, envelope.NewResult(550, "5.7.1 "+reasonBlocked))
	case isPurged:
		return a.refuseThrough(ctx, refuseThrough, envelope.NewResult(554, reasonPurged))
	case s.recovery == recoveryReadMark && a.domain != q.options.Domain:
		err := a.send(ctx, nil)
		if err == nil {
			s.recovery, s.needsFence = recoveryFence, true
		}
		return err
	case (needsProbe || s.recovery == recoveryFence) && a.domain != q.options.Domain:
		s.recovery = recoveryNone
		a.fenceBatch(ctx)
		return a.send(ctx, nil)
	case needsMark:
		if err := q.recordRemoteMark(ctx, a.domain, s.kind); err != nil {
			return err
		}
		s.hasRecordedMark = true
	}
	if err := a.takeSections(ctx, math.MaxUint64); err != nil {
		return err
	}
	if reason := a.splitRefused(); reason != "" {
		return a.settleAll(ctx, a.sections, envelope.NewResult(550, reason))
	}
	// The lease is checked last, since reading may have waited.
	wallNow, now := q.options.Clock.Now(), q.options.ExpiryClock.Now()
	var skipped []*section
	taken := a.sections
	if hasEnded := func(each *section) bool { return each.entry.hasLeaseEnded(wallNow, now) }; slices.ContainsFunc(taken, hasEnded) {
		skipped = slices.DeleteFunc(slices.Clone(taken), func(each *section) bool { return !hasEnded(each) })
		a.sections = slices.DeleteFunc(slices.Clone(taken), hasEnded)
		expiredCount.Add(countRecipients(skipped))
	}
	switch {
	case len(a.sections) == 0: // This also deletes the rows that the cursor has passed.
		return a.settle(ctx, settlement{skipped: skipped, through: getLastSequence(taken), isPage: true})
	case a.domain == q.options.Domain:
		return a.settle(ctx, settlement{sections: a.sections, skipped: skipped, through: getLastSequence(taken), isLocal: true, isPage: true})
	case len(skipped) > 0:
		// A mark above a skipped section must never confirm it.
		if err := a.settle(ctx, settlement{skipped: skipped}); err != nil {
			return err
		}
	}
	if s.singleFailureCount >= maxSingleFailures { // A probe has shown that it did not arrive.
		s.singleFailureCount = 0
		return a.settleAll(ctx, a.sections[:1], envelope.NewResult(451, "4.4.2 the destination answers, but fails on this message"))
	}
	messages, err := a.loadMessages(ctx)
	if len(messages) > 0 {
		return a.send(ctx, messages)
	} else if !isDamage(err) {
		return err
	}
	// A replicated store repairs the body, and until then it blocks nothing.
	q.logStoreError(ctx, err)
	return a.settleAll(ctx, a.sections[:1], NewDamageResult(err))
}

// recoveryStep is the next probe of a stream that had pending updates at the start. It reads the mark before
// it raises the settle version, because only the stored version shows whether the disk is older than the mark.
type recoveryStep byte

const (
	recoveryNone recoveryStep = iota
	recoveryReadMark
	recoveryFence
)

// fenceBatch raises the settle version if a batch of updates may still be on its way. The probe that follows
// makes the destination refuse that batch, so that its sections can be skipped. A failure can cost a repeat.
func (a *attempt) fenceBatch(ctx context.Context) {
	if !a.stream.needsFence {
		return
	}
	err := a.settle(ctx, settlement{})
	if a.stream.needsFence = err != nil; err != nil {
		a.queue.logStoreError(ctx, err)
	}
}

func countRecipients(sections []*section) (recipientCount int) {
	for _, each := range sections {
		recipientCount += each.count
	}
	return recipientCount
}

func countBatchBytes(sections []*section) (byteCount int64) {
	for _, each := range sections {
		byteCount += int64(each.countBytes())
	}
	return byteCount
}

func getLastSequence(sections []*section) uint64 {
	if len(sections) == 0 {
		return 0
	}
	return sections[len(sections)-1].getSequence()
}

// takeSections sets a.sections to one batch of the pending sections through sequence.
func (a *attempt) takeSections(ctx context.Context, sequence uint64) (err error) {
	q, s := a.queue, a.stream
	limits := streamLimits[s.kind]
	if s.batchLimit > 0 {
		limits.batchMessages = s.batchLimit
	}
	q.mutex.Lock()
	isSmall := !s.hasRows() && s.sectionBytes <= SmallBytes
	q.mutex.Unlock()
	// A batch is in memory twice: as it was read, and encoded. It shrinks to the free memory, and
	// a small one needs none, so slow destinations hold up no small message.
	owner := budget.IdentifyPeer(a.domain)
	if s.kind == StreamLarge {
		owner = owner.ForTransfer()
	} else if !isSmall {
		var amount int64
		if a.memory, amount = q.options.Memory.ReserveAvailable(owner, 2*SmallBytes, 2*int64(limits.batchBytes)); int(amount/2) < limits.batchBytes {
			limits.batchBytes = max(int(amount/2), SmallBytes)
			shrunkBatchCount.Add(1)
		}
	}
	var recipientCount, byteCount int
	admitSection := func(next *section) bool {
		if next.getSequence() > sequence {
			return false
		}
		a.hasBacklog = len(a.sections) > 0 && (len(a.sections) == limits.batchMessages || recipientCount+next.count > MaxBatchRecipients ||
			byteCount+next.countBytes() > limits.batchBytes || a.domain == q.options.Domain && recipientCount >= MaxMessageRecipients)
		if !a.hasBacklog {
			a.sections, recipientCount, byteCount = append(a.sections, next), recipientCount+next.count, byteCount+next.countBytes()
		}
		return !a.hasBacklog
	}
	q.mutex.Lock()
	lower := max(s.cursor+1, s.rows.firstSequence)
	if a.areRows = s.hasRows(); !a.areRows && sequence == math.MaxUint64 && len(s.sections) <= limits.batchMessages &&
		s.sectionBytes <= limits.batchBytes && s.windowCount <= MaxBatchRecipients && a.domain != q.options.Domain {
		// All fit. Reading each section here would miss the processor's cache once for each, under the mutex.
		a.sections, byteCount = slices.Clone(s.sections), s.sectionBytes
	} else if !a.areRows {
		a.sections = make([]*section, 0, min(len(s.sections), limits.batchMessages))
		for _, next := range s.sections {
			if !admitSection(next) {
				break
			}
		}
	}
	q.mutex.Unlock()
	if a.areRows {
		prefix := buildStreamKey(tableBacklog, a.domain, s.kind)
		if err := q.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
			return scanRows(reader, prefix.AppendUint64(lower), prefix.End(), func(_ []byte, row *section) (bool, error) { return admitSection(row), nil })
		}); err != nil {
			return err
		}
	}
	q.mutex.Lock()
	s.takenThrough = max(s.takenThrough, getLastSequence(a.sections))
	q.mutex.Unlock()
	if s.kind == StreamLarge {
		byteCount = store.ChunkBytes
	}
	if a.memory.Shrink(2 * int64(byteCount)); byteCount > max(limits.batchBytes, 2*SmallBytes) { // One message exceeds the reservation.
		a.memory.Release()
		a.memory, err = q.options.Memory.Reserve(ctx, owner, 2*int64(byteCount))
		return err
	}
	return nil
}

// loadMessages returns the messages of a.sections up to the first whose data cannot be
// read. The transport streams those of StreamLarge.
func (a *attempt) loadMessages(ctx context.Context) (messages []Message, err error) {
	messages, hasBodies := make([]Message, len(a.sections)), false
	for index, each := range a.sections {
		messages[index], hasBodies = each.toMessage(), hasBodies || each.entry.Envelope.HasBody()
	}
	if !hasBodies || a.stream.kind == StreamLarge {
		return messages, nil
	}
	loadedCount := 0
	err = a.queue.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		for ; loadedCount < len(messages); loadedCount++ {
			if content := *messages[loadedCount].Content; content.Envelope.HasBody() {
				if content.Envelope.Data, err = reader.GetBlob(content.Envelope.Body.ID); err != nil {
					return err
				}
				messages[loadedCount].Content = &content
			}
		}
		return nil
	})
	return messages[:loadedCount], err
}

// send delivers messages, which are those of the first of a.sections, and applies the reply.
func (a *attempt) send(ctx context.Context, messages []Message) error {
	q, s := a.queue, a.stream
	sent := a.sections[:len(messages)]
	byteCount := countBatchBytes(sent) // After the reply, the sections are no longer in the processor's cache.
	if s.kind == StreamChat && a.memory == nil {
		q.watchForStall(s)
	} else if s.kind == StreamUpdate && len(sent) > 0 {
		updateBatchCount.Add(1)
		updateRecipientCount.Add(countRecipients(sent))
	}
	reply, err := q.options.Transport.Deliver(ctx, Batch{
		Domain: a.domain, Stream: s.kind, Messages: messages, Previous: a.start.mark, SettleVersion: a.start.settleVersion,
		HasBacklog: a.hasBacklog, IsKnownDomain: a.isKnownDomain, IsPing: a.isPing,
		KnownEpoch: a.knownEpoch, SenderEpoch: q.options.Store.GetLineage().GetEpoch(), Memory: a.memory,
	})
	if a.memory.Release(); err == nil && reply.MessageCount == 0 && len(messages) > 0 {
		err = errors.New("the reply has no result")
	}
	if err != nil {
		err, s.needsFence = destinationError{err}, s.needsFence || s.kind == StreamUpdate && len(messages) > 0
	} else if a.noteAnswer(reply, len(messages) == 0); reply.IsForeign {
		err = a.dropMark(ctx)
	}
	s.adaptBatchLimit(len(messages), err)
	if reply.MessageCount > 0 {
		if reply.MessageCount < len(sent) {
			sent, a.hasBacklog = sent[:reply.MessageCount], true
			byteCount = countBatchBytes(sent)
		}
		if s.kind == StreamUpdate && err == nil {
			duration := q.options.ExpiryClock.Now().Sub(a.startedAt)
			q.mutex.Lock()
			s.measureRate(byteCount, duration, a.hasBacklog)
			q.mutex.Unlock()
		}
		defer crashpoint.Reach("relay.queue.after-record")
		crashpoint.Reach("relay.queue.after-send")
	}
	switch {
	case !reply.HasMark && reply.MessageCount > 0:
		if reply.IsUnknownDomain && a.start.deliveredAt.IsZero() {
			a.deferYoungMail(sent, reply.Exceptions)
		}
		// No mark can tell later what was delivered, so the cursor is saved at once.
		return errors.Join(err, a.settle(ctx, settlement{
			sections: sent, exceptions: reply.Exceptions, through: getLastSequence(sent), isAccepted: !reply.IsUnknownDomain, isHandover: true,
		}))
	case err != nil || !reply.HasMark || reply.Mark == a.start.mark && len(messages) == 0:
		return err
	case len(messages) > 0 && reply.Mark == sent[len(sent)-1].entry.Ticket:
		return a.confirm(ctx, sent, &reply, reply.Mark)
	}
	return a.resolveMismatch(ctx, &reply)
}

// deferYoungMail turns the refusals of a domain that does not exist into deferrals, for
// those of sections that are younger than dnsOutageLimit. Under a lease the holder retries.
func (a *attempt) deferYoungMail(sections []*section, exceptions []Exception) {
	for index := range exceptions {
		position, found := slices.BinarySearchFunc(sections, exceptions[index].Sequence, func(each *section, sequence uint64) int {
			return cmp.Compare(each.getSequence(), sequence)
		})
		if found && sections[position].entry.terms.NotAfter.IsZero() && a.startedAt.Sub(sections[position].entry.createdAt) < dnsOutageLimit {
			exceptions[index].Result = envelope.NewResult(450, "4.1.2 domain does not exist or accepts no mail")
		}
	}
}

// adaptBatchLimit halves the batches after a failure, and doubles them after a success. A
// message on which the destination fails is thus soon alone, and then leaves the stream.
func (s *stream) adaptBatchLimit(messageCount int, err error) {
	switch {
	case messageCount == 0:
	case err == nil:
		s.batchLimit = min(2*s.batchLimit, streamLimits[s.kind].batchMessages)
	case messageCount == 1:
		if !errors.Is(err, ErrDestinationBusy) && !errors.Is(err, network.ErrOverloaded) {
			s.singleFailureCount++
		}
	default:
		s.batchLimit = messageCount / 2
	}
}

// noteAnswer updates what an answer says about the destination as a whole.
func (a *attempt) noteAnswer(reply Reply, isProbe bool) {
	q, s, d := a.queue, a.stream, a.stream.destination
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateOutage(d, reply, now)
	if s.isMarkConfirmed = s.isMarkConfirmed || reply.HasMark && !a.isPing && reply.Mark == s.mark; isProbe && !s.hasPending() {
		s.failureCount = 0
	}
	for kind := range d.streams {
		d.streams[kind].stallAt = time.Time{}
	}
	if reply.HasMark {
		needsProbe := s.needsProbe
		if d.setEpoch(reply.Epoch); !a.isPing { // The reply has the mark of s.
			s.needsProbe = needsProbe
		}
	}
	d.noteLineage(reply, now)
}

// confirm moves the cursor past sections, which the destination has under mark. Unless
// one needs more than that, it writes nothing.
func (a *attempt) confirm(ctx context.Context, sections []*section, reply *Reply, mark Ticket) error {
	q, s := a.queue, a.stream
	setMark := func(p *position) { p.mark, p.markSequence = mark, mark.Sequence }
	if a.areRows || len(reply.Exceptions) > 0 || slices.ContainsFunc(sections, func(each *section) bool { return each.entry.terms.IsTracked && each.entry.isRetry() }) {
		return a.settle(ctx, settlement{sections: sections, exceptions: reply.Exceptions, through: mark.Sequence, isAccepted: true, position: reply.Position, change: setMark})
	}
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	for _, each := range sections {
		if q.needsDeliveredOutcomes(each.entry) {
			s.unreported = append(s.unreported, each)
			signalWake(q.hastenCheckpoint)
		}
	}
	setMark(&s.position)
	s.confirmations.addBatch(sections, reply.Position)
	s.cursor, s.deliveredAt, s.isMarkConfirmed = max(s.cursor, mark.Sequence), now, true
	s.returnRoom(sections)
	settled := a.advanceStream()
	q.markDirty(s)
	q.mutex.Unlock()
	q.watchers.notifyEntries(settled)
	return nil
}

// advanceStream follows a move of the cursor, and returns the tracked entries that
// have settled. The caller holds q.mutex.
func (a *attempt) advanceStream() []*entry {
	s := a.stream
	if s.failureCount, s.mismatchCount, s.singleFailureCount = 0, 0, 0; !a.hasBacklog {
		s.sendAt = time.Time{}
	}
	return a.queue.dropSections(s, s.cursor, nil)
}

// resolveMismatch handles a mark that is neither the expected one nor that of the batch.
func (a *attempt) resolveMismatch(ctx context.Context, reply *Reply) error {
	q, s, mark := a.queue, a.stream, reply.Mark
	q.mutex.Lock()
	end, hasEpoch := q.epochEnds[mark.Epoch]
	isOwn := mark.IsZero() || hasEpoch && mark.Sequence <= end
	// A greater settle version shows that this disk is old, and lacks exceptions or skips.
	isAhead := isOwn && mark.Sequence > a.start.markSequence && reply.SettleVersion <= a.start.settleVersion
	// A mark from a history that this disk lacks proves nothing, unless it replaces
	// one that the destination has shown since this start.
	isBehind := a.start.markSequence > 0 && (isOwn && mark.Sequence < a.start.markSequence || !isOwn && s.isMarkConfirmed)
	s.mismatchCount++
	isFailing := s.mismatchCount > maxMismatches
	if isFailing {
		s.mismatchCount = 0
	} else if isAhead {
		s.recovered, reply.Position = reply, api.Position{}
		recoveryCount.Add(1)
	}
	q.mutex.Unlock()
	if isFailing {
		return destinationError{fmt.Errorf("the relay has shown %d unexpected marks in a row", maxMismatches)}
	} else if isAhead {
		return nil
	}
	// The commit also stops a leader that has been replaced.
	switch {
	case !isBehind:
		return a.settle(ctx, settlement{change: func(p *position) { p.mark = mark }})
	case isOwn:
		return a.recordLoss(ctx, mark, mark.Sequence)
	}
	return a.recordLoss(ctx, mark, 0)
}

func addLoss(losses []loss, added loss) []loss {
	losses = slices.DeleteFunc(append(slices.Clone(losses), added), func(each loss) bool { return added.detectedAt.Sub(each.detectedAt) > timing.ReceiptLifetime })
	if len(losses) > maxLosses {
		losses[1].after, losses[1].through = min(losses[0].after, losses[1].after), max(losses[0].through, losses[1].through)
		return losses[1:]
	}
	return losses
}

// applyMark confirms one batch of the sections that a recovered mark covers. Only the
// last batch that the destination took can have exceptions that are not recorded.
func (a *attempt) applyMark(ctx context.Context, reply *Reply) error {
	if err := a.takeSections(ctx, reply.Mark.Sequence); err != nil {
		return err
	}
	if len(a.sections) > 0 {
		return a.confirm(ctx, a.sections, reply, a.sections[len(a.sections)-1].entry.Ticket)
	}
	q, s := a.queue, a.stream
	q.mutex.Lock()
	hasStaleRows := a.areRows && s.rows.firstSequence <= s.cursor
	if !hasStaleRows {
		s.mark, s.markSequence, s.isMarkConfirmed, s.recovered = reply.Mark, reply.Mark.Sequence, true, nil
		q.markDirty(s)
	}
	q.mutex.Unlock()
	if hasStaleRows { // They may hide sections in the window.
		return a.settle(ctx, settlement{})
	}
	return nil
}

// refuseThrough gives result to one batch of the pending sections through sequence.
func (a *attempt) refuseThrough(ctx context.Context, sequence uint64, result envelope.Result) error {
	if err := a.takeSections(ctx, sequence); err != nil {
		return err
	}
	if len(a.sections) == 0 && !a.areRows {
		return nil
	}
	return a.settleAll(ctx, a.sections, result)
}

// settleAll records one result for all recipients of sections, which were not sent.
func (a *attempt) settleAll(ctx context.Context, sections []*section, result envelope.Result) error {
	exceptions := make([]Exception, len(sections))
	for index, each := range sections {
		exceptions[index] = Exception{each.getSequence(), 0, each.count, result}
	}
	return a.settle(ctx, settlement{sections: sections, exceptions: exceptions, through: getLastSequence(sections), isPage: true})
}
