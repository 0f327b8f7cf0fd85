package announce

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// Evidence is what one device has seen of the announcement of one version. Losing it
// costs requests, never an update. Its times are corrected times.
type Evidence struct {
	// Version is a RequiredVersion of the account state.
	Version uint32 `json:"version"`
	// HoldEnd is when the updates are due. It is zero until SetHold has run.
	HoldEnd time.Time `json:"hold_end,omitzero"`
	// ClockOffset is the correction under which HoldEnd was set. IsMisdated means that it
	// grew before the first upload, so that the change is dated too early.
	ClockOffset time.Duration `json:"clock_offset,omitempty"`
	IsMisdated  bool          `json:"is_misdated,omitempty"`
	// IsConfirmed means that a holder has had the version.
	IsConfirmed bool `json:"is_confirmed,omitempty"`

	// Delivered has the delivery tags that a holder, a progress record or the account's
	// summary has shown. Offered has those that a holder has held.
	Delivered release.TagSet `json:"delivered,omitempty"`
	Offered   release.TagSet `json:"offered,omitempty"`
	// HeldAt is the latest time at which a holder is known to have had an address that has since been delivered.
	HeldAt time.Time `json:"held_at,omitzero"`
	// Absent has those of Delivered that a query has found absent.
	Absent release.TagSet `json:"absent,omitempty"`
	// Deliveries and Closed have the contacts who have got the version. Closed is like account.Release.Closed.
	Deliveries Deliveries     `json:"deliveries,omitempty"`
	Closed     release.TagSet `json:"closed,omitempty"`
	// LacksIDs is like account.Release.LacksIDs.
	LacksIDs bool `json:"lacks_ids,omitempty"`
	// DownSince has the first observation of the outage of each receipt's relay.
	DownSince map[string]time.Time `json:"down_since,omitempty"`
	// Bounces is from the caller; see IndexBounces.
	Bounces map[address.Address][]dsn.Recipient `json:"-"`
	// Lookups has the contacts whom Track has asked to look up once. The caller stores them with the evidence.
	Lookups []cert.Fingerprint `json:"-"`
	// receipts are from the answers of this reconciliation.
	receipts []holderReceipts
	// concurrentReplaced is from ApplyConflict, and lasts for this reconciliation.
	concurrentReplaced release.TagSet
	// Excluded has the tags that this device has ever skipped as blocked or deleted.
	Excluded release.TagSet `json:"excluded,omitempty"`
	// Refused has the tags that a stock relay refused to take from this device.
	Refused release.TagSet `json:"refused,omitempty"`
	// HasUsedSummary means that the summary has replaced missing evidence, although it lists no
	// deliveries.
	HasUsedSummary bool `json:"has_used_summary,omitempty"`
	// HasSkippedFormerTags means that the release records of FormerKeys skip this device's contacts.
	HasSkippedFormerTags bool `json:"has_skipped_former_tags,omitempty"`
	// TimelyContactCount is the size of the address book when this device first saw that the uploads have
	// expired, or nil. It may have given those contacts the former list, however long it has been offline.
	TimelyContactCount *int `json:"timely_contact_count,omitempty"`
	// Reports has the last answer about the version from each of the account's relays.
	Reports map[address.Address]Report `json:"reports,omitempty"`
	// Published is the greatest release record of the version that the device has read. It shows
	// what a sibling has uploaded to a holder that does not answer.
	Published SkipList `json:"published,omitzero"`

	// SiblingAddresses has the contacts' addresses that the device knows only from a sibling's upload.
	SiblingAddresses map[cert.Fingerprint][]address.Address `json:"sibling_addresses,omitempty"`
	// Redirected has the contacts whose earlier address had failed at an upload.
	Redirected map[cert.Fingerprint]bool `json:"redirected,omitempty"`
	// UnusableKeys has the contacts to whose certificate nothing can be encrypted.
	UnusableKeys map[cert.Fingerprint]UnusableKey `json:"unusable_keys,omitempty"`
	// Unreached has the contacts all of whose addresses fail, with the start of that.
	Unreached map[cert.Fingerprint]time.Time `json:"unreached,omitempty"`

	// CheckedAt is the time of the last requests. The next follow at NextCheck, unless
	// that is zero, or as soon as the assessment has another digest.
	CheckedAt time.Time `json:"checked_at,omitzero"`
	NextCheck time.Time `json:"next_check,omitzero"`
	Digest    string    `json:"digest,omitempty"`
	// Failure is set while something that is pending cannot be handed to a relay.
	Failure Failure `json:"failure,omitzero"`
}

