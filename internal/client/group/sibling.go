package group

import "cmp"

// MergeSibling adds the view of another of the user's devices. A removal wins a tie,
// because a removal that was learned from an omission keeps its old timestamp.
func (g *Group) MergeSibling(other *Group) {
	if cmp.Or(cmp.Compare(other.NamedAt, g.NamedAt), cmp.Compare(g.Name, other.Name)) > 0 || g.Name == "" {
		g.Name, g.NamedAt = other.Name, other.NamedAt
	}
	g.UpdatedAt = max(g.UpdatedAt, other.UpdatedAt)
	for _, member := range other.Members {
		member.GossipedVersion = nil
		if stored := g.FindMember(member.Fingerprint); stored != nil && stored.ChangedAt == member.ChangedAt {
			stored.Removed, stored.HasLeft = stored.Removed || member.Removed, stored.HasLeft || member.HasLeft && !stored.Removed
		} else {
			g.mergeMember(member)
		}
	}
}
