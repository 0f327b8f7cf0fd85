package fetch

// GetLastAssignedUID returns the greatest UID that the mailbox had assigned when it
// was selected, or 0 if the server did not say.
func (s *Session) GetLastAssignedUID() uint32 { return max(readLocked(s, &s.uidNext), 1) - 1 }