// SkipList is the part of a release record that changes within one version.
type SkipList struct {
	Revision uint32         `json:"revision,omitempty"`
	Skip     release.TagSet `json:"skip,omitempty"`
	Replaced release.TagSet `json:"replaced,omitempty"`
}

// Merge replaces s with other if that has a greater revision.
func (s *SkipList) Merge(other SkipList) {
	if other.Revision > s.Revision {
		*s = other
	}
}

// UnusableKey is the failure of an encryption to one version of a certificate.
type UnusableKey struct {
	CertificateHash uint32 `json:"certificate_hash"`
	Reason          string `json:"reason"`
}

// Report is the state of one of the account's relays.
type Report struct {
	// Upload is from the last answer, which was at At. It is nil if the relay did not
	// have the version. Its Delivered has moved to the Evidence.
	Upload *api.UploadStatus `json:"upload,omitempty"`
	At     time.Time         `json:"at,omitzero"`
	// Failure is set if the last request failed.
	Failure Failure `json:"failure,omitzero"`
	// MayHold means that an upload since the last answer may have had its effect.
	MayHold bool `json:"may_hold,omitempty"`
	// IsCutOff means that the relay answers, but reaches too few record relays.
	IsCutOff bool `json:"is_cut_off,omitempty"`
	// IsUnsupported means that the relay takes no uploads.
	IsUnsupported bool `json:"is_unsupported,omitempty"`
}

// Answer is the outcome of the requests to one relay in one reconciliation.
type Answer struct {
	Mailbox Mailbox
	Uploads []api.UploadStatus
	// Delivered and Published are from the progress and release records that were read through the relay.
	Delivered release.TagSet
	Published SkipList
	IsCutOff  bool
	// IsUnprobed means that no record was read through the relay, so it may be cut off; see ListDecisiveProbes.
	IsUnprobed bool
	Err        error
	// IsUploadLost means that Err is that of an upload without a reply.
	IsUploadLost bool
}

// IsUnsupported reports whether the answer is from a stock relay.
func (a Answer) IsUnsupported() bool {
	return errors.Is(a.Err, api.ErrUnsupported) || api.HasCode(a.Err, api.CodeInvalidRequest)
}

func (a Answer) findUpload(version uint32) *api.UploadStatus {
	if index := slices.IndexFunc(a.Uploads, func(status api.UploadStatus) bool { return status.Version == version }); index >= 0 {
		return &a.Uploads[index]
	}
	return nil
}

// Follow starts afresh if the account requires another version.
func (e *Evidence) Follow(a *Account) {
	if required := a.State.RequiredVersion(); e.Version != required {
		*e = Evidence{Version: required}
	}
	mailboxes := a.ListMailboxes()
	maps.DeleteFunc(e.Reports, func(holder address.Address, _ Report) bool {
		return !slices.ContainsFunc(mailboxes, func(mailbox Mailbox) bool { return mailbox.Address == holder })
	})
}

// ApplyAnswer records what a relay has said.
func (e *Evidence) ApplyAnswer(answer Answer, now time.Time) {
	if e.Reports == nil {
		e.Reports = map[address.Address]Report{}
	}
	e.addDelivered(answer.Delivered)
	e.Published.Merge(answer.Published)
	report := e.Reports[answer.Mailbox.Address]
	switch listed := answer.findUpload(e.Version); {
	case answer.IsUnsupported():
		report = Report{At: now, IsUnsupported: true}
	case answer.Err != nil:
		report.Failure, report.MayHold = report.Failure.extend(answer.Err, now), report.MayHold || answer.IsUploadLost
	case listed == nil:
		report = Report{At: now, IsCutOff: answer.IsCutOff}
	default:
		status := *listed
		e.addDelivered(status.Delivered)
		// A first listing does not show when each address was delivered, but an open upload shows its last progress.
		if progressAt := now.Add(-time.Duration(status.OverdueBy)); report.Upload == nil && len(status.Held) > 0 && len(status.Delivered) > 0 && progressAt.After(e.HeldAt) {
			e.HeldAt = progressAt
		}
		e.Offered = e.Offered.Union(status.Held)
		if e.LacksIDs = e.LacksIDs || !status.HasIDs; len(status.Receipts) > 0 {
			e.receipts = append(e.receipts, holderReceipts{status.Delivered.Subtract(status.Adopted), status.Receipts, !status.HasIDs})
		}
		status.Delivered, status.Adopted, status.Receipts = nil, nil, nil
		if !e.IsConfirmed && isDue(e.HoldEnd, now) && status.ReleaseIn > 0 {
			e.HoldEnd = now.Add(time.Duration(status.ReleaseIn)) // The standby needs the minimum hold too.
		}
		report, e.IsConfirmed = Report{Upload: &status, At: now, IsCutOff: answer.IsCutOff}, true
	}
	e.Reports[answer.Mailbox.Address] = report
}

