package account

import (
	"cmp"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

const (
	// SecretSize is the size of Announcement.Secret in bytes.
	SecretSize = 32
	// maxAnnouncements is the number of announcements that a state keeps.
	maxAnnouncements = 32
)

// Announcement is one set of updates from before uploads existed. Devices create
// none any more. They finish those in an upgraded profile, and keep merging them so
// that a sibling that is not upgraded finds its own in the account record.
//
// The fields from ID to Secret never change, and the others only grow.
type Announcement struct {
	ID api.ID `json:"id"`
	// Generation is greater than that of every announcement that the opening
	// device knew. Concurrent announcements can share a generation.
	Generation int       `json:"generation"`
	OpenedAt   Timestamp `json:"opened_at"`
	// Outbox is the account that holds the announcement on its relay.
	Outbox address.Address `json:"outbox"`
	// Holder is set if Outbox is on a stock relay. It is the device that holds
	// the announcement instead, and submits it through Outbox.
	Holder api.ID `json:"holder,omitempty"`
	// Secret determines the session key, so that any device can amend.
	Secret []byte `json:"secret"`

	// OfferedVersion is the greatest version that may have reached the relay.
	OfferedVersion uint32 `json:"offered_version,omitempty"`
	// HeldVersion is the greatest version that the relay has confirmed.
	HeldVersion uint32 `json:"held_version,omitempty"`
	// ReleasedVersion is the version that the relay released, or 0.
	ReleasedVersion uint32 `json:"released_version,omitempty"`
	// Served means that the relay has served every reachable destination.
	Served bool `json:"served,omitempty"`
	// Complete means that it has delivered to every address.
	Complete bool `json:"complete,omitempty"`
	// Closed means that it was cancelled, lost after its release, or given up.
	Closed bool `json:"closed,omitempty"`
}

// IsOpen reports whether the announcement may still be uploaded or amended.
func (a Announcement) IsOpen() bool { return !a.Closed && a.ReleasedVersion == 0 }

// IsServed reports whether every contact has the update, or has an unreachable
// relay that the outbox relay keeps trying.
func (a Announcement) IsServed() bool { return a.Served && (a.Complete || !a.Closed) }

// compareAnnouncements orders by rank. Within a generation the one opened first
// ranks highest, because it is the most likely to be uploaded already.
func compareAnnouncements(a, b Announcement) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(b.OpenedAt, a.OpenedAt), cmp.Compare(a.ID, b.ID))
}

func (a *Announcement) merge(other Announcement) bool {
	changed := other.OfferedVersion > a.OfferedVersion || other.HeldVersion > a.HeldVersion ||
		other.ReleasedVersion > a.ReleasedVersion || (other.Served && !a.Served) ||
		(other.Complete && !a.Complete) || (other.Closed && !a.Closed)
	a.OfferedVersion = max(a.OfferedVersion, other.OfferedVersion)
	a.HeldVersion = max(a.HeldVersion, other.HeldVersion)
	a.ReleasedVersion = max(a.ReleasedVersion, other.ReleasedVersion)
	a.Served = a.Served || other.Served
	a.Complete = a.Complete || other.Complete
	a.Closed = a.Closed || other.Closed
	return changed
}

// mergeAnnouncements keeps those of the highest rank. A rank never changes, so
// all devices drop the same ones.
func (s *State) mergeAnnouncements(incoming []Announcement) bool {
	if len(s.Announcements) >= maxAnnouncements {
		start, _ := slices.BinarySearchFunc(incoming, s.Announcements[0], compareAnnouncements)
		incoming = incoming[start:]
	}
	changed := mergeSorted(&s.Announcements, incoming, compareAnnouncements, (*Announcement).merge)
	s.Announcements = s.Announcements[max(len(s.Announcements)-maxAnnouncements, 0):]
	return changed
}

// PutAnnouncement merges announcement into the state.
func (s *State) PutAnnouncement(announcement Announcement) {
	s.Merge(&State{Announcements: []Announcement{announcement}})
}
