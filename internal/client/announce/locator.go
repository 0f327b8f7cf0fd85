package announce

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/locator"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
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
	for _, host := range a.State.ListLocatorHosts() {
		known := a.Progress.Locators[host]
		// Contacts may know only a replaced record relay, and the failure may have been that of the way to it.
		isReplaced := known.isDead() && !slices.Contains(a.State.ListRecordRelays(), host)
		if isReplaced && known.IsUnsupported {
			continue
		}
		due := known.computeWriteTime(digest, timers.withDefaults(), now)
		switch {
		case now.Before(known.At), !due.IsZero() && (force && !isReplaced || known.FailedDigest != digest):
			due = now
		case due.IsZero():
			due = known.At.Add(recordRelayCheck)
		case !known.isDead() || !known.IsUnsupported && !a.isLocatorRedundantWithout(host):
			// This may be the only record relay on which a contact can find the new list.
			due = clock.Earliest(due, known.At.Add(timing.MaxLocatorRetryDelay))
		}
		if isDue(due, now) {
			hosts = append(hosts, host)
		} else {
			next = clock.Earliest(next, due)
		}
	}
	return hosts, next
}

// isLocatorRedundantWithout reports whether, of each certificate that names host, most record relays have the current list.
func (a *Account) isLocatorRedundantWithout(host string) bool {
	digest := formatLocatorDigest(a.State.Version())
	return !slices.ContainsFunc(a.State.Changes, func(change account.Change) bool {
		lacking := slices.DeleteFunc(slices.Clone(change.RecordRelays), func(named string) bool { return a.Progress.Locators[named].Digest == digest })
		return slices.Contains(lacking, host) && 2*len(lacking) >= len(change.RecordRelays)
	})
}

// ApplyLocatorWrite records the answer of host to a write of version. err must
// be a failure of host, not of the way to it.
func ApplyLocatorWrite(a *Account, host string, version uint32, err error, now time.Time) {
	known := Copy{At: now, Digest: formatLocatorDigest(version)}
	if err != nil {
		previous := a.Progress.Locators[host]
		if previous.FailedDigest != known.Digest {
			previous.Failure.Count = 0 // Each version has its own backoff.
		}
		known = Copy{At: now, Failure: previous.Failure.extend(err, now), FailedDigest: known.Digest, IsUnsupported: api.HasCode(err, api.CodeForbidden)}
		known.IsRenewal = previous.Digest == known.FailedDigest || previous.IsRenewal && previous.FailedDigest == known.FailedDigest
		known.IsLimited = api.HasCode(err, api.CodeRateLimited)
	}
	if a.Progress.Locators == nil {
		a.Progress.Locators = make(map[string]Copy)
	}
	a.Progress.Locators[host] = known
	maps.DeleteFunc(a.Progress.Locators, func(host string, _ Copy) bool {
		return !slices.Contains(a.State.ListLocatorHosts(), host)
	})
}

