package group

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/format/cert"
)

const (
	// maxFreeTimestamp is above any reading of a clock. Beyond it, one message raises a timestamp by
	// at most maxTimestampStep, so that no member can leave an entry without a successor. Devices then
	// differ by the steps that each has taken, so an announced change wins over any such timestamp.
	maxFreeTimestamp = 1 << 40
	maxTimestampStep = 1024
)

// Origin is what a device knows about a member's entry or the name, beyond its timestamp.
type Origin struct {
	// Sender is the member whose message brought the value. It is empty for the user.
	Sender cert.Fingerprint `json:"sender,omitempty"`
	// IsConfirmed means that a second member has sent the same value.
	IsConfirmed bool `json:"confirmed,omitempty"`
	// StoredAt is when the value arrived, in Unix seconds.
	StoredAt int64 `json:"stored_at,omitempty"`
	// IgnoredTimestamp is the greatest timestamp that the device has seen and not adopted. Other
	// devices may have adopted it, so the next change must exceed it.
	IgnoredTimestamp int64 `json:"ignored_timestamp,omitempty"`
	// FutureSender is the first member who has sent a timestamp from the future without announcing its change.
	FutureSender cert.Fingerprint `json:"future_sender,omitempty"`
}

// addSource records that the value has arrived from source. isNew is false if it was stored already.
func (o *Origin) addSource(source Origin, isNew bool) {
	if isNew {
		o.Sender, o.IsConfirmed, o.StoredAt, o.FutureSender = source.Sender, source.IsConfirmed, source.StoredAt, ""
	} else if o.Sender != source.Sender {
		o.IsConfirmed = true
	}
}

// ignoreFuture reports whether timestamp, which source has not announced, is too far ahead of its arrival and of
// storedAt to count. It counts from a second member, who must have got the announcement that this device has missed.
func (o *Origin) ignoreFuture(timestamp, storedAt int64, source Origin) bool {
	if timestamp <= max(source.StoredAt, storedAt)+maxClockSkew || source.Sender == "" || timestamp == o.IgnoredTimestamp && cmp.Or(o.FutureSender, source.Sender) != source.Sender {
		return false
	}
	if timestamp >= o.IgnoredTimestamp {
		o.IgnoredTimestamp, o.FutureSender = timestamp, source.Sender
	}
	return true
}

func (m Member) getLatestTimestamp() int64 { return max(m.ChangedAt, m.Origin.IgnoredTimestamp) }

// Merge adds the view of a message to g, which belongs to the user self. Only a member can change a
// group, unless the user is not in it: then the message is an invitation. isNew is false for a message
// that the device has seen before. arrivedAt is by the relay's clock, and has no effect on an announced change
// by a user of Vostok.
func (g *Group) Merge(view *View, self cert.Fingerprint, arrivedAt time.Time, isNew bool) {
	wasMember := g.HasMember(self)
	if wasMember && !g.HasMember(view.Sender) {
		g.mergeLateDeparture(view, isNew)
		return
	}
	origin, sentAt := Origin{StoredAt: arrivedAt.Unix()}, min(view.SentAt, arrivedAt.Unix())
	if view.Sender != self {
		origin.Sender = view.Sender
	}
	g.mergeName(view, origin, isNew)
	var removals []Member
	for _, member := range view.Members {
		wasListed := g.HasMember(member.Fingerprint)
		g.mergeMember(g.resolveTimestamp(view, member, origin, isNew))
		if wasListed && !g.HasMember(member.Fingerprint) && member.Fingerprint != view.Sender {
			removals = append(removals, *g.FindMember(member.Fingerprint))
		}
	}
	for _, removal := range removals {
		g.revertLaterChanges(view, removal, self, origin)
	}
	if g.HasMember(self) {
		if isNew && !view.IsCausal {
			g.restoreInviter(view, self, wasMember, origin)
			g.removeOmittedMembers(view, self, sentAt, wasMember)
		}
		g.UpdatedAt = max(g.UpdatedAt, sentAt)
	}
	if view.LacksKeys {
		g.GossipedAt = 0
	}
}

// limitTimestamp bounds a received timestamp by the stored one. A copy of a message takes no further step.
func limitTimestamp(received, stored int64, isNew bool) int64 {
	if received > maxFreeTimestamp && !isNew {
		return 0
	}
	return min(received, max(stored, maxFreeTimestamp)+maxTimestampStep)
}

// mergeLateDeparture adopts the timestamp under which a removed member has also left. Their device
// has that entry, so their next addition must exceed it.
func (g *Group) mergeLateDeparture(view *View, isNew bool) {
	if stored, claimed := g.FindMember(view.Sender), view.FindMember(view.Sender); stored != nil && claimed != nil && claimed.Removed {
		stored.ChangedAt = max(stored.ChangedAt, limitTimestamp(claimed.ChangedAt, stored.ChangedAt, isNew))
	}
}

