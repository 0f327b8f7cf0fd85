package witness

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/store"
)

// The outbox has the newest value of each name that a witness may lack, in the order of the revisions.
// Each witness has a cursor in memory, so a restart repeats some writes and loses none.

const (
	// maxCopiesPerExchange keeps a burst within the record limits of a witness.
	maxCopiesPerExchange = 512
	// trimDelay lets the values of a burst leave the outbox together, up to maxTrimmedCopies in a transaction.
	trimDelay        = 10 * time.Second
	maxTrimmedCopies = 4096

	// A witness admits a large record only within half of its quota. Such a copy must not hold back the small ones.
	largeCopyBytes = 8 << 10

	outboxVersion = 1
)

var copyBackoff = clock.Backoff{Initial: time.Second, Max: time.Minute}

func buildOutboxPrefix() store.Key { return store.NewKey(tableWitness).AppendString("outbox") }

func addToOutbox(tx *store.Tx, entry namedCopy) {
	tx.Set(buildOutboxPrefix().AppendUint64(entry.revision), store.NewEncoder(outboxVersion).PutString(entry.name).PutBytes(entry.value).PutUint(entry.revision).Bytes())
}

// removeFromOutbox checks the name, because another store may have given revision to an adopted copy.
func removeFromOutbox(tx *store.Tx, name string, revision uint64) error {
	key := buildOutboxPrefix().AppendUint64(revision)
	value, found, err := tx.BypassCache().Get(key)
	if found && store.NewDecoder(value, outboxVersion).ReadString() == name {
		tx.Delete(key)
	}
	return err
}

// listOutbox returns up to limit entries with a revision above after.
func listOutbox(reader store.Reader, after uint64, limit int) (entries []namedCopy, _ error) {
	prefix := buildOutboxPrefix()
	err := reader.Scan(prefix.AppendUint64(after+1), prefix.End(), func(_, value []byte) (bool, error) {
		row := store.NewDecoder(value, outboxVersion)
		entries = append(entries, namedCopy{row.ReadString(), row.ReadBytes(), row.ReadUint()})
		return len(entries) < limit, row.Finish()
	})
	return entries, err
}

// CountPending returns the number of values that any witness lacks.
func (c *Copies) CountPending(reader store.Reader) (int, error) {
	c.mutex.Lock()
	writtenRevision := c.writtenRevision
	c.mutex.Unlock()
	entries, err := listOutbox(reader, writtenRevision, math.MaxInt)
	deferredCount, deferredErr := c.countDeferredSets(reader)
	return len(entries) + deferredCount, errors.Join(err, deferredErr)
}

// cursor is the progress of one witness through the outbox.
type cursor struct {
	domain          string
	writtenRevision uint64
	failureCount    int
	retryAt         time.Time
	isWriting       bool
}

// outboxWriter belongs to the goroutine of writeOutbox.
type outboxWriter struct {
	*Copies
	cursors map[string]*cursor
	// finished has the cursors after their exchanges.
	finished        chan cursor
	exchanges       sync.WaitGroup
	trimmedRevision uint64
	trimAt          time.Time
}

// writeOutbox keeps one exchange with each witness in progress, so a silent one delays no other.
func (c *Copies) writeOutbox(ctx context.Context) {
	w := &outboxWriter{Copies: c, cursors: map[string]*cursor{}, finished: make(chan cursor, witnessCount)}
	defer w.exchanges.Wait()
	for failureCount := 0; ctx.Err() == nil; {
		for range len(w.finished) {
			if finished := <-w.finished; w.cursors[finished.domain] != nil {
				w.cursors[finished.domain] = &finished
			}
		}
		next, err := w.startExchanges(ctx)
		if err = errors.Join(err, w.trimOutbox(ctx)); err == nil {
			next, failureCount = clock.Earliest(next, w.trimAt), 0
		} else {
			next, failureCount = c.options.Clock.Now().Add(copyBackoff.Delay(failureCount)), failureCount+1
		}
		_ = c.options.Clock.WaitUntil(ctx, next, c.wakeWriter) // The loop condition checks ctx.
	}
}

var errNoWitness = errors.New("the relay has no witness")

