package ledger

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
)

const (
	day = 24 * time.Hour

	// FirstQueryDelay is the time from a submission to its query. Most mail has arrived by then, and a burst shares the request.
	FirstQueryDelay = 2 * time.Second
	// ForwardDelay is the least time for which a delivery must be absent if a drain may still forward it.
	ForwardDelay = 10 * time.Minute
	// MaxSubmissionCount submissions to one address take about 30 days.
	MaxSubmissionCount = 38
	// ReportDelay is the time within which a stock relay reports (RFC 3464) on a message that it cannot deliver.
	ReportDelay = 10 * time.Minute
	// delayReportLifetime is how long a notification of a delay is shown. No relay reports the end of a delay.
	delayReportLifetime = 30 * time.Minute
	// dailyRecheckCount is the number of daily rechecks for Input.MayShowRepeats, after which the usual intervals follow.
	dailyRecheckCount = 30
	// MaxChatReviewDelay exceeds the time from a decision on chat to its ReviewAt.
	MaxChatReviewDelay = 60 * day

	reasonUnreachable = "the relay is unreachable"
)

var (
	// RepeatBackoff spaces the submissions to an address that has refused, and lossBackoff those to any other.
	RepeatBackoff = clock.Backoff{Initial: 5 * time.Minute, Max: day}
	lossBackoff   = clock.Backoff{Initial: 5 * time.Second, Max: day}
	// These space the rechecks of a valid receipt.
	chatRecheckBackoff   = clock.Backoff{Initial: 14 * day, Max: 56 * day}
	updateRecheckBackoff = clock.Backoff{Initial: 14 * day, Max: 112 * day}
)

// KeyState says whether mail can be encrypted to a recipient.
type KeyState int

// The values of KeyState.
const (
	KeyUsable KeyState = iota
	KeyMissing
	KeyUnusable
)

// Input is everything but the stored Delivery that a decision depends on.
type Input struct {
	Now time.Time
	// Jitter is in [0, 1). It should be constant for a device, and differ between devices.
	Jitter float64
	// MaxLatency is how long a submission may be queued before it counts as delayed.
	MaxLatency time.Duration

	IsUpdate bool
	// IsExcluded is true if the recipient is blocked or removed, or if the content is deleted, expired or superseded.
	IsExcluded bool
	Key        KeyState
	// Addresses is the recipient's newest known list.
	Addresses []ListedAddress
	// Drained has the recipient's former addresses that are known to have got the delivery. Each forwards it to every
	// later list, wherever the receipt is from.
	Drained []address.Address
	// ListedAt is the date of that list on the recipient's clock. With the zero value, only an answer about a listed address closes a delivery after a move.
	ListedAt time.Time
	// WrittenAt is the date of a chat message, and zero for an update.
	WrittenAt time.Time
	// Size is a lower bound of the size of the mail, in bytes.
	Size int64
	// MayShowRepeats is true if the recipient may use Delta Chat, which shows a deleted message again if that is repeated after two days.
	MayShowRepeats bool
	// IsUnread is true if such a recipient has sent read receipts, but only for earlier messages, and this one asks for one.
	IsUnread bool

	OwnRelays OwnRelays
	Domains   Domains
	// IsForced makes a query due before the end of its backoff.
	IsForced bool
	// Answers is nil until the caller has made the query of Decision.NeedsQuery, and Domains is from the same reports.
	Answers Answers
}

// Decision is the state to store for a delivery, with the requests that it calls for.
type Decision struct {
	Delivery
	// NeedsQuery asks for a query at every listed address, and then for another Decide with the answers.
	NeedsQuery bool
	// FormerAddress, unless empty, is an unlisted address that the query asks about too.
	FormerAddress address.Address
	// SendTo has the addresses to submit to now, preferably through Via. It is
	// repeated until the caller records the result in Delivery.
	SendTo []address.Address
	Via    address.Address
	// SubmittedVia is set if a query for MayBeSubmitted has found the delivery. It is the user's address that has answered.
	SubmittedVia address.Address
	// IsUnreached asks for lookups of the recipient, with the backoff of Lookups, for as long as it is true.
	IsUnreached bool
	// NeedsLookup asks for one lookup. It is not repeated, so the caller stores the request together with Delivery.
	NeedsLookup bool
	// ReviewAt is when time alone changes the decision, or zero.
	ReviewAt time.Time
}

