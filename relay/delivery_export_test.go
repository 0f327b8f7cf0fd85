package relay

import (
	"context"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// AppendTracked queues messages in one transaction, as a release does.
func (s *Server) AppendTracked(ctx context.Context, messages []envelope.Envelope) error {
	return s.useServices(func(set *services) error {
		return s.store.Update(ctx, func(tx *store.Tx) (err error) {
			for index := 0; index < len(messages) && err == nil; index++ {
				_, err = set.queue.Append(tx, messages[index], queue.Terms{Owner: address.Address("mover@" + s.config.Domain), IsTracked: true})
			}
			return err
		})
	})
}

// CountPendingDeliveries returns the length of the queue without reading the store.
func (s *Server) CountPendingDeliveries() (count int) {
	_ = s.useServices(func(set *services) error {
		count = set.queue.Stats().PendingDeliveries
		return nil
	})
	return count
}
