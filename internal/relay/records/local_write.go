package records

import (
	"context"
	"errors"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// WriteDuring is Exchange for one write to this relay's store, in a transaction of the caller. It calls update,
// which passes that transaction to write. If update fails, so does WriteDuring, and the write may have had its effect.
func (s *Service) WriteDuring(ctx context.Context, owner address.Address, operation api.RecordOperation, update func(write func(*store.Tx) error) error) (api.RecordResult, error) {
	operations, results := []api.RecordOperation{operation}, make([]api.RecordResult, 1)
	if err := (api.RecordExchange{Operations: operations}).Validate(); err != nil {
		return api.RecordResult{}, api.Errorf(api.CodeInvalidRequest, "record_write: %v", err)
	} else if operation.Write == nil {
		return api.RecordResult{}, api.Errorf(api.CodeInvalidRequest, "record_write has no write")
	}
	operationCount.Add(1)
	_, err := s.admitOperations(owner, operations)
	refusal, isRefused := errors.AsType[*api.Error](err)
	if !isRefused {
		refusal = s.checkOperation(s.ownPayer, operation)
	}
	if refusal == nil {
		refusal = s.verifyWrite(operation)
	}
	if refusal != nil {
		return api.RecordResult{Error: refusal}, update(func(*store.Tx) error { return nil })
	}
	defer s.chargeWrites(ctx, owner, operations)(results)
	err = update(func(tx *store.Tx) error {
		stored, err := loadRow(tx, operation.Key)
		if err == nil {
			results[0], err = s.writeRecord(tx, s.ownPayer, operations[0], stored, true)
		}
		return err
	})
	// The stored record of a conflict would need a reservation of memory.
	results[0].Record = nil
	return results[0], err
}