// Decide is the decision table of the package comment, for chat and updates. The first case that matches applies.
func Decide(delivery Delivery, input Input) Decision {
	d := decider{Decision{Delivery: delivery}, input}
	d.Resend.To = slices.DeleteFunc(slices.Clone(d.Resend.To), func(to address.Address) bool { return !d.isListed(to) })
	if len(d.Resend.To) == 0 {
		d.Resend = Resend{}
	}
	switch {
	case d.State == StateClosed:
	case d.MayBeSubmitted:
		d.checkCancellation()
	case input.IsExcluded:
		d.decideCancellation()
	case d.hasValidReceipt() && !d.isRecheckDue() && len(d.Resend.To) == 0 && !d.needsCopyQuery():
		d.waitForRecheck()
	case d.hasValidHandover():
		d.decideHandover()
	case input.Key == KeyMissing:
		d.State, d.Reason = StatePending, "the recipient's key has not arrived"
	case len(input.Addresses) == 0:
		d.State, d.Reason = StateRefused, "no address of the recipient is known"
	case input.Key == KeyUnusable && (d.IsNew || len(d.Resend.To) > 0):
		d.State, d.Reason = StateRefused, "the recipient's key is revoked, has expired or cannot encrypt"
	case d.IsNew || len(d.Resend.To) > 0:
		d.decideSubmission()
	case d.hasAnswers():
		d.applyAnswers()
	case d.isWaitingForFormerRelay():
		d.waitForFormerRelay()
	default:
		d.scheduleQuery()
	}
	if d.NeedsQuery {
		d.FormerAddress = d.findFormerAddress()
	}
	return d.Decision
}

// decider builds one Decision.
type decider struct {
	Decision
	input Input
}

func (d *decider) findListed(to address.Address) (ListedAddress, bool) {
	if index := slices.IndexFunc(d.input.Addresses, func(listed ListedAddress) bool { return listed.Address == to }); index >= 0 {
		return d.input.Addresses[index], true
	}
	return ListedAddress{Address: to}, false
}

func (d *decider) isListed(to address.Address) bool {
	_, isListed := d.findListed(to)
	return isListed
}

func (d *decider) isReachable(to address.Address) bool {
	listed, isListed := d.findListed(to)
	return isListed && !d.input.Domains.isUnreachable(listed)
}

func (d *decider) hasReachableAddress() bool {
	return slices.ContainsFunc(d.input.Addresses, func(listed ListedAddress) bool { return d.isReachable(listed.Address) })
}

func (d *decider) hasValidReceipt() bool {
	return d.isListed(d.Receipt.Address) && d.input.Domains.IsReceiptValid(d.Receipt)
}

func (d *decider) getReceiptDomainState() api.DomainState {
	return d.input.Domains[d.Receipt.Address.Domain()].State
}

func (d *decider) hasAnswers() bool {
	return !slices.ContainsFunc(d.input.Addresses, func(listed ListedAddress) bool { return len(d.input.Answers[listed.Address]) == 0 })
}

// computeDueTime returns the end of a timer. One whose start lies in the future is due, because the clock was set back.
func (d *decider) computeDueTime(start time.Time, interval time.Duration) time.Time {
	if start.After(d.input.Now) {
		return d.input.Now
	}
	return start.Add(interval)
}

// waitUntil reports whether dueAt is still to come, and then requests a review for that time.
func (d *decider) waitUntil(dueAt time.Time) bool {
	if !dueAt.After(d.input.Now) {
		return false
	}
	d.ReviewAt = clock.Earliest(d.ReviewAt, dueAt)
	return true
}

// computeDailyTime is computeDueTime, postponed to the device's own time of day, so that
// a day's deliveries share their requests and the devices spread theirs.
func (d *decider) computeDailyTime(start time.Time, interval time.Duration) time.Time {
	phase := time.Duration(d.input.Jitter * float64(day)).Truncate(time.Second)
	return d.computeDueTime(start, start.Add(interval-phase).Truncate(day).Add(day+phase).Sub(start))
}

func (d *decider) computeRecheckTime() time.Time {
	backoff := chatRecheckBackoff
	if d.input.IsUpdate {
		backoff = updateRecheckBackoff
	}
	// Only an early "fetched" prevents a repeat after the relay's death.
	if d.input.MayShowRepeats && d.RecheckCount < dailyRecheckCount {
		return d.computeDailyTime(d.CheckedAt, 0)
	}
	return d.computeDailyTime(d.CheckedAt, backoff.ComputeBound(d.RecheckCount))
}

func (d *decider) isRecheckDue() bool { return !d.computeRecheckTime().After(d.input.Now) }

func (d *decider) waitForRecheck() {
	d.State, d.Reason, d.Query = StateDelivered, "", Query{}
	d.waitUntil(d.computeRecheckTime())
}

func (d *decider) closeDelivery() { d.Delivery = Delivery{State: StateClosed} }

// decideCancellation asks once about a refused delivery, which another device may have completed, and about one
// whose receipt is no longer valid. The refusal stays as Reason.
func (d *decider) decideCancellation() {
	if d.State == StateCancelled {
		return
	}
	refusal := d.findRefusal()
	if d.State == StateRefused {
		refusal = cmp.Or(refusal, d.Reason)
	}
	mayHaveArrived := (refusal != "" || d.Receipt.Address != "") && !d.IsNew && len(d.input.Addresses) > 0
	switch d.Resend = (Resend{}); {
	case d.hasValidReceipt(), d.hasValidHandover() && !d.IsAssumed && !d.IsUnverified:
		d.closeDelivery()
	case mayHaveArrived && !d.hasAnswers():
		if d.NeedsQuery = true; d.State == StateDelivered {
			d.State = StatePending
		}
	case mayHaveArrived && d.findEvidence() != Receipt{} && !d.IsUnverified:
		d.closeDelivery()
	default:
		d.State, d.Reason = StateCancelled, refusal
	}
}

