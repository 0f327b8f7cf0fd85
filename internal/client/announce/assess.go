package announce

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// summaryDelay is the time from the release to the summary, which spares the writes during a surge.
const summaryDelay = time.Hour

// ContactState says what is known about one contact's update.
type ContactState string

// The values of ContactState.
const (
	// ContactReached has the update in a mailbox.
	ContactReached ContactState = "reached"
	// ContactHeld has an update that a relay holds or is delivering.
	ContactHeld ContactState = "held"
	// ContactFailing has only addresses whose relays are down or defer the update.
	ContactFailing ContactState = "failing"
	// ContactRefused has only addresses that refuse it, or no usable key.
	ContactRefused ContactState = "refused"
	// ContactNotUploaded has an update that no relay is known to hold.
	ContactNotUploaded ContactState = "not_uploaded"
)

// ContactView is the state of one eligible contact.
type ContactView struct {
	Fingerprint cert.Fingerprint
	State       ContactState
	// IsRedirected means that an earlier address had failed, and IsRepaired that a current
	// one was sent the update again.
	IsRedirected, IsRepaired bool
	// FailingSince and Reason are set for ContactFailing and ContactRefused.
	FailingSince time.Time
	Reason       string
}

// View is the progress of the newest change. It claims only what the evidence shows.
type View struct {
	Version uint32
	Stage   Stage
	// Holders are the domains that have the upload, the standby last. With
	// IsHeldByDevice it is the stock relay through which a device will send.
	Holders        []string
	IsHeldByDevice bool
	// ReleaseAt is the end of the hold, unless that is past. FailoverAt is when the
	// device turns to another relay if the holder stays unreachable, or zero.
	ReleaseAt, FailoverAt time.Time
	// ChunkCount is the size of the set in messages.
	ChunkCount int
	// LeftOutCount counts the contacts that are not in Contacts.
	LeftOutCount int
	// Problem is the failure that holds up the change or hides its progress.
	Problem  string
	Contacts []ContactView
}

// Assessment compares the address book with the evidence.
type Assessment struct {
	View
	// Domains has, in ascending order, those whose state decides about an open delivery.
	Domains []string
	// ReviewAt is when time alone changes such a decision, or zero.
	ReviewAt     time.Time
	contactIndex *ContactIndex
	// unresolved has the contacts whose delivery needs a query.
	unresolved []*taggedContact
	// pending has the addresses that the holders must have.
	pending []pendingContact
	// skip has the addresses that must get no version up to this one.
	skip release.TagSet
	// replaced has those among them that a pending contact has left, and successors the
	// delivery tags of those contacts' pending addresses.
	replaced, successors []release.Tag
	// deviceReleaseAt is when this device sends, if no relay takes uploads.
	deviceReleaseAt time.Time
	// restarting has the domains whose outage is shorter than restartTimeout. outageCheckAt is
	// when the next outage reaches that or timing.OutageThreshold, or zero.
	restarting    map[string]bool
	outageCheckAt time.Time
	// lacksExclusion means that a holder can still send to a blocked or deleted contact.
	lacksExclusion bool
	// standbyFailure is that of a relay which gets the upload as soon as it answers.
	standbyFailure Failure
	// awaitedDomain is the relay of a held former address that the device may have to replace.
	awaitedDomain string
	digest        string
}

type pendingContact struct {
	*taggedContact
	targets []Target
	// isHeld means that a holder has some address of the contact.
	isHeld     bool
	heldFormer []heldAddress
}

func (c pendingContact) listDeliveryTags() (tags []release.Tag) {
	for _, target := range c.targets {
		tags = append(tags, target.getDeliveryTag())
	}
	return tags
}

