package records

import (
	"context"
	"hash/crc32"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/peer"
)

// Each relay has one slot per slotInterval, at a time that all derive from its domain. A busy
// voucher sends the writes of all its accounts in that slot, and a busy store commits in it, so
// they share requests, wake-ups and fsyncs. A wrong clock only loses that saving.
const (
	// Two waits of slotInterval are shorter than the delay after which a device asks another relay.
	slotInterval = 800 * time.Millisecond
	// phaseCount is the number of different slots. A store collects writes for half the
	// time between two, and treats those within lateSlotCount of them as sent in its slot.
	phaseCount, lateSlotCount = 8, 2
	// maxBurstCount is how many requests a quiet relay serves without waiting.
	maxBurstCount = 16
)

// slots computes delays in real time.
type slots struct{ interval time.Duration }

// measureAge returns the time since the last slot of domain.
func (s slots) measureAge(now time.Time, domain string) time.Duration {
	phase := time.Duration(crc32.ChecksumIEEE([]byte(domain))%phaseCount) * s.interval / phaseCount
	return (time.Duration(now.UnixNano()) - phase) % s.interval
}

func (s slots) computeSendDelay(now time.Time, domain string) time.Duration {
	return s.interval - s.measureAge(now, domain)
}

func (s slots) computeCommitDelay(now time.Time, domain string) time.Duration {
	age, step := s.measureAge(now, domain), max(s.interval/phaseCount/2, 1)
	if age < lateSlotCount*s.interval/phaseCount {
		return step - age%step
	}
	return s.interval - age + step
}

// loadMeter detects more than one request per interval. Consecutive requests of one caller
// count once, because they may depend on each other. Its zero value is ready for use.
type loadMeter struct {
	mutex      sync.Mutex
	lastCaller string
	busyUntil  time.Time
}

// addRequest reports whether the request should wait for a slot.
func (m *loadMeter) addRequest(now time.Time, caller string, interval time.Duration) (isBusy bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if burstStart := now.Add(-maxBurstCount * interval); m.busyUntil.Before(burstStart) {
		m.busyUntil = burstStart
	}
	if caller != m.lastCaller && !now.Before(m.busyUntil) {
		m.busyUntil = m.busyUntil.Add(interval)
	}
	m.lastCaller = caller
	return now.Before(m.busyUntil)
}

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
