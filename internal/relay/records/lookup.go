package records

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/counter"
)

const (
	// mixWindow is how long lookups collect before they are sent.
	mixWindow = time.Second
	// maxCoverLookups bounds the past lookups that are kept as cover.
	maxCoverLookups = 8192
	// maxPollsPerRound carry more keys than a relay can subscribe to.
	maxPollsPerRound = 128
)

// pollBackoff spaces the polls of a record relay while a device watches one of its records. Each lookup restarts it.
var pollBackoff = clock.Backoff{Initial: 4 * time.Second, Max: time.Minute}

// computePollTime returns a time within the range of pollBackoff. It is a multiple of half the upper bound, so
// that the polls of all sources share a wake-up, as do those that a record relay receives.
func computePollTime(now time.Time, idleCount int) time.Time {
	bound := pollBackoff.ComputeBound(idleCount)
	return now.Add(bound).Truncate(bound / 2)
}

var lookupCount = counter.New("record_lookups", "Copies of contacts' records that this relay's accounts have asked for.")

// recordRelays sends the requests of a lookupService.
type recordRelays interface {
	sendPoll(ctx context.Context, domain string, request changePoll) (changePoll, error)
	ExchangeBatch(ctx context.Context, operations []api.RecordOperation) []api.RecordResult
	MeterResults(ctx context.Context, owner budget.Owner) (context.Context, *ResultMeter)
}

// lookupService answers the lookups of all accounts. It reads a record once, subscribes to it, and then only
// polls the record relay for the keys that were written. Reads travel together, shuffled and without repeats,
// so a record relay cannot tell which keys belong to the contacts of one user.
//
// Each record relay in use has a goroutine, which runs one round at a time: a poll, and then the reads that
// the cache cannot answer. A lookup is thus as fresh as a read.
type lookupService struct {
	relays recordRelays
	// clock is never set back.
	clock *clock.Clock
	// ctx ends the goroutines.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	// mutex guards the rest, and all sources, entries and Watchers.
	mutex   sync.Mutex
	sources map[string]*source
	cache   cacheMemory
	// cover has recent lookups. Once it is full, a new one replaces a random one.
	cover []pastLookup
}

type pastLookup struct {
	relay string
	key   record.Key
	owner address.Address
}

// lookupBatch has the lookups on one record relay that share a round.
type lookupBatch struct {
	// dueAt is in real time.
	dueAt   time.Time
	lookups []*lookup
	// done is closed after the results are set.
	done chan struct{}
}

type lookup struct {
	api.RecordOperation
	owner address.Address
	// watcher is nil unless the lookup asks for a watch.
	watcher *Watcher
	result  api.RecordResult
}

