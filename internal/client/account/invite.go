package account

// RaiseInviteRevision withdraws the invite links of groupID. The new revision is at least minRevision.
func (s *State) RaiseInviteRevision(groupID string, minRevision int64) {
	s.mergeInviteRevisions(map[string]int64{groupID: max(s.InviteRevisions[groupID]+1, minRevision)})
}

// RecordInviteEnd raises GetInviteEndCount to at least count, which ends the links to groupID from before. count is the
// timestamp of a member's removal, so that a device which sees that late ends no later link.
func (s *State) RecordInviteEnd(groupID string, count int64) (isChanged bool) {
	return s.mergeInviteRevisions(map[string]int64{inviteEndPrefix + groupID: count})
}

// RecordDeparture raises GetDepartureCount.
func (s *State) RecordDeparture(groupID string) { s.RaiseInviteRevision(departurePrefix+groupID, 0) }

// GetDepartureCount returns a value that rises whenever the user leaves groupID.
func (s *State) GetDepartureCount(groupID string) int64 {
	return s.InviteRevisions[departurePrefix+groupID]
}

// GetInviteEndCount returns a value that rises whenever a link to groupID ends.
func (s *State) GetInviteEndCount(groupID string) int64 {
	return s.InviteRevisions[inviteEndPrefix+groupID]
}

// Each prefix has a space, which no group ID contains.
const inviteEndPrefix, departurePrefix = "ended ", "left "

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
