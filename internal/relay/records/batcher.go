package records

import (
	"context"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/peer"
)

// applyFunc runs operations, in order, on the relay at domain.
type applyFunc func(ctx context.Context, domain string, operations []api.RecordOperation) ([]api.RecordResult, error)

// batcher joins the operations of different accounts for one relay. Its zero value is ready for use.
type batcher struct {
	mutex sync.Mutex
	// open has the newest batch of each relay, until it is sent.
	open map[string]*batch
}

type batch struct {
	operations []api.RecordOperation
	byteCount  int
	// results and err are set before done is closed.
	results []api.RecordResult
	err     error
	done    chan struct{}
}

// add puts operations into one batch, which goes through apply after delay at the latest,
// and returns the function that waits for their results.
func (b *batcher) add(domain string, operations []api.RecordOperation, delay time.Duration, apply applyFunc) func(context.Context) ([]api.RecordResult, error) {
	byteCount := 0
	for _, operation := range operations {
		byteCount += estimateEncodedBytes(operation)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	current := b.open[domain]
	if current == nil || len(current.operations)+len(operations) > api.MaxRecordOperations || current.byteCount+byteCount > peer.MaxSmallBytes {
		if b.open == nil {
			b.open = map[string]*batch{}
		}
		current = &batch{done: make(chan struct{})}
		b.open[domain] = current
		time.AfterFunc(delay, func() { b.sendBatch(domain, current, apply) })
	}
	start := len(current.operations)
	current.operations, current.byteCount = append(current.operations, operations...), current.byteCount+byteCount
	return func(ctx context.Context) ([]api.RecordResult, error) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-current.done:
		}
		if current.err != nil {
			return nil, current.err
		}
		return current.results[start : start+len(operations)], nil
	}
}

func (b *batcher) sendBatch(domain string, closed *batch, apply applyFunc) {
	b.mutex.Lock()
	if b.open[domain] == closed {
		delete(b.open, domain)
	}
	b.mutex.Unlock()
	// The batch belongs to no single request, and apply has a timeout.
	closed.results, closed.err = apply(context.Background(), domain, closed.operations)
	close(closed.done)
}
