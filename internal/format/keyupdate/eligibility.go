package keyupdate

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/timing"
)

// MaxContacts is the greatest number of contacts that get an update.
const MaxContacts = 5000

// Contact is a candidate for an update.
type Contact struct {
	Fingerprint cert.Fingerprint
	// Certificate is the stored, verified encoding. SelectEligible does not read it.
	Certificate []byte
	// Addresses are the contact's current addresses.
	Addresses []address.Address
	LastSeen  time.Time
	// ActiveAt is the last time at which the key is known to have been in use, or zero. An import does not show that.
	ActiveAt time.Time
	Blocked  bool
}

// SelectEligible returns the MaxContacts most recently active candidates that are
// not blocked, have an address, and were seen within timing.MaxContactAge of now. The
// result is sorted by fingerprint, so it depends on neither the order of
// candidates nor, beyond eligibility, on activity.
func SelectEligible(candidates []Contact, now time.Time) []Contact {
	oldest := now.Add(-timing.MaxContactAge)
	eligible := make([]Contact, 0, len(candidates))
	for _, candidate := range candidates {
		if !candidate.Blocked && len(candidate.Addresses) > 0 && !candidate.LastSeen.Before(oldest) {
			eligible = append(eligible, candidate)
		}
	}
	if len(eligible) > MaxContacts {
		slices.SortFunc(eligible, func(left, right Contact) int {
			return cmp.Or(right.ActiveAt.Compare(left.ActiveAt), right.LastSeen.Compare(left.LastSeen), compareFingerprints(left, right))
		})
		eligible = eligible[:MaxContacts]
	}
	slices.SortFunc(eligible, compareFingerprints)
	return eligible
}

func compareFingerprints(left, right Contact) int {
	return cmp.Compare(left.Fingerprint, right.Fingerprint)
}