func newLookupService(relays recordRelays, steadyClock *clock.Clock, limitBytes int64) *lookupService {
	l := &lookupService{relays: relays, clock: steadyClock, sources: map[string]*source{}, cache: newCacheMemory(limitBytes)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

func (l *lookupService) stop() {
	l.mutex.Lock()
	l.cancel()
	l.mutex.Unlock()
	l.workers.Wait()
}

// areLookups reports whether every operation is a read that may be mixed.
func areLookups(operations []api.RecordOperation) bool {
	return !slices.ContainsFunc(operations, func(operation api.RecordOperation) bool { return !operation.IsLookup || operation.Write != nil })
}

// lookUp adds reads to the open batches, which are sent even if ctx ends. A slow record relay fails only its own reads.
func (l *lookupService) lookUp(ctx context.Context, owner address.Address, reads []api.RecordOperation) ([]api.RecordResult, error) {
	lookupCount.Add(len(reads))
	watcher, _ := ctx.Value(watcherKey{}).(*Watcher)
	lookups, batches := make([]lookup, len(reads)), make([]*lookupBatch, len(reads))
	l.mutex.Lock()
	for index, read := range reads {
		if lookups[index] = (lookup{RecordOperation: read, owner: owner}); read.Watch {
			lookups[index].watcher = watcher
		}
		batches[index] = l.openBatch(read.Relay)
		batches[index].lookups = append(batches[index].lookups, &lookups[index])
	}
	l.mutex.Unlock()

	waitCtx, cancel := context.WithTimeout(ctx, l.clock.ToRealDuration(mixWindow)+2*l.clock.ShortenTimeout(forwardTimeout))
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	results := make([]api.RecordResult, len(reads))
	for index, batch := range batches {
		select {
		case <-batch.done:
		case <-waitCtx.Done():
		}
		select {
		case <-batch.done:
			results[index] = lookups[index].result
			chargeResults(ctx, results[index:index+1])
		default:
			results[index].Error = describeFailure(reads[index].Relay, waitCtx.Err())
		}
	}
	return results, ctx.Err()
}

// openBatch needs the mutex.
func (l *lookupService) openBatch(domain string) *lookupBatch {
	current := l.sources[domain]
	if current == nil {
		current = &source{domain: domain, entries: map[record.Key]*entry{}, wake: make(chan struct{}, 1)}
		if l.sources[domain] = current; l.ctx.Err() == nil {
			l.workers.Go(func() { l.followSource(current) })
		}
	}
	if current.open == nil {
		// The jitter keeps record relays that compare times from linking their batches.
		window := l.clock.ToRealDuration(mixWindow)
		current.open = &lookupBatch{dueAt: time.Now().Add(window/2 + rand.N(window/2+1)), done: make(chan struct{})}
		select {
		case current.wake <- struct{}{}:
		default:
		}
	}
	return current.open
}

// followSource runs the rounds of one record relay, until nothing of it is cached.
func (l *lookupService) followSource(current *source) {
	for idleCount := 0; l.clock.WaitUntil(l.ctx, computePollTime(l.clock.Now(), idleCount), current.wake) == nil; idleCount++ {
		l.mutex.Lock()
		batch, isWatched := current.open, current.watchCount > 0
		l.evictExpired(current)
		isUnused := batch == nil && len(current.entries) == 0
		if isUnused {
			delete(l.sources, current.domain)
		}
		l.mutex.Unlock()
		switch {
		case isUnused:
			return
		case batch != nil:
			select {
			case <-time.After(time.Until(batch.dueAt)):
			case <-l.ctx.Done():
				return
			}
			l.answerBatch(current, batch)
			idleCount = -1
		case isWatched:
			_ = l.pollChanges(current) // It has notified the watchers of a failure.
		}
	}
}

// pollChanges removes the entries that may be outdated.
func (l *lookupService) pollChanges(current *source) error {
	for range maxPollsPerRound {
		l.mutex.Lock()
		count := min(len(current.evicted), maxPollKeys)
		request := changePoll{cursor: current.cursor, keys: current.evicted[:count]}
		current.evicted = slices.Clone(current.evicted[count:])
		l.mutex.Unlock()

		response, err := l.relays.sendPoll(l.ctx, current.domain, request)
		l.mutex.Lock()
		l.applyPoll(current, response, err)
		// No key may be read again before its eviction is sent.
		isComplete := len(current.evicted) == 0 && len(response.keys) < maxPollKeys
		l.mutex.Unlock()
		if err != nil || isComplete {
			return err
		}
	}
	return fmt.Errorf("%d polls have not exchanged all keys with %s", maxPollsPerRound, current.domain)
}

func (l *lookupService) answerBatch(current *source, batch *lookupBatch) {
	defer close(batch.done)
	l.mutex.Lock()
	current.open = nil
	l.mutex.Unlock()
	pollErr := l.pollChanges(current)

	l.mutex.Lock()
	var missing []*lookup
	owners := map[record.Key]address.Address{}
	for _, next := range batch.lookups {
		cached := current.entries[next.Key]
		switch {
		case errors.Is(pollErr, api.ErrUnsupported):
			next.result.Error = describeFailure(current.domain, pollErr)
		case pollErr != nil:
			// The watch reports the end of the outage.
			next.result = api.RecordResult{Error: describeFailure(current.domain, pollErr), IsWatched: l.addWatch(current, next.Key, next.watcher)}
		case cached != nil && cached.canAnswer(next.KnownSequence):
			next.result = buildReadResult(cached.sequence, cached.record, next.KnownSequence)
			next.result.IsWatched = l.addWatch(current, next.Key, next.watcher)
		default:
			missing, owners[next.Key] = append(missing, next), next.owner
		}
	}
	keys := slices.AppendSeq(l.selectCover(current, owners), maps.Keys(owners))
	l.rememberAsCover(current.domain, owners)
	l.mutex.Unlock()

	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	operations := make([]api.RecordOperation, len(keys))
	for index, key := range keys {
		operations[index] = api.RecordOperation{Relay: current.domain, Key: key, Watch: true}
	}
	results := make(map[record.Key]api.RecordResult, len(keys))
	ctx, meter := l.relays.MeterResults(l.ctx, budget.IdentifyPeer("lookups on "+address.GetRegisteredDomain(current.domain)))
	defer meter.Release()
	for index, result := range l.relays.ExchangeBatch(ctx, operations) {
		results[keys[index]] = result
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, next := range missing {
		read := results[next.Key]
		if next.result.Error = read.Error; read.Error == nil {
			next.result = buildReadResult(getSequence(read.Record), read.Record, next.KnownSequence)
			next.result.IsWatched = read.IsWatched && l.addWatch(current, next.Key, next.watcher)
		}
	}
	for key, read := range results {
		if read.Error == nil && read.IsWatched {
			l.storeRead(current, key, read.Record)
		}
	}
}

func getSequence(stored *record.Record) uint64 {
	if stored == nil {
		return 0
	}
	return stored.Sequence
}

func (l *lookupService) rememberAsCover(domain string, owners map[record.Key]address.Address) {
	for key, owner := range owners {
		if added := (pastLookup{domain, key, owner}); len(l.cover) < maxCoverLookups {
			l.cover = append(l.cover, added)
		} else {
			l.cover[rand.IntN(maxCoverLookups)] = added
		}
	}
}

// selectCover returns earlier lookups of other accounts, so that no account has more than half of the keys of a
// batch, as far as there are any. One key alone links nothing. The record relay would recognize a cached key as cover.
func (l *lookupService) selectCover(current *source, owners map[record.Key]address.Address) (keys []record.Key) {
	counts := make(map[address.Address]int)
	var largest address.Address
	for _, owner := range owners {
		if counts[owner]++; counts[owner] > counts[largest] {
			largest = owner
		}
	}
	neededCount := 2*counts[largest] - len(owners)
	if counts[largest] < 2 || len(l.cover) == 0 {
		return nil
	}
	start := rand.IntN(len(l.cover))
	for offset := 0; offset < len(l.cover) && len(keys) < neededCount; offset++ {
		past := l.cover[(start+offset)%len(l.cover)]
		if past.relay == current.domain && past.owner != largest && owners[past.key] == "" && current.entries[past.key] == nil && !slices.Contains(keys, past.key) {
			keys = append(keys, past.key)
		}
	}
	return keys
}
