package holder

import (
	"context"
	"errors"
	"hash/crc64"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

const (
	// A batch has at most maxBatchUploads uploads, and stops loading at maxBatchRecipients.
	// With maxBatches of them, that bounds the memory of all rounds to about 100 MiB.
	maxBatchUploads    = 2048
	maxBatchRecipients = 1 << 19
	maxBatches         = 4
	// concurrentCommits is the number of a batch's transactions that wait for the
	// store at one time. They share an fsync.
	concurrentCommits = 16
	// reportInterval aligns the reports of uploads that the queue has finished.
	reportInterval = time.Second
)

// Run releases the uploads until ctx is done.
func (s *Service) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { _ = s.expiry.Run(ctx) }) // It returns nil when ctx is done.
	slots := make(chan struct{}, maxBatches)
	var previous, checkAt time.Time
	for {
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return nil
		}
		now := s.options.Clock.Now()
		if previous.Sub(now) > RoundInterval {
			s.scheduler.wakeAll(now)
			checkAt = now
		}
		if previous = now; !now.Before(checkAt) {
			s.checkBlockingDomains(now)
			checkAt = now.Add(s.timers.round)
		}
		due, next := s.scheduler.takeDue(now, maxBatchUploads)
		if len(due) == 0 {
			<-slots
		} else {
			workers.Go(func() {
				defer func() { <-slots }()
				s.runBatch(ctx, due)
			})
		}
		if s.scheduler.hasBlocked() {
			next = clock.Earliest(next, checkAt)
		}
		if s.options.Clock.WaitUntilFrom(ctx, now, next, s.scheduler.changed) != nil {
			return nil
		}
	}
}

func (s *Service) checkBlockingDomains(now time.Time) {
	domains := s.scheduler.listBlockingDomains()
	s.options.Queue.Probe(domains...)
	for _, domain := range domains {
		if s.isOpen(domain) {
			s.scheduler.wakeBlocked(domain, now)
		}
	}
}

// isOpen is true for a domain that the relay has not tried yet: the lease bounds
// what a wrong guess costs.
func (s *Service) isOpen(domain string) bool {
	state := s.options.Queue.GetDestination(domain)
	return state.DownSince.IsZero() && !state.HasBacklog
}

// task is the round of one upload in a batch.
type task struct {
	round
	entry *entry
	// published is the greatest release record that two record relays have confirmed.
	published uint64
	// needsRound is false if the upload is not due or has nothing ready or unreported.
	needsRound bool
	// isDirty means that the stored row is behind.
	isDirty, hasSent bool
	operations       []api.RecordOperation
	next             wait
	err              error
}

func (t *task) needsPublication() bool {
	return t.upload.isLeased() && t.published < t.upload.sealedRelease.Sequence
}

// runBatch runs one round for each of entries, step by step for all of them.
func (s *Service) runBatch(ctx context.Context, entries []*entry) {
	batchCount.Add(1)
	tasks := s.loadTasks(ctx, entries)
	if slices.ContainsFunc(tasks, func(t *task) bool { return t.needsRound && t.upload.needsReport }) {
		crashpoint.Reach("relay.outbox.before-report")
	}
	s.exchange(ctx, tasks, func(t *task, now time.Time) ([]api.RecordOperation, error) {
		if !t.needsRound {
			return nil, nil
		}
		roundCount.Add(1)
		t.memory.needsFullRound = t.memory.needsFullRound || t.needsPublication()
		return t.planFastRound(now)
	}, func(t *task, results []api.RecordResult, now time.Time) {
		t.needsRound = t.needsRound && !t.applyFastRound(t.operations, results, now)
	})
	s.exchange(ctx, tasks, func(t *task, _ time.Time) ([]api.RecordOperation, error) {
		return t.planRead(t.needsPublication(), t.needsRound), nil
	}, func(t *task, results []api.RecordResult, now time.Time) {
		if t.applyRead(t.operations, results, now) >= majority && t.needsPublication() {
			t.published, t.isDirty = t.upload.sealedRelease.Sequence, true
		}
	})
	var active []*task
	for _, t := range tasks {
		if t.needsRound {
			active = append(active, t)
		}
	}
	fullRoundCount.Add(len(active))
	s.exchange(ctx, active, func(t *task, now time.Time) ([]api.RecordOperation, error) {
		if !t.upload.hasReady(t.isOpen, now) {
			return nil, nil
		}
		return t.planNewerRead(), nil
	}, func(t *task, results []api.RecordResult, now time.Time) { t.applyRead(t.operations, results, now) })
	s.exchange(ctx, active, (*task).planWrite, func(t *task, results []api.RecordResult, now time.Time) { t.applyWrite(t.operations, results, now) })
	if slices.ContainsFunc(tasks, func(t *task) bool { return t.outcome.maySend }) {
		crashpoint.Reach("relay.outbox.before-release")
	}
	s.commitTasks(ctx, tasks)
}

