package mailbox

import (
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store"
)

const (
	// The journal is indexed when it is full, or when it has grown by less than one part
	// in growthDivisor during growthInterval. A burst is thus indexed once, soon after
	// its end, and a steady flow every 85 minutes. Each pass costs two rows for each mailbox with
	// new slices, however few, and a longer journal costs memory, and time after a restart.
	growthInterval = 20 * time.Second
	growthDivisor  = 256
	// maxTailLength bounds the cost of reading a tail. A delivery indexes a longer one.
	maxTailLength = 1024
	// One transaction of indexing ends at either limit.
	maxIndexedEntries   = 16 << 10
	maxIndexedMailboxes = 2048
	// readerGracePeriod keeps indexed rows in memory for the readers of an earlier state.
	readerGracePeriod = 2 * time.Second
	// startDelay leaves the transactions and processors to the devices that connect after a start or an election.
	startDelay = 5 * time.Second
	// maxRoomWait bounds WaitForJournalRoom.
	maxRoomWait = 5 * time.Second

	backgroundOwner store.Owner = "task:mailboxes"
)

var (
	journalRowCount  = counter.New("mailbox_journal_rows", "Batches of slices that were stored as one row.")
	journalWaitCount = counter.New("mailbox_journal_waits", "Batches of a backlog that have waited for room in the journal.")
	runCount         = counter.New("mailbox_runs", "Runs that were added to the mailbox index.")
)

// runIndexer keeps the journal within its limits until ctx is done.
func (s *Service) runIndexer(ctx context.Context) {
	s.beginPass()
	defer s.endPass()
	if s.journal.measure() > 0 {
		select {
		case <-time.After(startDelay):
		case <-ctx.Done():
		}
	}
	for s.waitUntilIndexingIsDue(ctx) {
		if err := s.IndexJournal(ctx); err != nil {
			s.logError(ctx, "cannot index the journal", err)
			s.endPass()
			_ = s.clock.Sleep(ctx, retryInterval) // The loop condition checks ctx.
			s.beginPass()
			continue
		}
		select {
		case <-time.After(readerGracePeriod):
		case <-ctx.Done():
		}
		s.journal.dropIndexed()
		s.endPass()
		s.beginPass()
	}
}

func (s *Service) beginPass() { s.passEnded.Store(new(make(chan struct{}))) }

func (s *Service) endPass() { close(*s.passEnded.Swap(nil)) }

// WaitForJournalRoom waits for the indexer, for at most maxRoomWait, while the journal is nearly full. A sender
// with a backlog would otherwise overflow it, and each further slice would cost two rows and slow the indexer down.
func (s *Service) WaitForJournalRoom(ctx context.Context) {
	// The last eighth is for the batches that have passed, and for the senders who do not wait.
	if ended := s.passEnded.Load(); ended != nil && s.journal.measure() > s.maxJournalBytes/8*7 {
		journalWaitCount.Add(1)
		select {
		case <-*ended:
		case <-time.After(maxRoomWait):
		case <-ctx.Done():
		}
	}
}

// waitUntilIndexingIsDue returns false if ctx ends.
func (s *Service) waitUntilIndexingIsDue(ctx context.Context) bool {
	for ctx.Err() == nil {
		var elapsed <-chan time.Time
		byteCount := s.journal.measure()
		if byteCount >= s.indexingBytes {
			return true
		} else if byteCount > 0 {
			elapsed = time.After(growthInterval)
		}
		select {
		case <-elapsed:
			if grownBytes := s.journal.measure(); grownBytes-byteCount < grownBytes/growthDivisor {
				return true
			}
		case <-s.journalGrown:
		case <-ctx.Done():
		}
	}
	return false
}

