package siblings

import (
	"context"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// sendCancelledMessages mails the messages that were cancelled before their submission, which would
// have had the siblings' copy.
func (s *Service) sendCancelledMessages(ctx context.Context) error {
	ids, err := profile.Read(s.Profile, (*store.Tx).ListQueuedCancelledMessages)
	for _, id := range ids {
		if err := s.sendHistory(ctx, []entry{{message: id}}, new(round)); err != nil {
			return err
		}
		if err := s.Store.Update(ctx, func(tx *store.Tx) error { return tx.DequeueCancelledMessage(id) }); err != nil {
			return err
		}
	}
	return err
}
