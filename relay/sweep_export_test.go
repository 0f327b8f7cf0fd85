package relay

import "context"

// SweepMailboxes deletes what has expired by now.
func (s *Server) SweepMailboxes(ctx context.Context) error {
	return s.useServices(func(set *services) error { return set.mailboxes.Sweep(ctx, set.expiryClock.Now()) })
}