// holdings is the union of the reports that can be relied on.
type holdings struct {
	uploads              []*api.UploadStatus
	held, skip, replaced release.TagSet
	// inherited has what earlier versions of the burst hold, until a holder has this one.
	inherited release.TagSet
	// inFlight has the held tags that a destination may have stored, or may still get.
	inFlight release.TagSet
	// isReleaseNear is Evidence.MayBeReleased.
	isReleaseNear bool
	// hasUnknownInTransit is Evidence.hasUnknownTagsInTransit.
	hasUnknownInTransit bool
	// down has the start of each outage, and dead the domains for which it has reached timing.OutageThreshold.
	down       map[string]time.Time
	dead       map[string]bool
	exceptions map[address.Address]api.UndeliveredRecipient
}

// addOutage records that a relay had not reached domain for duration at observedAt.
func (h holdings) addOutage(domain string, observedAt time.Time, duration api.Duration) {
	h.down[domain] = clock.Earliest(h.down[domain], observedAt.Add(-time.Duration(duration)))
	h.dead[domain] = h.dead[domain] || time.Duration(duration) >= timing.OutageThreshold
}

// computeFailoverTime returns until when a holder that does not answer is relied on.
func (e *Evidence) computeFailoverTime(report Report, timers Timers) time.Time {
	if report.Failure.Since.After(e.HoldEnd) {
		return report.Failure.Since.Add(timers.FailoverGrace)
	}
	return e.HoldEnd.Add(timers.FailoverGrace)
}

func (e *Evidence) collectHoldings(view *View, timers Timers, now time.Time) holdings {
	all := holdings{
		down: map[string]time.Time{}, dead: map[string]bool{},
		exceptions: map[address.Address]api.UndeliveredRecipient{},
	}
	var standbys []string
	revision := e.Published.Revision
	all.skip, all.replaced = e.Published.Skip, e.Published.Replaced
	for _, holder := range slices.Sorted(maps.Keys(e.Reports)) {
		report := e.Reports[holder]
		status := report.Upload
		if status == nil || status.RecipientCount == 0 && status.Skip.Contains(supersededTag) {
			continue // The upload only supersedes older ones.
		}
		for domain, outage := range status.Down {
			// The outage that a silent holder has listed may have ended.
			if report.Failure.Since.IsZero() || time.Duration(outage) >= timing.OutageThreshold {
				all.addOutage(domain, report.At, outage)
			}
		}
		if status.Revision >= revision && !status.Skip.Contains(supersededTag) {
			revision, all.skip, all.replaced = status.Revision, status.Skip, status.Replaced
		}
		if !report.Failure.Since.IsZero() {
			failoverAt := e.computeFailoverTime(report, timers)
			if view.Problem = report.Failure.Reason; !now.Before(failoverAt) {
				continue
			}
			view.FailoverAt = failoverAt
		} else if report.IsCutOff {
			view.Problem = holder.Domain() + " cannot reach your record relays"
		}
		all.uploads, all.held = append(all.uploads, status), all.held.Union(status.Held)
		for _, exception := range status.Exceptions {
			all.exceptions[exception.Address] = exception
		}
		if status.IsStandby {
			standbys = append(standbys, holder.Domain())
		} else {
			view.Holders = append(view.Holders, holder.Domain())
		}
	}
	view.Holders = append(view.Holders, standbys...)
	if slices.ContainsFunc(slices.Collect(maps.Values(e.Reports)), func(report Report) bool {
		return report.Upload != nil && report.Failure.Since.IsZero() && !report.IsCutOff && report.Upload.Held.Union(e.Delivered).Includes(all.held)
	}) {
		view.Problem, view.FailoverAt = "", time.Time{}
	}
	return all
}

// describeFailure returns why target fails, or an empty string.
func (h holdings) describeFailure(target Target) (reason string, isRefused bool) {
	if exception, found := h.exceptions[target.Address]; found {
		return fmt.Sprintf("%s answers %q", target.Address.Domain(), exception.Reason), exception.Refused
	}
	if _, isDown := h.down[target.Address.Domain()]; isDown {
		return target.Address.Domain() + " is unreachable", false
	}
	return "", false
}

