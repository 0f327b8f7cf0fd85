package relay

import (
	"context"
	"time"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
)

// IsRecovering exports isRecovering.
func (s *Server) IsRecovering(ctx context.Context) bool { return s.isRecovering(ctx) }

// HasSavedClock reports whether the stored reading of the expiry clock is later than after.
func (s *Server) HasSavedClock(ctx context.Context, after time.Time) bool {
	var last uptime.Reading
	err := s.GetStore().View(ctx, func(reader store.Reader) (err error) {
		last, err = uptime.Load(reader)
		return err
	})
	return err == nil && last.Time.After(after)
}
