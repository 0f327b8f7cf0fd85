package holder

import (
	"context"
	"errors"
	"hash/crc64"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

const (
	// A batch has at most maxBatchUploads uploads, and stops loading at maxBatchRecipients.
	// With maxBatches of them, that bounds the memory of all rounds to about 100 MiB.
	maxBatchUploads    = 2048
	maxBatchRecipients = 1 << 19
	maxBatches         = 4
	// shortOutage is how long a domain that is down is still queued with the others. That
	// spares a second claim and report if it returns within the lease.
	shortOutage = timing.LeaseDuration * 3 / 4
)

// Run releases the uploads until ctx is done.
func (s *Service) Run(ctx context.Context) error {
	defer s.commitPool.Close()
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { _ = s.expiry.Run(ctx) }) // It returns nil when ctx is done.
	workers.Go(func() { s.pollMailboxes(ctx) })
	slots := make(chan struct{}, maxBatches)
	var checkAt time.Time
	for {
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return nil
		}
		now := s.clock.Now()
		if !now.Before(checkAt) {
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
		if s.clock.WaitUntilFrom(ctx, now, next, s.scheduler.changed) != nil {
			return nil
		}
	}
}

func (s *Service) checkBlockingDomains(now time.Time) {
	domains := s.scheduler.listBlockingDomains()
	s.options.Queue.Probe(domains...)
	for _, domain := range domains {
		s.scheduler.pullDomain(domain, s.options.Queue, now)
	}
}

// task is the round of one upload in a batch.
type task struct {
	round
	entry *entry
	// destinations is set for the commit.
	destinations *destinationCache
	// row is the stored state from which the task's upload has come.
	row []byte
	// published is the upload's publishedSequence.
	published uint64
	// needsRound is false if the upload is not due or has nothing ready or unreported.
	needsRound bool
	// isDirty means that the stored row is behind.
	isDirty, hasSent bool
	// hasSettled means that the next round waits for nothing. The queue signals no end of an
	// attempt that has had only local recipients.
	hasSettled bool
	// fullDomains get nothing under this lease, because it is not the upload's turn there.
	fullDomains map[string]bool
	// unverifiedDomains get nothing under this lease, because a query could not rule out a repeat.
	unverifiedDomains []string
	operations        []api.RecordOperation
	next              wait
	err               error
}

// excludeFullDomains returns isOpen without t.fullDomains.
func (t *task) excludeFullDomains(isOpen isOpenFunc) isOpenFunc {
	if t.fullDomains == nil {
		return isOpen
	}
	return func(domain string) bool { return !t.fullDomains[domain] && isOpen(domain) }
}

func (t *task) needsPublication() bool {
	return t.upload.usesRecords() && t.published < t.upload.sealedRelease.Sequence
}