// Assess returns what is owed to each contact of contactIndex, which must be tagged for the
// present state of a. answers are those of the current reconciliation, in the order of ListMailboxes.
func (e *Evidence) Assess(a *Account, contactIndex *ContactIndex, answers []Answer, timers Timers, now time.Time) *Assessment {
	timers = timers.withDefaults()
	result := &Assessment{contactIndex: contactIndex, View: View{Version: e.Version}, restarting: map[string]bool{}}
	all, domains := e.collectHoldings(&result.View, timers, now), map[string]bool{}
	if e.HasOnlyStockRelays(a) {
		// Without queries, a device sees only bounces, and the outages of the relays that it has left.
		for own, report := range e.Reports {
			if !report.Failure.Since.IsZero() {
				all.addOutage(own.Domain(), now, api.Duration(now.Sub(report.Failure.Since)))
			}
		}
	}
	all.inFlight, all.isReleaseNear = e.listInFlightTags(all.held, timers, now), e.MayBeReleased(timers, now)
	all.hasUnknownInTransit = e.hasUnknownTagsInTransit(a, contactIndex, all.held, timers, now)
	e.inheritReplacements(a, contactIndex, &all, answers, timers)
	all.skip = all.skip.Subtract(contactIndex.unblocked).Subtract(e.listRevivedTags(contactIndex, all.skip))
	all.skip = all.skip.Subtract(e.Excluded) // contactIndex.blocked has those that are still excluded.
	all.skip = all.skip.Subtract(e.listTagsWithoutSuccessor(contactIndex, all))
	result.replaced = all.replaced.Subtract(all.replaced.Subtract(all.skip)).Subtract(contactIndex.blocked)
	result.lacksExclusion = e.lacksExclusion(a, contactIndex, all.held, answers) || len(contactIndex.blocked) > 0 && e.NeedsFormerSkip(contactIndex)
	isOwed, skip := e.buildOwedFilter(a, contactIndex, now), slices.Concat(contactIndex.blocked, all.skip, e.listHeldFormerTags(contactIndex, answers))
	for _, contact := range contactIndex.eligible {
		if !isOwed(contact) {
			continue
		}
		if contact.revocationErr != nil && !contact.hasTarget(e.isDelivered) {
			result.Contacts = append(result.Contacts, ContactView{Fingerprint: contact.Fingerprint, State: ContactRefused, FailingSince: cmp.Or(e.Unreached[contact.Fingerprint], now), Reason: contact.revocationErr.Error()})
			continue
		}
		// A sibling has blocked a contact whose current addresses are all skipped.
		if !slices.ContainsFunc(contact.current, func(target Target) bool { return !all.skip.Contains(target.Tag) }) {
			continue
		}
		view := ContactView{Fingerprint: contact.Fingerprint, IsRedirected: e.Redirected[contact.Fingerprint]}
		view.IsRepaired = slices.ContainsFunc(contact.current, func(target Target) bool { return target.Counter > 0 })
		if contact.isTracked {
			result.addDecision(a.State, contact, domains)
		}
		if targets := e.assessContact(result, &view, contact, all, now); len(targets) > 0 {
			result.pending = append(result.pending, pendingContact{contact, targets, view.State != ContactNotUploaded, e.findHeldFormerAddresses(a, contact, all)})
			result.replaceFormerAddresses(contact, targets, e.Delivered, release.MaxTags-len(skip))
		} else if view.State == ContactReached {
			result.replaced = append(result.replaced, e.listRedundantTags(contact, all)...)
		}
		result.Contacts = append(result.Contacts, view)
	}
	result.Domains, result.standbyFailure = slices.Sorted(maps.Keys(domains)), e.findStandbyFailure(a)
	for domain, since := range all.down {
		timeout := timing.OutageThreshold
		if result.restarting[domain] = !all.dead[domain] && now.Sub(since).Abs() < restartTimeout; result.restarting[domain] {
			timeout = restartTimeout
		}
		if checkAt := since.Add(timeout + time.Second); !all.dead[domain] && now.Before(checkAt) {
			result.outageCheckAt = clock.Earliest(result.outageCheckAt, checkAt)
		}
	}
	result.skip = release.NewTagSet(append(skip, result.replaced...))
	result.LeftOutCount, result.ChunkCount = contactIndex.contactCount-len(result.Contacts), keyupdate.CountChunks(len(result.Contacts))
	e.setStage(result, a, answers, timers, now)

	hash := sha256.New()
	for _, contact := range result.pending {
		for _, target := range contact.targets {
			hash.Write(release.AppendTag(nil, target.getDeliveryTag()))
		}
	}
	for _, contact := range result.unresolved {
		hash.Write([]byte(contact.Fingerprint))
	}
	result.digest = hex.EncodeToString(hash.Sum(nil)[:12]) + digestTags(contactIndex.blocked)
	if e.NeedsFormerSkip(contactIndex) {
		result.digest += " former keys"
	}
	return result
}

