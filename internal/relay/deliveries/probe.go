package deliveries

import (
	"context"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// ProbeMailbox returns the answer about a delivery to recipient that does not exist. Its cause shows whether
// the relay is down, or has no such mailbox, now. api.DeliveryRetryAfter means that there was no answer.
func (s *Service) ProbeMailbox(ctx context.Context, recipient address.Address) api.DeliveryAnswer {
	s.options.Queue.ExpireDomainState(recipient.Domain())
	request := api.DeliveryRequest{Queries: []api.DeliveryQuery{{Address: recipient, IDs: []api.DeliveryID{{1}}}}}
	report, err := s.Answer(ctx, address.UpdateSender(s.options.Domain), request)
	if err != nil {
		return api.DeliveryAnswer{Status: api.DeliveryRetryAfter}
	}
	return report.Answers[0][0]
}
