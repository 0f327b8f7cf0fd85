package drain

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

const (
	tableStates = store.TableDrain + iota // local part -> state
	tableTimers
	tableActiveCount
	tableBacklogCount
	tableOverrideCount
)

const rowVersion = 2

// The cache holds the rows of at least 400,000 drains.
const rowCacheBytes, typicalRowBytes = 128 << 20, 64

// state is the drain of one address. After the drain only version remains.
type state struct {
	owner address.Address
	// version is the greatest relay list version that a request has carried.
	version uint32
	// endsAt is zero if the address is not draining.
	endsAt  time.Time
	targets []target
	// hasBacklog is true while a timer is due to continue the backlog.
	hasBacklog bool
	// isOverride is true while the targets are those that the operator has set.
	isOverride bool
}

// target is one forwarding address. The messages with a UID in
// [backlogNext, backlogEnd) are its backlog. Earlier ones are in the queue, and
// later ones are enqueued on arrival.
type target struct {
	address                 address.Address
	backlogNext, backlogEnd uint32
}

func (t target) isInBacklog(uid uint32) bool { return t.backlogNext <= uid && uid < t.backlogEnd }

func (s *state) isActive() bool { return !s.endsAt.IsZero() }

// setTargets replaces the targets. One that stays keeps its cursor.
func (s *state) setTargets(forwardTo []address.Address, nextUID uint32) {
	previous := s.targets
	s.targets = nil
	for _, recipient := range forwardTo {
		hasAddress := func(candidate target) bool { return candidate.address == recipient }
		if recipient == s.owner || slices.ContainsFunc(s.targets, hasAddress) {
			continue
		}
		added := target{address: recipient, backlogEnd: nextUID}
		if index := slices.IndexFunc(previous, hasAddress); index >= 0 {
			added = previous[index]
		} else if recipient.Domain() == s.owner.Domain() {
			// All mail for a local target goes through the backlog. Otherwise a
			// long chain of local drains would run inside one transaction.
			added.backlogEnd = math.MaxUint32
		}
		s.targets = append(s.targets, added)
	}
}

func (s *state) getStatus(now time.Time) api.DrainStatus {
	status := api.DrainStatus{ForwardTo: []address.Address{}, EndsIn: api.Duration(max(s.endsAt.Sub(now), 0))}
	for _, entry := range s.targets {
		status.ForwardTo = append(status.ForwardTo, entry.address)
	}
	return status
}

func buildKey(owner address.Address) store.Key {
	return store.NewKey(tableStates).AppendString(owner.Local())
}

func loadState(reader store.Reader, owner address.Address) (state, error) {
	value, _, err := reader.Get(buildKey(owner))
	if err != nil {
		return state{}, err
	}
	return decodeState(owner, value)
}

func (s *Service) loadCachedState(tx *store.Tx, owner address.Address) (state, error) {
	value, found := s.rows.Get(tx, owner.Local())
	if !found {
		var err error
		if value, _, err = tx.BypassCache().Get(buildKey(owner)); err != nil {
			return state{}, err
		}
		s.rows.Put(tx, owner.Local(), value)
	}
	return decodeState(owner, value)
}

// preloadRows fills the cache of state rows once it has missed often.
func (s *Service) preloadRows(ctx context.Context) {
	lower, upper := store.NewKey(tableStates), store.NewKey(tableStates).End()
	err := s.rows.Preload(ctx, s.options.Store, func(reader store.Reader) (page []store.CacheEntry[[]byte], hasMore bool, err error) {
		err = reader.Scan(lower, upper, func(key, value []byte) (bool, error) {
			if hasMore = len(page) == store.PreloadPageSize; hasMore {
				lower = bytes.Clone(key)
				return false, nil
			}
			fields := store.NewKeyDecoder(key)
			page = append(page, store.CacheEntry[[]byte]{Key: fields.ReadString(), Value: bytes.Clone(value)})
			return true, fields.Err()
		})
		return page, hasMore, err
	})
	if err != nil {
		s.options.Logger.Warn("cannot preload the drain states", "error", err)
	}
}

// decodeState takes an empty value for a missing row.
func decodeState(owner address.Address, value []byte) (state, error) {
	if len(value) == 0 {
		return state{owner: owner}, nil
	}
	row := store.NewDecoder(value, rowVersion)
	result := state{owner: owner, version: uint32(row.ReadUint()), endsAt: row.ReadTime(), hasBacklog: row.ReadBool(), isOverride: row.ReadBool()}
	for range row.ReadCount() {
		result.targets = append(result.targets, target{address.Address(row.ReadString()), uint32(row.ReadUint()), uint32(row.ReadUint())})
	}
	return result, row.Finish()
}

// modifyState saves what modify does to the state of owner, with the counters.
// modify must not cause another modifyState for the same owner.
func (s *Service) modifyState(tx *store.Tx, owner address.Address, modify func(*state) error) error {
	current, err := s.loadCachedState(tx, owner)
	if err != nil {
		return err
	}
	wasActive, hadBacklog, wasOverride := current.isActive(), current.hasBacklog, current.isOverride
	if err := modify(&current); err != nil {
		return err
	}
	row := store.NewEncoder(rowVersion).PutUint(uint64(current.version)).PutTime(current.endsAt).
		PutBool(current.hasBacklog).PutBool(current.isOverride).PutUint(uint64(len(current.targets)))
	for _, entry := range current.targets {
		row.PutString(entry.address.String()).PutUint(uint64(entry.backlogNext)).PutUint(uint64(entry.backlogEnd))
	}
	tx.Set(buildKey(owner), row.Bytes())
	s.rows.Put(tx, owner.Local(), row.Bytes())
	return errors.Join(
		updateCount(tx, tableActiveCount, wasActive, current.isActive()),
		updateCount(tx, tableOverrideCount, wasOverride, current.isOverride),
		updateCount(tx, tableBacklogCount, hadBacklog, current.hasBacklog))
}

func updateCount(tx *store.Tx, table store.Table, wasCounted, isCounted bool) error {
	switch {
	case isCounted && !wasCounted:
		return tx.AddUint(store.NewKey(table), 1)
	case wasCounted && !isCounted:
		return tx.AddUint(store.NewKey(table), -1)
	}
	return nil
}
