package ledger

import (
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// A move to a list without a flagged address carries no fetched IDs, so "absent" at the new
// address does not show that the recipient lacks the delivery.

const (
	// moveMargin is the tolerated error of the two clocks that order a receipt and a move.
	moveMargin = day
	// fetchReportDelay exceeds the time for which a relay answers "stored" about mail that was fetched.
	fetchReportDelay = api.Week + day
)

// findFormerAddress returns the unlisted address whose relay can tell whether the delivery was fetched, or "".
func (d *decider) findFormerAddress() address.Address {
	if d.input.ListedAt.IsZero() || d.isListed(d.Receipt.Address) || !d.input.Domains.IsReceiptValid(d.Receipt) ||
		slices.ContainsFunc(d.input.Addresses, func(listed ListedAddress) bool { return listed.IsFlagged }) {
		return ""
	}
	return d.Receipt.Address
}

func (d *decider) hasFormerStatus(status api.DeliveryStatus) bool {
	return slices.ContainsFunc(d.input.Answers[d.findFormerAddress()], func(answer Answer) bool { return answer.Status == status })
}

// precedesMove reports whether the former relay took the delivery long before the recipient left it.
// The margin must also have passed on the device's own clock, so a list that is dated too late decides nothing by itself.
func (d *decider) precedesMove() bool {
	storedAt := d.CheckedAt
	if d.RecheckCount > 0 && !d.Receipt.IsHandover() {
		storedAt = d.input.WrittenAt
	}
	return storedAt.Add(moveMargin).Before(d.input.ListedAt) && storedAt.Add(moveMargin).Before(d.input.Now)
}

// mayBeFetchedAtFormerAddress reports whether the former relay's answer can still turn into "fetched" for a fetch from before the move.
func (d *decider) mayBeFetchedAtFormerAddress() bool {
	return d.isFormerRelayInterrupted() ||
		!d.hasFormerWaitExpired() && d.precedesMove() && (d.hasFormerStatus(api.DeliveryStored) || d.hasFormerStatus(api.DeliveryRetryAfter))
}

func (d *decider) hasFormerWaitExpired() bool {
	return !d.FormerStoredAt.IsZero() && !d.computeDueTime(d.FormerStoredAt, fetchReportDelay).After(d.input.Now)
}

// isFormerRelayInterrupted reports whether an outage has begun during waitForFormerRelay. A recipient who
// may show a repeat again gets none until that wait has expired.
func (d *decider) isFormerRelayInterrupted() bool {
	return d.input.MayShowRepeats && !d.FormerStoredAt.IsZero() && !d.hasFormerWaitExpired() && d.Receipt.Address != "" &&
		!d.isListed(d.Receipt.Address) && d.getReceiptDomainState() == api.DomainDown
}

// waitForFormerRelay keeps the receipt at the former address, and asks again daily.
func (d *decider) waitForFormerRelay() {
	if d.FormerStoredAt.IsZero() {
		d.FormerStoredAt = d.input.Now
	}
	d.State, d.Reason, d.AbsentSince = StateDelivered, "", time.Time{}
	d.NeedsQuery = !d.waitUntil(d.computeDailyTime(d.Query.At, 0))
}

// isWaitingForFormerRelay reports whether waitForFormerRelay still applies.
func (d *decider) isWaitingForFormerRelay() bool {
	return !d.FormerStoredAt.IsZero() && d.State == StateDelivered && (d.findFormerAddress() != "" || d.isFormerRelayInterrupted())
}

// isAssumedFetched reports whether a recipient who may show a repeat again has left a stock relay that still runs, long after it took
// the delivery. No query can tell whether they have fetched it, but they were online to move. That relay may have
// banned them, so a missing read receipt overrules this.
func (d *decider) isAssumedFetched() bool {
	former, isListed := d.findListed(d.Receipt.Address)
	return d.input.MayShowRepeats && !d.input.IsUnread && d.Receipt.IsHandover() && !isListed && d.precedesMove() &&
		d.getReceiptDomainState() != api.DomainUnknown && !d.input.Domains.isUnreachable(former)
}
