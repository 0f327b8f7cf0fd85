package deliveries

import (
	"context"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// QueryMailbox returns the present answer of recipient's relay for each of ids, at most api.MaxDeliveryIDs.
// api.DeliveryRetryAfter means that there was no answer.
func (s *Service) QueryMailbox(ctx context.Context, recipient address.Address, ids []api.DeliveryID) []api.DeliveryAnswer {
	s.options.Queue.ExpireDomainState(recipient.Domain())
	report, err := s.Answer(ctx, address.UpdateSender(s.options.Domain), api.DeliveryRequest{Queries: []api.DeliveryQuery{{Address: recipient, IDs: ids}}})
	if err != nil {
		return slices.Repeat([]api.DeliveryAnswer{{Status: api.DeliveryRetryAfter}}, len(ids))
	}
	return report.Answers[0]
}
