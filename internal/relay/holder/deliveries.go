package holder

import (
	"context"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// FindDeliveries answers api.DeliveryWait for each ID that an upload of owner holds for the address of
// its query. The other answers are zero, and the result is nil if all are. It reads the blob of a
// group only if that holds a queried address.
func (s *Service) FindDeliveries(ctx context.Context, owner address.Address, queries []api.DeliveryQuery) (answers [][]api.DeliveryAnswer, err error) {
	err = s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		uploads, err := listUploads(reader, owner, 0, s.readIndexes(reader))
		defer func() { recycleUploads(uploads...) }()
		if uploads = slices.DeleteFunc(uploads, func(u *upload) bool { return !u.hasRecipients() }); err != nil || len(uploads) == 0 {
			return err
		}
		isQueried := make(map[uint32]bool, len(queries))
		for _, query := range queries {
			isQueried[hashAddress(query.Address)] = true
		}
		reasons := map[heldDelivery]string{}
		for _, u := range uploads {
			if err := s.collectHeldDeliveries(reader, u, isQueried, reasons); err != nil {
				return err
			}
		}
		for index := 0; index < len(queries) && len(reasons) > 0; index++ {
			answers = append(answers, make([]api.DeliveryAnswer, len(queries[index].IDs)))
			for idIndex, id := range queries[index].IDs {
				if reason, isHeld := reasons[heldDelivery{queries[index].Address, id}]; isHeld {
					answers[index][idIndex] = api.DeliveryAnswer{Status: api.DeliveryWait, Cause: api.CauseQueued, Reason: reason}
				}
			}
		}
		return nil
	})
	return answers, err
}

type heldDelivery struct {
	address address.Address
	id      api.DeliveryID
}

// collectHeldDeliveries adds the unconfirmed recipients of u whose address hashes are in isQueried
// to reasons, each with its last negative reply. u must not be stored afterwards.
func (s *Service) collectHeldDeliveries(reader store.Reader, u *upload, isQueried map[uint32]bool, reasons map[heldDelivery]string) error {
	if _, err := s.refreshUpload(reader, u, evidence{}, s.clock.Now()); err != nil {
		return err
	}
	u.deleteRecipients(func(held recipient) bool { return !isQueried[held.addressHash] || u.skip.Contains(held.tag) })
	groups, err := loadHeldGroups(reader, u)
	for _, held := range groups {
		for _, each := range held.Recipients {
			reasons[heldDelivery{each.Address, each.ID}] = u.exceptions[each.GetDeliveryTag()].Reason
		}
	}
	return err
}

// mergeReceipts adds the positions of one attempt to receipts. A domain that has confirmed in two
// epochs gets the zero position, because neither covers the deliveries of the other. So does one
// whose confirmation the upload may have recorded and the queue has lost.
func mergeReceipts(receipts map[string]api.Position, progress *queue.Progress) {
	if progress.MayBeBehind {
		for _, domain := range slices.Concat(progress.Pending, progress.Skipped) {
			receipts[domain] = api.Position{}
		}
	}
	for domain, position := range progress.Positions {
		if known, found := receipts[domain]; found && known.Epoch != position.Epoch {
			position = api.Position{}
		} else if found {
			position.Sequence = max(position.Sequence, known.Sequence)
		}
		receipts[domain] = position
	}
}
