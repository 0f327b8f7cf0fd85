package group

import (
	"cmp"
	"slices"

	"example.org/vostok/internal/format/cert"
)

// Origin is what a device knows about a member's entry or the name, beyond its timestamp.
type Origin struct {
	// Sender is the member whose message brought the value. It is empty for the user.
	Sender cert.Fingerprint `json:"sender,omitempty"`
	// IsConfirmed means that a second member has sent the same value.
	IsConfirmed bool `json:"confirmed,omitempty"`
	// StoredAt is by the device's clock, in Unix seconds.
	StoredAt int64 `json:"stored_at,omitempty"`
	// IgnoredTimestamp is the greatest timestamp that the device has seen and not adopted. Other
	// devices may have adopted it, so the next change must exceed it.
	IgnoredTimestamp int64 `json:"ignored_timestamp,omitempty"`
}

// addSource records that the value has arrived from source. isNew is false if it was stored already.
func (o *Origin) addSource(source Origin, isNew bool) {
	if isNew {
		o.Sender, o.IsConfirmed, o.StoredAt = source.Sender, source.IsConfirmed, source.StoredAt
	} else if o.Sender != source.Sender {
		o.IsConfirmed = true
	}
}

func (m Member) getLatestTimestamp() int64 { return max(m.ChangedAt, m.Origin.IgnoredTimestamp) }

// isClockReading reports whether timestamp is a plausible reading of the sender's clock. Otherwise
// it is from the future, or the sender has raised it above the change that it replaces.
func (v *View) isClockReading(timestamp, now int64) bool {
	return timestamp <= min(v.SentAt, now+maxClockSkew)
}

// hasSeen reports whether the sender, before a change that it dated at timestamp, had seen a
// later message that is as recent as storedTimestamp.
func (v *View) hasSeen(storedTimestamp, timestamp int64) bool {
	return v.LatestSeenAt >= storedTimestamp && v.LatestSeenAt > timestamp
}

func (g *Group) mergeName(view *View, origin Origin) {
	now, latest := origin.StoredAt, max(g.NamedAt, g.NameOrigin.IgnoredTimestamp)
	namedAt := view.NamedAt
	switch {
	case view.Name == "":
		return
	case view.IsRename:
		// Delta Chat renames under the previous timestamp if that is in its future.
		keepsTimestamp := namedAt == g.NamedAt && namedAt > view.SentAt && view.LatestSeenAt >= namedAt
		if view.Name != g.Name && (keepsTimestamp || view.isClockReading(namedAt, now) && (latest > now || view.hasSeen(latest, namedAt))) {
			namedAt = max(namedAt, latest+1)
		}
	case namedAt > now+maxClockSkew:
		g.Name, g.NameOrigin.IgnoredTimestamp = cmp.Or(g.Name, view.Name), max(latest, namedAt)
		return
	}
	if g.Name == "" || cmp.Or(cmp.Compare(namedAt, g.NamedAt), cmp.Compare(g.Name, view.Name)) >= 0 {
		g.NameOrigin.addSource(origin, g.Name != view.Name || g.NamedAt != namedAt)
		g.Name, g.NamedAt = view.Name, namedAt
	}
}

// resolveTimestamp returns an entry of view with the timestamp under which it is merged.
func (g *Group) resolveTimestamp(view *View, member Member, origin Origin) Member {
	stored, now := g.FindMember(member.Fingerprint), origin.StoredAt
	isAnnounced := member.Fingerprint == view.Subject
	// A member cannot renew their own membership to outlast a removal.
	isRenewal := member.Fingerprint == view.Sender && !member.Removed && g.HasMember(view.Sender)
	member.Origin = origin
	// The successor of an announced change from the future is dated just above that.
	horizon := now + maxClockSkew
	if stored != nil && stored.ChangedAt > now {
		horizon = stored.ChangedAt + maxClockSkew
	}
	switch {
	case isRenewal || !isAnnounced && member.ChangedAt > horizon:
		member.Origin.IgnoredTimestamp, member.ChangedAt = member.ChangedAt, 0
		if stored != nil {
			member.ChangedAt = -1
		}
	case isAnnounced && stored != nil && view.replacesEntry(*stored, member, now):
		member.ChangedAt = max(member.ChangedAt, stored.getLatestTimestamp()+1)
	}
	return member
}

// replacesEntry reports whether announced follows stored whatever their timestamps are. Delta Chat
// and earlier releases date a change by their own clock. In doubt, the member is removed.
func (v *View) replacesEntry(stored, announced Member, now int64) bool {
	if stored.Removed == announced.Removed {
		return false
	}
	latest := stored.getLatestTimestamp()
	hasSeen := v.hasSeen(latest, announced.ChangedAt)
	isFutureOverridden := latest > now && v.isClockReading(announced.ChangedAt, now)
	if announced.Removed {
		return isFutureOverridden || hasSeen // Delta Chat clamps a future timestamp, and dates its change above that.
	}
	return isFutureOverridden && (hasSeen || v.SentAt > stored.Origin.StoredAt)
}

// revertLaterChanges undoes what a member changed after their removal, which view has brought,
// and before the device knew of it.
func (g *Group) revertLaterChanges(view *View, removal Member, self cert.Fingerprint, origin Origin) {
	isVoid := func(stored Origin, timestamp int64) bool {
		// The user's earlier changes may be queued, and are then never sent.
		return !stored.IsConfirmed && cmp.Or(stored.Sender, self) == removal.Fingerprint && (timestamp >= removal.ChangedAt || removal.Fingerprint == self)
	}
	if !view.IsComplete || !view.hasTimestamps {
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
			member.ChangedAt, member.Removed, member.Origin, member.GossipedVersion = valid.ChangedAt, valid.Removed, origin, nil
		}
	}
}

// IsRemovedByOther reports whether the user self was removed, as opposed to having left.
func (g *Group) IsRemovedByOther(self cert.Fingerprint) bool {
	member := g.FindMember(self)
	return member != nil && member.Removed && member.Origin.Sender != ""
}
