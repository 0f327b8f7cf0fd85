package announce

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/clock"
)

// Copy is what a device knows about one copy of a record.
type Copy struct {
	// Sequence and Digest describe the content that the device last saw there.
	Sequence uint64 `json:"sequence,omitempty"`
	Digest   string `json:"digest,omitempty"`
	// At is the time of the last request, and Failure is set if it failed.
	At      time.Time `json:"at"`
	Failure Failure   `json:"failure,omitzero"`
	// FailedDigest is that of the locator whose write has failed.
	FailedDigest string `json:"failed_digest,omitempty"`
	// IsRenewal means that the relay had confirmed that locator before.
	IsRenewal bool `json:"is_renewal,omitempty"`
	// IsUnsupported means that the relay refuses records, or does not have the API.
	IsUnsupported bool `json:"is_unsupported,omitempty"`
	// IsLimited means that the last write exceeded a rate limit.
	IsLimited bool `json:"is_limited,omitempty"`
}

// computeWriteTime returns when to write the content with the given digest to
// the copy, or zero if it is there.
func (c Copy) computeWriteTime(digest string, timers Timers, now time.Time) time.Time {
	switch {
	case c.Digest == digest:
		return time.Time{}
	case c.Failure.Since.IsZero() || now.Before(c.At):
		return now
	}
	// Other copies serve in the meantime, so this backoff is slower than that
	// of an upload.
	shortest := min(minRetryDelay, timers.minHold())
	return c.At.Add(min(max(c.At.Sub(c.Failure.Since), shortest), clock.Backoff{Initial: shortest, Max: longOutage}.ComputeBound(c.Failure.Count)))
}

// CopyResult is the outcome of a request about one copy of the account record.
type CopyResult struct {
	Host string
	// State and Sequence are the content of the copy afterwards, which is empty
	// if the relay has none. With Err, State is nil or what could still be read.
	State    *account.State
	Sequence uint64
	Err      error
}

