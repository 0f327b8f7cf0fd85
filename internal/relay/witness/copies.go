package witness

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxPendingCopies bounds the memory while no witness answers. Further copies are dropped.
	maxPendingCopies = 1 << 16
	// maxCopiesPerExchange keeps a burst within the record limits of a witness.
	maxCopiesPerExchange = 512
)

var (
	copyBackoff = clock.Backoff{Initial: time.Second, Max: 10 * time.Minute}
	// recoveryBackoff is slower, since each attempt reads the copies of all addresses.
	recoveryBackoff = clock.Backoff{Initial: time.Minute, Max: 6 * time.Hour}
)

// ErrNoAnswer means that a witness which has not answered may have a copy.
var ErrNoAnswer = errors.New("a witness has not answered")

// Copies keeps small named values on the witnesses, encrypted, for a store that later loses them. Nothing
// waits for a write, so a value can be missing or outdated. It is safe for concurrent use.
type Copies struct {
	options  Options
	exchange ExchangeFunc
	wake     chan struct{}

	mutex        sync.Mutex
	pending      map[string]pendingCopy
	lastSequence uint64
}

// ExchangeFunc runs record operations on other relays.
type ExchangeFunc func(context.Context, []api.RecordOperation) []api.RecordResult

type pendingCopy struct {
	value []byte
	// sequence is the time of Put, which a restore does not set back.
	sequence uint64
	// failureCount selects the next witness.
	failureCount int
}

// NewCopies returns the copies of the relay that options describe.
func NewCopies(options Options, exchange ExchangeFunc) *Copies {
	return &Copies{options: options, exchange: exchange, wake: make(chan struct{}, 1), pending: map[string]pendingCopy{}}
}

func (c *Copies) newSigner(name string) record.Signer {
	return record.NewSigner(c.options.deriveKey("copy " + name))
}

func (c *Copies) listWitnesses(ctx context.Context) ([]string, error) {
	local, err := readState(ctx, c.options.Store)
	local.addWitnesses(c.options.KnownRelays)
	return local.witnesses, err
}

// Put has Run write value to one witness.
func (c *Copies) Put(name string, value []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastSequence = max(c.lastSequence+1, uint64(c.options.Clock.Now().UnixMicro()))
	if _, found := c.pending[name]; found || len(c.pending) < maxPendingCopies {
		c.pending[name] = pendingCopy{value: value, sequence: c.lastSequence}
	}
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// CountPending returns the number of values that no witness has yet.
func (c *Copies) CountPending() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.pending)
}

// Run writes the values until ctx ends.
func (c *Copies) Run(ctx context.Context) {
	for failureCount := 0; ctx.Err() == nil; {
		switch {
		case c.CountPending() == 0:
			select {
			case <-c.wake:
			case <-ctx.Done():
			}
		case c.writePending(ctx):
			failureCount = 0
		default:
			_ = c.options.Clock.Sleep(ctx, copyBackoff.Delay(failureCount)) // The loop condition checks ctx.
			failureCount++
		}
	}
}

// writePending reports whether a witness has accepted any value.
func (c *Copies) writePending(ctx context.Context) (hasProgress bool) {
	witnesses, err := c.listWitnesses(ctx)
	if err != nil || len(witnesses) == 0 {
		return false
	}
	c.mutex.Lock()
	taken := map[string]pendingCopy{}
	for name, entry := range c.pending {
		if taken[name] = entry; len(taken) == maxCopiesPerExchange {
			break
		}
	}
	c.mutex.Unlock()
	names := slices.Sorted(maps.Keys(taken))
	operations := make([]api.RecordOperation, len(names))
	for index, name := range names {
		entry, signer := taken[name], c.newSigner(name)
		sealed, _ := signer.Seal(c.options.deriveKey("encryption"), entry.sequence, entry.value) // It fails only above the size of a record.
		operations[index] = api.RecordOperation{Relay: witnesses[(int(signer.Key()[0])+entry.failureCount)%len(witnesses)], Key: signer.Key(), Write: &sealed}
	}
	results := c.exchange(ctx, operations)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, name := range names {
		isWritten := results[index].Error == nil || results[index].Error.Code == api.CodeConflict
		switch entry := c.pending[name]; {
		case entry.sequence != taken[name].sequence:
		case isWritten:
			delete(c.pending, name)
		default:
			entry.failureCount++
			c.pending[name] = entry
		}
		hasProgress = hasProgress || isWritten
	}
	return hasProgress
}

// Get returns the newest value of each name, or nil. With ErrNoAnswer it still returns what the other witnesses have.
func (c *Copies) Get(ctx context.Context, names ...string) ([][]byte, error) {
	values, sequences := make([][]byte, len(names)), make([]uint64, len(names))
	c.mutex.Lock()
	for index, name := range names {
		values[index], sequences[index] = c.pending[name].value, c.pending[name].sequence
	}
	c.mutex.Unlock()
	witnesses, err := c.listWitnesses(ctx)
	var operations []api.RecordOperation
	for _, name := range names {
		key := c.newSigner(name).Key()
		for _, domain := range witnesses {
			operations = append(operations, api.RecordOperation{Relay: domain, Key: key})
		}
	}
	for index, result := range c.exchange(ctx, operations) {
		if nameIndex := index / len(witnesses); result.Error != nil && result.Error.Code != api.CodeForbidden {
			err = ErrNoAnswer
		} else if result.Record != nil && result.Record.Sequence > sequences[nameIndex] {
			if value, err := result.Record.Open(operations[index].Key, c.options.deriveKey("encryption")); err == nil {
				values[nameIndex], sequences[nameIndex] = value, result.Record.Sequence
			}
		}
	}
	return values, err
}

func buildOutdatedKey() store.Key { return store.NewKey(tableWitness).AppendString("outdated") }

// markOutdated makes Recover read the copies.
func markOutdated(tx *store.Tx) { tx.SetUint(buildOutdatedKey(), 1) }

// Recover calls apply if the store has lost commits since the last success. It repeats that
// with a backoff while apply fails, for at most renewalInterval, after which a silent witness is replaced.
func (c *Copies) Recover(ctx context.Context, apply func(context.Context) error) error {
	key, deadline := buildOutdatedKey(), c.options.Clock.Now().Add(renewalInterval)
	var isOutdated bool
	err := c.options.Store.View(ctx, func(reader store.Reader) (err error) {
		_, isOutdated, err = reader.Get(key)
		return err
	})
	if err != nil || !isOutdated {
		return err
	}
	for failureCount := 0; apply(ctx) != nil && c.options.Clock.Now().Before(deadline); failureCount++ {
		if err := c.options.Clock.Sleep(ctx, recoveryBackoff.Delay(failureCount)); err != nil {
			return err
		}
	}
	return c.options.Store.Update(ctx, func(tx *store.Tx) error {
		tx.Delete(key)
		return ctx.Err()
	})
}
