package announce

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/release"
)

// The holder that has made a delivery reports its loss, and the death of its relay. This file
// judges the deliveries for which no holder does: it is silent, or has lost its own state.

// maxAddressReopenings is the number of lost deliveries on one domain above which the whole
// domain is reopened, which bounds the account record.
const maxAddressReopenings = 100

// dueTimeMargin is how much earlier than the device expects a holder may release.
const dueTimeMargin = time.Minute

// Outage is a series of observations in which a domain was unreachable.
type Outage struct {
	Since      time.Time `json:"since"`
	ObservedAt time.Time `json:"observed_at"`
	// ForwardedAt is when the relay last said that it had forwarded all its mail, or zero.
	ForwardedAt time.Time `json:"forwarded_at,omitzero"`
}

// listOwnDeliveries returns the delivery tags that the holder of status has sent itself.
func listOwnDeliveries(status api.UploadStatus) release.TagSet {
	if status.LeaseCount == 0 {
		return nil
	}
	return status.Delivered.Subtract(status.Adopted)
}

// listUnmonitored returns the delivered targets that no answering holder has sent itself.
func (e *Evidence) listUnmonitored(book *Book) []Target {
	tags := e.Delivered.Subtract(e.Assumed)
	for _, report := range e.Reports {
		if report.Failure.Since.IsZero() {
			tags = tags.Subtract(report.Sent)
		}
	}
	return book.selectTargets(tags)
}

// selectTargets returns the eligible contacts' targets whose delivery tag is in tags.
func (b *Book) selectTargets(tags release.TagSet) (targets []Target) {
	for index := 0; index < len(b.eligible) && len(tags) > 0; index++ {
		for _, target := range slices.Concat(b.eligible[index].current, b.eligible[index].former) {
			if tags.Contains(target.getDeliveryTag()) {
				targets = append(targets, target)
			}
		}
	}
	return targets
}

// HasUnmonitoredDeliveries reports whether the answers so far leave a delivery without its holder.
func (e *Evidence) HasUnmonitoredDeliveries(book *Book) bool { return len(e.listUnmonitored(book)) > 0 }

// needsPolling reports whether a delivery can be lost without a signal to the device. Only
// the relay of a current address gives one, and only for its own deliveries.
func (e *Evidence) needsPolling(a *Account, book *Book) bool {
	for holder, report := range e.Reports {
		if len(report.Sent) > 0 && !slices.Contains(a.State.ListAddresses(), holder) || report.Upload != nil && len(report.Upload.Forwarded) > 0 {
			return true
		}
	}
	return e.HasUnmonitoredDeliveries(book) || len(e.Assumed) > 0
}

// ListLostLocalDeliveries returns the deliveries to mailboxes on the account's own relays that
// no holder accounts for. That relay has made them and then lost its state, which no other
// relay's mark reveals. A delivery that ended between two of answers can be among them.
func (e *Evidence) ListLostLocalDeliveries(a *Account, book *Book, answers []Answer, timers Timers, now time.Time) []Target {
	if e.HasUsedSummary || !e.HoldEnd.IsZero() && now.Sub(e.HoldEnd) > giveUpAfter-24*time.Hour {
		return nil
	}
	recent := a.State.ListAddressesSince(a.State.GetLatestListTime().Add(-timers.withDefaults().Hold))
	var withUpload, erased, withoutUpload []string
	var held release.TagSet
	var silent []Report
	hasStockRelay := false
	for _, answer := range answers {
		owner := answer.Mailbox.Address
		switch status, report := answer.findUpload(e.Version), e.Reports[owner]; {
		case slices.ContainsFunc(answer.Uploads, func(listed api.UploadStatus) bool { return listed.Version > e.Version }):
			return nil
		case answer.IsUnsupported():
			hasStockRelay = true // A device may have sent through it.
		case answer.Err != nil:
			if report.Upload != nil || report.MayHold || report.At.IsZero() && slices.Contains(recent, owner) {
				silent = append(silent, report)
			}
		case status != nil:
			withUpload, held = append(withUpload, owner.Domain()), held.Union(status.Held)
		case answer.HadUpload:
			erased = append(erased, owner.Domain())
		case slices.Contains(recent, owner):
			withoutUpload = append(withoutUpload, owner.Domain())
		}
	}
	if hasStockRelay || len(withUpload) == 0 && now.Sub(a.State.GetLatestListTime()) > giveUpAfter-24*time.Hour {
		withoutUpload = nil
	}
	suspected := slices.Concat(withUpload, erased, withoutUpload)
	return slices.DeleteFunc(e.listUnmonitored(book), func(target Target) bool {
		tag, domain := target.getDeliveryTag(), target.Address.Domain()
		isCertain := slices.Contains(erased, domain) || e.Withdrawn[domain].Contains(tag)
		if !isCertain && e.isWithdrawn(tag) {
			return true // Another holder has made that delivery, and has lost only its record of it.
		}
		return !slices.Contains(suspected, domain) || held.Contains(tag) || slices.ContainsFunc(silent, func(report Report) bool {
			return report.Sent.Contains(tag) || !isCertain && (report.Upload == nil || !report.Upload.Adopted.Contains(tag))
		})
	})
}

