package drain

import (
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/drainorder"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// maxInlineBacklog is the most messages that are forwarded with the order itself.
const maxInlineBacklog = 16

// applyOrder is the mailbox's chat hook. It starts the drain that a recipient
// has ordered in message. The order's version must be a new one, so a replay
// undoes neither a later request nor an operator's override.
func (s *Service) applyOrder(tx *store.Tx, recipients []address.Address, message []byte) error {
	order, found := drainorder.Parse(message)
	if !found || !slices.Contains(recipients, order.Address) {
		return nil
	}
	holder, _, err := s.options.Accounts.Get(tx, order.Address)
	if err != nil || holder.Restriction != account.Unrestricted || !order.Verify(holder.GetDrainOrderKey()) {
		return err
	}
	return s.modifyState(tx, order.Address, func(current *state) error {
		if order.Version <= current.version {
			return nil
		}
		current.version, current.isOverride = order.Version, false
		if err := s.setForwarding(tx, current, order.ForwardTo); err != nil {
			return err
		}
		// A local target could run a chain of drains inside this transaction, and a
		// long backlog would delay the other mail of its batch.
		status, err := s.options.Mailboxes.GetStatus(tx, order.Address)
		if err != nil || current.isLocalMove || status.MessageCount > maxInlineBacklog {
			s.scheduleBacklog(tx, current)
			return err
		}
		return s.forwardBacklog(tx, current, nil)
	})
}
