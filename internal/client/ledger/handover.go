package ledger

import (
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/timing"
)

// hasValidHandover reports whether the receipt is a handover that nothing calls into question.
func (d *decider) hasValidHandover() bool {
	receipt := d.Receipt
	return receipt.IsHandover() && d.isReachable(receipt.Address) && !d.input.Domains.mayHaveLost(receipt, d.estimateArrival()) &&
		(!d.AwaitsLink || d.getReceiptDomainState() != api.DomainUp)
}

// getWritingTime returns a value for Receipt.SentAt, or 0 for an update.
func (d *decider) getWritingTime() int64 {
	if d.input.WrittenAt.IsZero() {
		return 0
	}
	return max(d.input.WrittenAt.Unix(), 1)
}

// estimateArrival returns the Unix time by which mail without an ID was stored. CheckedAt is that of its confirmation
// only for chat that has had no recheck; for an update it is that of the upgrade.
func (d *decider) estimateArrival() int64 {
	if d.input.IsUpdate || d.RecheckCount > 0 {
		return d.Receipt.SentAt
	}
	return max(d.Receipt.SentAt, d.CheckedAt.Unix())
}

// decideHandover looks the recipient up after timing.HandoverTimeout, and closes a day later. A clock that was set back restarts the timer.
// Chat stays open and unverified while a Vostok relay on its path gives no lineage, which shows a loss once that relay is upgraded.
func (d *decider) decideHandover() {
	now, state := d.input.Now, d.getReceiptDomainState()
	d.State, d.Reason, d.Resend, d.CheckedAt = StateDelivered, "", Resend{}, clock.Earliest(d.CheckedAt, now)
	if d.Receipt.SentAt == 0 && state == api.DomainUnlinked && !d.IsAssumed {
		d.Receipt.SentAt = d.getWritingTime()
	}
	d.IsUnverified = !d.input.IsUpdate && (state == api.DomainUnlinked || state == api.DomainUnknown && d.Receipt.SentAt != 0 && d.input.OwnRelays.hasVostokRoute())
	switch {
	case d.RecheckCount == 0 && d.waitUntil(d.computeDailyTime(d.CheckedAt, timing.HandoverTimeout)):
	case d.RecheckCount == 0:
		d.CheckedAt, d.RecheckCount, d.NeedsLookup, d.ReviewAt = now, 1, true, now.Add(day)
	case !d.waitUntil(d.CheckedAt.Add(day)) && !d.IsUnverified:
		d.closeDelivery()
	}
}
