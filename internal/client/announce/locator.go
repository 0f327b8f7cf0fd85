package announce

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/locator"
)

// recordRelayCheck is how often a device renews its locator record, which also
// tells it whether the record relays are alive, and how long one of them has to
// fail before it is replaced.
const recordRelayCheck = 7 * 24 * time.Hour

func formatLocatorDigest(version uint32) string { return strconv.FormatUint(uint64(version), 10) }

// SkipFirstLocator marks the locator of a new account as written. Every contact
// has at least the first certificate, so nobody needs to look it up.
func SkipFirstLocator(a *Account, now time.Time) {
	a.Progress.RecordRelaysCheckedAt = now
	for _, host := range a.State.ListRecordRelays() {
		ApplyLocatorWrite(a, host, a.State.Version(), nil, now)
	}
}

// PlanLocatorWrites returns the record relays to write the current certificate
// to, and when the next of the others is due, or zero.
func PlanLocatorWrites(a *Account, timers Timers, force bool, now time.Time) (hosts []string, next time.Time) {
	digest := formatLocatorDigest(a.State.Version())
	for _, host := range a.State.ListRecordRelays() {
		known := a.Progress.Locators[host]
		due := known.computeWriteTime(digest, timers.withDefaults(), now)
		switch {
		case now.Before(known.At) || (force && !due.IsZero()):
			due = now
		case due.IsZero():
			due = known.At.Add(recordRelayCheck)
		}
		if isDue(due, now) {
			hosts = append(hosts, host)
		} else {
			next = clock.Earliest(next, due)
		}
	}
	return hosts, next
}

// ApplyLocatorWrite records the answer of host to a write of version. err must
// be a failure of host, not of the way to it.
func ApplyLocatorWrite(a *Account, host string, version uint32, err error, now time.Time) {
	known := Copy{At: now, Digest: formatLocatorDigest(version)}
	if err != nil {
		known = Copy{At: now, Failure: a.Progress.Locators[host].Failure.extend(err, now)}
	}
	if a.Progress.Locators == nil {
		a.Progress.Locators = make(map[string]Copy)
	}
	a.Progress.Locators[host] = known
	maps.DeleteFunc(a.Progress.Locators, func(host string, _ Copy) bool {
		return !slices.Contains(a.State.ListRecordRelays(), host)
	})
}

// SetClockOffset stores a new correction of the clock. A step of a day or more
// discards the failures of record relays, because their duration may have been
// measured across it.
func (p *Progress) SetClockOffset(offset time.Duration) {
	if (offset - p.ClockOffset).Abs() >= longOutage {
		maps.DeleteFunc(p.Locators, func(_ string, known Copy) bool { return !known.Failure.Since.IsZero() })
	}
	p.ClockOffset = offset
}

func (a *Account) listLiveRecordRelays() []string {
	return slices.DeleteFunc(slices.Clone(a.State.ListRecordRelays()), func(host string) bool {
		known := a.Progress.Locators[host]
		return !known.Failure.Since.IsZero() && known.At.Sub(known.Failure.Since) >= recordRelayCheck
	})
}

// ComputeReplacementTime returns when to look for other record relays, or zero
// while the account has enough live ones.
func ComputeReplacementTime(a *Account, now time.Time) time.Time {
	switch checkedAt := a.Progress.RecordRelaysCheckedAt; {
	case len(a.listLiveRecordRelays()) == locator.MaxRelays:
		return time.Time{}
	case now.Before(checkedAt):
		return now
	default:
		return checkedAt.Add(recordRelayCheck)
	}
}

// SelectRecordRelays returns the live record relays of a together with as many
// of a relay's suggestions as are missing. It returns nil if it adds none.
// Relays that the user has or had an address on do not count, nor does newRelay.
func SelectRecordRelays(a *Account, suggestions []string, newRelay string) []string {
	excluded := append([]string{newRelay}, a.State.ListRecordRelays()...)
	for _, mailbox := range slices.Concat(a.State.ListAddresses(), a.State.ListRemovedAddresses()) {
		excluded = append(excluded, mailbox.Domain())
	}
	live := a.listLiveRecordRelays()
	added := DrawRecordRelays(suggestions, excluded, locator.MaxRelays-len(live))
	if len(added) == 0 {
		return nil
	}
	return append(live, added...)
}

// DrawRecordRelays returns at most count distinct, valid suggestions at random.
func DrawRecordRelays(suggestions, excluded []string, count int) []string {
	var drawn []string
	for _, index := range rand.Perm(len(suggestions)) {
		domain, err := address.ParseDomain(suggestions[index])
		if err == nil && len(drawn) < count && !slices.Contains(excluded, domain) && !slices.Contains(drawn, domain) {
			drawn = append(drawn, domain)
		}
	}
	return drawn
}