// runBatch runs one round for each of entries, step by step for all of them.
func (s *Service) runBatch(ctx context.Context, entries []*entry) {
	batchCount.Add(1)
	slices.SortStableFunc(entries, func(a, b *entry) int { return a.takenDueAt.Compare(b.takenDueAt) })
	room := &roomReservation{service: s, destinations: s.newDestinationCache(), domains: map[string]*domainRoom{}}
	defer room.release()
	tasks := s.loadTasks(ctx, entries, room)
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
		if t.applyRead(t.operations, results, now) >= t.upload.getQuorum() && t.needsPublication() {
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
	now := s.clock.Now()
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
	now = s.clock.Now()
	for _, t := range tasks {
		if t.err == nil {
			apply(t, results[:len(t.operations)], now)
			results = results[len(t.operations):]
		}
	}
}

// loadTasks releases the entries that it returns no task for.
func (s *Service) loadTasks(ctx context.Context, entries []*entry, room *roomReservation) (tasks []*task) {
	now, isOpen, hasLongOutage := s.clock.Now(), room.destinations.isOpen, room.destinations.hasLongOutage
	incarnation := crc64.Checksum([]byte(s.options.GetIncarnation()), crc64.MakeTable(crc64.ECMA))
	var buffer store.ReadBuffer
	for recipientCount := 0; len(entries) > 0 && recipientCount < maxBatchRecipients; entries = entries[1:] {
		t := &task{entry: entries[0], round: round{
			memory: entries[0].memory, timers: s.timers, isOpen: isOpen, hasLongOutage: hasLongOutage, incarnation: incarnation,
		}}
		room.takePulledRoom(t.entry)
		if t.err = s.options.Store.ViewLocalWithBuffer(ctx, &buffer, func(reader store.Reader) error { return s.loadTask(reader, t, room, now) }); t.err != nil || t.upload == nil {
			s.finishTask(ctx, t)
			continue
		}
		tasks, recipientCount = append(tasks, t), recipientCount+t.upload.recipientCount
	}
	for _, remaining := range entries {
		s.finishTask(ctx, &task{entry: remaining, next: wait{until: clock.Earliest(now, remaining.takenDueAt)}})
	}
	return tasks
}

// destinationCache has one answer of the queue for each domain. It is safe for concurrent use.
type destinationCache struct {
	service *Service
	mutex   sync.Mutex
	states  map[string]destinationState
}

type destinationState struct {
	// isOpen is true for a domain that the relay has not tried yet: the lease bounds what a
	// wrong guess costs.
	isOpen bool
	// mayReturn is true for a domain whose outage is so short that it will probably end within a lease.
	mayReturn bool
	// hasLongOutage is true once every lease that mayReturn has admitted is over.
	hasLongOutage bool
	// room is queue.Destination.UpdateRoom.
	room int64
}

func (s *Service) newDestinationCache() *destinationCache {
	return &destinationCache{service: s, states: map[string]destinationState{}}
}

func (c *destinationCache) getState(domain string) destinationState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, found := c.states[domain]
	if !found {
		current := c.service.options.Queue.GetDestination(domain)
		isDown := !current.DownSince.IsZero()
		state = destinationState{
			isOpen:        !isDown,
			room:          current.UpdateRoom,
			mayReturn:     isDown && c.service.options.Clock.Now().Sub(current.DownSince) < shortOutage,
			hasLongOutage: current.DownFor >= shortOutage+c.service.timers.lease,
		}
		c.states[domain] = state
	}
	return state
}

func (c *destinationCache) isOpen(domain string) bool { return c.getState(domain).isOpen }

func (c *destinationCache) hasLongOutage(domain string) bool { return c.getState(domain).hasLongOutage }

// canQueue reports whether a lease that the holder has taken anyway includes domain.
func (c *destinationCache) canQueue(domain string) bool {
	state := c.getState(domain)
	return state.isOpen || state.mayReturn
}

// loadTask leaves t.upload nil if the upload no longer exists.
func (s *Service) loadTask(reader store.Reader, t *task, room *roomReservation, now time.Time) error {
	row, found, err := reader.Get(t.entry.buildKey(tableUploads))
	if err != nil || !found {
		return err
	}
	u, err := decodeUpload(t.entry.rowID, row, s.readIndexes(reader))
	if err != nil {
		return err
	}
	if t.upload, t.row, t.published = u, row, max(u.publishedSequence, t.entry.publishedSequence.Load()); u.hasNewer || u.hasLegacyGroups() {
		uploads, err := listUploads(reader, u.owner, u.version+1, s.readIndexes(reader))
		if err != nil {
			return err
		}
		for _, newer := range uploads {
			t.applyNewerUpload(newer)
		}
		u.hasNewer = u.hasNewer || len(uploads) > 0
		recycleUploads(uploads...)
	}
	if u.hasLegacyGroups() {
		t.isDirty, t.hasSettled = true, true // The commit converts them, and the round follows at once.
		return nil
	}
	if t.isDirty, err = s.refreshUpload(reader, u, t.known, now); err != nil || now.Before(u.getDueTime()) {
		return err
	}
	if t.entry.shouldRetry.Swap(false) {
		t.isDirty = u.shortenBackoff() || t.isDirty
	}
	u.needsReport = u.needsReport || t.memory.hasUnusedClaim
	room.admitTask(t, now)
	t.isOpen = t.excludeFullDomains(t.isOpen)
	hasReady := u.hasReady(t.isOpen, now)
	if !hasReady && u.isSending(t.hasLongOutage, now) {
		// Most attempts end within seconds, and then need one report and one commit.
		// Stragglers delay the report of the others by a round.
		t.isDirty = t.isDirty && now.Sub(t.memory.wroteAt).Abs() >= t.timers.round && now.Sub(u.sentAt).Abs() >= t.timers.round
		t.needsRound = t.isDirty && u.needsReport
		return nil
	}
	if t.needsRound = hasReady || u.needsReport; !hasReady {
		t.notePause(now)
	}
	return nil
}