func (e *Evidence) addDelivered(tags release.TagSet) {
	added := tags.Subtract(e.Delivered)
	for _, report := range e.Reports {
		if report.Upload != nil && report.At.After(e.HeldAt) && slices.ContainsFunc(added, report.Upload.Held.Contains) {
			e.HeldAt = report.At
		}
	}
	e.Delivered = e.Delivered.Union(added)
}

// ApplyConflict follows the new answer of a holder that has refused a conditional upload. A sibling has just replaced
// addresses there, and this device's upload to another holder may have outranked that without knowing of it.
func (e *Evidence) ApplyConflict(holder Mailbox) {
	if status := e.Reports[holder.Address].Upload; status != nil {
		e.concurrentReplaced = e.concurrentReplaced.Union(status.Replaced)
	}
}

// IsListed reports whether one of answers has the version, so that the hold does not
// depend on the device's clock.
func (e *Evidence) IsListed(answers []Answer) bool {
	return slices.ContainsFunc(answers, func(answer Answer) bool { return answer.findUpload(e.Version) != nil })
}

// SetHold decides when the version is due: one hold after the first change of its burst,
// so that one set serves the burst, and a late upload does not wait again. A hold that a
// relay lists takes precedence, because it depends on no clock's offset.
func (e *Evidence) SetHold(a *Account, answers []Answer, isImmediate bool, timers Timers, now time.Time) {
	timers = timers.withDefaults()
	var highest uint32
	var listedHold time.Duration
	for _, answer := range answers {
		for _, status := range answer.Uploads {
			if hold := time.Duration(status.ReleaseIn); status.Version > highest || status.Version == highest && hold < listedHold {
				highest, listedHold = status.Version, hold
			}
		}
	}
	if step := a.Progress.ClockOffset - e.ClockOffset; step > 0 && !e.HoldEnd.IsZero() {
		e.HoldEnd, e.IsMisdated = e.HoldEnd.Add(step), e.IsMisdated || !e.IsConfirmed
	}
	e.ClockOffset = a.Progress.ClockOffset
	hold := e.limitHold(cmp.Or(e.HoldEnd, computeDueTime(a.State, timers)).Sub(now), timers)
	switch {
	case isImmediate || len(e.Delivered) > 0:
		hold = 0
	case highest == e.Version:
		hold = listedHold
	case listedHold >= timers.uploadTime() && (e.HoldEnd.IsZero() || listedHold < hold):
		hold = min(listedHold, timers.Hold)
	}
	if hold > 0 || e.HoldEnd.IsZero() || e.HoldEnd.After(now) {
		e.HoldEnd = now.Add(hold)
	}
}

// limitHold bounds a hold that follows from the device's clock, which may have been set back,
// by the holds that relays have listed earlier.
func (e *Evidence) limitHold(hold time.Duration, timers Timers) time.Duration {
	for _, report := range e.Reports {
		if report.Upload != nil {
			hold = min(hold, time.Duration(report.Upload.ReleaseIn))
		}
	}
	return min(max(hold, 0), timers.Hold)
}

// MayBeReleased reports whether the hold has ended, or ends before every holder is sure to have an upload.
func (e *Evidence) MayBeReleased(timers Timers, now time.Time) bool {
	return e.HoldEnd.Sub(now) < timers.withDefaults().uploadTime()
}

