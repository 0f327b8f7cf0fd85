package records

import (
	"context"
	"sync"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/budget"
)

const (
	// resultCopyCount covers a record, and its base64 form in the encoder and in the response.
	resultCopyCount = 4
	// A request is charged at most the budget divided by maxChargeDivisor, so that a small relay can serve the largest.
	maxChargeDivisor = 8
)

// ResultMeter charges the records in the results of one request to the memory budget, as they
// are read. Reserving the largest possible results first would take 32 MiB for each batch of lookups.
type ResultMeter struct {
	memory *budget.Budget
	owner  budget.Owner

	mutex       sync.Mutex
	byteCount   int64
	reservation *budget.Reservation
	err         error
	isReleased  bool
}

type meterKey struct{}

// MeterResults returns the context for the request's call of Exchange or Apply. The caller
// checks GetError before it uses the results, and calls Release once it has encoded them.
func (s *Service) MeterResults(ctx context.Context, owner budget.Owner) (context.Context, *ResultMeter) {
	meter := &ResultMeter{memory: s.options.Memory, owner: owner}
	return context.WithValue(ctx, meterKey{}, meter), meter
}

// GetError returns budget.ErrBusy if a record was removed from the results.
func (m *ResultMeter) GetError() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.err
}

// Release ends the charge. m may be nil.
func (m *ResultMeter) Release() {
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.reservation.Release()
		m.isReleased = true
	}
}

// chargeResults removes the records that the meter of ctx, if any, cannot reserve. The size of one record is free.
func chargeResults(ctx context.Context, results []api.RecordResult) {
	m, isMetered := ctx.Value(meterKey{}).(*ResultMeter)
	if !isMetered {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, result := range results {
		if result.Record == nil || m.isReleased {
			continue
		}
		if m.byteCount += int64(len(result.Record.Ciphertext)); m.byteCount > record.MaxCiphertextSize && m.err == nil {
			m.reservation.Release()
			m.reservation, m.err = m.memory.TryReserve(m.owner, min(resultCopyCount*m.byteCount, m.memory.GetStats().Total/maxChargeDivisor))
		}
		if m.err != nil {
			results[index].Record = nil
		}
	}
}