func digestTags(tags release.TagSet) string {
	sum := sha256.Sum256(tags.Append(nil))
	return hex.EncodeToString(sum[:12])
}

// buildOwedFilter leaves out the contacts that no upload has had, and that turn up after
// this device has seen the uploads expire. It updates e.TimelyContactCount.
func (e *Evidence) buildOwedFilter(a *Account, contactIndex *ContactIndex, now time.Time) func(*taggedContact) bool {
	summary := a.State.GetRelease().Summary
	if summary == nil || !a.HaveUploadsExpired(now) {
		e.TimelyContactCount = nil
	} else if e.TimelyContactCount == nil {
		e.TimelyContactCount = new(contactIndex.contactCount)
	}
	return func(contact *taggedContact) bool {
		if contact.isTracked || e.TimelyContactCount == nil || contact.index < *e.TimelyContactCount {
			return true
		}
		return contact.hasTarget(func(target Target) bool {
			return e.Offered.Contains(target.Tag) || e.Delivered.Contains(target.Tag) || e.Delivered.Contains(target.getDeliveryTag()) ||
				summary.Undelivered.Contains(target.Tag) || a.State.GetRelease().CountReopenings(ComputeLateSenderScope(target.Tag)) > 0
		})
	}
}

// assessContact sets the state in view, and returns the addresses that are pending.
func (e *Evidence) assessContact(result *Assessment, view *ContactView, contact *taggedContact, all holdings, now time.Time) (pending []Target) {
	isDelivered, targets := e.isDelivered, contact.current
	isOnItsWay := func(target Target) bool {
		reason, _ := all.describeFailure(target)
		return reason == "" && all.held.Contains(target.getDeliveryTag()) && !isDelivered(target)
	}
	isReadable := func(target Target) bool {
		_, hasBounced := e.findBounce(target)
		return isDelivered(target) && !all.dead[target.Address.Domain()] && !hasBounced
	}
	failingSince := now
	if since, found := e.Unreached[contact.Fingerprint]; found && since.Before(now) {
		failingSince = since
	}
	switch {
	case contact.isTracked && len(contact.decision.SendTo) > 0:
		targets = slices.DeleteFunc(slices.Clone(targets), func(target Target) bool { return !slices.Contains(contact.decision.SendTo, target.Address) })
	case contact.isTracked:
		if view.describeDecision(contact.decision); view.State != ContactReached {
			view.FailingSince = failingSince
		}
		return nil
	case contact.hasTarget(isReadable):
		view.State = ContactReached
		return nil
	case slices.ContainsFunc(contact.former, func(target Target) bool {
		return slices.Contains(e.SiblingAddresses[contact.Fingerprint], target.Address) && isOnItsWay(target)
	}):
		view.State = ContactHeld // That address may be newer than the known list.
		return nil
	}
	// The new addresses replace a held one unless it is in flight. A relay that does not
	// answer may have stored that update, so only its death or its own reply ends the wait.
	mayArrive := func(target Target) bool {
		_, hasFailed := all.exceptions[target.Address]
		return all.maySendTo(target) && !isDelivered(target) && !hasFailed && !all.isDeadFor(target)
	}
	index := slices.IndexFunc(contact.former, mayArrive)
	isNew := func(target Target) bool { return !all.held.Contains(target.getDeliveryTag()) }
	if index >= 0 && (!slices.ContainsFunc(targets, isOnItsWay) || slices.ContainsFunc(targets, isNew)) {
		view.State, result.awaitedDomain = ContactHeld, contact.former[index].Address.Domain()
		return nil
	}
	if all.hasUnknownInTransit && len(contact.former) > 0 && !contact.hasTarget(func(target Target) bool { return e.isSubmitted(target.getFirstTag()) }) {
		view.State, result.awaitedDomain = ContactHeld, contact.former[0].Address.Domain()
		return nil
	}
	view.FailingSince = failingSince
	if unusable, found := e.UnusableKeys[contact.Fingerprint]; found && unusable.CertificateHash == hashCertificate(contact.Certificate) {
		view.State, view.Reason = ContactRefused, unusable.Reason
		return nil
	}

	view.State = ContactRefused
	isMissing := false
	for _, target := range targets {
		reason, isRefused := all.describeFailure(target)
		switch bounce, hasBounced := e.findBounce(target); {
		case all.skip.Contains(target.Tag):
			continue
		case e.Refused.Contains(target.getDeliveryTag()):
			view.Reason = "your relay refuses mail to " + target.Address.Domain()
			continue
		case hasBounced && isDelivered(target):
			view.Reason = fmt.Sprintf("%s: %s", target.Address, dsn.SanitizeText(cmp.Or(bounce.Diagnostic, bounce.Status)))
			continue
		case !isDelivered(target):
			pending, isMissing = append(pending, target), isMissing || !all.held.Contains(target.getDeliveryTag())
		}
		if view.Reason = reason; !isRefused {
			view.State = ContactFailing
		}
	}
	switch {
	case slices.ContainsFunc(targets, isOnItsWay):
		view.State, view.Reason, view.FailingSince = ContactHeld, "", time.Time{}
	case isMissing:
		view.State, view.Reason, view.FailingSince = ContactNotUploaded, "", time.Time{}
	}
	return pending
}

