// Package group holds the membership and name of a group chat, and their
// encoding in the Chat-Group headers that Delta Chat uses.
//
// Every message carries its sender's whole view of the group. Each member's
// entry and the name are last-writer-wins registers, so members converge in
// whatever order messages arrive. Start at Group. The package does no I/O, and
// the JSON encoding of a Group stays readable by later releases.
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
)

// Member is a current or a removed member.
type Member struct {
	Fingerprint cert.Fingerprint `json:"fingerprint"`
	// Address labels the member in headers. Mail goes to the member's signed
	// relay list instead. It may be empty.
	Address address.Address `json:"address,omitempty"`
	// ChangedAt is the time of the addition or removal, in Unix seconds.
	ChangedAt int64 `json:"changed_at"`
	Removed   bool  `json:"removed,omitempty"`
	// GossipedVersion is the version of the member's relay list that this device
	// last gossiped, or nil if it has not since the member was added.
	GossipedVersion *uint32 `json:"gossiped_version,omitempty"`
}

// Group is one device's view of a group.
type Group struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// NamedAt is the time of the last change of Name, in Unix seconds.
	NamedAt int64 `json:"named_at"`
	// Members is sorted by fingerprint, and includes the user.
	Members []Member `json:"members"`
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

// SetMember adds or removes a member. The change wins over the entry that it
// replaces, whatever the clocks say.
func (g *Group) SetMember(fingerprint cert.Fingerprint, removed bool, now time.Time) {
	member := Member{Fingerprint: fingerprint, ChangedAt: now.Unix(), Removed: removed}
	if previous := g.FindMember(fingerprint); previous != nil {
		member.ChangedAt = max(member.ChangedAt, previous.ChangedAt+1)
	}
	g.mergeMember(member)
}

// Rename sets the name. The change wins over the name that it replaces.
func (g *Group) Rename(name string, now time.Time) {
	g.Name, g.NamedAt = name, max(now.Unix(), g.NamedAt+1)
}

// Merge adds the view of a message from sender to g, which belongs to the user
// self. Only a member can change a group, unless the user is not in it: then the
// message is an invitation.
func (g *Group) Merge(view *Group, sender, self cert.Fingerprint) {
	if g.HasMember(self) && !g.HasMember(sender) {
		return
	}
	if view.Name != "" && (g.Name == "" || cmp.Or(cmp.Compare(view.NamedAt, g.NamedAt), cmp.Compare(g.Name, view.Name)) > 0) {
		g.Name, g.NamedAt = view.Name, view.NamedAt
	}
	for _, member := range view.Members {
		g.mergeMember(member)
	}
}

// mergeMember keeps the later entry. In a tie, the addition wins.
func (g *Group) mergeMember(incoming Member) {
	index, found := g.findIndex(incoming.Fingerprint)
	if !found {
		if len(g.Members) < maxEntries {
			g.Members = slices.Insert(g.Members, index, incoming)
		}
		return
	}
	stored := &g.Members[index]
	stored.Address = cmp.Or(stored.Address, incoming.Address)
	if incoming.ChangedAt > stored.ChangedAt || (incoming.ChangedAt == stored.ChangedAt && !incoming.Removed) {
		if stored.Removed != incoming.Removed {
			stored.GossipedVersion = nil
		}
		stored.ChangedAt, stored.Removed = incoming.ChangedAt, incoming.Removed
	}
}

// SelectGossip returns the members whose certificates the next message carries:
// all if a member is new, and otherwise those whose version has changed.
// versions has the stored version of each member whose certificate is known.
func (g *Group) SelectGossip(versions map[cert.Fingerprint]uint32) []cert.Fingerprint {
	var known, changed []cert.Fingerprint
	hasNewMember := false
	for _, member := range g.Members {
		version, isKnown := versions[member.Fingerprint]
		if member.Removed || !isKnown {
			continue
		}
		known = append(known, member.Fingerprint)
		if member.GossipedVersion == nil {
			hasNewMember = true
		} else if *member.GossipedVersion != version {
			changed = append(changed, member.Fingerprint)
		}
	}
	if hasNewMember {
		return known
	}
	return changed
}