// exchange sends the operations that plan returns for all tasks together.
func (s *Service) exchange(ctx context.Context, tasks []*task,
	plan func(*task, time.Time) ([]api.RecordOperation, error), apply func(*task, []api.RecordResult, time.Time),
) {
	var operations []api.RecordOperation
	now := s.options.Clock.Now()
	for _, t := range tasks {
		if t.operations = nil; t.err == nil {
			t.operations, t.err = plan(t, now)
		}
		if t.err == nil {
			operations = append(operations, t.operations...)
		}
	}
	var results []api.RecordResult
	if len(operations) > 0 {
		results = s.options.Records.ExchangeBatch(ctx, operations)
	}
	now = s.options.Clock.Now()
	for _, t := range tasks {
		if t.err == nil {
			apply(t, results[:len(t.operations)], now)
			results = results[len(t.operations):]
		}
	}
}

// loadTasks releases the entries that it returns no task for.
func (s *Service) loadTasks(ctx context.Context, entries []*entry) (tasks []*task) {
	now, isOpen := s.options.Clock.Now(), s.cacheDestinations()
	epoch := crc64.Checksum([]byte(s.options.GetEpoch()), crc64.MakeTable(crc64.ECMA))
	err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		for recipientCount := 0; len(entries) > 0 && recipientCount < maxBatchRecipients; entries = entries[1:] {
			t := &task{entry: entries[0], round: round{memory: &entries[0].memory, timers: s.timers, isOpen: isOpen, epoch: epoch}}
			if t.err = s.loadTask(reader, t, now); t.err != nil || t.upload == nil {
				s.finishTask(ctx, t)
				continue
			}
			tasks, recipientCount = append(tasks, t), recipientCount+t.upload.recipientCount
		}
		return nil
	})
	for _, remaining := range entries {
		s.finishTask(ctx, &task{entry: remaining, next: wait{until: now}, err: err})
	}
	return tasks
}

// cacheDestinations returns isOpen with one answer per domain, for use by one goroutine.
func (s *Service) cacheDestinations() isOpenFunc {
	cache := map[string]bool{}
	return func(domain string) bool {
		isOpen, found := cache[domain]
		if !found {
			isOpen = s.isOpen(domain)
			cache[domain] = isOpen
		}
		return isOpen
	}
}

// loadTask leaves t.upload nil if the upload no longer exists.
func (s *Service) loadTask(reader store.Reader, t *task, now time.Time) error {
	uploads, err := listUploads(reader, t.entry.owner, t.entry.version)
	if err != nil || len(uploads) == 0 || uploads[0].version != t.entry.version {
		return err
	}
	u := uploads[0]
	value, found, err := reader.Get(u.buildKey(tableActive))
	if err != nil || !found {
		return err
	}
	row, err := decodeActiveRow(value)
	if err != nil {
		return err
	}
	t.upload, t.published = u, row.publishedSequence
	for _, newer := range uploads[1:] {
		t.applyNewerUpload(newer)
	}
	if t.isDirty, err = s.refreshUpload(reader, u, t.known, now); err != nil || now.Before(u.getDueTime()) {
		return err
	}
	u.needsReport = u.needsReport || t.memory.hasUnusedClaim
	hasReady := u.hasReady(t.isOpen, now)
	if !hasReady && u.isSending(now) {
		// Most attempts end within seconds, and then need one report and one commit.
		// Stragglers delay the report of the others by at most twice batchInterval.
		t.isDirty = t.isDirty && now.Sub(t.memory.wroteAt).Abs() >= batchInterval && now.Sub(u.sentAt) >= batchInterval
		t.needsRound = t.isDirty && u.needsReport
		return nil
	}
	if t.needsRound = hasReady || u.needsReport; !hasReady {
		t.memory.readyCount, t.memory.failureCount = 0, 0
	}
	return nil
}

// refreshUpload applies the queue's progress and known, and reports whether u changed.
func (s *Service) refreshUpload(reader store.Reader, u *upload, known evidence, now time.Time) (hasChanged bool, err error) {
	hasChanged = u.rebaseHold(now)
	for _, ticket := range u.listOpenTickets() {
		progress, err := s.getProgress(reader, u.owner, ticket)
		if err != nil {
			return false, err
		}
		hasChanged = u.applyProgress(ticket, progress, s.timers, now) || hasChanged
	}
	return u.applyEvidence(known, now) || hasChanged, nil
}

