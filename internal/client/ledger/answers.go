package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/timing"
)

// maxRetryAfter bounds the delay that a relay can ask for.
const maxRetryAfter = 15 * time.Minute

// applyAnswers is the part of the decision table that follows a query.
func (d *decider) applyAnswers() {
	now, digest := d.input.Now, d.computeDigest()
	count := d.Query.Count
	if d.Query.Digest != digest {
		count = 0
	}
	if count == 0 || !d.computeQueryTime().After(now) { // A forced query does not lengthen the backoff.
		count++
	}
	d.Query = Query{At: now, Count: count, Digest: digest}
	d.input.IsForced = false
	switch evidence := d.findEvidence(); {
	case d.hasStatus(api.DeliveryFetched), d.hasFormerStatus(api.DeliveryFetched):
		d.closeDelivery()
	case evidence.IsHandover():
		d.RecordReceipt(evidence, now)
		listed, _ := d.findListed(evidence.Address)
		d.IsAssumed, d.AwaitsLink = !d.hasStatus(api.DeliveryHandedOver), listed.IsFlagged && d.getReceiptDomainState() == api.DomainUnlinked
		if d.IsAssumed && d.input.OwnRelays.isVostokRelay(d.GetTarget(evidence.Address).Via) {
			d.Receipt.SentAt = d.getWritingTime() // Its release answers no queries, and sends no ID.
		}
		d.decideHandover()
	case evidence.Address != "":
		previous := d.Receipt
		d.RecordReceipt(evidence, now)
		if d.recordCopies(previous); d.isRecheckDue() {
			d.CheckedAt, d.RecheckCount, d.NeedsLookup = now, d.RecheckCount+1, true
		}
		if d.Reason, d.IsAssumed = "", false; d.hasValidReceipt() && !d.needsCopyQuery() {
			d.waitForRecheck()
		} else {
			d.scheduleQuery() // The lineage is older or newer than the answer, or the receipt is for the last copy.
		}
	case d.hasStatus(api.DeliveryAbsent) && d.isAssumedFetched():
		d.closeDelivery()
	case d.mayBeFetchedAtFormerAddress():
		d.waitForFormerRelay()
	case d.Receipt.Address == "" || d.hasVostokAnswer():
		d.applyNegativeAnswers()
	case d.input.OwnRelays.HasFailingRoute():
		d.scheduleQuery() // The failing relay may answer queries.
	default:
		// The user has only stock relays, so only a notification can void the receipt.
		d.RecordReceipt(Receipt{Address: d.Receipt.Address, SentAt: d.Receipt.SentAt}, now)
		d.decideHandover()
	}
}

func (d *decider) hasAnswer(matches func(Answer) bool) bool {
	return slices.ContainsFunc(d.input.Addresses, func(listed ListedAddress) bool {
		return slices.ContainsFunc(d.input.Answers[listed.Address], matches)
	})
}

func (d *decider) hasStatus(status api.DeliveryStatus) bool {
	return d.hasAnswer(func(answer Answer) bool { return answer.Status == status })
}

func (d *decider) hasVostokAnswer() bool {
	return d.hasAnswer(func(answer Answer) bool { return !answer.IsStock })
}

// isAtStockRelay reports whether target went through a relay that works, and whose notifications are the only evidence.
func (d *decider) isAtStockRelay(target Target) bool {
	return !target.isRefused() && d.hasAnswer(func(answer Answer) bool { return answer.IsStock && answer.Via == target.Via })
}

// findEvidence returns the best receipt in the answers, or the zero value. A handover does not count
// after its bounce. A stock relay of the user has handed over what it has not reported on.
func (d *decider) findEvidence() (evidence Receipt) {
	for _, listed := range d.input.Addresses {
		for _, answer := range d.input.Answers[listed.Address] {
			switch receipt := (Receipt{Address: listed.Address, Position: answer.Position}); {
			case answer.Status == api.DeliveryFetched, answer.Status == api.DeliveryStored && d.input.Domains.IsReceiptValid(receipt):
				return receipt
			case answer.Status == api.DeliveryStored && !receipt.IsHandover():
				evidence = receipt
			case answer.Status == api.DeliveryHandedOver && evidence.Address == "" && !d.GetTarget(listed.Address).isRefused():
				evidence = Receipt{Address: listed.Address}
			}
		}
	}
	for _, target := range d.Targets {
		timeout := ReportDelay
		if target.Problem == ProblemDelayed {
			timeout = timing.HandoverTimeout
		}
		if evidence.Address == "" && d.Receipt.Address == "" && d.isAtStockRelay(target) && !d.computeDueTime(target.SubmittedAt, timeout).After(d.input.Now) {
			evidence = Receipt{Address: target.Address}
		}
	}
	return evidence
}