// DescribeMissingLocator says why no contact can look up the current list, or returns "".
func (a *Account) DescribeMissingLocator() (problem string) {
	digest := formatLocatorDigest(a.State.Version())
	for _, host := range a.State.ListLocatorHosts() {
		switch known := a.Progress.Locators[host]; {
		case known.Digest == digest || known.IsRenewal && known.FailedDigest == digest:
			return ""
		case !known.isDead():
			problem = cmp.Or(problem, "no record relay has your new addresses: "+cmp.Or(known.Failure.Reason, "the request is due"))
		}
	}
	return problem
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

// isDead reports whether the relay of the copy refuses writes, or has failed for a week.
func (c Copy) isDead() bool {
	return c.IsUnsupported || !c.Failure.Since.IsZero() && c.At.Sub(c.Failure.Since) >= recordRelayCheck
}

func (a *Account) listLiveRecordRelays() []string {
	return slices.DeleteFunc(slices.Clone(a.State.ListRecordRelays()), func(host string) bool { return a.Progress.Locators[host].isDead() })
}

// listOwnDomains returns the relays that the user has or had an address on.
func (a *Account) listOwnDomains() []string {
	return listDomains(slices.Concat(a.State.ListAddresses(), a.State.ListRemovedAddresses()))
}

// ComputeReplacementTime returns when to look for other record relays, or zero. They
// change only between bursts, because holders must agree on them.
func ComputeReplacementTime(a *Account, timers Timers, now time.Time) time.Time {
	live, checkedAt := a.listLiveRecordRelays(), a.Progress.RecordRelaysCheckedAt
	isOwn := func(host string) bool { return slices.Contains(a.listOwnDomains(), host) }
	due := checkedAt.Add(recordRelayCheck)
	switch stage := a.GetStage(); {
	case len(live) == locator.MaxRelays && !slices.ContainsFunc(live, isOwn), stage != StageUnchanged && stage != StageServed:
		return time.Time{}
	case now.Before(checkedAt):
		due = now
	}
	for _, known := range a.Progress.Locators {
		if known.IsUnsupported && known.Failure.Since.After(checkedAt) {
			due = now
		}
	}
	if burstEnd := a.State.GetLatestListTime().Add(timers.withDefaults().burstWindow()); a.State.RequiredVersion() != 0 && due.Before(burstEnd) {
		return burstEnd
	}
	return due
}

// Candidates are the relays that could keep an account's records.
type Candidates struct {
	// Secret orders the suggestions: alike on all devices of an account, and
	// differently for each account.
	Secret [32]byte
	// Suggested are from the public list.
	Suggested []string
	// Own are the relays of current addresses, or of the one being added, that have a
	// record store. They fill the positions that no other operator can.
	Own []string
	// Hidden are being removed by a change that hides the new list from them.
	Hidden []string
}

// SelectRecordRelays returns the account's record relays with the dead, refusing and
// hidden ones replaced, and the missing ones added. It returns nil if that changes
// nothing, or only drops a relay that may return. With keepsLive, one of the user's own
// relays stays although another operator's is available.
func SelectRecordRelays(a *Account, candidates Candidates, keepsLive bool) []string {
	current, own := a.State.ListRecordRelays(), slices.Concat(a.listOwnDomains(), candidates.Own)
	isHidden := func(host string) bool { return slices.Contains(candidates.Hidden, host) }
	live := slices.DeleteFunc(a.listLiveRecordRelays(), isHidden)
	selected := slices.DeleteFunc(slices.Clone(live), func(host string) bool { return !keepsLive && slices.Contains(own, host) })
	unusedOwn := slices.DeleteFunc(slices.Clone(candidates.Own), func(host string) bool { return slices.Contains(current, host) })
	selected = fillRecordRelays(selected, slices.Concat(rankSuggestions(candidates, slices.Concat(own, current)), live, unusedOwn))
	if !slices.ContainsFunc(current, isHidden) && !slices.ContainsFunc(selected, func(host string) bool { return !slices.Contains(current, host) }) {
		return nil
	}
	return selected
}

// DrawRecordRelays returns the record relays of a new account.
func DrawRecordRelays(candidates Candidates) []string {
	return fillRecordRelays(nil, append(rankSuggestions(candidates, candidates.Own), candidates.Own...))
}

func fillRecordRelays(selected, ranked []string) []string {
	for _, host := range ranked {
		if len(selected) < locator.MaxRelays && !slices.Contains(selected, host) {
			selected = append(selected, host)
		}
	}
	return selected
}

// rankSuggestions returns the valid suggestions in the order of a keyed hash, with one
// relay of each operator before any second one.
func rankSuggestions(candidates Candidates, excluded []string) []string {
	tagger := release.NewTagger(candidates.Secret)
	var valid, first, repeated []string
	ranks := map[string]release.Tag{}
	for _, suggestion := range candidates.Suggested {
		if domain, err := address.ParseDomain(suggestion); err == nil && !slices.Contains(excluded, domain) {
			valid, ranks[domain] = append(valid, domain), tagger.ComputeTextTag(domain)
		}
	}
	slices.SortFunc(valid, func(a, b string) int { return cmp.Compare(ranks[a], ranks[b]) })
	operators := map[string]bool{}
	for _, domain := range valid {
		if operator := address.GetRegisteredDomain(domain); operators[operator] {
			repeated = append(repeated, domain)
		} else {
			operators[operator], first = true, append(first, domain)
		}
	}
	return append(first, repeated...)
}