// commitTasks stores the outcome of each task in a transaction of its own, so that
// one that fails affects no other and its owner is charged.
func (s *Service) commitTasks(ctx context.Context, tasks []*task) {
	work := make(chan *task, len(tasks))
	for _, t := range tasks {
		work <- t
	}
	close(work)
	var workers sync.WaitGroup
	for range min(concurrentCommits, len(tasks)) {
		workers.Go(func() {
			isOpen := s.cacheDestinations()
			for t := range work {
				if t.isOpen = isOpen; t.err == nil {
					t.err = s.commitTask(ctx, t)
				}
				s.finishTask(ctx, t)
			}
		})
	}
	workers.Wait()
}

func (s *Service) finishTask(ctx context.Context, t *task) {
	if t.outcome.isReported {
		t.memory.hasUnusedClaim = false
	}
	if t.err != nil {
		if ctx.Err() == nil && !errors.Is(t.err, queue.ErrLimited) {
			s.options.Logger.Error("cannot release an upload", "error", t.err)
			if t.outcome.maySend && t.upload.isLeased() {
				t.memory.failedAt, t.memory.hasUnusedClaim = s.options.Clock.Now(), true
			}
		}
		t.next = wait{until: s.options.Clock.Now().Add(s.timers.round)}
	}
	s.scheduler.release(t.entry, t.next)
}

func (s *Service) commitTask(ctx context.Context, t *task) error {
	t.next = t.computeWait(s.options.Clock.Now())
	if !t.isDirty && !t.outcome.maySend && !t.outcome.isReported && !t.hasLearned && !t.next.isFinished() {
		return nil
	}
	var blobs []store.BlobID
	if t.outcome.maySend {
		blobs = t.listReadyGroups(s.options.Clock.Now())
	}
	// Each transaction sends a bounded part, so that other writers wait for none long.
	for isFirst := true; isFirst || len(blobs) > 0; isFirst = false {
		groups := map[store.BlobID]api.Group{}
		var err error
		if blobs, err = s.preloadGroups(ctx, blobs, groups); err == nil {
			err = s.commitPart(ctx, t, groups)
		}
		if err != nil {
			return err
		}
	}
	if t.hasSent {
		t.outcome.updateCounters()
		crashpoint.Reach("relay.outbox.after-release")
	}
	return nil
}

func (s *Service) commitPart(ctx context.Context, t *task, groups map[store.BlobID]api.Group) error {
	return s.options.Store.Update(store.WithOwner(ctx, t.entry.chargedTo), func(tx *store.Tx) error {
		// A request may have changed the upload since the round began.
		u, err := loadUpload(tx.BypassCache(), t.entry.identifier)
		if err != nil || u == nil {
			t.next = wait{}
			return err
		}
		now := s.options.Clock.Now()
		hasChanged, err := s.refreshUpload(tx, u, t.known, now)
		if err != nil {
			return err
		}
		if t.outcome.isReported && t.outcome.reported.Includes(u.delivered) {
			u.needsReport, hasChanged = false, true
		}
		if t.outcome.maySend {
			if err := s.sendReady(tx, u, t, groups, now); err != nil {
				return err
			}
			// Local recipients have their outcome already.
			if _, err := s.refreshUpload(tx, u, evidence{}, now); err != nil {
				return err
			}
		}
		t.upload = u
		if t.next = t.computeWait(now); t.next.isFinished() {
			tx.Delete(u.buildKey(tableActive))
		} else {
			tx.Set(u.buildKey(tableActive), activeRow{u.getDueTime(), t.published}.encode())
		}
		if !hasChanged && !t.outcome.maySend {
			return nil
		}
		return saveUpload(tx, u)
	})
}

func (o outcome) updateCounters() {
	leaseCount.Add(1)
	if o.isForced {
		forcedCount.Add(1)
	}
	if o.isTakeover {
		takeoverCount.Add(1)
	}
}

func (t *task) listReadyGroups(now time.Time) (blobs []store.BlobID) {
	for _, entry := range t.upload.groups {
		if slices.ContainsFunc(entry.destinations, func(target destination) bool { return target.isReady(t.isOpen, now) }) {
			blobs = append(blobs, entry.blob)
		}
	}
	return blobs
}

