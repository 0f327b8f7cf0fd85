package drain

import (
	"context"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// FindDeliveries is mailbox.Service.FindDeliveries, with the answer api.DeliveryRetryAfter for the
// forward ID of each slice whose forward is delayed. Its sender then waits instead of repeating it.
func (s *Service) FindDeliveries(ctx context.Context, queries []api.DeliveryQuery) ([][]api.DeliveryAnswer, error) {
	answers, err := s.options.Mailboxes.FindDeliveries(ctx, queries)
	isMissing := func(answer api.DeliveryAnswer) bool {
		return answer.Status == api.DeliveryAbsent || answer.Status == api.DeliveryWait
	}
	if err != nil || !slices.ContainsFunc(answers, func(list []api.DeliveryAnswer) bool { return slices.ContainsFunc(list, isMissing) }) {
		return answers, err
	}
	return answers, s.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		delayedIDs := map[address.Address]map[api.DeliveryID]bool{}
		for index, query := range queries {
			delayed, found := delayedIDs[query.Address]
			if !found && slices.ContainsFunc(answers[index], isMissing) && query.Address.Domain() == s.options.Accounts.Domain() {
				if delayed, err = s.listDelayedForwardIDs(reader, query.Address); err != nil {
					return err
				}
				delayedIDs[query.Address] = delayed
			}
			for idIndex, id := range query.IDs {
				if delayed[id] {
					answers[index][idIndex] = api.DeliveryAnswer{Status: api.DeliveryRetryAfter}
				}
			}
		}
		return ctx.Err()
	})
}

// listDelayedForwardIDs returns the forward IDs of owner's slices that are in a target's backlog. The queue has no
// index of slices, so it returns all of them for a target whose relay is queue.BacklogAge behind.
func (s *Service) listDelayedForwardIDs(reader store.Reader, owner address.Address) (map[api.DeliveryID]bool, error) {
	current, err := readState(reader, owner)
	if err != nil || !current.isActive() || current.stripsSliceIDs() {
		return nil, err
	}
	ids := map[api.DeliveryID]bool{}
	for _, entry := range current.targets {
		isBehind := s.options.Queue.GetDestination(entry.address.Domain()).HasBacklog
		if !isBehind && !entry.hasBacklog() {
			continue
		}
		if err := s.options.Mailboxes.Scan(reader, owner, 0, func(message mailbox.Message) (bool, error) {
			if message.IsSlice() && !message.DeliveryID.IsZero() && (isBehind || entry.needsFromBacklog(message)) {
				ids[message.DeliveryID.DeriveForwardID(entry.address)] = true
			}
			return true, nil
		}); err != nil {
			return nil, err
		}
	}
	return ids, nil
}
