package records

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
)

const (
	// mixWindow is how long lookups collect before they are sent.
	mixWindow = time.Second
	// maxCoverLookups bounds the past lookups that are kept as cover.
	maxCoverLookups = 8192
)

// lookupTarget is one copy of a record.
type lookupTarget struct {
	relay string
	key   record.Key
}

// ownedLookup is a lookup with one of the accounts that asked for it.
type ownedLookup struct {
	lookupTarget
	owner address.Address
}

// mixer sends the lookups of all accounts together, shuffled and without repeats. One
// dead relay thus causes few requests, and a record relay cannot tell which keys belong
// to the contacts of one user. Its zero value is ready for use.
type mixer struct {
	mutex sync.Mutex
	// open has the batch that is collecting for each record relay.
	open map[string]*mixedBatch
	// cover has recent lookups. Once it is full, a new one replaces a random one.
	cover []ownedLookup
}

type mixedBatch struct {
	owners map[record.Key]address.Address
	// results is set before done is closed.
	results map[record.Key]api.RecordResult
	done    chan struct{}
}

// exchangeFunc returns one result per operation.
type exchangeFunc func([]api.RecordOperation) []api.RecordResult

// lookUp adds reads to the open batches. The batches that it opens leave after window,
// through exchange, even if ctx has ended.
func (m *mixer) lookUp(ctx context.Context, owner address.Address, reads []api.RecordOperation, window time.Duration, exchange exchangeFunc) ([]api.RecordResult, error) {
	batches := make([]*mixedBatch, len(reads))
	m.mutex.Lock()
	if m.open == nil {
		m.open = make(map[string]*mixedBatch)
	}
	for index, read := range reads {
		if m.open[read.Relay] == nil {
			m.open[read.Relay] = &mixedBatch{owners: make(map[record.Key]address.Address), done: make(chan struct{})}
			// The jitter keeps record relays that compare times from linking their batches.
			time.AfterFunc(window/2+rand.N(window/2+1), func() { m.flush(read.Relay, exchange) })
		}
		batches[index] = m.open[read.Relay]
		batches[index].owners[read.Key] = owner
	}
	m.mutex.Unlock()

	results := make([]api.RecordResult, len(reads))
	for index, batch := range batches {
		select {
		case <-batch.done:
			results[index] = batch.results[reads[index].Key]
			chargeResults(ctx, results[index:index+1])
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return results, nil
}

func (m *mixer) flush(relay string, exchange exchangeFunc) {
	m.mutex.Lock()
	batch := m.open[relay]
	delete(m.open, relay)
	keys := m.selectCover(relay, batch)
	for key, owner := range batch.owners {
		keys = append(keys, key)
		if added := (ownedLookup{lookupTarget{relay, key}, owner}); len(m.cover) < maxCoverLookups {
			m.cover = append(m.cover, added)
		} else {
			m.cover[rand.IntN(maxCoverLookups)] = added
		}
	}
	m.mutex.Unlock()

	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	operations := make([]api.RecordOperation, len(keys))
	for index, key := range keys {
		operations[index] = api.RecordOperation{Relay: relay, Key: key}
	}
	batch.results = make(map[record.Key]api.RecordResult, len(keys))
	for index, result := range exchange(operations) {
		batch.results[keys[index]] = result
	}
	close(batch.done)
}

// selectCover returns earlier lookups of other accounts, so that no account has more
// than half of the keys of a batch, as far as there are any. One key alone links nothing.
func (m *mixer) selectCover(relay string, batch *mixedBatch) (keys []record.Key) {
	counts := make(map[address.Address]int)
	var largest address.Address
	for _, owner := range batch.owners {
		if counts[owner]++; counts[owner] > counts[largest] {
			largest = owner
		}
	}
	neededCount := 2*counts[largest] - len(batch.owners)
	if counts[largest] < 2 || len(m.cover) == 0 {
		return nil
	}
	start := rand.IntN(len(m.cover))
	for offset := 0; offset < len(m.cover) && len(keys) < neededCount; offset++ {
		past := m.cover[(start+offset)%len(m.cover)]
		if _, isAsked := batch.owners[past.key]; past.relay == relay && past.owner != largest && !isAsked && !slices.Contains(keys, past.key) {
			keys = append(keys, past.key)
		}
	}
	return keys
}

// areLookups reports whether every operation is a read that may be mixed.
func areLookups(operations []api.RecordOperation) bool {
	return !slices.ContainsFunc(operations, func(operation api.RecordOperation) bool { return !operation.IsLookup || operation.Write != nil })
}

func (s *Service) lookUp(ctx context.Context, owner address.Address, reads []api.RecordOperation) ([]api.RecordResult, error) {
	return s.mixer.lookUp(ctx, owner, reads, s.options.Clock.ToRealDuration(mixWindow), func(operations []api.RecordOperation) []api.RecordResult {
		// The batch belongs to no single request. Each part of it has a timeout.
		return s.ExchangeBatch(context.Background(), operations)
	})
}