// applyNegativeAnswers resends to the addresses that lack the delivery, and schedules the next query otherwise.
func (d *decider) applyNegativeAnswers() {
	d.Reason = ""
	routes := make(map[address.Address][]address.Address)
	for _, listed := range d.input.Addresses {
		if absentVia := d.applyAddressAnswers(listed.Address); len(absentVia) > 0 {
			routes[listed.Address] = absentVia
		}
	}
	// The user's relay can queue chat for a new address that is down, if no other copy is left. But one that
	// cannot connect out finds every domain down, so that is never certain, and nobody would drop a repeated update.
	uncertain := make(map[address.Address][]address.Address)
	for _, listed := range d.input.Addresses {
		to := listed.Address
		if answer := d.input.Answers[to][0]; !d.input.IsUpdate && len(routes[to]) == 0 && d.isUntried(listed) && answer.Cause == api.CauseDomainDown && !d.mayBeForwarded(to, routes) {
			uncertain[to] = []address.Address{answer.Via}
		} else if len(routes[to]) > 0 && d.mayBeForwarded(to, routes) {
			uncertain[to] = routes[to]
		}
	}
	if len(routes)+len(uncertain) == 0 {
		d.AbsentSince = time.Time{}
	} else if d.AbsentSince.IsZero() {
		// The drain may have forwarded the copy to a newer list than the known one.
		d.AbsentSince, d.NeedsLookup = d.input.Now, d.NeedsLookup || len(uncertain) > 0
	}
	for _, listed := range d.input.Addresses {
		if to := listed.Address; len(uncertain[to]) == 0 && len(routes[to]) > 0 {
			d.planResend(to, routes[to])
		} else if len(uncertain[to]) > 0 && !d.computeForwardEnd().After(d.input.Now) {
			d.planResend(to, uncertain[to])
		}
	}
	if len(d.Resend.To) == 0 {
		d.scheduleQuery()
	} else if d.input.Key == KeyUsable {
		d.decideSubmission()
	} else {
		d.Decision = Decide(d.Delivery, d.input)
	}
}

// applyAddressAnswers records the problems at one address. If nothing is on its way there, it returns
// the relays that have found the delivery absent.
func (d *decider) applyAddressAnswers(to address.Address) (absentVia []address.Address) {
	target, isWaiting, hasVostokAnswer := d.GetTarget(to), false, d.hasVostokAnswer()
	if d.Receipt.Address == "" && d.isAtStockRelay(target) {
		switch {
		case target.Problem != ProblemDelayed:
			d.Query.RetryAfter = max(d.Query.RetryAfter, target.SubmittedAt.Add(ReportDelay).Sub(d.input.Now))
		case d.computeDueTime(target.DelayedAt, delayReportLifetime).After(d.input.Now):
			d.Reason = cmp.Or(d.Reason, fmt.Sprintf("%s: waiting in the queue of %s", to, target.Via.Domain()))
		default:
			d.IsAssumed = true // The lookups continue, and a move still causes a resend.
		}
		return nil
	}
	var waits []Answer
	for _, answer := range d.input.Answers[to] {
		switch {
		case answer.IsStock && hasVostokAnswer:
		case answer.Status == api.DeliveryRetryAfter:
			isWaiting, d.Query.RetryAfter = true, min(max(d.Query.RetryAfter, time.Duration(answer.RetryAfter), time.Second), maxRetryAfter)
		// The user's relay keeps trying a full mailbox, also while the device is offline. A full disk
		// may be deferring a forward too, and no relay would drop a repeated update.
		case answer.IsStock, answer.Status == api.DeliveryAbsent, answer.Status == api.DeliveryHandedOver, answer.Cause == api.CauseMailboxFull,
			answer.Cause == api.CauseDiskFull && !d.input.IsUpdate:
			absentVia = append(absentVia, answer.Via)
		default:
			// The queue of a relay that cannot reach the domain does not hold back one that can.
			waits, isWaiting = append(waits, answer), isWaiting || answer.DomainState != api.DomainDown && answer.Cause != api.CauseDomainDown
		}
		if answer.Cause == api.CauseRefused || answer.Cause == api.CauseTooLarge || answer.Cause == api.CauseNoMailbox && answer.Reason != "" {
			d.editTarget(to, func(target *Target) {
				if target.setRefusal(answer.Reason); answer.Cause == api.CauseTooLarge {
					target.Problem = ProblemTooLarge
				}
			})
		}
	}
	if !isWaiting && len(absentVia) > 0 {
		return absentVia
	}
	for _, answer := range waits {
		if reason := d.explainWait(answer, target); reason != "" {
			d.Reason = cmp.Or(d.Reason, fmt.Sprintf("%s: %s", to, reason))
			if target.Address != "" {
				d.RecordProblem(to, false, reason)
			}
		}
	}
	return nil
}

