package announce

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// The holders are responsible for an update until a relay has confirmed it. This file then
// follows it with ledger.Decide, until the contact's devices have fetched it.

// restartTimeout is how long a running device relies on a receipt or a holder while the contact's relay is down, so that a
// restart or an overload causes neither a query nor a lookup.
const restartTimeout = 5 * time.Minute

// transitQueryCount queries take a minute, and the next follows a minute later. By then a forward has arrived, or its relay answers that it is delayed.
const transitQueryCount = 5

// maxGuessedQuestions is the size of a request up to which it asks for the IDs of unknown tags.
const maxGuessedQuestions = 1024

// holderReceipts has, by domain, the positions of the deliveries that one holder has made.
type holderReceipts struct {
	delivered release.TagSet
	positions map[string]api.Position
	lacksIDs  bool
}

// tracker is one call of Track.
type tracker struct {
	*Evidence
	account *Account
	input   ledger.Input
	// closed includes what the siblings have closed, and downSince becomes Evidence.DownSince.
	closed    release.TagSet
	downSince map[string]time.Time
}

// Track sets the counters of contactIndex, and applies the decision table to each contact who has got the
// version. input has the fields that all contacts share, and answers the replies to ListQuestions.
func (e *Evidence) Track(a *Account, contactIndex *ContactIndex, input ledger.Input, answers map[cert.Fingerprint]ledger.Answers) {
	shared := a.State.GetRelease()
	e.LacksIDs = e.LacksIDs || shared.LacksIDs || !a.State.GetLastListChange().HasDeliveryIDs
	contactIndex.setCounters(e)
	isTracked := !e.HasOnlyStockRelays(a)
	t := tracker{e, a, input, e.Closed.Union(shared.Closed), map[string]time.Time{}}
	t.input.IsUpdate = true
	deliveries := make(Deliveries, len(e.Deliveries))
	var closed, absent []release.Tag
	for _, contact := range contactIndex.eligible {
		if contact.isTracked = false; !isTracked || len(contact.current) == 0 {
			continue
		}
		if contact.decision, contact.isTracked = t.decide(contact, answers[contact.Fingerprint]); !contact.isTracked {
			continue
		}
		decision := &contact.decision
		if decision.NeedsLookup {
			e.Lookups = append(e.Lookups, contact.Fingerprint)
		}
		for _, target := range contact.current {
			if slices.Contains(decision.SendTo, target.Address) && e.isDelivered(target) {
				absent = append(absent, target.getDeliveryTag())
			}
		}
		if decision.IsOpen() {
			deliveries.put(contact, decision.Delivery)
		} else if !t.isClosed(contact) {
			closed = append(closed, contact.current[0].getFirstTag())
		}
	}
	if !isTracked {
		return
	}
	e.Deliveries, e.DownSince, e.Closed = deliveries, t.downSince, e.Closed.Union(release.NewTagSet(closed))
	if len(absent) > 0 {
		e.Absent = e.Absent.Union(release.NewTagSet(absent))
		contactIndex.setCounters(e)
	}
}

// IndexBounces groups by address the failures that servers have reported after accepting an update of one version.
func IndexBounces(bounces []dsn.Recipient) map[address.Address][]dsn.Recipient {
	indexed := map[address.Address][]dsn.Recipient{}
	for _, bounce := range bounces {
		indexed[bounce.Address] = append(indexed[bounce.Address], bounce)
	}
	return indexed
}

// findBounce returns that of the latest submission to target. It counts them, because a bounce can overtake its confirmation.
func (e *Evidence) findBounce(target Target) (dsn.Recipient, bool) {
	if bounces := e.Bounces[target.Address]; len(bounces) > int(target.Counter/repeatStep+target.Counter%repeatStep) {
		return bounces[len(bounces)-1], true
	}
	return dsn.Recipient{}, false
}

// HasOnlyStockRelays reports whether no current relay can answer a query.
func (e *Evidence) HasOnlyStockRelays(a *Account) bool {
	return !slices.ContainsFunc(a.State.ListAddresses(), func(own address.Address) bool { return !e.Reports[own].IsUnsupported })
}

func (e *Evidence) isDelivered(target Target) bool {
	return e.Delivered.Contains(target.getDeliveryTag())
}

func (e *Evidence) isSubmitted(tag release.Tag) bool {
	return e.Delivered.Contains(tag) || e.Offered.Contains(tag)
}

