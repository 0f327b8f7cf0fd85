package witness

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

const (
	// pageSize accounts are looked up together.
	pageSize = 256
	// missingAccountInterval separates the pages of ReportMissingAccount, which any sender can fill.
	missingAccountInterval = time.Second
	// maxCheckedAccounts bounds the memory until the first scan has ended.
	maxCheckedAccounts = 1 << 17
)

// Lookup is what the witnesses have of one account beyond the store. The zero value is complete and empty.
type Lookup struct {
	copies *Copies
	owner  address.Address
	// found has an element for each accountKind, or is nil.
	found        []namedCopy
	baseRevision uint64
	// silent is empty in the lookup of an existing account, which a scan covers.
	silent []string
}

// HasCopies reports whether any witness has a newer value than the store.
func (l Lookup) HasCopies() bool { return l.found != nil }

// IsComplete reports whether every witness that may have a copy of a missing account has answered.
func (l Lookup) IsComplete() bool { return len(l.silent) == 0 }

func (l Lookup) isNeededForMail() bool {
	for index, candidate := range l.found {
		if isNeeded := l.copies.accountKinds[index].isNeededForMail; isNeeded != nil && candidate.revision > 0 && isNeeded(candidate.value) {
			return true
		}
	}
	return false
}

// Apply applies the copies, which may create the account. The silent witnesses are asked again by a scan.
func (l Lookup) Apply(tx *store.Tx) error {
	for range 2 {
		for index, candidate := range l.found {
			apply := func() (bool, error) { return l.copies.accountKinds[index].apply(tx, l.owner, candidate.value) }
			if err := l.copies.adoptCopy(tx, candidate, l.baseRevision, apply); err != nil {
				return err
			}
		}
	}
	if l.IsComplete() {
		return nil
	}
	tx.OnCommit(func() { signalWake(l.copies.wakeRecovery) })
	return modifyLoss(tx, func(current *loss) { current.requestScans(l.silent) })
}

// lookUpAccounts asks witnesses about owners, whose accounts the store has unless areMissing.
func (c *Copies) lookUpAccounts(ctx context.Context, witnesses []string, owners []address.Address, areMissing bool) (lookups []Lookup, silent []string, _ error) {
	var names []string
	for _, owner := range owners {
		for _, kind := range c.accountKinds {
			names = append(names, FormatName(kind.name, owner))
		}
	}
	copies, silent := c.readCopies(ctx, witnesses, names)
	err := c.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		template := Lookup{copies: c}
		if areMissing {
			template.silent = silent
		} else if template.baseRevision, err = store.GetUint(reader, buildBaseRevisionKey()); err != nil {
			return err
		}
		for found := range slices.Chunk(copies, len(c.accountKinds)) {
			lookup := template
			lookup.owner = owners[len(lookups)]
			for _, candidate := range found {
				if isLost, err := isNewer(reader, candidate, lookup.baseRevision); err != nil {
					return err
				} else if isLost {
					lookup.found = found
				}
			}
			lookups = append(lookups, lookup)
		}
		return nil
	})
	return lookups, silent, err
}

// applyLookups shares a transaction among lookups, unless one fails.
func (c *Copies) applyLookups(ctx context.Context, lookups []Lookup) error {
	if lookups = slices.DeleteFunc(lookups, func(lookup Lookup) bool { return !lookup.HasCopies() }); len(lookups) == 0 {
		return nil
	}
	err := c.options.Store.Update(ctx, func(tx *store.Tx) (err error) {
		for index := 0; index < len(lookups) && err == nil; index++ {
			err = lookups[index].Apply(tx)
		}
		return err
	})
	if err != nil && len(lookups) > 1 {
		err = nil
		for _, lookup := range lookups {
			err = errors.Join(err, c.options.Store.Update(ctx, lookup.Apply))
		}
	}
	return err
}

// listSources returns the relays that may have lost copies, once the first search for them has ended.
func (c *Copies) listSources(ctx context.Context) ([]string, error) {
	if lost, err := readLoss(ctx, c.options.Store); err != nil || !lost.needsSearch {
		return lost.listSources(), err
	}
	select {
	case <-c.searched:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	lost, err := readLoss(ctx, c.options.Store)
	return lost.listSources(), err
}

// LookUpAccount asks the witnesses about owner, if they may know more than the store. That is so for a
// missing account ever after a loss, and for an existing one until a scan or a lookup has covered it.
func (c *Copies) LookUpAccount(ctx context.Context, owner address.Address, isMissing bool) (Lookup, error) {
	if c == nil || !isMissing && !c.isUnchecked(owner) {
		return Lookup{}, nil
	}
	sources, err := c.listSources(ctx)
	if err != nil || len(sources) == 0 {
		return Lookup{}, err
	}
	lookups, _, err := c.lookUpAccounts(ctx, sources, []address.Address{owner}, isMissing)
	if err != nil {
		return Lookup{}, err
	}
	if !isMissing && !lookups[0].HasCopies() {
		c.markChecked(owner)
	}
	return lookups[0], nil
}

func (c *Copies) isUnchecked(owner address.Address) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkedAccounts != nil && !c.checkedAccounts[owner]
}

func (c *Copies) markChecked(owner address.Address) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.checkedAccounts) == maxCheckedAccounts {
		clear(c.checkedAccounts)
	}
	if c.checkedAccounts != nil {
		c.checkedAccounts[owner] = true
	}
}

// ReportMissingAccount has Run look owner up, whose mail was deferred. It does not block. A
// report can be dropped, because the sender's next attempt repeats it.
func (c *Copies) ReportMissingAccount(owner address.Address) {
	select {
	case c.missingAccounts <- owner:
	default:
	}
}

func (c *Copies) lookUpMissingAccounts(ctx context.Context) {
	for {
		var owners []address.Address
		select {
		case owner := <-c.missingAccounts:
			owners = append(owners, owner)
		case <-ctx.Done():
			return
		}
		for range min(len(c.missingAccounts), pageSize-1) {
			owners = append(owners, <-c.missingAccounts)
		}
		slices.Sort(owners)
		sources, err := c.listSources(ctx)
		if len(sources) > 0 {
			var lookups []Lookup
			if lookups, _, err = c.lookUpAccounts(ctx, sources, slices.Compact(owners), true); err == nil {
				err = c.applyLookups(ctx, slices.DeleteFunc(lookups, func(lookup Lookup) bool { return !lookup.isNeededForMail() }))
			}
		}
		if err != nil && ctx.Err() == nil {
			c.options.Logger.Warn("cannot recover the accounts whose mail is deferred", "error", err)
		}
		_ = c.options.Clock.Sleep(ctx, missingAccountInterval) // The select checks ctx.
	}
}