// preloadGroups reads the first of blobs into groups, outside the transaction, and returns
// the others. One that cannot be read holds up no other.
func (s *Service) preloadGroups(ctx context.Context, blobs []store.BlobID, groups map[store.BlobID]api.Group) ([]store.BlobID, error) {
	if len(blobs) == 0 {
		return nil, nil
	}
	err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		for recipientCount := 0; len(blobs) > 0 && recipientCount < maxGroupRecipients; blobs = blobs[1:] {
			if stored, err := loadGroup(reader, blobs[0]); err == nil {
				groups[blobs[0]], recipientCount = stored, recipientCount+len(stored.Recipients)
			} else if !errors.Is(err, store.ErrBlobNotFound) {
				s.options.Logger.Error("cannot read a group of an upload", "error", err)
			}
		}
		return nil
	})
	return blobs, err
}

// sendReady appends the ready recipients of groups to the queue, under the lease of t.
func (s *Service) sendReady(tx *store.Tx, u *upload, t *task, groups map[store.BlobID]api.Group, now time.Time) (err error) {
	hasSent := false
	u.needsReport = u.needsReport || u.isLeased() && !t.outcome.isForced
	if !now.Before(t.leaseEnd) {
		return nil
	}
	for _, entry := range u.groups {
		stored, isLoaded := groups[entry.blob]
		var targets []*destination
		var selected []api.TaggedRecipient
		for index := 0; isLoaded && index < len(entry.destinations); index++ {
			if target := &entry.destinations[index]; target.isReady(t.isOpen, now) {
				if selected, err = selectRecipients(selected, stored, target); err != nil {
					return err
				}
				targets = append(targets, target)
			}
		}
		if len(targets) == 0 {
			continue
		}
		ticket, err := s.options.Queue.Append(tx, s.buildEnvelope(stored.Payload, selected), queue.Terms{Owner: u.owner, IsTracked: true, NotAfter: t.leaseEnd})
		if err != nil {
			return err
		}
		for _, target := range targets {
			target.ticket, target.retryAt = ticket, time.Time{}
		}
		// The first attempts have most recipients, so the limit drops later ones.
		u.attempts, hasSent = append(u.attempts[:min(len(u.attempts), maxAttempts-1)], attempt{ticket: ticket}), true
	}
	if hasSent && !t.hasSent {
		t.hasSent = true
		u.sentAt, u.leaseEnd, u.leaseCount = now, t.leaseEnd, u.leaseCount+1
		if t.outcome.isForced {
			u.forcedCount++
		}
		if t.outcome.isTakeover {
			u.takeoverCount++
		}
	}
	return nil
}

func (s *Service) buildEnvelope(payload []byte, recipients []api.TaggedRecipient) envelope.Envelope {
	message := envelope.Envelope{
		From: address.UpdateSender(s.options.Domain), Class: envelope.Update, Data: payload, SourceDomain: s.options.Domain,
		Recipients: make([]address.Address, len(recipients)), KeyPackets: make([][]byte, len(recipients)),
	}
	for index, entry := range recipients {
		message.Recipients[index], message.KeyPackets[index] = entry.Address, entry.KeyPacket
	}
	return message
}

// computeWait returns what the upload waits for after this round.
func (t *task) computeWait(now time.Time) (next wait) {
	u := t.upload
	// The jitter separates competing holders, and the alignment batches the uploads of one.
	nextRound := roundUp(now.Add(t.timers.round-2*batchInterval+rand.N(2*batchInterval)), batchInterval)
	backoff := nextRound.Add(t.timers.computeRetryDelay(now.Sub(u.getIdleStart()), 0) - t.timers.round)
	if t.needsPublication() {
		next.until = backoff
	}
	if due := u.getDueTime(); now.Before(due) {
		if u.hasRecipients() || u.needsReport {
			next.until = clock.Earliest(next.until, due)
		}
		return next
	}
	isSending := u.isSending(now)
	switch {
	case isSending:
		// The queue signals the end of an attempt. The poll reports a part of it.
		poll := now.Add(min(max(now.Sub(u.sentAt), batchInterval), t.timers.round))
		next.until, next.isSending = clock.Earliest(next.until, roundUp(poll, batchInterval)), true
	case u.needsReport && t.outcome.maySend:
		next.until = now
	case u.needsReport:
		next.until = backoff
	}
	for target := range u.iterateDestinations {
		switch {
		case !t.isOpen(target.domain):
			if !slices.Contains(next.domains, target.domain) {
				next.domains = append(next.domains, target.domain)
			}
		case target.ticket.IsZero() && now.Before(target.retryAt):
			next.until = clock.Earliest(next.until, roundUp(target.retryAt, batchInterval))
		case target.ticket.IsZero() || !isSending:
			next.until = clock.Earliest(next.until, nextRound)
		}
	}
	return next
}