// refreshUpload applies the queue's progress and known, and reports whether u changed.
func (s *Service) refreshUpload(reader store.Reader, u *upload, known evidence, now time.Time) (hasChanged bool, err error) {
	hasChanged = u.convertHold(s.getClockOffset())
	for _, ticket := range u.listOpenTickets() {
		progress, err := ignoreUnknownTicket(s.options.Queue.GetOutcome(reader, u.owner, ticket))
		if err != nil {
			return false, err
		}
		hasChanged = u.applyProgress(ticket, progress, s.timers, now) || hasChanged
	}
	return u.applyEvidence(known, now) || hasChanged, nil
}

func (s *Service) finishTask(ctx context.Context, t *task) {
	for index := 0; t.isYielding && index < len(t.upload.groups); index++ {
		// The wait must not run out during an outage that the queue has not noticed.
		s.options.Queue.Probe(t.upload.groups[index].listDomains()...)
	}
	if t.outcome.isReported {
		t.memory.hasUnusedClaim = false
	}
	if t.err != nil {
		if ctx.Err() == nil && !errors.Is(t.err, queue.ErrLimited) {
			s.options.Logger.Error("cannot release an upload", "error", t.err)
			if t.outcome.maySend && t.upload.usesRecords() {
				t.memory.failedAt, t.memory.hasUnusedClaim = s.clock.Now(), true
			}
		}
		t.next = wait{until: s.clock.Now().Add(s.timers.round)}
	}
	if s.scheduler.release(t.entry, t.next); t.upload != nil {
		recycleUploads(t.upload)
	}
}

// computeWait returns what the upload waits for after this round.
func (t *task) computeWait(now time.Time) (next wait) {
	u := t.upload
	// The jitter separates competing holders, and the alignment batches the uploads of one.
	nextRound := roundUp(now.Add(t.timers.round-2*timing.RoundAlignment+rand.N(2*timing.RoundAlignment)), timing.RoundAlignment)
	backoff := nextRound.Add(t.timers.computeRetryDelay(now.Sub(u.getIdleStart()), 0) - t.timers.round)
	if t.needsPublication() {
		next.until = backoff
	}
	if due := u.getDueTime(); now.Before(due) {
		if u.hasRecipients() || u.needsReport {
			next.until = clock.Earliest(next.until, due)
		} else {
			next.isIdle = true
		}
		return next
	}
	isSending := u.isSending(t.hasLongOutage, now)
	switch {
	case isSending:
		// The queue signals the end of an attempt. The poll reports a part of it.
		poll := now.Add(t.timers.round)
		next.until, next.isSending = clock.Earliest(next.until, roundUp(poll, timing.RoundAlignment)), true
	case u.needsReport && t.outcome.maySend:
		next.until = now
	case u.needsReport:
		next.until = backoff
	}
	for index := range u.groups {
		if compactAt := t.computeCompactionTime(&u.groups[index], now); compactAt.After(now) {
			next.until = clock.Earliest(next.until, compactAt)
		}
	}
	next.deferred = u.listDeferred()
	if next.isIdle = !isSending; next.isIdle {
		next.pendingDomains = u.listPendingDomains()
	}
	for target := range u.iterateDestinations {
		if target.ticket.IsZero() && (!t.isOpen(target.domain) || now.Before(target.retryAt)) {
			next.addUnqueued(target)
		}
		switch {
		case isSending && !target.ticket.IsZero():
		case !t.isOpen(target.domain):
			next.domains = append(next.domains, target.countRecipients())
		case target.ticket.IsZero() && now.Before(target.retryAt):
			next.until = clock.Earliest(next.until, roundUp(target.retryAt, timing.RoundAlignment))
		default:
			next.until = clock.Earliest(clock.Earliest(next.until, nextRound), t.deferredUntil)
		}
	}
	return next
}
