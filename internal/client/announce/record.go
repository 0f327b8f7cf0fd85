package announce

import (
	"errors"
	"maps"
	"slices"
	"time"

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
	// IsUnsupported means that the failure came from a relay without the API.
	IsUnsupported bool `json:"is_unsupported,omitempty"`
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
	// of an announcement.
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
	// IsPending means that the step ended before the request did. It is no
	// failure, and State is as with Err.
	IsPending bool
}

// ListRecordHosts returns the domains that keep the account record: the user's
// own relays, the draining ones included, and then the record relays.
func (a *Account) ListRecordHosts() []string {
	if !a.State.HasSiblings() {
		return nil
	}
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

// ApplySiblingWrite merges a copy that the device has watched outside a pass,
// and reports whether a pass is needed.
func ApplySiblingWrite(a *Account, result CopyResult, now time.Time) bool {
	before := a.State.Digest()
	applyCopies(a, []CopyResult{result}, now)
	if a.State.Digest() != before {
		a.Progress.SiblingActiveAt = now
		return true
	}
	return !result.State.Includes(a.State)
}

// NeedsStateMail reports whether the account has a mailbox on a stock relay, and
// the siblings have not had the state by mail. A copy of the record elsewhere is
// not enough: a sibling may know no relay but the stock one.
func NeedsStateMail(a *Account) bool {
	hasStockMailbox := a.State.HasSiblings() && slices.ContainsFunc(a.ListMailboxes(), func(mailbox Mailbox) bool {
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

func applyCopies(a *Account, results []CopyResult, now time.Time) {
	if a.Progress.Copies == nil {
		a.Progress.Copies = make(map[string]Copy)
	}
	for _, result := range results {
		known := a.Progress.Copies[result.Host]
		if result.State != nil {
			a.State.Merge(result.State)
		}
		if result.IsPending {
			continue
		}
		if result.Err != nil {
			known.At, known.Failure = now, known.Failure.extend(result.Err, now)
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

// syncPlan is the work that is left on the copies of the account record.
type syncPlan struct {
	// hosts are due now. So are slowHosts, whose last result was pending.
	hosts, slowHosts []string
	// next is when the first of the others is due, or zero.
	next time.Time
}

// planRecordSync returns the copies to merge with.
//
// A started pass tries every copy, whatever its backoff. A merge is atomic per
// copy, so of two devices that share one copy, the later sees the announcement
// of the earlier before it uploads its own.
func (p *Pass) planRecordSync(a *Account, now time.Time) (plan syncPlan) {
	if !a.State.HasSiblings() {
		return plan
	}
	// Once the list is served, the only steps left are conditional cancellations.
	stage, _ := FindCarrier(a.State)
	triesAll := p.force || (p.started && stage != StageServed)
	digest := a.State.Digest()
	// A sibling with a concurrent change may share no other copy with this device.
	isUnshared := stage == StageQueued && !slices.ContainsFunc(a.State.ListRecordRelays(), func(host string) bool {
		return a.Progress.Copies[host].Digest == digest
	})
	for _, host := range a.ListRecordHosts() {
		known, visit := a.Progress.Copies[host], p.copies[host]
		writeAt := known.computeWriteTime(digest, p.timers, now)
		if limit := known.At.Add(maxRetryDelay); isUnshared && !known.IsUnsupported && writeAt.After(limit) {
			writeAt = limit
		}
		isNeeded := triesAll && (!visit.isRead || !writeAt.IsZero()) || isDue(writeAt, now)
		switch {
		case !isNeeded || visit.failureCount >= maxAttempts:
			plan.next = clock.Earliest(plan.next, writeAt)
		case visit.isSlow:
			plan.slowHosts = append(plan.slowHosts, host)
		default:
			plan.hosts = append(plan.hosts, host)
		}
	}
	return plan
}

// newSyncStep returns the step for a plan with hosts or slow hosts. While a relay
// may hold an announcement, the slow ones wait until no other is left.
func (p *Pass) newSyncStep(a *Account, plan syncPlan) Step {
	if len(plan.hosts) > 0 && mayBeHeld(a.State) {
		// The step ends after its first success, so it includes a copy that answers.
		isResponsive := func(host string) bool { return p.copies[host] == copyVisit{isRead: true} }
		if hosts := a.ListRecordHosts(); !slices.ContainsFunc(plan.hosts, isResponsive) {
			if index := slices.IndexFunc(hosts, isResponsive); index >= 0 {
				plan.hosts = append(plan.hosts, hosts[index])
			}
		}
		return Step{Action: ActionSyncRecord, Hosts: plan.hosts, SkipsSlowCopies: true}
	}
	return Step{Action: ActionSyncRecord, Hosts: slices.Concat(plan.hosts, plan.slowHosts)}
}

// mayBeHeld reports whether the release time of an announcement may be running.
func mayBeHeld(state *account.State) bool {
	return slices.ContainsFunc(state.Announcements, func(entry account.Announcement) bool {
		return entry.IsOpen() && entry.OfferedVersion != 0
	})
}

// copyVisit is the history of one copy within a pass.
type copyVisit struct {
	isRead, isSlow bool
	failureCount   int
}

func (p *Pass) applyRecordSync(a *Account, results []CopyResult, now time.Time) {
	for _, result := range results {
		visit := p.copies[result.Host]
		switch visit.isSlow = result.IsPending; {
		case result.IsPending:
		case result.Err == nil:
			visit.isRead = true
		case isTimeout(result.Err) || !a.Progress.Copies[result.Host].Failure.Since.IsZero():
			visit.failureCount = maxAttempts
		default:
			visit.failureCount++
		}
		p.copies[result.Host] = visit
	}
	mailboxCount := len(a.ListMailboxes())
	applyCopies(a, results, now)
	if len(a.ListMailboxes()) > mailboxCount {
		// Writes go through an own relay, and there is now another one.
		p.retryFailedCopies()
	}
}

// noteAnswer gives the copies one more attempt when a relay answers whose copy
// has failed: the failure was probably the device's connection. Otherwise it
// could go offline with a change that the outbox has and no sibling can read.
func (p *Pass) noteAnswer(domain string) {
	if p.copies[domain].failureCount >= maxAttempts && !p.hasRetriedCopies {
		p.hasRetriedCopies = true
		p.retryFailedCopies()
	}
}

func (p *Pass) retryFailedCopies() {
	for host, visit := range p.copies {
		p.copies[host] = copyVisit{isRead: visit.isRead && visit.failureCount == 0}
	}
}