func (e *Evidence) setStage(result *Assessment, a *Account, answers []Answer, timers Timers, now time.Time) {
	hasState := func(state ContactState) bool {
		return slices.ContainsFunc(result.Contacts, func(contact ContactView) bool { return contact.State == state })
	}
	isHolding := now.Before(e.HoldEnd)
	if isHolding {
		result.ReleaseAt = e.HoldEnd
	}
	stock, hasStock := e.FindStockMailbox(a)
	lacksUpload := hasState(ContactHeld) && len(result.pending) > 0 && e.lacksUpload(a, result, answers, timers, now)
	switch {
	case hasState(ContactNotUploaded) || lacksUpload || result.lacksExclusion || result.awaitedDomain != "" || e.HoldEnd.IsZero() || isHolding && !e.IsConfirmed && !hasStock:
		result.Stage = StageSaved
	case isHolding:
		result.Stage = StageQueued
	case hasState(ContactHeld):
		result.Stage = StageReleased
	default:
		result.Stage = StageServed
	}
	switch {
	case result.Stage == StageSaved && hasStock && !e.hasAnsweringRelay(a):
		result.IsHeldByDevice, result.Holders, result.deviceReleaseAt = true, []string{stock.Address.Domain()}, e.HoldEnd
		// Without records, devices avoid a second set only by taking turns.
		if a.State.HasSiblings() && a.State.GetLastListChange().ID != a.Progress.OwnChange {
			result.deviceReleaseAt = e.HoldEnd.Add(timers.Hold)
		}
	case result.Stage == StageSaved:
		result.ReleaseAt = time.Time{}
	case result.Stage == StageServed && len(result.pending) == 0:
		result.Problem, result.FailoverAt = "", time.Time{}
	}
	if !e.Failure.Since.IsZero() && (result.Stage == StageSaved || result.Problem == "") {
		result.Problem = e.Failure.Reason
	}
}

