package account

import (
	"cmp"
	"slices"

	"example.org/vostok/internal/format/cert"
)

// maxMemberChanges bounds the size of the account record.
const maxMemberChanges = 100

// MemberChange is the addition or removal of a group member, as a device has stored it. The mail that
// told of it is deleted once fetched, so a restored backup learns it only from here.
type MemberChange struct {
	Group  string           `json:"g"`
	Member cert.Fingerprint `json:"m"`
	// ChangedAt, IsRemoved and HasLeft are as in package group.
	ChangedAt int64 `json:"t"`
	IsRemoved bool  `json:"r,omitempty"`
	HasLeft   bool  `json:"l,omitempty"`
	// Sequence exceeds that of every change which the device knew of. ChangedAt is no order, since a group can revert a change.
	Sequence int64 `json:"s"`
}

// RecordMemberChanges adds those of changes that the state lacks, and reports whether there were any.
func (s *State) RecordMemberChanges(changes []MemberChange) bool {
	sequence := int64(1)
	if len(s.MemberChanges) > 0 {
		sequence += s.MemberChanges[0].Sequence
	}
	var added []MemberChange
	for _, change := range changes {
		if !slices.ContainsFunc(s.MemberChanges, func(stored MemberChange) bool {
			change.Sequence = stored.Sequence
			return stored == change
		}) {
			change.Sequence = sequence
			added = append(added, change)
		}
	}
	return s.mergeMemberChanges(added)
}

// mergeMemberChanges keeps the last change of each member, and of those the maxMemberChanges last.
func (s *State) mergeMemberChanges(added []MemberChange) (hasChanged bool) {
	if len(added) == 0 {
		return false
	}
	rank := func(change MemberChange) (value int) {
		for _, isSet := range []bool{change.IsRemoved, change.HasLeft} {
			if value *= 2; isSet {
				value++
			}
		}
		return value
	}
	merged := slices.Concat(s.MemberChanges, added)
	slices.SortFunc(merged, func(a, b MemberChange) int {
		return cmp.Or(cmp.Compare(b.Sequence, a.Sequence), cmp.Compare(b.ChangedAt, a.ChangedAt), cmp.Compare(rank(b), rank(a)),
			cmp.Compare(a.Group, b.Group), cmp.Compare(a.Member, b.Member))
	})
	isListed := make(map[MemberChange]bool)
	merged = slices.DeleteFunc(merged, func(change MemberChange) bool {
		key := MemberChange{Group: change.Group, Member: change.Member}
		wasListed := isListed[key]
		isListed[key] = true
		return wasListed
	})
	merged = merged[:min(len(merged), maxMemberChanges)]
	hasChanged, s.MemberChanges = !slices.Equal(merged, s.MemberChanges), merged
	return hasChanged
}
