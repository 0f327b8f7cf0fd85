package witness

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/store"
)

const (
	// MaxSilence is how long a source can be silent, while another answers, before it is given up.
	MaxSilence = 7 * 24 * time.Hour
	// probeInterval separates the probes of the sources while nothing is outstanding.
	probeInterval = time.Hour
	// maxPageAttempts is the number of reads of one page after which a scan continues without a source.
	maxPageAttempts = 3
)

var (
	probeBackoff = clock.Backoff{Initial: time.Second, Max: time.Minute}
	// scanBackoff follows a scan that has failed, since each reads the copies of all accounts.
	scanBackoff = clock.Backoff{Initial: time.Minute, Max: 6 * time.Hour}

	errIncompleteScan = errors.New("a witness has stopped answering")
)

func readLoss(ctx context.Context, database *store.Store) (lost loss, _ error) {
	err := database.ViewLocal(ctx, func(reader store.Reader) (err error) {
		lost, err = loadLoss(reader)
		return err
	})
	return lost, err
}

// Load precedes the services. After a loss it applies the settings that the witnesses return within timeout, which is in real time.
func (c *Copies) Load(ctx context.Context, timeout time.Duration) error {
	var isOutdated bool
	err := c.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		deferredCount, countErr := c.countDeferredSets(reader)
		c.mayHaveDeferredSets = deferredCount > 0
		_, isOutdated, err = reader.Get(buildOutdatedKey())
		return errors.Join(countErr, err)
	})
	if isOutdated {
		err = c.options.Store.Update(ctx, func(tx *store.Tx) error {
			local, err := loadState(tx)
			local.addWitnesses(c.options.KnownRelays)
			tx.Delete(buildOutdatedKey())
			return errors.Join(err, modifyLoss(tx, func(l *loss) {
				l.addSources(local.witnesses...)
				l.requestScans(l.listSources())
			}))
		})
	}
	lost, lossErr := readLoss(ctx, c.options.Store)
	if err := errors.Join(err, lossErr); err != nil || !lost.needsScan() {
		return err
	}
	c.checkedAccounts, c.hasUnreadSettings, c.mayHaveDeferredSets = map[address.Address]bool{}, true, true
	readCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	copies, silent := c.readSettings(readCtx, lost.listSources())
	if err := c.applySettings(ctx, copies, len(silent) < len(lost.sources)); err != nil {
		c.options.Logger.Warn("cannot apply the settings that the witnesses have; the relay tries again", "error", err)
	}
	return nil
}

func (c *Copies) readSettings(ctx context.Context, witnesses []string) (copies []namedCopy, silent []string) {
	var names []string
	for _, entry := range c.settings {
		names = append(names, entry.name)
	}
	return c.readCopies(ctx, witnesses, names)
}