// IndexJournal moves all slices so far from the journal to runs. Run calls it when
// that is due. Calls must not overlap.
func (s *Service) IndexJournal(ctx context.Context) error {
	ctx = store.WithOwner(ctx, backgroundOwner)
	var sealed []*generation
	var bounds journalBounds
	err := s.runIndexingStep(ctx, func(tx *store.Tx) (err error) {
		bounds, err = s.journal.synchronize(tx)
		sealed = s.journal.seal()
		return err
	})
	for _, cached := range sealed {
		// In the order of the keys, each transaction writes one narrow range.
		mailboxes := cached.sortMailboxes()
		for err == nil && len(mailboxes) > 0 {
			err = s.runIndexingStep(ctx, func(tx *store.Tx) (err error) {
				mailboxes, err = s.indexMailboxes(tx, cached, mailboxes)
				return err
			})
		}
	}
	for err == nil && bounds.first < bounds.next {
		err = s.runIndexingStep(ctx, func(tx *store.Tx) error {
			current, err := loadJournalBounds(tx)
			for end := min(current.first+2*maxIndexedMailboxes, bounds.next); current.first < end; current.first++ {
				tx.Delete(buildJournalKey(current.first))
			}
			current.save(tx)
			bounds.first = current.first
			return err
		})
	}
	if err == nil {
		s.journal.markIndexed(bounds.next)
	}
	return err
}

// runIndexingStep overtakes the deliveries if the journal is filling up. With one turn among
// hundreds of senders it would overflow, and each further slice would cost two rows.
func (s *Service) runIndexingStep(ctx context.Context, step func(*store.Tx) error) error {
	if s.journal.measure() < s.indexingBytes {
		return s.store.Update(ctx, step)
	}
	return s.store.UpdateUrgently(ctx, step)
}

// indexMailboxes returns the mailboxes of sealed that did not fit in the transaction.
func (s *Service) indexMailboxes(tx *store.Tx, sealed *generation, mailboxes []uint32) (remaining []uint32, err error) {
	entryCount := 0
	var owners [prefetchedMailboxes]address.Address
	for index, mailbox := range mailboxes {
		if index == maxIndexedMailboxes || entryCount >= maxIndexedEntries {
			return mailboxes[index:], nil
		}
		if index%prefetchedMailboxes == 0 {
			s.prefetchMailboxes(sealed, mailboxes[index:min(index+prefetchedMailboxes, len(mailboxes))], owners[:])
		}
		current, err := s.openMailbox(tx, owners[index%prefetchedMailboxes])
		// The pass over an earlier generation may have indexed the mailbox.
		if head := sealed.heads.At(mailbox).latest; err == nil && current.tailLength > 0 && head > 0 && sealed.slices.At(head-1).uid >= current.tailUID {
			entryCount += int(current.tailLength)
			err = s.indexTail(tx, current)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// prefetchMailboxes brings the headers and the entries of up to prefetchedMailboxes of sealed into the
// processor's cache, and stores their addresses in owners.
func (s *Service) prefetchMailboxes(sealed *generation, mailboxes []uint32, owners []address.Address) {
	sealed.prefetchEntries(mailboxes)
	var buffer [prefetchedMailboxes]string
	for index, mailbox := range mailboxes {
		owner := string(sealed.heads.GetKey(mailbox)) + s.addressSuffix
		owners[index], buffer[index] = address.Address(owner), owner[:len(owner)-len(s.addressSuffix)]
	}
	s.headers.Prefetch(slices.Values(buffer[:len(mailboxes)]))
}

// indexTail moves the tail to runs, and saves the header.
func (s *Service) indexTail(tx *store.Tx, current handle) error {
	if err := s.writeTail(tx, current); err != nil {
		return err
	}
	return s.saveHeader(tx, current)
}

// writeTail moves the tail to runs. The caller saves the header.
func (s *Service) writeTail(tx *store.Tx, current handle) (err error) {
	if current.tailLength == 0 {
		return nil
	}
	if s.tailBuffer, err = s.journal.listEntries(tx, current.owner, current.tailUID, s.tailBuffer); err != nil {
		return err
	}
	for run := range slices.Chunk(s.tailBuffer, maxRunLength) {
		var codec entryCodec
		s.rowBuffer = startRun(s.rowBuffer[:0], len(run))
		for _, entry := range run {
			numbers := entry.getNumbers()
			s.rowBuffer = codec.appendNumbers(s.rowBuffer, &numbers)
		}
		tx.Set(buildRunKey(current.owner, run[len(run)-1].uid), s.rowBuffer)
		runCount.Add(1)
	}
	current.tailUID, current.tailLength, current.tailBytes = current.nextUID, 0, 0
	return nil
}

// appendRun writes messages, whose UIDs ascend and follow the tail, as one run. The header
// must count them already.
func (s *Service) appendRun(tx *store.Tx, current handle, messages ...Message) error {
	putRun(tx, current.owner, messages[len(messages)-1].UID, messages)
	runCount.Add(1)
	return s.indexTail(tx, current)
}
