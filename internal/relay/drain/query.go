package drain

import (
	"context"
	"errors"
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
	return answers, s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		if activeCount, err := store.GetUint(reader, store.NewKey(tableActiveCount)); err != nil || activeCount == 0 {
			return err
		}
		missing := map[address.Address]map[api.DeliveryID]bool{}
		var delayed []*state
		for index, query := range queries {
			if !slices.ContainsFunc(answers[index], isMissing) || query.Address.Domain() != s.options.Accounts.Domain() {
				continue
			}
			ids, isKnown := missing[query.Address]
			if !isKnown {
				current, err := readState(reader, query.Address)
				if err != nil {
					return err
				}
				if current.isActive() && !current.stripsSliceIDs() && slices.ContainsFunc(current.targets, s.mayDelayForwards) {
					ids, delayed = map[api.DeliveryID]bool{}, append(delayed, current)
				}
				if current.isActive() {
					missing[query.Address] = ids
				}
			}
			for idIndex, id := range query.IDs {
				if ids != nil && isMissing(answers[index][idIndex]) {
					ids[id] = false
				}
			}
		}
		doneCount, err := s.options.Mailboxes.RunLookups(ctx, len(delayed), func(index int) error {
			return errors.Join(s.markDelayedForwards(reader, delayed[index], missing[delayed[index].owner]), ctx.Err())
		})
		for _, deferred := range delayed[doneCount:] {
			for id := range missing[deferred.owner] {
				missing[deferred.owner][id] = true
			}
		}
		for index := 0; index < len(queries) && len(delayed) > 0; index++ {
			for idIndex, id := range queries[index].IDs {
				if missing[queries[index].Address][id] {
					answers[index][idIndex] = api.DeliveryAnswer{Status: api.DeliveryRetryAfter}
				}
			}
		}
		return err
	})
}

func (s *Service) mayDelayForwards(entry target) bool {
	return entry.hasBacklog() || s.options.Queue.GetDestination(entry.address.Domain()).HasBacklog
}

// markDelayedForwards sets each key of ids to true that is the forward ID of one of the slices of current's owner in a target's backlog.
// The queue has no index of slices, so all of them count for a target whose relay is queue.BacklogAge behind.
func (s *Service) markDelayedForwards(reader store.Reader, current *state, ids map[api.DeliveryID]bool) error {
	remainingCount := len(ids)
	for _, entry := range current.targets {
		isBehind := s.options.Queue.GetDestination(entry.address.Domain()).HasBacklog
		if remainingCount == 0 || !isBehind && !entry.hasBacklog() {
			continue
		}
		firstUID := entry.backlogNext
		if isBehind {
			firstUID = 0
		}
		if err := s.options.Mailboxes.Scan(reader, current.owner, firstUID, func(message mailbox.Message) (bool, error) {
			if message.IsSlice() && !message.DeliveryID.IsZero() && (isBehind || entry.needsFromBacklog(message)) {
				id := message.DeliveryID.DeriveForwardID(entry.address)
				if isMarked, isAsked := ids[id]; isAsked && !isMarked {
					ids[id], remainingCount = true, remainingCount-1
				}
			}
			return remainingCount > 0 && (isBehind || message.UID < entry.backlogEnd), nil
		}); err != nil {
			return err
		}
	}
	return nil
}