// mergeName keeps the later name. In a tie, the smaller one wins.
func (g *Group) mergeName(view *View, origin Origin, isNew bool) {
	if view.Name == "" {
		return
	}
	namedAt := limitTimestamp(view.NamedAt, g.NamedAt, isNew)
	if !view.IsRename && g.Name != "" && g.NameOrigin.ignoreFuture(namedAt, g.NamedAt, origin) {
		return
	}
	if isNew && view.IsRename && (g.NamedAt > maxFreeTimestamp && g.Name != view.Name || !view.IsCausal && view.replacesName(g, origin.StoredAt)) {
		namedAt = max(namedAt, g.NamedAt+1)
	}
	if g.Name == "" || cmp.Or(cmp.Compare(namedAt, g.NamedAt), cmp.Compare(g.Name, view.Name)) >= 0 {
		g.NameOrigin.addSource(origin, g.Name != view.Name || g.NamedAt != namedAt)
		g.Name, g.NamedAt = view.Name, namedAt
	}
}

// resolveTimestamp returns an entry of view with the timestamp under which it is merged.
func (g *Group) resolveTimestamp(view *View, member Member, origin Origin, isNew bool) Member {
	stored := cmp.Or(g.FindMember(member.Fingerprint), &Member{Removed: member.Removed})
	member.Origin, member.ChangedAt = origin, limitTimestamp(member.ChangedAt, stored.getLatestTimestamp(), isNew)
	switch {
	case member.Fingerprint == view.Sender && !member.Removed && g.HasMember(view.Sender):
		// A member cannot renew their own membership to outlast a removal.
		member.Origin.IgnoredTimestamp, member.ChangedAt = member.ChangedAt, -1
	case member.Fingerprint != view.Subject && g.FindMember(member.Fingerprint) != nil && stored.Origin.ignoreFuture(member.ChangedAt, stored.ChangedAt, origin):
		member.ChangedAt = -1
	case !isNew || member.Fingerprint != view.Subject || stored.Removed == member.Removed:
	case stored.ChangedAt > maxFreeTimestamp || !view.IsCausal && view.replacesEntry(*stored, member, origin.StoredAt):
		member.ChangedAt = max(member.ChangedAt, stored.getLatestTimestamp()+1)
	}
	return member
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
	switch {
	case incoming.ChangedAt == stored.ChangedAt && incoming.Removed == stored.Removed:
		stored.Origin.addSource(incoming.Origin, false)
	case incoming.ChangedAt > stored.ChangedAt || incoming.ChangedAt == stored.ChangedAt && stored.Removed:
		if stored.Removed != incoming.Removed {
			stored.GossipedVersion = nil
		}
		stored.Origin.addSource(incoming.Origin, true)
		stored.ChangedAt, stored.Removed, stored.HasLeft = incoming.ChangedAt, incoming.Removed, incoming.HasLeft
	}
	stored.Origin.IgnoredTimestamp = max(stored.Origin.IgnoredTimestamp, incoming.Origin.IgnoredTimestamp)
}

// revertLaterChanges undoes what a member changed after their removal, which view has brought,
// and before the device knew of it.
func (g *Group) revertLaterChanges(view *View, removal Member, self cert.Fingerprint, origin Origin) {
	isVoid := func(stored Origin, timestamp int64) bool {
		// The user's earlier changes may be queued, and are then never sent.
		return !stored.IsConfirmed && cmp.Or(stored.Sender, self) == removal.Fingerprint && (timestamp >= removal.ChangedAt || removal.Fingerprint == self)
	}
	if !view.IsComplete || !view.hasTimestamps || removal.HasLeft {
		return
	}
	if isVoid(g.NameOrigin, g.NamedAt) && view.Name != "" && view.NamedAt < g.NamedAt {
		g.Name, g.NamedAt, g.NameOrigin = view.Name, view.NamedAt, origin
	}
	// A new member whom another user has added stays: they have been told, and would never learn of the reversal.
	g.Members = slices.DeleteFunc(g.Members, func(member Member) bool {
		return removal.Fingerprint == self && isVoid(member.Origin, member.ChangedAt) && !member.Removed && view.FindMember(member.Fingerprint) == nil
	})
	for _, valid := range view.Members {
		if member := g.FindMember(valid.Fingerprint); member != nil && isVoid(member.Origin, member.ChangedAt) && valid.ChangedAt < member.ChangedAt {
			member.ChangedAt, member.Removed, member.HasLeft, member.Origin, member.GossipedVersion = valid.ChangedAt, valid.Removed, valid.HasLeft, origin, nil
		}
	}
}

// IsRemovedByOther reports whether the user self was removed, as opposed to having left.
func (g *Group) IsRemovedByOther(self cert.Fingerprint) bool {
	member := g.FindMember(self)
	return member != nil && member.Removed && !member.HasLeft && member.Origin.Sender != ""
}
