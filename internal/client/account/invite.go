package account

// RaiseInviteRevision withdraws the invite links of groupID. The new revision is at least minRevision.
func (s *State) RaiseInviteRevision(groupID string, minRevision int64) {
	s.mergeInviteRevisions(map[string]int64{groupID: max(s.InviteRevisions[groupID]+1, minRevision)})
}

// RecordInviteEnd counts a link to groupID that one device has ended for itself, after a member's
// removal. It withdraws no link, but keeps the restore of a backup from reviving that one.
func (s *State) RecordInviteEnd(groupID string) { s.RaiseInviteRevision(inviteEndPrefix+groupID, 0) }

// GetInviteEndCount returns a value that each RecordInviteEnd for groupID raises.
func (s *State) GetInviteEndCount(groupID string) int64 {
	return s.InviteRevisions[inviteEndPrefix+groupID]
}

// inviteEndPrefix has a space, which no group ID contains.
const inviteEndPrefix = "ended "

func (s *State) mergeInviteRevisions(other map[string]int64) (isChanged bool) {
	for groupID, revision := range other {
		if revision <= s.InviteRevisions[groupID] {
			continue
		}
		if s.InviteRevisions == nil {
			s.InviteRevisions = make(map[string]int64)
		}
		s.InviteRevisions[groupID], isChanged = revision, true
	}
	return isChanged
}
