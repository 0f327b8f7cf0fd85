package group

import (
	"time"

	"example.org/vostok/internal/format/cert"
)

// Delta Chat lowers a received timestamp to its own clock, dates its changes by that clock, and names a
// removed member only for pastMemberLifetime. The rules of this file apply to the messages of such
// senders, for which View.IsCausal is false.
const (
	pastMemberLifetime = 60 * 24 * time.Hour
	// maxClockSkew is how far after its arrival a timestamp is still a plausible reading of a clock, in seconds.
	maxClockSkew = 10 * 60
)

// isClockReading reports whether timestamp is a plausible reading of the sender's clock. Otherwise
// it is from the future, or the sender has raised it above the change that it replaces.
func (v *View) isClockReading(timestamp, arrivedAt int64) bool {
	return timestamp <= min(v.SentAt, arrivedAt+maxClockSkew)
}

// hasSeen reports whether the sender, before a change that it dated at timestamp, had seen a
// later message that is as recent as storedTimestamp.
func (v *View) hasSeen(storedTimestamp, timestamp int64) bool {
	return v.LatestSeenAt >= storedTimestamp && v.LatestSeenAt > timestamp
}

// replacesName reports whether the announced name follows that of g whatever their timestamps are.
func (v *View) replacesName(g *Group, arrivedAt int64) bool {
	// Delta Chat renames under the previous timestamp if that is in its future.
	keepsTimestamp := v.NamedAt == g.NamedAt && v.NamedAt > v.SentAt
	return v.Name != g.Name && (keepsTimestamp || v.isClockReading(v.NamedAt, arrivedAt) && (g.NamedAt > arrivedAt || v.hasSeen(g.NamedAt, v.NamedAt)))
}

// replacesEntry reports whether announced, which reverses stored, follows it whatever their timestamps are. In doubt, the
// member is removed.
func (v *View) replacesEntry(stored, announced Member, arrivedAt int64) bool {
	latest := stored.getLatestTimestamp()
	hasSeen := v.hasSeen(latest, announced.ChangedAt)
	isFutureOverridden := latest > arrivedAt && v.isClockReading(announced.ChangedAt, arrivedAt)
	if announced.Removed {
		return isFutureOverridden || hasSeen
	}
	return isFutureOverridden && (hasSeen || v.SentAt > stored.Origin.StoredAt)
}

// restoreInviter follows the user's addition by view. Delta Chat does not list a message's sender, so nothing else
// reverses a removal of the sender that the user has stored from an earlier membership.
func (g *Group) restoreInviter(view *View, self cert.Fingerprint, wasMember bool, origin Origin) {
	inviter := g.FindMember(view.Sender)
	if !wasMember && inviter != nil && inviter.Removed && view.HasMember(view.Sender) && inviter.ChangedAt <= g.FindMember(self).ChangedAt {
		g.mergeMember(Member{Fingerprint: view.Sender, ChangedAt: inviter.ChangedAt + 1, Origin: origin})
	}
}

// IsStale reports whether the device has had no message of the group for so long, before the Unix
// time now, that it may have missed a removal that Delta Chat no longer names.
func (g *Group) IsStale(now int64) bool {
	return g.UpdatedAt != 0 && g.UpdatedAt < now-int64(pastMemberLifetime/time.Second)
}

// removeOmittedMembers lets a device that was absent from the group learn of an old removal. The
// entry keeps its timestamp, so any member who knows better restores it.
func (g *Group) removeOmittedMembers(view *View, self cert.Fingerprint, sentAt int64, wasMember bool) {
	if !view.IsComplete || wasMember && !g.IsStale(sentAt) {
		return
	}
	cutoff, joinedAt := sentAt-int64(pastMemberLifetime/time.Second), g.FindMember(self).ChangedAt
	// A device that has the sender's last message was not absent: the group was quiet.
	wasQuiet := wasMember && view.LatestSeenAt != 0 && view.LatestSeenAt < cutoff
	for index := range g.Members {
		member := &g.Members[index]
		// The sender has listed this member before. A restored sender may lack one who joined after the user,
		// or after the last message that it has. Every member has known those who created the group.
		isKnownToSender := member.ChangedAt <= creationTimestamp || member.Origin.Sender == view.Sender && member.ChangedAt <= min(joinedAt, view.LatestSeenAt)
		if member.Fingerprint != self && member.ChangedAt < cutoff && view.FindMember(member.Fingerprint) == nil && (isKnownToSender || !wasQuiet) {
			member.Removed = true
		}
	}
}
