package account

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.org/vostok/internal/format/release"
)

// maxReopenings bounds the size of the account record.
const maxReopenings = 4000

// MaxSummaryTags bounds the tags of a Summary, for the same reason.
const MaxSummaryTags = 8000

// Release is what the devices tell each other about the announcement of one version.
// That of a greater version replaces it. Its slices are never modified.
type Release struct {
	// Version is the RequiredVersion that the other fields are about.
	Version uint32 `json:"version"`
	// IsVerified means that the list was in doubt, and that a device has seen it working.
	IsVerified bool `json:"is_verified,omitempty"`
	// PublishedAt is the time of the first upload. It is zero if that was at about the date of the change.
	PublishedAt Timestamp `json:"published_at,omitempty"`
	// Summary, if set, keeps a device that finds no evidence from sending the set again.
	Summary *Summary `json:"summary,omitempty"`
	// LacksIDs means that updates were sent without IDs: by an earlier release, or through a stock relay.
	LacksIDs bool `json:"lacks_ids,omitempty"`
	// Closed has a tag of each contact who has fetched the update, at most MaxSummaryTags.
	Closed release.TagSet `json:"closed,omitempty"`
	// Reopenings is sorted.
	Reopenings []Reopening `json:"reopenings,omitempty"`
}

// Summary says that every contact that a device knew has the version, with exceptions.
type Summary struct {
	// DeliveredCount is the number of delivery tags that the device knew. Fewer mean
	// that evidence is missing.
	DeliveredCount int `json:"delivered_count"`
	// Delivered has those tags, or at least one for each contact. It can be empty from an older release.
	Delivered release.TagSet `json:"delivered,omitempty"`
	// Undelivered has, likewise, the addresses of the other contacts, without counters.
	Undelivered release.TagSet `json:"undelivered,omitempty"`
}

// Reopening voids the earlier deliveries to an address.
type Reopening struct {
	// Scope is the tag of the address.
	Scope release.Tag `json:"scope"`
	// Incident is the same on each device that learns of the cause.
	Incident release.Tag `json:"incident"`
}

func compareReopenings(a, b Reopening) int {
	return cmp.Or(cmp.Compare(a.Scope, b.Scope), cmp.Compare(a.Incident, b.Incident))
}

// compareSummaries prefers more deliveries, and orders all others in some way.
func compareSummaries(a, b Summary) int {
	return cmp.Or(cmp.Compare(a.DeliveredCount, b.DeliveredCount), slices.Compare(a.Delivered, b.Delivered), slices.Compare(a.Undelivered, b.Undelivered))
}

func (r *Release) merge(other Release) (hasChanged bool) {
	if other.Version < r.Version {
		return false
	}
	if other.Version > r.Version {
		*r, hasChanged = Release{Version: other.Version}, true
	}
	if other.IsVerified && !r.IsVerified {
		r.IsVerified, hasChanged = true, true
	}
	if other.PublishedAt > r.PublishedAt {
		r.PublishedAt, hasChanged = other.PublishedAt, true
	}
	if other.LacksIDs && !r.LacksIDs {
		r.LacksIDs, hasChanged = true, true
	}
	closed := r.Closed.Union(other.Closed)
	if closed = closed[:min(len(closed), MaxSummaryTags)]; !slices.Equal(closed, r.Closed) {
		r.Closed, hasChanged = closed, true
	}
	if other.Summary != nil && (r.Summary == nil || compareSummaries(*other.Summary, *r.Summary) > 0) {
		r.Summary, hasChanged = other.Summary, true
	}
	merged := slices.Concat(r.Reopenings, other.Reopenings)
	slices.SortFunc(merged, compareReopenings)
	merged = slices.Compact(merged)
	if merged = merged[:min(len(merged), maxReopenings)]; !slices.Equal(merged, r.Reopenings) {
		r.Reopenings, hasChanged = merged, true
	}
	return hasChanged
}

func (r Release) appendDigest(data []byte) []byte {
	data = binary.BigEndian.AppendUint32(data, r.Version)
	if r.IsVerified {
		data = append(data, 1)
	}
	if r.LacksIDs {
		data = append(data, 2)
	}
	if r.PublishedAt != 0 {
		data = binary.BigEndian.AppendUint64(append(data, 4), uint64(r.PublishedAt))
	}
	data = r.Closed.Append(data)
	for _, reopening := range r.Reopenings {
		data = release.AppendTag(release.AppendTag(data, reopening.Scope), reopening.Incident)
	}
	if r.Summary == nil {
		return data
	}
	data = r.Summary.Delivered.Append(data)
	return r.Summary.Undelivered.Append(binary.BigEndian.AppendUint32(append(data, 3), uint32(r.Summary.DeliveredCount)))
}

// GetRelease returns what is known about the required version.
func (s *State) GetRelease() Release {
	if required := s.RequiredVersion(); s.Release.Version != required {
		return Release{Version: required}
	}
	return s.Release
}

// PutRelease merges known into the state, and reports whether that changed it.
func (s *State) PutRelease(known Release) bool { return s.Release.merge(known) }

// CountReopenings returns how often scope was reopened.
func (r Release) CountReopenings(scope release.Tag) (count uint32) {
	index, _ := slices.BinarySearchFunc(r.Reopenings, Reopening{Scope: scope}, compareReopenings)
	for ; index < len(r.Reopenings) && r.Reopenings[index].Scope == scope; index++ {
		count++
	}
	return count
}
