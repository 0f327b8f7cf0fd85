package group

// GetLastRemovalTime returns the highest Member.ChangedAt of the removed members who have not left themselves, or 0.
func (g *Group) GetLastRemovalTime() (removedAt int64) {
	for _, member := range g.Members {
		if member.Removed && !member.HasLeft {
			removedAt = max(removedAt, member.ChangedAt)
		}
	}
	return removedAt
}