// countRepeats returns the counter of the latest submission to target, or of the next if that was found absent.
// All devices thus give a repeat the same tag, and the holders send it once.
func (e *Evidence) countRepeats(target Target) uint32 {
	counter := target.Counter % repeatStep
	for tag := target.Tag.WithCounter(counter); e.isSubmitted(tag); counter += repeatStep {
		next := target.Tag.WithCounter(counter + repeatStep)
		if !e.Absent.Contains(tag) && !e.isSubmitted(next) {
			break
		}
		tag = next
	}
	return counter
}

func (t *tracker) isClosed(contact *taggedContact) bool {
	return len(t.closed) > 0 && contact.hasTarget(func(target Target) bool { return t.closed.Contains(target.getFirstTag()) })
}

// decide returns false for a contact who is not known to have got the version.
func (t *tracker) decide(contact *taggedContact, answers ledger.Answers) (ledger.Decision, bool) {
	if t.isClosed(contact) {
		return ledger.Decision{Delivery: ledger.Delivery{State: ledger.StateClosed}}, true
	}
	delivery, found := t.Deliveries.find(contact)
	isConfirmed := t.applyConfirmations(contact, &delivery, found)
	if !found && !isConfirmed && answers == nil {
		return ledger.Decision{}, false
	}
	for _, target := range contact.all {
		if bounce, found := t.findBounce(target); found && delivery.Receipt.IsHandover() && delivery.Receipt.Address == target.Address {
			delivery.RecordReport(bounce, t.input.Now)
		}
	}
	if delivery.AbsentSince.After(t.input.Now) { // Package ledger would end the wait for the forward instead.
		delivery.AbsentSince = t.input.Now
	}
	input := t.input
	input.Answers, input.Addresses = answers, make([]ledger.ListedAddress, len(contact.current))
	for index, target := range contact.current {
		input.Addresses[index] = ledger.ListedAddress{Address: target.Address, IsFlagged: t.lacksQueries(target) && contact.readNotations().IsFlagged(target.Address)}
	}
	contact.drained = t.listDrainedAddresses(contact)
	input.Drained = contact.drained
	if end, isRestarting := t.awaitRestart(contact, delivery); isRestarting {
		return ledger.Decision{Delivery: delivery, ReviewAt: end}, true
	}
	decision := ledger.Decide(delivery, input)
	mayAnswer := func(target Target) bool { return input.Domains[target.Address.Domain()].State != api.DomainDown }
	if decision.NeedsQuery && !slices.ContainsFunc(contact.current, mayAnswer) {
		decision.NeedsQuery = false // The states of the domains are the answer.
	}
	if decision.State == ledger.StateDelivered && !contact.hasTarget(Target.isRepeat) {
		decision.Targets = nil // Only the backoff of further repeats needs them.
	}
	if decision.State == ledger.StateDelivered && decision.Receipt.IsHandover() {
		decision.Query = ledger.Query{}
	}
	return decision, found || isConfirmed || decision.Receipt.Address != "" || !decision.IsOpen()
}

// listDrainedAddresses returns ledger.Input.Drained, without the addresses on relays that the user hides from, which it cannot probe.
func (t *tracker) listDrainedAddresses(contact *taggedContact) (drained []address.Address) {
	for _, former := range contact.former {
		if t.isDelivered(former) && !t.account.State.IsHiddenFrom(former.Address) {
			drained = append(drained, former.Address)
		}
	}
	return drained
}

// lacksQueries reports whether a server that takes no queries answers for target. Only then does its flag matter.
func (t *tracker) lacksQueries(target Target) bool {
	state := t.input.Domains[target.Address.Domain()].State
	return state == api.DomainForeign || state == api.DomainUnlinked
}