// checkCancellation asks once about a delivery with MayBeSubmitted.
func (d *decider) checkCancellation() {
	if d.NeedsQuery = !d.hasAnswers(); d.NeedsQuery {
		return
	}
	d.MayBeSubmitted = false
	d.hasAnswer(func(answer Answer) bool {
		if answer.Cause == api.CauseQueued || answer.Status == api.DeliveryStored || answer.Status == api.DeliveryFetched || answer.Status == api.DeliveryHandedOver {
			d.SubmittedVia = answer.Via
		}
		return d.SubmittedVia != ""
	})
	if d.findEvidence() != (Receipt{}) {
		d.closeDelivery()
	}
}

// findRefusal returns "" unless every listed address has refused the delivery.
func (d *decider) findRefusal() (refusal string) {
	for _, listed := range d.input.Addresses {
		target := d.GetTarget(listed.Address)
		if target.Refusal == "" {
			return ""
		}
		refusal = cmp.Or(refusal, fmt.Sprintf("%s: %s", listed.Address, target.Refusal))
	}
	return refusal
}

// decideSubmission avoids the routes that have refused the delivery for its size.
func (d *decider) decideSubmission() {
	d.Via = d.Resend.Via
	if len(d.TooLargeFor) > 0 {
		var found bool
		if d.Via, found = d.selectRouteForSize(); !found {
			d.State, d.Reason = StateRefused, cmp.Or(d.Reason, "too large for your relay")
			return
		}
	}
	if d.SendTo = d.Resend.To; d.IsNew {
		for _, listed := range d.input.Addresses {
			d.SendTo = append(d.SendTo, listed.Address)
		}
	}
	if d.SizeRetry.Count == 0 { // A refusal for the size stays until a relay takes the delivery.
		d.Reason = ""
		d.deriveState()
	}
}

// computeDigest stands for the inputs whose change may change an answer.
func (d *decider) computeDigest() uint32 {
	var text []byte
	for _, listed := range d.input.Addresses {
		domain := d.input.Domains[listed.Address.Domain()]
		text = fmt.Append(text, listed.Address, listed.IsFlagged, domain.State, domain.Lineage.GetEpoch())
	}
	for _, relay := range d.input.OwnRelays.Relays {
		text = fmt.Append(text, relay.Address, relay.IsFailing())
	}
	return crc32.ChecksumIEEE(text) | 1
}

// computeQueryTime applies the backoff to a busy relay too, so that its load falls while it stays busy.
func (d *decider) computeQueryTime() time.Time {
	if d.Query.Count == 0 {
		return d.computeDueTime(d.Query.At, FirstQueryDelay)
	}
	return d.computeDueTime(d.Query.At, max(d.Query.RetryAfter, Lookup{Count: d.Query.Count}.computeInterval()))
}

// scheduleQuery asks at once after a change of the inputs, and otherwise with the backoff of lookups. While no
// listed domain is reachable it asks at most once, because the state of the domains then gives the answer.
func (d *decider) scheduleQuery() {
	if digest := d.computeDigest(); d.Query.Digest == 0 {
		d.Query.Digest = digest
	} else if d.Query.Digest != digest {
		d.Query = Query{Digest: digest}
	}
	d.deriveState()
	switch {
	case !d.hasReachableAddress() && !slices.ContainsFunc(d.input.Addresses, d.isUntried) &&
		(d.isListed(d.Receipt.Address) || d.Query.Count > 0 && !d.Query.At.IsZero()):
	case d.input.IsForced && !d.computeDueTime(d.Query.At, d.Query.RetryAfter).After(d.input.Now) || !d.waitUntil(d.computeQueryTime()):
		d.NeedsQuery = true
	case !d.AbsentSince.IsZero() && d.computeForwardEnd().After(d.Query.At):
		d.NeedsQuery = !d.waitUntil(d.computeForwardEnd())
	}
}

// deriveState sets State, Reason and IsUnreached for a delivery that is not known to have arrived.
func (d *decider) deriveState() {
	if d.hasValidReceipt() && d.AbsentSince.IsZero() && d.Reason == "" {
		d.State = StateDelivered // A recheck is under way.
		return
	}
	d.State = StatePending
	d.IsUnreached = len(d.SendTo) == 0 && !slices.ContainsFunc(d.input.Addresses, func(listed ListedAddress) bool {
		target := d.GetTarget(listed.Address)
		return target.Problem == ProblemNone && target.Refusal == "" && d.isReachable(listed.Address) && (target.Count > 0 || d.Reason == "")
	})
	switch refusal := d.findRefusal(); {
	case refusal != "":
		d.State, d.Reason = StateRefused, refusal
	case len(d.SendTo) > 0 || d.hasReachableAddress():
	case d.isListed(d.Receipt.Address):
		d.Reason = fmt.Sprintf("%s: the relay accepted the message, and has been unreachable since", d.Receipt.Address)
	default:
		d.Reason = fmt.Sprintf("%s: %s", d.input.Addresses[0].Address, reasonUnreachable)
	}
}