// explainWait returns "" for a submission that is on its way and not late.
func (d *decider) explainWait(answer Answer, target Target) string {
	switch {
	case answer.DomainState == api.DomainDown || answer.Cause == api.CauseDomainDown:
		return reasonUnreachable
	case answer.Cause == api.CauseForeignServer:
		return "another mail server answers in place of the relay"
	case answer.Reason != "":
		return dsn.SanitizeText(answer.Reason)
	case answer.Cause == api.CauseDiskFull:
		return "the relay's disk is full"
	case answer.Cause == api.CauseNoMailbox:
		return "the relay has no such mailbox"
	case d.computeDueTime(target.SubmittedAt, d.input.MaxLatency).After(d.input.Now):
		return ""
	}
	return "waiting in the queue of " + answer.Via.Domain()
}

// isUntried reports whether no copy is known to have gone to listed.
func (d *decider) isUntried(listed ListedAddress) bool {
	return d.GetTarget(listed.Address).Address == "" && d.Receipt.Address != listed.Address
}

// mayBeForwarded reports whether a copy for another address may still reach the address to, through
// a drain or an upload of fetched IDs. routes has an entry for each address that lacks the delivery.
func (d *decider) mayBeForwarded(to address.Address, routes map[address.Address][]address.Address) bool {
	locations := d.ListLocations()
	return !slices.Contains(locations, to) && (len(locations) == 0 && !d.IsUnsent || slices.ContainsFunc(slices.Concat(locations, d.input.Drained), func(location address.Address) bool {
		listed, _ := d.findListed(location)
		hasProblem := d.Receipt.Address == "" && d.GetTarget(location).Problem != ProblemNone
		return !hasProblem && len(routes[location]) == 0 && !d.input.Domains.isUnreachable(listed)
	}))
}

// planResend adds the address to, which lacks the delivery according to the relays absentVia, to Resend if that is due.
func (d *decider) planResend(to address.Address, absentVia []address.Address) {
	target := d.GetTarget(to)
	if target.Problem == ProblemTooLarge && !d.mayFitNow(target) || target.Count >= MaxSubmissionCount || d.waitUntil(d.computeResendTime(target)) {
		return
	}
	// The refusal may be that of the user's own relay, so their relays take turns.
	via := absentVia[0]
	if target.isRefused() {
		via = absentVia[(slices.Index(absentVia, target.Via)+1)%len(absentVia)]
	}
	if target.Problem == ProblemTooLarge {
		d.editTarget(to, func(stored *Target) { stored.NextSizeLimit = d.findSizeLimit(to) })
	}
	d.Resend = Resend{To: append(d.Resend.To, to), Via: cmp.Or(d.Resend.Via, via)}
	// A relay that has lost the delivery may have lost the recipient's drain too.
	d.NeedsLookup = d.NeedsLookup || slices.Contains(d.ListLocations(), to) && !target.isRefused()
}

func (d *decider) computeForwardEnd() time.Time {
	return d.computeDueTime(d.AbsentSince, ForwardDelay+time.Duration(d.input.Jitter*float64(ForwardDelay/4)))
}

// computeResendTime lets the first resend after a loss go at once.
func (d *decider) computeResendTime(target Target) time.Time {
	switch {
	case target.Refusal != "":
		return d.computeDueTime(target.SubmittedAt, RepeatBackoff.ComputeBound(target.Count-1))
	case target.Count > 1:
		return d.computeDueTime(target.SubmittedAt, lossBackoff.ComputeBound(target.Count-2))
	}
	return d.input.Now
}