// startExchanges returns the time of the next retry, or zero.
func (w *outboxWriter) startExchanges(ctx context.Context) (next time.Time, _ error) {
	err := w.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		local, stateErr := loadState(reader)
		lastRevision, revisionErr := store.GetUint(reader, buildLastRevisionKey())
		position, err := store.ReadPosition(reader)
		if local.addWitnesses(w.options.KnownRelays); len(local.witnesses) == 0 {
			err = errNoWitness
		}
		if err := errors.Join(stateErr, revisionErr, err); err != nil {
			return err
		}
		maps.DeleteFunc(w.cursors, func(domain string, _ *cursor) bool { return !slices.Contains(local.witnesses, domain) })
		pages := map[uint64][]namedCopy{lastRevision: nil} // by the revision that they follow
		for _, domain := range local.witnesses {
			if w.cursors[domain] == nil {
				w.cursors[domain] = &cursor{domain: domain, writtenRevision: w.trimmedRevision}
			}
			current := w.cursors[domain]
			if current.isWriting {
				continue
			} else if wait := current.retryAt.Sub(w.options.Clock.Now()); wait > 0 && wait <= 2*copyBackoff.Max { // More shows that the clock was set back.
				next = clock.Earliest(next, current.retryAt)
				continue
			}
			entries, isListed := pages[current.writtenRevision]
			if !isListed {
				if entries, err = listOutbox(reader, current.writtenRevision, maxCopiesPerExchange); err != nil {
					return err
				}
				pages[current.writtenRevision] = entries
			}
			if len(entries) > 0 {
				w.startExchange(ctx, *current, position, entries)
				current.isWriting = true
			}
		}
		return nil
	})
	return next, err
}

func (w *outboxWriter) startExchange(ctx context.Context, current cursor, position api.Position, entries []namedCopy) {
	w.exchanges.Go(func() {
		writtenCount := w.writeCopies(ctx, current.domain, position, entries)
		if writtenCount > 0 {
			current.writtenRevision, current.failureCount = entries[writtenCount-1].revision, 0
		} else {
			current.retryAt, current.failureCount = w.options.Clock.Now().Add(copyBackoff.Delay(current.failureCount)), current.failureCount+1
		}
		select {
		case w.finished <- current:
			signalWake(w.wakeWriter)
		case <-ctx.Done():
		}
	})
}

// writeCopies returns the number of leading entries that the witness at domain has, or has refused for their size. position covers their commits.
func (c *Copies) writeCopies(ctx context.Context, domain string, position api.Position, entries []namedCopy) (writtenCount int) {
	operations := make([]api.RecordOperation, 0, 1+len(entries))
	for _, entry := range append([]namedCopy{c.options.buildPositionCopy(position)}, entries...) {
		operations = append(operations, c.seals.buildWrite(c.options.Options, domain, entry))
	}
	for index, result := range c.options.Exchange(ctx, operations) {
		switch {
		case result.Error == nil || result.Error.Code == api.CodeConflict:
		case result.Error.Code == api.CodeForbidden && index > 0 && len(entries[index-1].value) > largeCopyBytes:
			c.options.Logger.Warn("a witness has no room for the copy of a setting; make a backup", "witness", domain, "name", entries[index-1].name, "error", result.Error)
		default:
			return writtenCount
		}
		writtenCount = index
	}
	return writtenCount
}

// trimOutbox removes the entries that every witness has, once they have waited for trimDelay.
func (w *outboxWriter) trimOutbox(ctx context.Context) error {
	if len(w.cursors) == 0 {
		return nil
	}
	writtenRevision, now := uint64(math.MaxUint64), w.options.Clock.Now()
	for _, current := range w.cursors {
		writtenRevision = min(writtenRevision, current.writtenRevision)
	}
	w.mutex.Lock()
	w.writtenRevision = writtenRevision
	w.mutex.Unlock()
	switch {
	case writtenRevision <= w.trimmedRevision:
		w.trimAt = time.Time{}
		return nil
	case w.trimAt.IsZero() || w.trimAt.Sub(now) > trimDelay:
		w.trimAt = now.Add(trimDelay)
		return nil
	case now.Before(w.trimAt):
		return nil
	}
	var entries []namedCopy
	err := w.options.Store.Update(ctx, func(tx *store.Tx) (err error) {
		entries, err = listOutbox(tx, w.trimmedRevision, maxTrimmedCopies)
		entries = slices.DeleteFunc(entries, func(entry namedCopy) bool { return entry.revision > writtenRevision })
		for _, entry := range entries {
			tx.Delete(buildOutboxPrefix().AppendUint64(entry.revision))
		}
		return err
	})
	if err == nil && len(entries) == maxTrimmedCopies {
		w.trimmedRevision = entries[len(entries)-1].revision
	} else if err == nil {
		w.trimmedRevision, w.trimAt = writtenRevision, time.Time{}
		w.seals.clearSeals()
	}
	return err
}
