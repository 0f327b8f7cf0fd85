package relay

import (
	"context"

	"example.org/vostok/internal/api"
)

// FindDeliveries asks the relay's mailboxes.
func (s *Server) FindDeliveries(ctx context.Context, queries ...api.DeliveryQuery) ([][]api.DeliveryAnswer, error) {
	return s.services.mailboxes.FindDeliveries(ctx, queries)
}

// PurgeQueue refuses the mail that is queued for domain.
func (s *Server) PurgeQueue(ctx context.Context, domain string) error {
	_, err := s.services.queue.Purge(ctx, domain)
	return err
}
