package ledger

import (
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
)

const (
	// DeathThreshold is the time without contact after which a relay may have died
	// with the mail that it accepted.
	DeathThreshold = 10 * time.Minute
	// ReopenWindow is how long before its death the mail of a relay is sent again.
	ReopenWindow = 30 * 24 * time.Hour

	// connectionResolution keeps most reports from changing the profile.
	connectionResolution = time.Hour
	// latencyMargin keeps the latency of a request from counting as a change.
	latencyMargin = time.Second
)

// Relay is one of the user's addresses, as a way to send.
type Relay struct {
	Address address.Address
	// IsCurrent is false for a removed address, through which nothing new is sent.
	IsCurrent bool
	// FailingSince is zero if the last request succeeded. Problem is the failure.
	FailingSince time.Time
	Problem      string
}

// IsFailing reports whether the last request to the relay failed.
func (r Relay) IsFailing() bool { return !r.FailingSince.IsZero() }

// Destination is what one of the user's relays has said about a domain.
type Destination struct {
	Via address.Address
	// DownSince is zero if the domain was connected.
	DownSince time.Time
	// IsDead is true once it was seen to be down for DeathThreshold.
	IsDead bool
	// ForwardedAllAt is when it last said, while closing, that its drains had
	// forwarded everything.
	ForwardedAllAt time.Time
	Claim          Claim
	// ConnectedAt is a time at which it still ran, at most connectionResolution before the last such report.
	ConnectedAt time.Time
}

// Apply records a report. An outage continues across a restart of the user's relay,
// which forgets it.
func (d *Destination) Apply(report api.Destination, now time.Time) {
	switch {
	case report.DownFor != nil: // Earlier releases also set IsConnected for a domain that has left DNS.
		downFor := time.Duration(*report.DownFor)
		if d.DownSince.IsZero() || d.DownSince.After(now) {
			d.DownSince = now.Add(-downFor)
		}
		d.IsDead = d.IsDead || max(downFor, now.Sub(d.DownSince)) >= DeathThreshold
	case report.IsConnected:
		d.DownSince, d.IsDead = time.Time{}, false
	}
	if report.ConnectedAgo == nil && report.DownFor == nil && report.IsConnected {
		report.ConnectedAgo = new(api.Duration) // Earlier releases do not state it.
	}
	if report.ConnectedAgo != nil {
		if instant := now.Add(-time.Duration(*report.ConnectedAgo)); isOlder(d.ConnectedAt, connectionResolution, instant) {
			d.ConnectedAt = instant
		}
	}
	if claim := report.Claim; claim != nil {
		d.Claim = Claim{claim.ID, now.Add(-time.Duration(claim.Age)), string(claim.Exceptions)}
	}
	if report.ForwardedAllAgo != nil {
		if instant := now.Add(-time.Duration(*report.ForwardedAllAgo)); instant.Sub(d.ForwardedAllAt) > latencyMargin {
			d.ForwardedAllAt = instant
		}
	}
}

// Facts are the present state of the user's relays and of their destinations.
type Facts struct {
	// Relays has the current addresses first, in order of preference.
	Relays []Relay
	// Destinations has, for each domain that is down or closing for one of the user's relays,
	// the reports of all of them.
	Destinations map[string][]Destination
	// DrainOrderKeys has the key of each present or former address whose relay has a claim with exceptions.
	DrainOrderKeys map[address.Address][]byte
	// LastAdopted has, to within a day, the newest submission of a sibling through each address that was current when its copy was read.
	LastAdopted map[string]time.Time
}

// hasRunForReopenWindow reports whether the relay of attempt.Via is taken to have run for ReopenWindow after the
// submission. While the device has that mailbox, and so may find it dead, LastAdopted shows that.
func (f Facts) hasRunForReopenWindow(attempt Attempt, now time.Time) bool {
	if !slices.ContainsFunc(f.Relays, func(relay Relay) bool { return relay.Address == attempt.Via }) {
		return now.Sub(attempt.SubmittedAt) >= ReopenWindow
	}
	// The message may have waited on an offline sibling.
	submittedAt := clock.Earliest(attempt.OutcomeAt, attempt.SubmittedAt.Add(ReopenWindow))
	return clock.Earliest(now, f.LastAdopted[attempt.Via.String()]).Sub(submittedAt) >= ReopenWindow
}

// IsWorking reports whether the relay of via answers. It is false for an address that the device no longer has.
func (f Facts) IsWorking(via address.Address) bool {
	return slices.ContainsFunc(f.Relays, func(relay Relay) bool { return relay.Address == via && !relay.IsFailing() })
}

func (f Facts) findDestination(via address.Address, domain string) (Destination, bool) {
	index := slices.IndexFunc(f.Destinations[domain], func(destination Destination) bool { return destination.Via == via })
	if index < 0 {
		return Destination{}, false
	}
	return f.Destinations[domain][index], true
}

// ListRoutes returns the current addresses in the order in which to try them: the
// preferred one, those that work, and those that fail.
func (f Facts) ListRoutes(preferred address.Address) []address.Address {
	var first, working, failing []address.Address
	for _, relay := range f.Relays {
		switch {
		case !relay.IsCurrent:
		case relay.IsFailing():
			failing = append(failing, relay.Address)
		case relay.Address == preferred:
			first = append(first, relay.Address)
		default:
			working = append(working, relay.Address)
		}
	}
	return slices.Concat(first, working, failing)
}

// findBypass returns a working current address that reaches domain although via
// does not, or "" if there is none.
func (f Facts) findBypass(via address.Address, domain string) address.Address {
	if own, _ := f.findDestination(via, domain); own.DownSince.IsZero() {
		return ""
	}
	for _, relay := range f.Relays {
		if other, found := f.findDestination(relay.Address, domain); found && other.DownSince.IsZero() && relay.IsCurrent && !relay.IsFailing() {
			return relay.Address
		}
	}
	return ""
}

// HasWorkingRoute reports whether the relay of a current address answers.
func (f Facts) HasWorkingRoute() bool {
	return slices.ContainsFunc(f.Relays, func(relay Relay) bool { return relay.IsCurrent && !relay.IsFailing() })
}

// SummarizeDestination combines the reports about domain. It is dead if one of the
// user's relays says so and no current one that works reaches it.
func (f Facts) SummarizeDestination(domain string) (summary Destination) {
	isReached := false
	for _, report := range f.Destinations[domain] {
		if report.ForwardedAllAt.After(summary.ForwardedAllAt) {
			summary.ForwardedAllAt = report.ForwardedAllAt
		}
		if report.Claim.At.After(summary.Claim.At) {
			summary.Claim = report.Claim
		}
		if report.ConnectedAt.After(summary.ConnectedAt) {
			summary.ConnectedAt = report.ConnectedAt
		}
		if report.IsDead {
			summary.IsDead, summary.DownSince = true, report.DownSince
		}
		isReached = isReached || report.DownSince.IsZero() && slices.ContainsFunc(f.Relays, func(relay Relay) bool {
			return relay.Address == report.Via && relay.IsCurrent && !relay.IsFailing()
		})
	}
	summary.IsDead = summary.IsDead && !isReached
	return summary
}
