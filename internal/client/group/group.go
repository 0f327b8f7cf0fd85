package group

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

const (
	// MaxMembers is the greatest number of current members that the user can give
	// a group.
	MaxMembers = 1000
	// maxEntries bounds a group, removed members included, whatever others send.
	maxEntries = 2 * MaxMembers
	// creationTimestamp dates the first members and name of a group. It reads no clock, so that every
	// change exceeds it, also one by Delta Chat. That program takes 0 for no timestamp.
	creationTimestamp = 1
)

// Member is a current or a removed member.
type Member struct {
	Fingerprint cert.Fingerprint `json:"fingerprint"`
	// Address is the one under which the member became known to the group. It may be
	// empty. Mail goes to the member's signed relay list instead.
	Address address.Address `json:"address,omitempty"`
	// ChangedAt is the time of the addition or removal, in Unix seconds, or else just above the previous one.
	ChangedAt int64 `json:"changed_at"`
	Removed   bool  `json:"removed,omitempty"`
	// HasLeft means that the member is known to have removed themselves.
	HasLeft bool   `json:"left,omitempty"`
	Origin  Origin `json:"origin,omitzero"`
	// GossipedVersion is the version of the member's relay list that this device
	// last gossiped, or nil if it has not since the member was added.
	GossipedVersion *uint32 `json:"gossiped_version,omitempty"`
	// SharedLocator is the GetLocatorID of the member's hidden certificates that this group may have, or empty.
	SharedLocator string `json:"shared_locator,omitempty"`
}

// Group is one device's view of a group.
type Group struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// NamedAt is the time of the last change of Name, in Unix seconds.
	NamedAt    int64  `json:"named_at"`
	NameOrigin Origin `json:"name_origin,omitzero"`
	// Members is sorted by fingerprint, and includes the user.
	Members []Member `json:"members"`
	// UpdatedAt is the time of the last message from a member, and GossipedAt that of
	// this device's last message with all keys. Both are Unix seconds, or 0.
	UpdatedAt  int64 `json:"updated_at,omitempty"`
	GossipedAt int64 `json:"gossiped_at,omitempty"`
}

// Clone returns a copy that later changes of g do not affect.
func (g *Group) Clone() *Group {
	clone := *g
	clone.Members = slices.Clone(g.Members)
	return &clone
}

func (g *Group) findIndex(fingerprint cert.Fingerprint) (index int, found bool) {
	return slices.BinarySearchFunc(g.Members, fingerprint, func(member Member, target cert.Fingerprint) int {
		return cmp.Compare(member.Fingerprint, target)
	})
}

// FindMember returns the entry of a current or removed member, or nil.
func (g *Group) FindMember(fingerprint cert.Fingerprint) *Member {
	if index, found := g.findIndex(fingerprint); found {
		return &g.Members[index]
	}
	return nil
}

// HasMember reports whether fingerprint is a current member.
func (g *Group) HasMember(fingerprint cert.Fingerprint) bool {
	member := g.FindMember(fingerprint)
	return member != nil && !member.Removed
}

// ListMembers returns the current members.
func (g *Group) ListMembers() []cert.Fingerprint {
	fingerprints := []cert.Fingerprint{}
	for _, member := range g.Members {
		if !member.Removed {
			fingerprints = append(fingerprints, member.Fingerprint)
		}
	}
	return fingerprints
}

// GetCreationTime returns the time to pass to SetMember and Rename for the first state of a group.
func GetCreationTime() time.Time { return time.Unix(creationTimestamp, 0) }

// SetMember adds or removes a member. The change wins over every entry for that member
// that the device has seen, whatever the clocks say.
func (g *Group) SetMember(fingerprint cert.Fingerprint, removed bool, now time.Time) {
	member := Member{Fingerprint: fingerprint, ChangedAt: now.Unix(), Removed: removed, Origin: Origin{StoredAt: now.Unix()}}
	if previous := g.FindMember(fingerprint); previous != nil {
		member.ChangedAt = max(member.ChangedAt, previous.getLatestTimestamp()+1)
	}
	g.mergeMember(member)
}

// Rename sets the name. The change wins over every name that the device has seen.
func (g *Group) Rename(name string, now time.Time) {
	g.Name, g.NamedAt = name, max(now.Unix(), g.NamedAt+1, g.NameOrigin.IgnoredTimestamp+1)
	g.NameOrigin = Origin{}
}

// PlanGossip returns the keys that the next message carries. versions has the
// version of each member's key, as far as the device has them.
//
// A message carries all keys in a small group, when a member is new or has reported a
// missing key, and once per gossipInterval. Otherwise it carries those that changed.
// isDurable says that the message is going to reach every member, so that the next one
// need not repeat its keys.
func (g *Group) PlanGossip(versions map[cert.Fingerprint]uint32, now time.Time, isDurable bool) (changed []cert.Fingerprint, isAll bool) {
	const (
		smallGroupSize = 8
		gossipInterval = 2 * 24 * 60 * 60
	)
	age := now.Unix() - g.GossipedAt
	isAll = len(versions) < smallGroupSize || age < 0 || age >= gossipInterval
	for index := range g.Members {
		member := &g.Members[index]
		version, isKnown := versions[member.Fingerprint]
		if member.Removed || !isKnown {
			continue
		}
		if member.GossipedVersion == nil {
			isAll = true
		} else if *member.GossipedVersion != version {
			changed = append(changed, member.Fingerprint)
		}
		if isDurable {
			member.GossipedVersion = &version
		}
	}
	if !isAll {
		return changed, false
	}
	if isDurable {
		g.GossipedAt = now.Unix()
	}
	return nil, true
}
