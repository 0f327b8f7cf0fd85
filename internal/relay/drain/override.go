package drain

import (
	"context"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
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
			current.isOverride = true
			s.lacksOverrides.Store(false)
			err = s.startForwarding(tx, current, forwardTo)
		}
		status = current.getStatus(s.options.Clock.Now())
		return err
	})
	return status, err
}

// RequireSignedUpdates wraps the mailboxes that other relays deliver to. An
// address with an operator's forward belongs to Delta Chat, which ignores an
// update whose From has changed, and only a message that its origin has signed
// keeps its From through a stock relay. Such an address therefore defers a slice
// with [envelope.CodeSendWhole], unless the sender is not the origin.
func (s *Service) RequireSignedUpdates(mailboxes queue.Mailboxes) queue.Mailboxes {
	return sliceFilter{s, mailboxes}
}

type sliceFilter struct {
	drains    *Service
	mailboxes queue.Mailboxes
}

func (f sliceFilter) Deliver(tx *store.Tx, message envelope.Envelope) ([]envelope.Result, error) {
	if f.drains.lacksOverrides.Load() || !message.IsSliced() || message.From.Domain() != message.SourceDomain {
		return f.mailboxes.Deliver(tx, message)
	}
	overrideCount, err := store.GetUint(tx, store.NewKey(tableOverrideCount))
	if err != nil {
		return nil, err
	}
	f.drains.lacksOverrides.Store(overrideCount == 0)
	results := make([]envelope.Result, len(message.Recipients))
	var acceptedIndexes []int
	for index, owner := range message.Recipients {
		current, err := loadState(tx, owner)
		if err != nil {
			return nil, err
		}
		if current.isOverride {
			results[index] = envelope.NewResult(envelope.CodeSendWhole, "4.6.0 mailbox takes updates only as signed messages")
		} else {
			acceptedIndexes = append(acceptedIndexes, index)
		}
	}
	accepted, err := f.mailboxes.Deliver(tx, message.SelectRecipients(acceptedIndexes...))
	for position, result := range accepted {
		results[acceptedIndexes[position]] = result
	}
	return results, err
}