// ListRecordHosts returns the domains that keep the account record: the user's
// own relays, the draining ones included, and then the record relays.
func (a *Account) ListRecordHosts() []string {
	var hosts []string
	addHost := func(host string) {
		if !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	for _, mailbox := range a.ListMailboxes() {
		addHost(mailbox.Address.Domain())
	}
	for _, host := range a.State.ListRecordRelays() {
		addHost(host)
	}
	return hosts
}

// IsPublished reports whether most copies of the account record have the present state, so that a
// device which reads half of them finds it. It is true if no relay keeps records.
func (a *Account) IsPublished() bool {
	digest, currentCount, hostCount := a.State.Digest(), 0, 0
	for _, host := range a.ListRecordHosts() {
		if known := a.Progress.Copies[host]; known.Digest == digest {
			currentCount, hostCount = currentCount+1, hostCount+1
		} else if !known.IsUnsupported {
			hostCount++
		}
	}
	return hostCount == 0 || 2*currentCount > hostCount
}

// ApplySiblingWrite merges a copy that the device has watched, and reports
// whether a reconciliation is needed.
func ApplySiblingWrite(a *Account, result CopyResult, now time.Time) bool {
	before := a.State.Digest()
	ApplyCopies(a, []CopyResult{result}, now)
	if a.State.Digest() != before {
		a.Progress.SiblingActiveAt = now
		return true
	}
	return !result.State.Includes(a.State)
}

// NeedsStateMail reports whether the account has a mailbox on a stock relay, and
// the siblings have not had the state by mail. A copy of the record elsewhere is
// not enough: a sibling may know no relay but the stock one. So may a backup, for which
// the mail is sent unless it would show the list to a relay that it is hidden from.
func NeedsStateMail(a *Account) bool {
	isForBackup := a.State.RequiredVersion() != 0 && !a.State.HadIndependentRecordRelay() && len(a.ListHolderCandidates()) == len(a.ListMailboxes())
	hasStockMailbox := (a.State.HasSiblings() || isForBackup) && slices.ContainsFunc(a.ListMailboxes(), func(mailbox Mailbox) bool {
		return a.Progress.Copies[mailbox.Address.Domain()].IsUnsupported
	})
	return hasStockMailbox && a.Progress.MailedDigest != a.State.Digest()
}

// ApplyStateMail merges a state that a sibling has sent by mail.
func ApplyStateMail(a *Account, state *account.State, now time.Time) {
	if a.State.Merge(state) {
		a.Progress.SiblingActiveAt = now
	}
	if state.Includes(a.State) {
		a.Progress.MailedDigest = a.State.Digest()
	}
}

// ApplyCopies merges results into a.
func ApplyCopies(a *Account, results []CopyResult, now time.Time) {
	if a.Progress.Copies == nil {
		a.Progress.Copies = make(map[string]Copy)
	}
	for _, result := range results {
		known := a.Progress.Copies[result.Host]
		if result.State != nil {
			a.State.Merge(result.State)
		}
		if result.Err != nil {
			known.At, known.Failure = now, known.Failure.extend(result.Err, now)
			known.IsLimited = api.HasCode(result.Err, api.CodeRateLimited)
			// A relay that is asked to reach a stock relay answers with CodeForbidden.
			known.IsUnsupported = known.IsUnsupported || errors.Is(result.Err, api.ErrUnsupported) || api.HasCode(result.Err, api.CodeForbidden)
		} else {
			known = Copy{Sequence: result.Sequence, Digest: result.State.Digest(), At: now}
		}
		a.Progress.Copies[result.Host] = known
	}
	hosts := a.ListRecordHosts()
	maps.DeleteFunc(a.Progress.Copies, func(host string, _ Copy) bool { return !slices.Contains(hosts, host) })
}

// ReadScope selects the copies of the account record that a merge reads although no write is due.
type ReadScope int

const (
	// ReadNone selects none.
	ReadNone ReadScope = iota
	// ReadOwn is ReadAll, except that the only device of an account leaves out the record relays while
	// its own relays answer. It suffices before a change, whose write merges their copies.
	ReadOwn
	// ReadAll also finds the later changes of a profile directory that was put back, which an own relay may have missed.
	ReadAll
)

// PlanAccountMerge returns the copies of the account record that lack the state and
// are due or that scope selects, and when the next of the others is due, or zero.
func (a *Account) PlanAccountMerge(timers Timers, scope ReadScope, now time.Time) (hosts []string, next time.Time) {
	digest, ownDomains := a.State.Digest(), listDomains(a.State.ListAddresses())
	readsAll := scope == ReadAll || a.State.HasSiblings() || slices.ContainsFunc(ownDomains, func(host string) bool {
		return !a.Progress.Copies[host].Failure.Since.IsZero()
	})
	for _, host := range a.ListRecordHosts() {
		var writeAt time.Time
		if a.NeedsAccountRecord() {
			writeAt = a.Progress.Copies[host].computeWriteTime(digest, timers.withDefaults(), now)
		}
		if isDue(writeAt, now) || scope != ReadNone && (readsAll || !writeAt.IsZero() || slices.Contains(ownDomains, host)) {
			hosts = append(hosts, host)
		} else {
			next = clock.Earliest(next, writeAt)
		}
	}
	return hosts, next
}

// NeedsAccountRecord is false while every copy of the profile has the whole state.
func (a *Account) NeedsAccountRecord() bool {
	return a.State.HasSiblings() || len(a.State.Changes) > 1 || len(a.State.InviteRevisions) > 0 || len(a.State.Cancellations) > 0 ||
		a.State.AutoMove.Revision > 0 || len(a.State.MemberChanges) > 0
}

func listDomains(addresses []address.Address) (domains []string) {
	for _, mailbox := range addresses {
		if !slices.Contains(domains, mailbox.Domain()) {
			domains = append(domains, mailbox.Domain())
		}
	}
	return domains
}

// DescribeRecordRefusal returns why a record relay refuses the account's writes, or
// an empty string.
func (a *Account) DescribeRecordRefusal() string {
	for _, host := range a.State.ListRecordRelays() {
		for _, known := range []Copy{a.Progress.Locators[host], a.Progress.Copies[host]} {
			if known.IsUnsupported || known.IsLimited {
				return fmt.Sprintf("the record relay %s refuses your records: %s", host, known.Failure.Reason)
			}
		}
	}
	return ""
}
