package mailbox

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store"
)

const (
	// The journal is indexed at either limit. Longer runs cost less per delivery,
	// and a longer journal costs memory, and time after a restart.
	defaultIndexingBytes = 64 << 20
	maxJournalAge        = 2 * time.Minute
	// One transaction of indexing ends at either limit.
	maxIndexedEntries   = 4096
	maxIndexedMailboxes = 512
	// readerGracePeriod keeps indexed rows in memory for the readers of an earlier state.
	readerGracePeriod = time.Second

	backgroundOwner store.Owner = "task:mailboxes"
)

var (
	journalRowCount = counter.New("mailbox_journal_rows", "Batches of slices that were stored as one row.")
	runCount        = counter.New("mailbox_runs", "Rows that were added to the mailbox index.")
)

// runIndexer keeps the journal within its limits until ctx is done.
func (s *Service) runIndexer(ctx context.Context) {
	for ctx.Err() == nil {
		byteCount, startedAt := s.journal.measure()
		var due <-chan time.Time
		if !startedAt.IsZero() {
			remaining := time.Until(startedAt.Add(maxJournalAge))
			if remaining > 0 && byteCount < s.indexingBytes {
				due = time.After(remaining)
			} else if err := s.IndexJournal(ctx); err == nil {
				select {
				case <-time.After(readerGracePeriod):
				case <-ctx.Done():
				}
				s.journal.dropIndexed()
				continue
			} else {
				s.logError(ctx, "cannot index the journal", err)
				_ = s.clock.Sleep(ctx, retryInterval) // The loop condition checks ctx.
				continue
			}
		}
		select {
		case <-due:
		case <-s.journalGrown:
		case <-ctx.Done():
		}
	}
}

// IndexJournal moves all slices so far from the journal to runs. Run calls it when
// that is due. Calls must not overlap.
func (s *Service) IndexJournal(ctx context.Context) error {
	ctx = store.WithOwner(ctx, backgroundOwner)
	var sealed []*generation
	var bounds journalBounds
	err := s.store.Update(ctx, func(tx *store.Tx) (err error) {
		bounds, err = s.journal.synchronize(tx)
		sealed = s.journal.seal()
		return err
	})
	var locals []string
	for _, cached := range sealed {
		locals = slices.AppendSeq(locals, maps.Keys(cached.mailboxes))
	}
	// In the order of the keys, each transaction writes one narrow range.
	slices.SortFunc(locals, func(first, second string) int {
		return cmp.Or(cmp.Compare(len(first), len(second)), strings.Compare(first, second))
	})
	for locals = slices.Compact(locals); err == nil && len(locals) > 0; {
		err = s.store.Update(ctx, func(tx *store.Tx) (err error) {
			locals, err = s.indexMailboxes(tx, locals)
			return err
		})
	}
	for err == nil && bounds.first < bounds.next {
		err = s.store.Update(ctx, func(tx *store.Tx) error {
			current, err := loadJournalBounds(tx)
			for end := min(current.first+maxIndexedEntries, bounds.next); current.first < end; current.first++ {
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

// indexMailboxes returns the local parts that did not fit in the transaction.
func (s *Service) indexMailboxes(tx *store.Tx, locals []string) (remaining []string, err error) {
	entryCount := 0
	for index, local := range locals {
		if index == maxIndexedMailboxes || entryCount >= maxIndexedEntries {
			return locals[index:], nil
		}
		current, err := s.loadState(tx, address.Address(local+"@"+s.accounts.Domain()))
		if err != nil {
			return nil, err
		}
		writtenCount, err := s.writeTail(tx, current, maxIndexedEntries)
		if err == nil && writtenCount == maxIndexedEntries && !current.isRowExact {
			return locals[index:], nil
		}
		if entryCount += writtenCount; err == nil {
			err = s.checkpointIfDue(tx, current)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// writeTail moves up to limit entries of the tail to runs.
func (s *Service) writeTail(tx *store.Tx, current *state, limit int) (writtenCount int, err error) {
	if current.tailLength == 0 {
		return 0, nil
	}
	entries, err := s.journal.listEntries(tx, current.owner, current.tailUID)
	if err != nil {
		return 0, err
	}
	entries = entries[:min(len(entries), limit)]
	for run := range slices.Chunk(entries, maxRunLength) {
		s.runBuffer = startRun(s.runBuffer[:0], len(run))
		for _, entry := range run {
			s.runBuffer = append(s.runBuffer, entry...)
		}
		lastUID := readEntryUID(run[len(run)-1])
		tx.Set(buildRunKey(current.owner, lastUID), s.runBuffer)
		current.tailUID, current.uncheckpointedRuns = lastUID+1, current.uncheckpointedRuns+1
		runCount.Add(1)
	}
	current.tailLength -= len(entries)
	return len(entries), nil
}
