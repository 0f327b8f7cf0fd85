package deliveries

import (
	"context"
	"errors"
	"slices"
	"sync"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/federation"
)

const (
	// maxRequestsPerDomain requests are on their way to one relay at a time.
	maxRequestsPerDomain = 2
	// maxMergedIDs keeps a merged request about as small as those that share a link.
	maxMergedIDs = 2048
)

// errNoTurn means that a query has expired while it waited for earlier ones to the same relay.
var errNoTurn = errors.New("the query has waited too long for earlier ones")

// queryMerger bounds the requests to each relay. The queries that arrive meanwhile wait here, where one that
// expires costs that relay nothing, and share the next request. A burst thus reads each mailbox only a few times.
type queryMerger struct {
	send func(ctx context.Context, domain string, knownEpoch api.Epoch, queries []api.DeliveryQuery) (federation.QueryResult, error)

	mutex   sync.Mutex
	domains map[string]*domainQueries
}

// domainQueries exists while a request to its domain is running.
type domainQueries struct {
	runningCount int
	// waiting is a stack. In order of arrival, overload would send each query just before it expires.
	waiting []*mergedCall
}

// mergedCall is one call of queryRelay.
type mergedCall struct {
	knownEpoch api.Epoch
	queries    []api.DeliveryQuery
	// ready is closed once batch is set, or else result and err.
	ready chan struct{}
	// batch has the calls that this one sends, from itself on. It requires queryMerger.mutex.
	batch  []*mergedCall
	result federation.QueryResult
	err    error
}

// queryRelay is Options.QueryRelay. It can also return errNoTurn.
func (m *queryMerger) queryRelay(ctx context.Context, domain string, knownEpoch api.Epoch, queries []api.DeliveryQuery) (federation.QueryResult, error) {
	call := &mergedCall{knownEpoch: knownEpoch, queries: queries, ready: make(chan struct{})}
	m.mutex.Lock()
	state := m.domains[domain]
	if state == nil {
		state = &domainQueries{}
		m.domains[domain] = state
	}
	if state.waiting = append(state.waiting, call); state.runningCount < maxRequestsPerDomain {
		state.startBatch()
	}
	m.mutex.Unlock()
	isReady := false
	select {
	case <-call.ready:
		isReady = true
	case <-ctx.Done():
	}
	m.mutex.Lock()
	batch := call.batch
	if !isReady {
		state.waiting = slices.DeleteFunc(state.waiting, func(other *mergedCall) bool { return other == call })
	}
	m.mutex.Unlock()
	if batch != nil {
		m.sendBatch(ctx, domain, state, batch)
	} else if !isReady {
		return federation.QueryResult{}, errNoTurn
	}
	return call.result, call.err
}

// startBatch has the newest waiting call send itself and as many others as fit.
func (d *domainQueries) startBatch() {
	first, index, idCount := d.waiting[len(d.waiting)-1], len(d.waiting)-1, 0
	for ; index >= 0 && d.waiting[index].knownEpoch == first.knownEpoch; index-- {
		for _, query := range d.waiting[index].queries {
			idCount += len(query.IDs)
		}
		if idCount > maxMergedIDs && first.batch != nil {
			break
		}
		first.batch = append(first.batch, d.waiting[index])
	}
	d.waiting, d.runningCount = slices.Delete(d.waiting, index+1, len(d.waiting)), d.runningCount+1
	close(first.ready)
}

// sendBatch sets the result of each call of batch, and starts the next batch.
func (m *queryMerger) sendBatch(ctx context.Context, domain string, state *domainQueries, batch []*mergedCall) {
	queries := slices.Clip(batch[0].queries)
	for _, call := range batch[1:] {
		queries = append(queries, call.queries...)
	}
	result, err := m.send(ctx, domain, batch[0].knownEpoch, queries)
	for index, call := range batch {
		if call.result, call.err = result, err; err == nil {
			call.result.Answers, result.Answers = result.Answers[:len(call.queries)], result.Answers[len(call.queries):]
		}
		if index > 0 {
			close(call.ready)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if state.runningCount--; len(state.waiting) > 0 {
		state.startBatch()
	} else if state.runningCount == 0 {
		delete(m.domains, domain)
	}
}
