package drain

import (
	"context"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// Override is Start for an operator, or Stop if forwardTo is empty. It applies
// whatever the stored version is and leaves that version as it is, so the
// owner's devices can replace the order.
func (s *Service) Override(ctx context.Context, owner address.Address, forwardTo []address.Address) (status api.DrainStatus, err error) {
	if err := (api.DrainRequest{ForwardTo: forwardTo}).Validate(); err != nil {
		return status, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	err = s.update(ctx, owner, func(tx *store.Tx, current *state) (err error) {
		if len(forwardTo) == 0 {
			err = s.stopForwarding(tx, current)
		} else {
			err = s.startForwarding(tx, current, forwardTo)
		}
		status = current.getStatus(s.options.Clock.Now())
		return err
	})
	return status, err
}
