package fetch

import (
	"context"
	"fmt"
)

// GetLastAssignedUID returns the greatest UID that the mailbox had assigned when it
// was selected, or 0 if the server did not say.
func (s *Session) GetLastAssignedUID() uint32 { return max(readLocked(s, &s.uidNext), 1) - 1 }

// HasUnfetchedMail reports, after Fetch, whether a Vostok relay has mail that Fetch did not yield.
// Such a relay omits an unreadable message, and appends it again later.
func (s *Session) HasUnfetchedMail(ctx context.Context) (bool, error) {
	if !s.hasExtension() {
		return false, nil
	}
	fetchedUID := max(s.lastUID, s.GetLastAssignedUID())
	if err := s.connection.run(ctx, &command{text: "SELECT INBOX"}); err != nil {
		return false, fmt.Errorf("IMAP select: %w", err)
	}
	return readLocked(s, &s.hasQuarantinedMail) || s.GetLastAssignedUID() > fetchedUID, nil
}