// BuildReopenings returns the reopenings that void the deliveries to lost. A further loss of the
// same address is another incident, because its counter has grown.
func BuildReopenings(lost []Target, shared account.Release, tagger *release.Tagger) (reopenings []account.Reopening) {
	byDomain := map[string][]account.Reopening{}
	for _, target := range lost {
		domain := target.Address.Domain()
		byDomain[domain] = append(byDomain[domain], account.Reopening{Scope: target.Tag, Incident: target.getDeliveryTag()})
	}
	for domain, entries := range byDomain {
		if scope := tagger.ComputeTextTag(domain); len(entries) > maxAddressReopenings {
			entries = []account.Reopening{{Scope: scope, Incident: tagger.ComputeTextTag("loss " + strconv.Itoa(int(shared.CountReopenings(scope))))}}
		}
		reopenings = append(reopenings, entries...)
	}
	return reopenings
}

// ListFailingHolders returns the domains of the relays that had the version and do not answer.
func (e *Evidence) ListFailingHolders() (domains []string) {
	for _, holder := range slices.Sorted(maps.Keys(e.Reports)) {
		if report := e.Reports[holder]; report.Upload != nil && !report.Failure.Since.IsZero() {
			domains = append(domains, holder.Domain())
		}
	}
	return domains
}

// ListUnmonitoredDomains returns the domains about which the device has to ask another relay.
func (e *Evidence) ListUnmonitoredDomains(book *Book) []string {
	domains := e.ListFailingHolders()
	for _, target := range e.listUnmonitored(book) {
		domains = append(domains, target.Address.Domain())
	}
	slices.Sort(domains)
	return slices.Compact(domains)
}

// IsFailingForDevice reports whether domain is one of the account's relays and has not answered.
func (e *Evidence) IsFailingForDevice(domain string) bool {
	for owner, report := range e.Reports {
		if owner.Domain() == domain && !report.Failure.Since.IsZero() {
			return true
		}
	}
	return false
}

// ApplyObservations replaces the outages with those of destinations that are not connected. An
// observer forgets an outage when it restarts or stops watching, so the device keeps its start.
func (e *Evidence) ApplyObservations(destinations map[string]api.Destination, now time.Time) {
	computeTime := func(age *api.Duration) time.Time {
		if age == nil {
			return time.Time{}
		}
		return now.Add(-time.Duration(*age))
	}
	outages := map[string]Outage{}
	for domain, destination := range destinations {
		if destination.IsConnected {
			continue
		}
		outage := Outage{Since: clock.Earliest(now, computeTime(destination.DownFor)), ObservedAt: now, ForwardedAt: computeTime(destination.ForwardedAllAgo)}
		if previous := e.Outages[domain]; previous.ObservedAt.After(computeTime(destination.ConnectedAgo)) {
			outage.Since = clock.Earliest(outage.Since, previous.Since)
		}
		outages[domain] = outage
	}
	e.Outages, e.ObservedAt = outages, now
}

// ListDeliveriesInGaps returns the unmonitored deliveries that may have ended in a period
// whose mail their relay has lost.
func (e *Evidence) ListDeliveriesInGaps(a *Account, book *Book, gaps map[string][]api.Gap, timers Timers, now time.Time) []Target {
	dueAt := clock.Earliest(e.HoldEnd, computeDueTime(a.State, timers.withDefaults()))
	targets := e.listUnmonitored(book)
	if a.HaveUploadsExpired(now) {
		targets = book.selectTargets(e.Delivered.Subtract(e.Assumed))
	}
	return slices.DeleteFunc(targets, func(target Target) bool {
		return !slices.ContainsFunc(gaps[target.Address.Domain()], func(gap api.Gap) bool {
			if !gap.IsLoss {
				// The holder has lost the mark that would show a loss, but a relay that is only down confirms nothing.
				return e.isWithdrawn(target.getDeliveryTag()) && !e.DeliveredAt.Before(dueAt) &&
					now.Sub(dueAt)+dueTimeMargin < time.Duration(gap.StartAgo) && now.Sub(e.DeliveredAt) > time.Duration(gap.EndAgo)
			}
			latest := e.getLatestDeliveryTime(a, target, dueAt)
			// A repeat follows the loss that has caused it, so only a loss that ends after the repeat counts.
			// The expiry is no upper bound for the time of a repeat.
			if target.Counter > 0 && (now.Sub(latest) <= time.Duration(gap.EndAgo) || !latest.Before(a.State.GetLatestListTime().Add(giveUpAfter))) {
				return false
			}
			return now.Sub(dueAt) > time.Duration(gap.EndAgo) && now.Sub(latest) < time.Duration(gap.StartAgo)
		})
	})
}

// addDelivered merges tags into Delivered.
func (e *Evidence) addDelivered(tags release.TagSet, now time.Time) {
	if !e.Delivered.Includes(tags) {
		e.Delivered, e.DeliveredAt = e.Delivered.Union(tags), now
	}
	e.Assumed = e.Assumed.Subtract(tags)
}

func (e *Evidence) isWithdrawn(tag release.Tag) bool {
	for _, withdrawn := range e.Withdrawn {
		if withdrawn.Contains(tag) {
			return true
		}
	}
	return false
}

func (e *Evidence) addWithdrawn(domain string, tags release.TagSet) {
	if len(tags) == 0 {
		return
	}
	if e.Withdrawn == nil {
		e.Withdrawn = map[string]release.TagSet{}
	}
	e.Withdrawn[domain] = e.Withdrawn[domain].Union(tags)
}
