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
	// maxClockSkew is how far ahead of the device's clock a timestamp still counts, in
	// seconds. A greater one would block later changes, and clamping it would let a
	// late copy undo them.
	maxClockSkew = 10 * 60
)

// Member is a current or a removed member.
type Member struct {
	Fingerprint cert.Fingerprint `json:"fingerprint"`
	// Address is the one under which the member became known to the group. It may be
	// empty. Mail goes to the member's signed relay list instead.
	Address address.Address `json:"address,omitempty"`
	// ChangedAt is the time of the addition or removal, in Unix seconds.
	ChangedAt int64  `json:"changed_at"`
	Removed   bool   `json:"removed,omitempty"`
	Origin    Origin `json:"origin,omitzero"`
	// ContradictedAt is when a message last listed the removed member under an earlier timestamp,
	// in Unix seconds.
	ContradictedAt int64 `json:"contradicted_at,omitempty"`
	// GossipedVersion is the version of the member's relay list that this device
	// last gossiped, or nil if it has not since the member was added.
	GossipedVersion *uint32 `json:"gossiped_version,omitempty"`
	// PinnedCertificate, if set, is gossiped instead of the member's current
	// certificate, which they are hiding from somebody.
	PinnedCertificate []byte `json:"pinned_certificate,omitempty"`
}

// Pin makes messages show the member as certificate does, also those that carry no gossip.
func (m *Member) Pin(certificate *cert.Certificate) {
	m.PinnedCertificate = certificate.Bytes()
	if addresses := certificate.RelayList().Addresses; len(addresses) > 0 {
		m.Address = addresses[0]
	}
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

// Merge adds the view of a message to g, which belongs to the user self. Only a
// member can change a group, unless the user is not in it: then the message is an
// invitation. isNew is false for a message that the device has seen before.
func (g *Group) Merge(view *View, self cert.Fingerprint, now time.Time, isNew bool) {
	wasMember := g.HasMember(self)
	if wasMember && !g.HasMember(view.Sender) {
		return
	}
	origin, sentAt := Origin{StoredAt: now.Unix()}, min(view.SentAt, now.Unix())
	if view.Sender != self {
		origin.Sender = view.Sender
	}
	if !isNew {
		view = new(*view)
		view.Subject, view.IsRename = "", false // A copy announces nothing.
	}
	g.mergeName(view, origin)
	var removals []Member
	for _, member := range view.Members {
		wasListed := g.HasMember(member.Fingerprint)
		g.mergeMember(g.resolveTimestamp(view, member, origin))
		if stored := g.FindMember(member.Fingerprint); stored != nil && stored.Removed && !member.Removed && member.ChangedAt > 0 && member.ChangedAt < stored.ChangedAt {
			stored.ContradictedAt = now.Unix()
		}
		if wasListed && !g.HasMember(member.Fingerprint) && member.Fingerprint != view.Sender {
			removals = append(removals, *g.FindMember(member.Fingerprint))
		}
	}
	for _, removal := range removals {
		g.revertLaterChanges(view, removal, self, origin)
	}

	// Messages name a removed member only for pastMemberLifetime. A device that was
	// absent from the group for longer learns of a removal from the omission.
	cutoff := sentAt - int64(pastMemberLifetime/time.Second)
	// A device that has the sender's last message was not absent: the group was quiet.
	wasQuiet := view.LatestSeenAt != 0 && view.LatestSeenAt < cutoff
	if view.IsComplete && isNew && g.HasMember(self) && (!wasMember || g.IsStale(sentAt)) {
		joinedAt := g.FindMember(self).ChangedAt
		for index := range g.Members {
			member := &g.Members[index]
			// The sender has listed this member before. A restored sender may lack one who joined after the user,
			// or after the last message that it has.
			isKnownToSender := member.Origin.Sender == view.Sender && member.ChangedAt <= min(joinedAt, view.LatestSeenAt)
			// No reply names a removed member whose ChangedAt is 0, which Delta Chat gives a group's creator.
			if wasMember && wasQuiet && !isKnownToSender && member.ChangedAt != 0 {
				continue
			}
			// The timestamp stays, so any member who knows better restores the entry.
			if member.Fingerprint != self && member.ChangedAt < cutoff && view.FindMember(member.Fingerprint) == nil {
				member.Removed = true
			}
		}
	}
	if g.HasMember(self) {
		g.UpdatedAt = max(g.UpdatedAt, sentAt)
	}
	if view.LacksKeys {
		g.GossipedAt = 0
	}
	if sender := g.FindMember(view.Sender); sender != nil && view.AllowsGossip && isNew && sender.PinnedCertificate != nil {
		sender.PinnedCertificate, sender.GossipedVersion = nil, nil
	}
}

// IsStale reports whether the device has had no message of the group for so long, before the Unix
// time now, that it may have missed a removal that messages no longer name.
func (g *Group) IsStale(now int64) bool {
	return g.UpdatedAt != 0 && g.UpdatedAt < now-int64(pastMemberLifetime/time.Second)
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
	if incoming.ChangedAt > stored.ChangedAt || (incoming.ChangedAt == stored.ChangedAt && (!incoming.Removed || stored.Removed)) {
		if stored.Removed != incoming.Removed {
			stored.GossipedVersion = nil
		}
		stored.Origin.addSource(incoming.Origin, stored.ChangedAt != incoming.ChangedAt || stored.Removed != incoming.Removed)
		stored.ChangedAt, stored.Removed = incoming.ChangedAt, incoming.Removed
	}
	stored.Origin.IgnoredTimestamp = max(stored.Origin.IgnoredTimestamp, incoming.Origin.IgnoredTimestamp)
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
