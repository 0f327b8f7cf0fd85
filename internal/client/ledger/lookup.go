package ledger

import (
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/timing"
)

// maxPromptLookups at the longest interval take as long as relays keep trying to deliver. Later ones are daily.
const maxPromptLookups = int(timing.QueueLifetime / timing.MaxLookupInterval)

var lookupBackoff = clock.Backoff{Initial: 4 * time.Second, Max: timing.MaxLookupInterval}

// Lookup is the schedule of the lookups of one contact. It counts them instead of
// measuring the age of the failure, so that a wrong clock cannot lengthen an interval.
type Lookup struct {
	// Cause identifies the failure that the lookups are for.
	Cause  int64     `json:"cause"`
	LastAt time.Time `json:"last_at"`
	Count  int       `json:"count"`
}

// Lookups has the contacts that mail does not reach and that were looked up. Losing
// it costs requests, never mail.
type Lookups map[cert.Fingerprint]Lookup

func (l Lookup) computeInterval() time.Duration {
	if l.Count > maxPromptLookups {
		return 24 * time.Hour
	}
	return lookupBackoff.ComputeBound(l.Count - 1)
}

// Plan returns the contacts to look up now, sorted, and when the next of the others
// is due, or zero. causes has the unreached contacts, each with a number that changes
// with each new failure, which is looked up at once. Plan forgets the other contacts.
//
// A lookup is repeated only while it is not in watched, which has those whose results are known
// to be current. Once one lookup is due, or with force, those that are half due go with it, so that
// the contacts of one dead relay share requests.
func (l Lookups) Plan(causes map[cert.Fingerprint]int64, watched map[cert.Fingerprint]bool, force bool, now time.Time) (due []cert.Fingerprint, next time.Time) {
	maps.DeleteFunc(l, func(contact cert.Fingerprint, lookup Lookup) bool {
		cause, isUnreached := causes[contact]
		return !isUnreached || cause != lookup.Cause || lookup.LastAt.After(now)
	})
	var halfDue []cert.Fingerprint
	for contact := range causes {
		lookup, found := l[contact]
		interval := lookup.computeInterval()
		switch age := now.Sub(lookup.LastAt); {
		case found && watched[contact]:
		case !found || age >= interval || force && age >= lookupBackoff.Initial:
			due = append(due, contact)
		case age >= interval/2:
			halfDue = append(halfDue, contact)
			fallthrough
		default:
			next = clock.Earliest(next, lookup.LastAt.Add(interval))
		}
	}
	if len(due) > 0 {
		due = append(due, halfDue...)
	}
	slices.Sort(due)
	return due, next
}

// Record notes a lookup of contact for cause.
func (l Lookups) Record(contact cert.Fingerprint, cause int64, now time.Time) {
	l[contact] = Lookup{Cause: cause, LastAt: now, Count: l[contact].Count + 1}
}

// RecordNotified notes a lookup that a notification has caused. It does not lengthen the backoff.
func (l Lookups) RecordNotified(contact cert.Fingerprint, now time.Time) {
	l[contact] = Lookup{Cause: l[contact].Cause, LastAt: now, Count: l[contact].Count}
}
