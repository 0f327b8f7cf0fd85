package account

// RaiseInviteRevision withdraws the invite links of groupID. The new revision is at least minRevision.
func (s *State) RaiseInviteRevision(groupID string, minRevision int64) {
	s.mergeInviteRevisions(map[string]int64{groupID: max(s.InviteRevisions[groupID]+1, minRevision)})
}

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