// applyConfirmations records the deliveries that delivery waits for, and reports whether there are any.
// Unless found is set, it waits for any.
func (t *tracker) applyConfirmations(contact *taggedContact, delivery *ledger.Delivery, found bool) (isConfirmed bool) {
	awaited := delivery.Resend.To
	// A repeat whose address fails must not keep the update from one that the contact has added since.
	if slices.ContainsFunc(awaited, contact.isListed) {
		for _, target := range contact.current {
			if !t.isDelivered(target) && !slices.Contains(awaited, target.Address) && !t.mayHaveForward(target, delivery.Receipt) {
				awaited = append(slices.Clip(awaited), target.Address)
			}
		}
		delivery.Resend.To = awaited
	}
	for _, target := range contact.all {
		if (!found || slices.Contains(awaited, target.Address)) && t.isDelivered(target) {
			delivery.RecordSubmission(target.Address, "", t.input.Now)
			delivery.Query.At, isConfirmed = time.Time{}, true
		}
	}
	// The state of a domain can follow its confirmation, and precedes the first query.
	if delivery.Receipt.Address != "" || len(delivery.Resend.To) > 0 || delivery.Query.Count > 0 {
		return isConfirmed
	}
	for _, target := range contact.all {
		isAccepted := slices.ContainsFunc(delivery.Targets, func(sent ledger.Target) bool { return sent.Address == target.Address && sent.Refusal == "" })
		if receipt, found := t.findReceipt(contact, target); isAccepted && found {
			delivery.RecordReceipt(receipt, t.input.Now)
			break
		}
	}
	return isConfirmed
}

// mayHaveForward reports whether target may have the update from a drain: receipt is valid for it, or its relay cannot be queried.
func (t *tracker) mayHaveForward(target Target, receipt ledger.Receipt) bool {
	state := t.input.Domains[target.Address.Domain()].State
	return state == api.DomainDown || state == api.DomainUnknown || receipt.Address == target.Address && t.input.Domains.IsReceiptValid(receipt)
}

// findReceipt returns a handover for a delivery that no query can find.
func (t *tracker) findReceipt(contact *taggedContact, target Target) (ledger.Receipt, bool) {
	receipt, domain := ledger.Receipt{Address: target.Address}, t.input.Domains[target.Address.Domain()]
	sentAt := t.account.State.GetLatestListTime().Unix()
	for _, holder := range t.receipts {
		if position, found := holder.positions[target.Address.Domain()]; found && holder.delivered.Contains(target.getDeliveryTag()) {
			if receipt.Position = position; holder.lacksIDs && !target.isRepeat() {
				receipt.SentAt = sentAt
			}
			return receipt, true
		}
	}
	if t.LacksIDs && !target.isRepeat() {
		receipt.SentAt = sentAt
	}
	isStock := t.lacksQueries(target) && len(domain.Lineage) == 0 && !contact.readNotations().IsFlagged(target.Address)
	return receipt, t.isDelivered(target) && (isStock || receipt.SentAt != 0)
}

// awaitRestart reports whether the relay of the receipt is down, and may only be restarting. That of a former
// address gets timing.OutageThreshold, because its drain would repeat a resend. The device may not run again soon after a
// forced reconciliation, which therefore counts from the contact's move or the earliest time of the delivery, whichever is later: a relay that had run since would have forwarded the update.
func (t *tracker) awaitRestart(contact *taggedContact, delivery ledger.Delivery) (end time.Time, isRestarting bool) {
	location := delivery.Receipt.Address
	// The update can be at a former address without a receipt, if its holder has restarted or does not answer.
	for _, former := range contact.drained {
		if location == "" && t.input.Domains[former.Domain()].State == api.DomainDown {
			location = former
		}
	}
	domain := location.Domain()
	if t.input.Domains[domain].State != api.DomainDown || len(delivery.Resend.To) > 0 {
		return time.Time{}, false
	}
	since, found := t.DownSince[domain]
	if !found || since.After(t.input.Now) { // A clock that was set back restarts the wait.
		since = t.input.Now
	}
	t.downSince[domain] = since
	timeout := timing.OutageThreshold
	switch isListed := contact.isListed(location); {
	case isListed && (t.input.IsForced || delivery.State != ledger.StateDelivered):
		return time.Time{}, false
	case isListed:
		timeout = restartTimeout
	case t.input.IsForced:
		releasedAt := clock.Earliest(t.HoldEnd, t.account.State.GetLatestListTime().Add(timing.Hold))
		since = clock.Earliest(since, time.Unix(max(int64(contact.Version), releasedAt.Unix(), t.HeldAt.Unix()), 0))
	}
	end = since.Add(timeout)
	return end, t.input.Now.Before(end)
}

// Question asks for one ID at one current address of a contact.
type Question struct {
	Contact cert.Fingerprint
	ledger.ListedAddress
	ID api.DeliveryID
}