// ComputeHold returns Upload.Hold.
func (e *Evidence) ComputeHold(isImmediate bool, timers Timers, now time.Time) time.Duration {
	timers = timers.withDefaults()
	hold := e.limitHold(e.HoldEnd.Sub(now), timers)
	if hold == 0 && !isImmediate && !e.IsConfirmed && len(e.Delivered) == 0 {
		return timers.minHold()
	}
	return hold
}

// MarkUnusable records the contacts that BuildChunks has skipped.
func (e *Evidence) MarkUnusable(contacts []keyupdate.Contact, skipped []keyupdate.Skipped) {
	for _, entry := range skipped {
		if e.UnusableKeys == nil {
			e.UnusableKeys = map[cert.Fingerprint]UnusableKey{}
		}
		index := slices.IndexFunc(contacts, func(contact keyupdate.Contact) bool { return contact.Fingerprint == entry.Fingerprint })
		e.UnusableKeys[entry.Fingerprint] = UnusableKey{hashCertificate(contacts[index].Certificate), entry.Reason.Error()}
	}
}

// NeedsRequests reports whether a reconciliation has to ask the relays. If it has not, next is
// when it has to, or zero.
func (e *Evidence) NeedsRequests(a *Account, assessment *Assessment, timers Timers, now time.Time) (isNeeded bool, next time.Time) {
	if e.Digest == assessment.digest && !isDue(e.NextCheck, now) && !now.Before(e.CheckedAt) {
		return false, e.NextCheck
	}
	// Otherwise all devices would build and upload the same recipients.
	activeAt := a.Progress.SiblingActiveAt
	if takeoverAt := activeAt.Add(timers.withDefaults().uploadTime()); e.CheckedAt.IsZero() && !now.Before(activeAt) && now.Before(takeoverAt) {
		return false, takeoverAt
	}
	return true, time.Time{}
}

// MayHaveClockStep reports whether the device's clock may have been set since the last requests for a published version. That
// would end the waits which keep the device from repeating an update. A long absence looks the same.
func (e *Evidence) MayHaveClockStep(a *Account, now time.Time) bool {
	return !e.CheckedAt.IsZero() && now.Sub(e.CheckedAt).Abs() > longOutage && e.IsPublished(a)
}

// Finish records the end of a reconciliation that asked the relays. failure is why something
// could not be handed to a relay, or nil.
func (e *Evidence) Finish(assessment *Assessment, failure error, timers Timers, now time.Time) {
	timers = timers.withDefaults()
	e.CheckedAt, e.Digest, e.NextCheck = now, assessment.digest, assessment.outageCheckAt
	previous := e.Failure
	if e.Failure = (Failure{}); failure != nil {
		e.Failure = previous.extend(failure, now)
		e.NextCheck = clock.Earliest(e.NextCheck, e.Failure.computeRetry(timers, now))
	}
	age := now.Sub(e.HoldEnd)
	if !assessment.standbyFailure.Since.IsZero() && assessment.Stage != StageServed {
		e.NextCheck = clock.Earliest(e.NextCheck, assessment.standbyFailure.computeRetry(timers, now))
	}
	if assessment.NeedsQueries() {
		e.NextCheck = clock.Earliest(e.NextCheck, now.Add(timing.MaxCheckInterval))
	}
	switch {
	case assessment.IsHeldByDevice && now.Before(assessment.deviceReleaseAt):
		e.NextCheck = clock.Earliest(e.NextCheck, assessment.deviceReleaseAt)
	case age < timers.minHold() && assessment.Stage != StageServed:
		e.NextCheck = clock.Earliest(e.NextCheck, e.HoldEnd.Add(timers.minHold()))
	case len(assessment.pending) > 0 || assessment.Stage != StageServed:
		// A holder that dies is replaced within half of the time for reach.
		e.NextCheck = clock.Earliest(e.NextCheck, now.Add(min(max(age/8, timers.Hold/4), timing.MaxCheckInterval)))
	case age < summaryDelay:
		e.NextCheck = clock.Earliest(e.NextCheck, e.HoldEnd.Add(summaryDelay))
	}
}

// RequestCheck advances the next requests to the end of the minimum hold. Call it after Finish.
func (e *Evidence) RequestCheck(timers Timers, now time.Time) {
	e.NextCheck = clock.Earliest(e.NextCheck, now.Add(timers.withDefaults().minHold()))
}
