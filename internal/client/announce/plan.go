package announce

import (
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// ListHolderCandidates returns the mailboxes whose relays may get an upload: the
// current ones, then the draining ones from which the list is not hidden.
func (a *Account) ListHolderCandidates() []Mailbox {
	return slices.DeleteFunc(a.ListMailboxes(), func(mailbox Mailbox) bool {
		return mailbox.Draining && a.State.IsHiddenFrom(mailbox.Address)
	})
}

// ListRetiredHolders returns the logins of the burst's addresses whose drains have ended, if
// their relays may have the only evidence: without a lease there is no progress record.
func (e *Evidence) ListRetiredHolders(a *Account, timers Timers) (logins []api.Credentials) {
	if a.State.HasLease() || len(e.Delivered) > 0 {
		return nil
	}
	for _, mailbox := range a.State.ListAddressesSince(a.State.GetLatestListTime().Add(-timers.withDefaults().Hold)) {
		if login, _ := a.State.FindCredentials(mailbox); a.Progress.Drains[mailbox].Ended {
			logins = append(logins, login)
		}
	}
	return logins
}

// HasUpload reports whether the relay of mailbox had the version when it last answered.
func (e *Evidence) HasUpload(mailbox Mailbox) bool { return e.Reports[mailbox.Address].Upload != nil }

// IsUsable reports whether the relay of answer can be expected to deliver.
func (e *Evidence) IsUsable(answer Answer, timers Timers) bool {
	status := answer.findUpload(e.Version)
	return answer.Err == nil && !answer.IsCutOff && (status == nil || time.Duration(status.OverdueBy) < timers.withDefaults().FailoverGrace)
}

// IsOnlyWriter reports whether the records of the version can show nothing that answer lacks: no sibling and no other
// holder writes them. It is false when a check is due, which also has to find out whether the relay is cut off.
func (e *Evidence) IsOnlyWriter(a *Account, answer Answer, now time.Time) bool {
	for holder, report := range e.Reports {
		if holder != answer.Mailbox.Address && (report.Upload != nil || report.MayHold) || report.IsCutOff || !report.Failure.Since.IsZero() {
			return false
		}
	}
	status := answer.findUpload(e.Version)
	return !a.State.HasSiblings() && e.HasUpload(answer.Mailbox) && now.Before(e.NextCheck) &&
		status != nil && !status.IsStandby && time.Duration(status.OverdueBy) <= timing.ReleaseAlignment+timing.RoundInterval
}

// ListOlderHeld returns the tags that uploads of older versions hold.
func (e *Evidence) ListOlderHeld(answers []Answer) (tags release.TagSet) {
	for _, answer := range answers {
		for _, status := range answer.Uploads {
			if status.Version < e.Version {
				tags = tags.Union(status.Held)
			}
		}
	}
	return tags
}

// supersededTag marks a list of skipped addresses that another relay serves. Unlike
// blocked ones, they are still owed the update.
const supersededTag release.Tag = 0

// Step is one upload.
type Step struct {
	Mailbox   Mailbox
	IsStandby bool
	// These fields go into the upload and its release record.
	RecordRelays, AdvisoryRelays []string
	Revision                     uint32
	Skip, Replaced               release.TagSet
	// DueAt, unless zero, replaces the due time that follows from the dates of the changes.
	DueAt time.Time
	// Missing has the delivery tags to upload, of Plan.Recipients and Plan.Sources.
	Missing release.TagSet
	// IfStored is set if Missing has a contact's new address. Whether that is needed depends on
	// what the holder has done with the former one. It is also set if a sibling can upload other addresses meanwhile.
	IfStored *api.UploadCounts
	// Redirects cover what the other holders do with it.
	Redirects []api.Redirect
	// IsOptional marks an upload whose failure holds up no contact.
	IsOptional bool
}

// newStep returns a step with the record relays.
func (a *Account) newStep() Step {
	if a.State.HasLease() {
		return Step{RecordRelays: a.State.ListRecordRelays()}
	}
	return Step{AdvisoryRelays: a.State.ListRecordRelays()}
}

// Recipient is a contact with the addresses to upload.
type Recipient struct {
	keyupdate.Contact
	Targets []Target
}

// ListIDs returns the ID of each of Targets.
func (r Recipient) ListIDs(key account.DeliveryKey, version uint32) (ids []api.DeliveryID) {
	salt := cert.ReadDeliveryNotations(r.Certificate).Salt
	for _, target := range r.Targets {
		ids = append(ids, key.DeriveUpdateID(target.getFirstTag(), salt, version))
	}
	return ids
}

// Plan is the uploads that are missing.
type Plan struct {
	Steps      []Step
	Recipients []Recipient
	// Sources are the uploads with recipients that only a sibling knows. Their key
	// packets are reused with the new payload.
	Sources []Source
	// IsAddition means that the set is uploaded, and that no holder has had any of Recipients.
	IsAddition bool
}

// Source is one version on one relay.
type Source struct {
	Mailbox Mailbox
	Version uint32
}

// PlanUploads returns the uploads after which the holders have every pending address,
// every skipped one, and a hold of at most hold. answers is in the order of ListMailboxes.
func (e *Evidence) PlanUploads(a *Account, assessment *Assessment, answers []Answer, hold time.Duration, timers Timers, now time.Time) (plan Plan) {
	timers = timers.withDefaults()
	pending, sources := e.collectPending(a, assessment, answers, timers)
	holders := e.selectHolders(a, answers, timers, now)
	template := a.newStep()
	if template.Skip = assessment.skip[:min(len(assessment.skip), release.MaxTags)]; e.IsMisdated {
		template.DueAt = e.HoldEnd
	}
	template.Replaced = a.listSparedTags(assessment.replaced, answers, timers)
	template.Revision = computeRevision(template.Skip, e.listSkipLists()...)
	var missing release.TagSet
	for _, answer := range answers {
		step, status := template, answer.findUpload(e.Version)
		index := slices.IndexFunc(holders, func(holder Mailbox) bool { return holder.Address == answer.Mailbox.Address })
		holdsSkipped := slices.ContainsFunc(answer.Uploads, func(listed api.UploadStatus) bool {
			return listed.Version <= e.Version && slices.ContainsFunc(step.Skip, func(tag release.Tag) bool {
				return listed.Held.Contains(tag) && (listed.Version == e.Version || !step.Replaced.Contains(tag))
			})
		})
		holdsSkipped = holdsSkipped || status != nil &&
			slices.ContainsFunc(assessment.contactIndex.excluded, func(target Target) bool { return status.Held.Contains(target.getDeliveryTag()) })
		isOutdated := status != nil && len(status.Held) > 0 && time.Duration(status.ReleaseIn) > hold+timers.uploadTime()
		step.Mailbox, step.IsStandby = answer.Mailbox, index > 0
		switch {
		case answer.Err != nil:
			continue
		case index >= 0:
			if step.Missing = pending; status != nil {
				step.Missing = pending.Subtract(status.Held)
			}
			if step.IsStandby && !a.State.HasLease() {
				step.Missing, step.IsOptional = step.Missing.Subtract(step.Missing.Subtract(assessment.listFlaggedTags())), true
			}
			step.IsStandby = step.IsStandby || !a.State.HasLease() && e.hasCutOffHolder(answers, answer.Mailbox, timers)
			hasSuccessors := slices.ContainsFunc(assessment.successors, step.Missing.Contains)
			if hasSuccessors {
				step.Redirects = assessment.buildRedirects(step.Missing)
			}
			if hasSuccessors || a.State.HasSiblings() {
				if step.IfStored = new(api.UploadCounts); status != nil {
					step.IfStored = &api.UploadCounts{RecipientCount: status.RecipientCount, LeaseCount: status.LeaseCount}
				}
			}
			// Silent holders, and those of older versions, learn of the skipped addresses from the release record.
			needsVersion := status == nil && (hold > 0 || assessment.lacksExclusion || slices.ContainsFunc(e.ListOlderHeld(answers), step.Skip.Contains))
			hasOldSkip := status != nil && !slices.Equal(status.Skip, step.Skip) && !assessment.IsComplete()
			if len(step.Missing) == 0 && !needsVersion && !isOutdated && !holdsSkipped && !hasOldSkip {
				continue
			}
		case status != nil && status.RecipientCount > 0 && (isOutdated || holdsSkipped):
			step.IsStandby, step.IsOptional = status.IsStandby, true
		case a.canSupersedeByRecord(timers) || len(holders) == 0 || status != nil && status.RecipientCount > 0:
			continue
		default:
			// This device tells the relay that another has taken over. No record relay may get that list.
			step.RecordRelays, step.AdvisoryRelays, step.Replaced = nil, nil, nil
			older := e.ListOlderHeld([]Answer{answer})
			step.Skip = older.Subtract(older.Subtract(pending.Union(e.Delivered).Union(step.Skip)))
			if step.IsOptional = true; len(step.Skip) == 0 || status != nil && status.Skip.Includes(step.Skip) {
				continue
			}
			step.Skip = release.TagSet{supersededTag}.Union(step.Skip[:min(len(step.Skip), release.MaxTags-1)])
			step.Revision = computeRevision(step.Skip, getSkipList(status))
		}
		plan.Steps, missing = append(plan.Steps, step), missing.Union(step.Missing)
	}
	// An upload that has expired no longer shows whom it had, and one without recipients is not the set.
	plan.IsAddition = e.IsConfirmed && len(e.Offered)+len(e.Delivered) > 0 && !a.HaveUploadsExpired(now) && !slices.ContainsFunc(missing, e.Offered.Contains)
	plan.Recipients = assessment.ListRecipients(missing)
	if slices.ContainsFunc(missing, func(tag release.Tag) bool { return !assessment.contactIndex.known.Contains(tag) }) {
		plan.Sources = sources
	}
	return plan
}

// PlanFirstRelease returns the Revision, Skip and Replaced that the first upload of a version has, unless
// holders report more to skip. That record precedes the upload, so it omits the contacts' former addresses
// if a holder of an earlier version could discard them while no holder has their successors.
func (a *Account) PlanFirstRelease(contactIndex *ContactIndex, timers Timers) Step {
	var first Assessment
	if len(a.ListRecentVersions(timers)) == 1 {
		for _, contact := range contactIndex.eligible {
			first.replaceFormerAddresses(contact, nil, nil, release.MaxTags-len(contactIndex.blocked))
		}
	}
	skip := release.NewTagSet(slices.Concat(contactIndex.blocked, first.replaced))
	skip = skip[:min(len(skip), release.MaxTags)]
	return Step{Revision: uint32(len(skip)), Skip: skip, Replaced: release.NewTagSet(first.replaced)}
}

// listSkipLists returns the published list and that of each holder, whether or not it still answers.
func (e *Evidence) listSkipLists() []SkipList {
	lists := []SkipList{e.Published}
	for _, report := range e.Reports {
		lists = append(lists, getSkipList(report.Upload))
	}
	return lists
}

// getSkipList returns the zero value if status is nil.
func getSkipList(status *api.UploadStatus) SkipList {
	if status == nil {
		return SkipList{}
	}
	return SkipList{status.Revision, status.Skip, status.Replaced}
}

// computeRevision returns the revision under which skip replaces the known lists.
func computeRevision(skip release.TagSet, known ...SkipList) uint32 {
	// Of two devices that upload at once, the one that knows more blocks prevails.
	revision := uint32(len(skip))
	for _, list := range known {
		if slices.Equal(list.Skip, skip) {
			revision = max(revision, list.Revision)
		} else {
			revision = max(revision, list.Revision+1)
		}
	}
	return revision
}

// collectPending returns the delivery tags that the holders must have, and the uploads
// that have those among them which the address book lacks.
func (e *Evidence) collectPending(a *Account, assessment *Assessment, answers []Answer, timers Timers) (release.TagSet, []Source) {
	tags := []release.Tag(assessment.ListPendingTags())
	var sources []Source
	for _, answer := range answers {
		for _, status := range answer.Uploads {
			if status.Version != e.Version && !e.isEarlierInBurst(status, timers) || a.State.IsHiddenFrom(answer.Mailbox.Address) {
				continue
			}
			if unknown := status.Held.Subtract(assessment.contactIndex.known).Subtract(e.Delivered).Subtract(assessment.skip); len(unknown) > 0 {
				tags, sources = append(tags, unknown...), append(sources, Source{answer.Mailbox, status.Version})
			}
		}
	}
	return release.NewTagSet(tags), sources
}

// isEarlierInBurst reports whether the version replaces status, and so inherits its recipients.
func (e *Evidence) isEarlierInBurst(status api.UploadStatus, timers Timers) bool {
	return status.Version < e.Version && len(status.Delivered) == 0 && float64(e.Version-status.Version) < (timers.burstWindow()+maxRetryDelay).Seconds()
}

// lacksUpload reports whether a device that crashed between its uploads is still needed: for
// the standby or, without a lease, to supersede an older version on another relay.
func (e *Evidence) lacksUpload(a *Account, assessment *Assessment, answers []Answer, timers Timers, now time.Time) bool {
	if slices.ContainsFunc(e.selectHolders(a, answers, timers, now), func(holder Mailbox) bool { return !e.HasUpload(holder) }) {
		return true
	}
	return !a.canSupersedeByRecord(timers) && slices.ContainsFunc(answers, func(answer Answer) bool {
		return !e.HasUpload(answer.Mailbox) && slices.ContainsFunc(e.ListOlderHeld([]Answer{answer}), assessment.ListPendingTags().Contains)
	})
}

// findStandbyFailure returns the failure of a current relay without the upload, unless two
// others have it.
func (e *Evidence) findStandbyFailure(a *Account) (failure Failure) {
	holderCount := 0
	for _, mailbox := range a.ListHolderCandidates() {
		if report := e.Reports[mailbox.Address]; report.Upload != nil {
			holderCount++
		} else if !mailbox.Draining && report.Failure.Since.After(failure.Since) {
			failure = report.Failure
		}
	}
	if holderCount > 1 || !a.State.HasLease() {
		return Failure{}
	}
	return failure
}

// selectHolders returns the holder and then the standbys. With a lease, those include every relay that holds a version of the burst.
func (e *Evidence) selectHolders(a *Account, answers []Answer, timers Timers, now time.Time) []Mailbox {
	recent := a.State.ListAddressesSince(a.State.GetLatestListTime().Add(-timers.Hold))
	var answering, usable, preferred []Answer
	for _, answer := range answers {
		if answer.Err != nil || answer.Mailbox.Draining && a.State.IsHiddenFrom(answer.Mailbox.Address) {
			continue
		}
		if answering = append(answering, answer); e.IsUsable(answer, timers) {
			usable = append(usable, answer)
		}
	}
	if a.State.HasLease() {
		// Two accounts on one relay would fail together.
		for _, answer := range usable {
			if slices.Contains(recent, answer.Mailbox.Address) && len(preferred) < 2 &&
				(len(preferred) == 0 || preferred[0].Mailbox.Address.Domain() != answer.Mailbox.Address.Domain()) {
				preferred = append(preferred, answer)
			}
		}
	} else if e.isWaitingForHolder(a, timers, now) {
		return nil
	} else if index := findFirstHolder(usable); index >= 0 {
		preferred = []Answer{usable[index]}
		// The updates must not depend only on a relay that the user has left.
		if first := usable[0].Mailbox; preferred[0].Mailbox.Draining && !first.Draining && first.Address.Domain() != usable[index].Mailbox.Address.Domain() {
			preferred = append(preferred, usable[0])
		}
	}
	// If no relay is usable, one that has the version is as good as any other.
	if index := slices.IndexFunc(answering, func(answer Answer) bool { return answer.findUpload(e.Version) != nil }); index >= 0 {
		answering = answering[index:]
	}
	var holders []Mailbox
	for _, answer := range preferred {
		holders = append(holders, answer.Mailbox)
	}
	if others := slices.Concat(usable, answering); len(holders) == 0 && len(others) > 0 {
		holders = []Mailbox{others[0].Mailbox}
	}
	// A relay discards an older version only for a newer one that it has itself. Otherwise it waits, and then sends it.
	for _, answer := range answering {
		if a.State.HasLease() && !slices.Contains(holders, answer.Mailbox) && slices.ContainsFunc(answer.Uploads, func(status api.UploadStatus) bool {
			return len(status.Held) > 0 && (status.Version == e.Version || e.isEarlierInBurst(status, timers))
		}) {
			holders = append(holders, answer.Mailbox)
		}
	}
	return holders
}

// hasCutOffHolder reports whether another relay than that of mailbox is a first holder that reaches no record
// relay, and is not overdue. Without a lease it may still deliver, and only a standby asks before it sends.
func (e *Evidence) hasCutOffHolder(answers []Answer, mailbox Mailbox, timers Timers) bool {
	return slices.ContainsFunc(answers, func(answer Answer) bool {
		status := answer.findUpload(e.Version)
		return answer.IsCutOff && answer.Mailbox.Address != mailbox.Address && status != nil && !status.IsStandby &&
			len(status.Held) > 0 && time.Duration(status.OverdueBy) < timers.FailoverGrace
	})
}

// isWaitingForHolder reports whether a holder that does not answer may still deliver.
// Without a lease, an upload to another relay would then make a second set.
func (e *Evidence) isWaitingForHolder(a *Account, timers Timers, now time.Time) bool {
	// A sibling's version whose hold has ended may have been sent by any relay.
	isHolderUnknown := !e.IsConfirmed && a.State.GetLastListChange().ID != a.Progress.OwnChange && !now.Before(e.HoldEnd)
	for _, report := range e.Reports {
		mayHold := report.MayHold || isHolderUnknown && report.At.IsZero() || report.Upload != nil && len(report.Upload.Held) > 0 && !report.Upload.IsStandby
		if mayHold && !report.Failure.Since.IsZero() && now.Before(e.computeFailoverTime(report, timers)) {
			return true
		}
	}
	return false
}

// findFirstHolder returns the index of the relay that holds the highest version, or -1.
// Without a lease, the versions of a burst meet only there.
func findFirstHolder(answers []Answer) int {
	found, highest := -1, uint32(0)
	for index, answer := range answers {
		for _, status := range answer.Uploads {
			if len(status.Held) > 0 && !status.IsStandby && status.Version > highest {
				found, highest = index, status.Version
			}
		}
	}
	return found
}

// ListRecipients returns the pending contacts with the addresses whose delivery tags are selected.
func (s *Assessment) ListRecipients(selected release.TagSet) (recipients []Recipient) {
	for _, contact := range s.pending {
		recipient := Recipient{Contact: contact.Contact.Contact}
		recipient.Addresses = nil
		for _, target := range contact.targets {
			if selected.Contains(target.getDeliveryTag()) {
				recipient.Targets, recipient.Addresses = append(recipient.Targets, target), append(recipient.Addresses, target.Address)
			}
		}
		if len(recipient.Targets) > 0 {
			recipients = append(recipients, recipient)
		}
	}
	return recipients
}

// ListPendingTags returns the delivery tags of the addresses that the holders must have.
func (s *Assessment) ListPendingTags() release.TagSet {
	var tags []release.Tag
	for _, contact := range s.pending {
		for _, target := range contact.targets {
			tags = append(tags, target.getDeliveryTag())
		}
	}
	return release.NewTagSet(tags)
}

// listFlaggedTags returns the pending tags that a query can find. A standby without a lease has no other way to avoid a repeat.
func (s *Assessment) listFlaggedTags() release.TagSet {
	var tags []release.Tag
	for _, contact := range s.pending {
		notations := contact.readNotations()
		for _, target := range contact.targets {
			if notations.IsFlagged(target.Address) {
				tags = append(tags, target.getDeliveryTag())
			}
		}
	}
	return release.NewTagSet(tags)
}

// MarkRedirected notes the pending contacts that were offered the update at an
// earlier address. Call it before their upload.
func (e *Evidence) MarkRedirected(assessment *Assessment) {
	for _, contact := range assessment.pending {
		if !contact.isHeld && slices.ContainsFunc(contact.former, func(target Target) bool { return e.Offered.Contains(target.Tag) }) {
			if e.Redirected == nil {
				e.Redirected = map[cert.Fingerprint]bool{}
			}
			e.Redirected[contact.Fingerprint] = true
		}
	}
}