// ListQuestions returns the queries that the decision table calls for. With checksUploads it adds those about
// the contacts whom no holder has, because one that the device does not see may have reached them.
func (e *Evidence) ListQuestions(assessment *Assessment, key account.DeliveryKey, domains ledger.Domains, checksUploads bool) (questions []Question) {
	contacts := slices.DeleteFunc(slices.Clone(assessment.unresolved), func(contact *taggedContact) bool {
		// Only the state of the domain is missing.
		return contact.isListed(contact.decision.Receipt.Address) && domains[contact.decision.Receipt.Address.Domain()].State == api.DomainUnknown
	})
	for _, contact := range assessment.pending {
		if checksUploads && !contact.isTracked && !contact.isHeld {
			contacts = append(contacts, contact.taggedContact)
		}
	}
	// A sibling may have reached a contact at an address that this device has missed.
	unknown := e.Delivered.Subtract(assessment.contactIndex.known)
	for _, contact := range contacts {
		notations := contact.readNotations()
		for _, listed := range contact.current {
			// A drain or an upload of fetched IDs may have brought the ID of another address. Asking for it
			// pairs the two, so an address that has got its own is asked only for that.
			var tags []release.Tag
			for index, source := range contact.all {
				if source == listed || !e.isDelivered(listed) && (index == len(contact.current) || e.isSubmitted(source.getFirstTag())) {
					tags = append(tags, source.getFirstTag())
				}
			}
			if !contact.isTracked && len(contact.former) > 0 && len(questions)+len(unknown) <= maxGuessedQuestions {
				tags = append(tags, unknown...)
			}
			for _, tag := range tags {
				asked := ledger.ListedAddress{Address: listed.Address, IsFlagged: notations.IsFlagged(listed.Address)}
				questions = append(questions, Question{contact.Fingerprint, asked, key.DeriveUpdateID(tag, notations.Salt, e.Version)})
			}
		}
	}
	return questions
}

// addDecision collects what the decision about a tracked contact needs of the device.
func (s *Assessment) addDecision(state *account.State, contact *taggedContact, domains map[string]bool) {
	decision := contact.decision
	if !decision.IsOpen() {
		return
	}
	s.ReviewAt = clock.Earliest(s.ReviewAt, decision.ReviewAt)
	for _, location := range decision.ListLocations() {
		// A probe by the new relay would show a hidden one where the user has gone.
		if contact.isListed(location) || !state.IsHiddenFrom(location) {
			domains[location.Domain()] = true
		}
	}
	if decision.State != ledger.StateDelivered || decision.NeedsQuery {
		for _, target := range contact.current {
			domains[target.Address.Domain()] = true
		}
		for _, former := range contact.drained {
			domains[former.Domain()] = true
		}
	}
	if decision.NeedsQuery {
		s.unresolved = append(s.unresolved, contact)
	}
}

// PostponeLookups follows Record on a running device. It removes from Unreached the contacts whose update a drain may be forwarding,
// or is held for a relay that may be restarting. The next check shows that, and a watch of their locators would last as long as the device's connection.
func (e *Evidence) PostponeLookups(assessment *Assessment) {
	for _, contact := range assessment.pending {
		if contact.isHeld && slices.ContainsFunc(contact.targets, func(target Target) bool { return assessment.restarting[target.Address.Domain()] }) {
			delete(e.Unreached, contact.Fingerprint)
		}
	}
	for _, contact := range assessment.contactIndex.eligible {
		if decision := &contact.decision; contact.isTracked && decision.Reason == "" && len(decision.SendTo) == 0 &&
			!decision.AbsentSince.IsZero() && decision.Query.Count <= transitQueryCount {
			delete(e.Unreached, contact.Fingerprint)
		}
	}
}

// describeDecision sets the state of a tracked contact who needs no upload. They count as
// reached until an answer or the state of a domain says otherwise.
func (v *ContactView) describeDecision(decision ledger.Decision) {
	switch v.Reason = decision.Reason; {
	case decision.State == ledger.StateRefused:
		v.State = ContactRefused
	case !decision.AbsentSince.IsZero():
		v.State, v.Reason = ContactFailing, cmp.Or(v.Reason, "their relay does not have it, and it will be sent again")
	case decision.IsUnreached || v.Reason != "":
		v.State = ContactFailing
	default:
		v.State = ContactReached
	}
}
