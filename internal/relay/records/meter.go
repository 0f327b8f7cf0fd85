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
	// maxResultBytes is the size of the records of the largest exchange. A round of lookups gets no more.
	maxResultBytes = api.MaxRecordOperations * record.MaxCiphertextSize
	// A record of up to freeRecordBytes is never refused, so large records cannot crowd out an ordinary locator.
	freeRecordBytes = 2 << 10
)

// ResultMeter charges the records in the results of one request to the memory budget, as they
// are read. Reserving the largest possible results first would take 32 MiB for each batch of lookups.
type ResultMeter struct {
	memory *budget.Budget
	owner  budget.Owner

	// maxBytes limits byteCount, the size of the admitted records that are not free.
	maxBytes int64

	mutex                    sync.Mutex
	byteCount, reservedBytes int64
	reservations             []*budget.Reservation
	isReleased               bool
}

type meterKey struct{}

// MeterResults returns the context for the request's call of Exchange or Apply. The caller
// calls Release once it has encoded the results.
func (s *Service) MeterResults(ctx context.Context, owner budget.Owner) (context.Context, *ResultMeter) {
	meter := &ResultMeter{memory: s.options.Memory, owner: owner, maxBytes: maxResultBytes}
	return context.WithValue(ctx, meterKey{}, meter), meter
}

// Release ends the charge. m may be nil.
func (m *ResultMeter) Release() {
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		for _, reservation := range m.reservations {
			reservation.Release()
		}
		m.reservations, m.isReleased = nil, true
	}
}

// admitRecord reports whether there is memory for a record of byteCount bytes. The size of one
// largest record needs no reservation. The caller holds the mutex.
func (m *ResultMeter) admitRecord(byteCount int64) bool {
	if byteCount <= freeRecordBytes || m.isReleased {
		return true
	}
	total := m.byteCount + byteCount
	if total > m.maxBytes {
		return false
	}
	if total > record.MaxCiphertextSize {
		if amount := min(resultCopyCount*total, m.memory.GetStats().Total/maxChargeDivisor) - m.reservedBytes; amount > 0 {
			reservation, err := m.memory.TryReserve(m.owner, amount)
			if err != nil {
				return false
			}
			m.reservations, m.reservedBytes = append(m.reservations, reservation), m.reservedBytes+amount
		}
	}
	m.byteCount = total
	return true
}

// chargeResults fails each result whose record the meter of ctx, if any, does not admit.
func chargeResults(ctx context.Context, results []api.RecordResult) {
	m, isMetered := ctx.Value(meterKey{}).(*ResultMeter)
	if !isMetered {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, result := range results {
		if result.Record != nil && !m.admitRecord(int64(len(result.Record.Ciphertext))) {
			results[index] = api.RecordResult{Error: api.Errorf(api.CodeUnavailable, "%v", budget.ErrBusy)}
		}
	}
}