// applySettings takes the result of readSettings. hasAnswer is false if every witness was silent.
func (c *Copies) applySettings(ctx context.Context, copies []namedCopy, hasAnswer bool) error {
	if !hasAnswer {
		return nil
	}
	var failure error
	for index, candidate := range copies {
		if candidate.revision > 0 {
			failure = errors.Join(failure, c.options.Store.Update(ctx, func(tx *store.Tx) error {
				baseRevision, err := store.GetUint(tx, buildBaseRevisionKey())
				return errors.Join(err, c.adoptCopy(tx, candidate, baseRevision, func() (bool, error) { return true, c.settings[index].apply(tx, candidate.value) }))
			}))
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasUnreadSettings = c.hasUnreadSettings && failure != nil
	return failure
}

// HasUnreadSettings reports whether the store may have lost settings, and no witness has answered yet.
func (c *Copies) HasUnreadSettings() bool {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasUnreadSettings
}

// WaitForScan returns once the accounts have what the answering witnesses know, or ctx has ended. It needs Run.
func (c *Copies) WaitForScan(ctx context.Context) {
	if c != nil {
		select {
		case <-c.scanned:
		case <-ctx.Done():
		}
	}
}

// ListSilentSources returns the relays that may have lost copies, and have not answered the last probe.
func (c *Copies) ListSilentSources() []string {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.silentSources
}

// AbandonSilentSources gives up the copies of those sources that do not answer now, and returns their domains.
func (c *Copies) AbandonSilentSources(ctx context.Context) (abandoned []string, _ error) {
	if c == nil {
		return nil, nil
	}
	lost, err := readLoss(ctx, c.options.Store)
	if _, abandoned = c.readStatements(ctx, lost.listSources()); err != nil || len(abandoned) == 0 {
		return nil, err
	}
	return abandoned, c.options.Store.Update(ctx, func(tx *store.Tx) error {
		tx.OnCommit(func() { c.setSilentSources(nil); signalWake(c.wakeRecovery) })
		return modifyLoss(tx, func(l *loss) { l.removeSources(abandoned) })
	})
}

func (c *Copies) setSilentSources(silent []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.silentSources = silent
}

// recovery belongs to the goroutine of runRecovery.
type recovery struct {
	*Copies
	// searchedRelays have answered the search, which ends at searchEndsAt on the expiry clock.
	searchedRelays map[string]bool
	searchEndsAt   time.Time
	// scanAt is on the expiry clock too. No scan starts earlier.
	scanAt           time.Time
	scanFailureCount int
}

// runRecovery probes the sources, and scans those that answer, until ctx ends or there is none.
func (c *Copies) runRecovery(ctx context.Context) {
	finishSearch, finishScan := sync.OnceFunc(func() { close(c.searched) }), sync.OnceFunc(func() { close(c.scanned) })
	timeSource := c.options.ExpiryClock
	r := recovery{Copies: c, searchedRelays: map[string]bool{}, searchEndsAt: timeSource.Now().Add(renewalInterval)}
	for attemptCount := 0; ctx.Err() == nil; attemptCount++ {
		lost, err := readLoss(ctx, c.options.Store)
		if err == nil {
			lost, err = r.probeSources(ctx, lost)
		}
		if finishSearch(); err == nil {
			lost, err = r.scanSources(ctx, lost)
		}
		err = errors.Join(err, c.putDeferredSets(ctx))
		if finishScan(); err != nil && ctx.Err() == nil {
			c.options.Logger.Warn("cannot recover all that the witnesses have; the relay tries again", "error", err)
		}
		switch {
		case err != nil || lost.needsSearch || lost.needsScan() || len(c.ListSilentSources()) > 0:
			_ = timeSource.Sleep(ctx, probeBackoff.Delay(attemptCount)) // The loop condition checks ctx.
		case len(lost.sources) == 0:
			return
		default:
			attemptCount = -1
			_ = timeSource.WaitUntil(ctx, timeSource.Now().Add(probeInterval), c.wakeRecovery) // The loop condition checks ctx.
		}
	}
}

// readStatements returns the statements of those of domains that have one.
func (c *Copies) readStatements(ctx context.Context, domains []string) (statements map[string]statement, silent []string) {
	statements, key := map[string]statement{}, c.options.GetRecordKey()
	operations := make([]api.RecordOperation, len(domains))
	for index, domain := range domains {
		operations[index] = api.RecordOperation{Relay: domain, Key: key}
	}
	for page := range slices.Chunk(operations, pageSize) {
		for index, result := range c.options.Exchange(ctx, page) {
			if !hasAnswered(result) {
				silent = append(silent, page[index].Relay)
			} else if found := c.options.openStatement(result.Record); found.generation > 0 {
				statements[page[index].Relay] = found
			}
		}
	}
	return statements, silent
}

// probeSources finds out which sources are silent. During a search, it adds each relay that has a generation of this one.
func (r *recovery) probeSources(ctx context.Context, lost loss) (loss, error) {
	sources := lost.listSources()
	var candidates []string
	if lost.needsSearch {
		candidates = slices.DeleteFunc(listExcept(r.options.ListRelays(), sources), func(domain string) bool { return r.searchedRelays[domain] })
	}
	statements, silent := r.readStatements(ctx, slices.Concat(sources, candidates))
	if err := ctx.Err(); err != nil {
		return lost, err
	}
	listed := r.readWitnessLists(ctx, candidates, statements)
	hasAnswer, now := len(listExcept(sources, silent)) > 0, r.options.ExpiryClock.Now()
	update := func(l *loss) {
		for _, domain := range candidates {
			if _, isWitness := statements[domain]; isWitness {
				l.addSources(domain)
			}
		}
		l.addSources(listed...)
		l.needsSearch = l.needsSearch && now.Before(r.searchEndsAt)
		for index, entry := range l.sources {
			if l.sources[index].silentSince = (time.Time{}); hasAnswer && slices.Contains(silent, entry.domain) {
				l.sources[index].silentSince = clock.Earliest(entry.silentSince, now)
			}
		}
		l.sources = slices.DeleteFunc(l.sources, func(entry source) bool {
			return !entry.silentSince.IsZero() && now.Sub(entry.silentSince) >= MaxSilence
		})
	}
	previous := lost.encode()
	if update(&lost); !bytes.Equal(previous, lost.encode()) {
		if err := r.options.Store.Update(ctx, func(tx *store.Tx) error { return modifyLoss(tx, update) }); err != nil {
			return lost, err
		}
	}
	if abandoned := listExcept(sources, lost.listSources()); len(abandoned) > 0 {
		r.options.Logger.Warn("giving up the copies on silent witnesses", "witnesses", abandoned, "silence", MaxSilence)
	}
	for _, domain := range listExcept(candidates, silent) {
		r.searchedRelays[domain] = true
	}
	r.setSilentSources(slices.DeleteFunc(silent, func(domain string) bool { return !slices.Contains(lost.listSources(), domain) }))
	return lost, nil
}

// scanSources applies all copies of the sources that need a scan and answer.
func (r *recovery) scanSources(ctx context.Context, lost loss) (loss, error) {
	silent := r.ListSilentSources()
	requested := slices.DeleteFunc(slices.Clone(lost.sources), func(entry source) bool { return entry.scanRequest == 0 || slices.Contains(silent, entry.domain) })
	if !lost.needsScan() {
		r.finishLookups()
	}
	if len(requested) == 0 || r.options.ExpiryClock.Now().Before(r.scanAt) {
		return lost, nil
	}
	r.mutex.Lock()
	clear(r.checkedAccounts) // No witness may have answered their lookups.
	r.mutex.Unlock()
	scanned, err := r.scanCopies(ctx, (&loss{sources: requested}).listSources())
	if len(scanned) > 0 && err == nil {
		r.finishLookups()
		err = r.options.Store.Update(ctx, func(tx *store.Tx) error {
			return modifyLoss(tx, func(l *loss) {
				for index, entry := range l.sources {
					isCovered := func(seen source) bool { return seen.domain == entry.domain && seen.scanRequest == entry.scanRequest }
					if slices.Contains(scanned, entry.domain) && slices.ContainsFunc(requested, isCovered) {
						l.sources[index].scanRequest = 0
					}
				}
				lost = *l
			})
		})
	}
	if len(scanned) < len(requested) {
		err = errors.Join(err, errIncompleteScan)
	}
	if err == nil {
		r.scanFailureCount = 0
	} else {
		r.scanAt, r.scanFailureCount = r.options.ExpiryClock.Now().Add(scanBackoff.Delay(r.scanFailureCount)), r.scanFailureCount+1
	}
	return lost, err
}

// finishLookups ends the lookups of existing accounts.
func (c *Copies) finishLookups() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkedAccounts, c.hasUnreadSettings = nil, false
}

// scanCopies applies the copies of the settings and of all accounts, and returns those of witnesses that have answered for all.
func (c *Copies) scanCopies(ctx context.Context, witnesses []string) (scanned []string, failure error) {
	copies, silent := c.readSettings(ctx, witnesses)
	witnesses = listExcept(witnesses, silent)
	failure = c.applySettings(ctx, copies, len(witnesses) > 0)
	for after, attemptCount := address.Address(""), 1; len(witnesses) > 0; attemptCount++ {
		var owners []address.Address
		err := c.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
			owners, err = c.options.ListAccounts(reader, after, pageSize)
			return err
		})
		if err != nil || len(owners) == 0 {
			return witnesses, errors.Join(failure, err)
		}
		lookups, silent, err := c.lookUpAccounts(ctx, witnesses, owners, false)
		if len(silent) > 0 && attemptCount < maxPageAttempts {
			_ = c.options.Clock.Sleep(ctx, probeBackoff.Delay(attemptCount)) // The next view fails if ctx has ended.
			continue
		}
		if err = errors.Join(err, c.applyLookups(ctx, lookups)); err != nil {
			failure = err
		}
		witnesses, after, attemptCount = listExcept(witnesses, silent), owners[len(owners)-1], 0
	}
	return nil, failure
}
