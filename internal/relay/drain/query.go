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
		missing := map[address.Address]map[api.DeliveryID]bool{}
		for index, query := range queries {
			for idIndex, id := range query.IDs {
				if !isMissing(answers[index][idIndex]) || query.Address.Domain() != s.options.Accounts.Domain() {
					continue
				}
				if missing[query.Address] == nil {
					missing[query.Address] = map[api.DeliveryID]bool{}
				}
				missing[query.Address][id] = false
			}
		}
		for owner, ids := range missing {
			if err := s.markDelayedForwards(reader, owner, ids); err != nil {
				return err
			}
		}
		for index, query := range queries {
			for idIndex, id := range query.IDs {
				if missing[query.Address][id] {
					answers[index][idIndex] = api.DeliveryAnswer{Status: api.DeliveryRetryAfter}
				}
			}
		}
		return ctx.Err()
	})
}

// markDelayedForwards sets each key of ids to true that is the forward ID of one of owner's slices in a target's backlog.
// The queue has no index of slices, so all of them count for a target whose relay is queue.BacklogAge behind.
func (s *Service) markDelayedForwards(reader store.Reader, owner address.Address, ids map[api.DeliveryID]bool) error {
	current, err := readState(reader, owner)
	if err != nil || !current.isActive() || current.stripsSliceIDs() {
		return err
	}
	remainingCount := len(ids)
	for _, entry := range current.targets {
		isBehind := s.options.Queue.GetDestination(entry.address.Domain()).HasBacklog
		if remainingCount == 0 || !isBehind && !entry.hasBacklog() {
			continue
		}
		if err := s.options.Mailboxes.Scan(reader, owner, 0, func(message mailbox.Message) (bool, error) {
			if message.IsSlice() && !message.DeliveryID.IsZero() && (isBehind || entry.needsFromBacklog(message)) {
				id := message.DeliveryID.DeriveForwardID(entry.address)
				if isMarked, isAsked := ids[id]; isAsked && !isMarked {
					ids[id], remainingCount = true, remainingCount-1
				}
			}
			return remainingCount > 0, nil
		}); err != nil {
			return err
		}
	}
	return nil
}