// FindStockMailbox returns the preferred mailbox on a relay that takes no uploads.
func (e *Evidence) FindStockMailbox(a *Account) (Mailbox, bool) {
	for _, mailbox := range a.ListHolderCandidates() {
		if e.Reports[mailbox.Address].IsUnsupported {
			return mailbox, true
		}
	}
	return Mailbox{}, false
}

func (e *Evidence) hasAnsweringRelay(a *Account) bool {
	return slices.ContainsFunc(a.ListHolderCandidates(), func(mailbox Mailbox) bool {
		report, found := e.Reports[mailbox.Address]
		return found && !report.IsUnsupported && report.Failure.Since.IsZero()
	})
}

// IsDueOnDevice reports whether this device has to submit the pending updates itself now.
func (s *Assessment) IsDueOnDevice(now time.Time) bool {
	return s.IsHeldByDevice && !now.Before(s.deviceReleaseAt)
}

// DescribeAwaitedRedirect returns why a contact's new address cannot be uploaded yet, or nil.
func (s *Assessment) DescribeAwaitedRedirect() error {
	if s.awaitedDomain == "" {
		return nil
	}
	return fmt.Errorf("%s, which a contact has left, has not confirmed their update; a device must be online to send to their new address", s.awaitedDomain)
}

// HasNewRecipients reports whether a pending contact is in no holder's upload.
func (s *Assessment) HasNewRecipients() bool {
	return slices.ContainsFunc(s.pending, func(contact pendingContact) bool { return !contact.isHeld })
}

// NeedsQueries reports whether the decision about a delivery waits for a query.
func (s *Assessment) NeedsQueries() bool { return len(s.unresolved) > 0 }

// IsComplete reports whether nothing is pending or on its way.
func (s *Assessment) IsComplete() bool { return s.Stage == StageServed && len(s.pending) == 0 }

// Record stores in e and a what later reconciliations and other devices need of assessment.
func (e *Evidence) Record(a *Account, assessment *Assessment, now time.Time) {
	a.Progress.Stage, a.Progress.StageVersion = assessment.Stage, e.Version
	e.Excluded = e.Excluded.Union(assessment.contactIndex.blocked)
	e.Unreached = map[cert.Fingerprint]time.Time{}
	for _, contact := range assessment.Contacts {
		if !contact.FailingSince.IsZero() {
			e.Unreached[contact.Fingerprint] = contact.FailingSince
		}
	}
	if a.State.HasSiblings() && !e.LacksIDs && len(e.Closed) > 0 {
		a.State.PutRelease(account.Release{Version: e.Version, Closed: e.Closed})
	}
	// Progress records serve as well, so a leased account saves the writes during a surge.
	_, hasStock := e.FindStockMailbox(a)
	isUrgent := a.State.HasSiblings() && (!a.State.HasLease() || hasStock)
	if assessment.Stage != StageServed || len(e.Delivered) == 0 || !isUrgent && now.Sub(e.HoldEnd) < summaryDelay {
		return
	}
	summary := e.buildSummary(assessment)
	if known := a.State.GetRelease().Summary; known == nil || !slices.Equal(known.Undelivered, summary.Undelivered) ||
		len(summary.Delivered) > 0 && (len(summary.Delivered) > len(known.Delivered) || summary.DeliveredCount > known.DeliveredCount) {
		a.State.PutRelease(account.Release{Version: e.Version, Summary: summary, LacksIDs: e.LacksIDs})
	}
}
