package move

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
)

const (
	announcementLockName = "announcement"

	evidenceStateName = "release_evidence"

	// groupsTimeout limits the download of recipients, in real time.
	groupsTimeout = 3 * time.Minute
	// maxPlans lets a reconciliation try each of the account's relays. maxRestarts bounds how
	// often it follows a sibling's newer version.
	maxPlans    = 2 * api.MaxAddresses
	maxRestarts = 3
)

// ErrNeedsFetch means that nothing was uploaded, because waiting mail may have a newer address of
// a recipient. The caller applies that mail, and repeats the call with Request.HasFetched.
var ErrNeedsFetch = errors.New("the waiting mail must be applied before the updates are uploaded")

var errNoHolder = errors.New("none of your relays takes the updates")

// Request modifies ReconcileAnnouncements.
type Request struct {
	// IsForced asks the relays although nothing is new or due.
	IsForced bool
	// HasFetched means that the caller has just applied the waiting mail, or has failed to.
	HasFetched bool
}

// ReconcileAnnouncements compares the current list with the current contacts, merges
// the account record and uploads what is pending. It returns when to call it again,
// or zero. Unless something is new or due it makes no request. A relay's failure is no error: it is recorded and retried.
func (c *Service) ReconcileAnnouncements(ctx context.Context, request Request) (next time.Time, err error) {
	unlock, err := c.Store.Lock(ctx, announcementLockName)
	if err != nil {
		return time.Time{}, err
	}
	defer unlock()
	return (&reconciliation{Service: c, Request: request, proxy: c.Records.NewRecordProxy()}).run(ctx)
}

// reconciliation is one call of ReconcileAnnouncements. Its caller holds announcementLockName, which only saves
// duplicate work: concurrent reconciliations are as safe as sibling devices.
type reconciliation struct {
	*Service
	Request
	proxy       *records.RecordProxy
	releasesNow bool
	// hasSaved means that the reconciliation has just saved a change, and so has merged the account
	// record and measured the clock. created is the address that it added on a Vostok
	// relay, and firstVersion is savedVersion if the change starts a burst.
	hasSaved     bool
	created      address.Address
	savedVersion uint32
	firstVersion uint32
	// signUpInfo is the answer of the relay of created.
	signUpInfo api.Info
	// attachedRelease is the release record that went with the change, and attachedSkip its content.
	attachedRelease record.Record
	attachedSkip    release.TagSet
	// writtenCopies has the copies of the account record that uploads have written since the last save.
	writtenCopies []announce.CopyResult
	// uploadMutex guards writtenCopies and account during sendSteps.
	uploadMutex sync.Mutex

	account      *announce.Account
	keys         releaseKeys
	contacts     []announce.Contact
	contactIndex *announce.ContactIndex
	evidence     *announce.Evidence
	// storedEvidence is as it was loaded, and watchedDomains the result of ListDomains then.
	storedEvidence []byte
	watchedDomains []string
	// input has what all decisions about deliveries share.
	input ledger.Input
	// answers is in the order of the account's mailboxes.
	answers    []announce.Answer
	assessment *announce.Assessment
}

func (p *reconciliation) getTime() time.Time { return p.Records.GetCorrectedTime(p.account) }

func (p *reconciliation) run(ctx context.Context) (next time.Time, err error) {
	if err := p.completeAccount(ctx); err != nil {
		return time.Time{}, err
	}
	scope := announce.ReadNone
	if p.IsForced && !p.hasSaved {
		scope = announce.ReadAll
	}
	for range maxRestarts {
		recordNext, err := p.proxy.MergeAccountRecord(ctx, scope)
		if err == nil {
			if a, err := p.Records.ReadAccount(); err != nil || p.Records.IsDeviceRemoved(a.State) {
				return time.Time{}, err
			}
			err = p.RepairList(ctx)
		}
		if err == nil {
			next, err = p.announceVersion(ctx)
		}
		// A relay that has just answered may carry the writes that failed before.
		if scope = announce.ReadNone; p.hasSeenNewerVersion() || p.hasSaved && !p.hasSharedState() {
			scope = announce.ReadOwn
		}
		if err == nil && (scope != announce.ReadNone || len(p.answers) > 0) {
			recordNext, err = p.Records.NewRecordProxy().MergeAccountRecord(ctx, scope)
		}
		if err != nil {
			return time.Time{}, fmt.Errorf("announce relay list: %w", err)
		}
		if p.account, err = p.Records.ReadAccount(); err != nil {
			return time.Time{}, err
		}
		if scope = announce.ReadNone; p.evidence != nil && p.evidence.Version != p.account.State.RequiredVersion() {
			p.releasesNow = p.releasesNow && !p.evidence.IsConfirmed // The request releases one set.
			continue
		}
		next = clock.Earliest(records.ConvertToDeviceTime(p.account, next), recordNext)
		if err := p.mailAccountState(ctx, p.account); err != nil {
			return clock.Earliest(next, p.Clock.Now().Add(profile.RetryBackoff.Max)), p.DropRelayFailure(ctx, "mail account state", err)
		}
		return next, ctx.Err()
	}
	return p.Clock.Now(), nil
}

// completeAccount adds an interrupted change to the account state and, if that has a record, the new blocks and deletions.
func (p *reconciliation) completeAccount(ctx context.Context) error {
	a, err := p.adoptProposal(ctx)
	if err != nil || !a.NeedsAccountRecord() {
		return err
	}
	exclusions, err := profile.Read(p.Profile, records.ReadExclusions)
	if err != nil || !a.State.Merge(exclusions) {
		return err
	}
	return p.Records.UpdateAccount(ctx, func(_ *store.Tx, stored *announce.Account, _ time.Time) error {
		stored.State.Merge(exclusions)
		return nil
	})
}

// supersedeFirstRelease makes the first uploads of a version outrank the release record that
// went with its change, unless they are known to be equal. No holder lists that record yet.
func (p *reconciliation) supersedeFirstRelease(steps []announce.Step) {
	for index := range steps {
		if step := &steps[index]; !p.evidence.IsConfirmed && (!p.hasSaved || !slices.Equal(step.Skip, p.attachedSkip)) {
			step.Revision += uint32(release.MaxTags) + 1
		}
	}
}

func (p *reconciliation) hasSeenNewerVersion() bool {
	return slices.ContainsFunc(p.answers, func(answer announce.Answer) bool {
		return len(answer.Uploads) > 0 && answer.Uploads[len(answer.Uploads)-1].Version > p.evidence.Version
	})
}

// hasSharedState reports whether any copy of the account record had the state when the reconciliation read it.
func (p *reconciliation) hasSharedState() bool {
	return p.account == nil || p.account.HasSharedState()
}

// load reads the account, and the contacts and the evidence unless the list never changed.
func (p *reconciliation) load(ctx context.Context) (err error) {
	p.evidence, p.answers, p.assessment = nil, nil, nil
	if p.account, err = p.Records.ReadAccount(); err != nil || p.account.State.RequiredVersion() == 0 {
		return err
	}
	if p.contacts, err = p.readContacts(ctx); err != nil {
		return err
	}
	if err := p.Store.View(ctx, func(tx *store.Tx) (err error) {
		stored, _, stateErr := tx.GetState(evidenceStateName)
		p.storedEvidence = stored.Value
		p.evidence, err = loadEvidence(tx)
		p.evidence.Follow(p.account)
		bounces, bouncesErr := loadBounces(tx, p.evidence.Version)
		p.evidence.Bounces = announce.IndexBounces(bounces)
		return cmp.Or(stateErr, err, bouncesErr, p.loadRelayStates(tx))
	}); err != nil {
		return err
	}
	p.keys = p.deriveKeys(p.account)
	p.tagContacts()
	p.assess()
	return nil
}

func loadEvidence(tx *store.Tx) (*announce.Evidence, error) {
	evidence, err := profile.LoadJSONState[announce.Evidence](tx, evidenceStateName)
	return &evidence, err
}

func (p *reconciliation) tagContacts() {
	contacts := p.account.CorrectContactAges(p.evidence.AddSiblingAddresses(p.contacts), p.Clock.Now())
	p.contactIndex = announce.NewContactIndex(contacts, p.keys.newTagger(), p.account.State.GetRelease(), p.account.State.GetLatestListTime())
	for _, former := range p.account.ListFormerKeys(p.getTime()) {
		p.contactIndex.AddFormerTags(announce.ListTags(contacts, releaseKeys{p.Identity, former.RotationID}.newTagger()))
	}
}

func (p *reconciliation) assess() { p.assessAnswers(nil) }

// assessAnswers takes the answers to the evidence's questions.
func (p *reconciliation) assessAnswers(answers map[cert.Fingerprint]ledger.Answers) {
	p.input.Now = p.getTime()
	p.evidence.Track(p.account, p.contactIndex, p.input, answers)
	p.assessment = p.evidence.Assess(p.account, p.contactIndex, p.answers, p.GetTimers(), p.getTime())
}

func (p *reconciliation) isImmediate() bool {
	return p.releasesNow || p.account.State.EndsHold(p.account.State.GetLastListChange())
}

// announceVersion returns the corrected time of the next requests.
func (p *reconciliation) announceVersion(ctx context.Context) (next time.Time, err error) {
	if err := p.load(ctx); err != nil || p.evidence == nil {
		return time.Time{}, err
	}
	revocations, hasNewRevocations, err := p.loadRevocations()
	if err = cmp.Or(err, p.approveReachedContacts(ctx)); err != nil {
		return time.Time{}, err
	}
	isNeeded, next := p.evidence.NeedsRequests(p.account, p.assessment, p.GetTimers(), p.getTime())
	hasLostHolder, err := profile.Read(p.Profile, p.hasLostHolder)
	if err != nil {
		return time.Time{}, err
	}
	if !isNeeded && !p.IsForced && !hasLostHolder && (!hasNewRevocations || p.evidence.CheckedAt.IsZero()) {
		return clock.Earliest(next, p.assessment.ReviewAt), p.saveIfChanged(ctx)
	}
	if err := p.correctClockStep(ctx); err != nil {
		return time.Time{}, err
	}
	queryErr := p.gatherEvidence(ctx)
	if _, isRelayFailure := errors.AsType[profile.RelayFailure](queryErr); queryErr != nil && !isRelayFailure {
		return time.Time{}, queryErr
	}
	if err := p.approveReachedContacts(ctx); err != nil {
		return time.Time{}, err
	}
	awaitsFailover, wasPublished := p.endHoldAfterLostBurst(ctx), p.evidence.IsPublished(p.account)
	withdrawalFailure, err := p.withdrawRevokedKeys(ctx, revocations, hasNewRevocations)
	if err != nil {
		return time.Time{}, err
	}
	failure, err := p.uploadPending(ctx)
	if err == nil && p.assessment.IsDueOnDevice(p.getTime()) {
		failure, err = p.sendFromDevice(ctx)
		p.assess()
	}
	if !wasPublished && p.evidence.IsPublished(p.account) {
		p.account.RecordPublication(p.getTime())
	}
	if err == nil && p.evidence.NeedsFormerSkip(p.contactIndex) && (p.evidence.IsPublished(p.account) || !p.assessment.HasNewRecipients()) {
		failure = cmp.Or(failure, p.skipFormerTags(ctx))
		p.assess()
	}
	var needsCheck bool
	if err == nil {
		needsCheck, err = p.uploadEarlierRedirects(ctx)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return time.Time{}, err
	}
	if p.evidence.Finish(p.assessment, cmp.Or(failure, withdrawalFailure, queryErr), p.GetTimers(), p.getTime()); needsCheck || awaitsFailover {
		p.evidence.RequestCheck(p.GetTimers(), p.getTime())
	}
	p.assess()
	if err = p.save(ctx); err == nil && slices.ContainsFunc(p.answers, func(answer announce.Answer) bool { return answer.Err == nil }) {
		// This follows the uploads, so that a contact's relay cannot delay them.
		err = p.Records.MergeFallbackRecord(ctx, p.account, p.contacts)
	}
	return clock.Earliest(p.evidence.NextCheck, p.assessment.ReviewAt), err
}

// correctClockStep keeps the corrected time continuous across a step of the device's clock. It precedes all other requests.
func (p *reconciliation) correctClockStep(ctx context.Context) error {
	if !p.evidence.MayHaveClockStep(p.account, p.getTime()) {
		return nil
	}
	if err := p.Records.CorrectClock(ctx, p.account); err != nil {
		return err
	}
	stored, err := p.Records.ReadAccount()
	if err != nil || stored.Progress.ClockOffset == p.account.Progress.ClockOffset {
		return err
	}
	// The first assessment has used the wrong time.
	if err := p.load(ctx); err != nil {
		return err
	}
	p.evidence.ClockOffset = p.account.Progress.ClockOffset
	return nil
}

// hasLostHolder reports whether a holder has begun to fail since the last requests.
func (p *reconciliation) hasLostHolder(tx *store.Tx) (bool, error) {
	checkedAt := records.ConvertToDeviceTime(p.account, p.evidence.CheckedAt)
	for holder, report := range p.evidence.Reports {
		if report.Upload == nil || !report.Failure.Since.IsZero() {
			continue
		}
		if state, err := tx.GetRelayState(holder); err != nil || state.FailingSince.After(checkedAt) {
			return true, err
		}
	}
	return false, nil
}

// saveIfChanged is for a reconciliation without requests, in which contacts, domains or time can still change a decision.
func (p *reconciliation) saveIfChanged(ctx context.Context) error {
	encoded, err := json.Marshal(p.evidence)
	if err != nil || p.assessment.Stage == p.account.GetStage() && bytes.Equal(encoded, p.storedEvidence) && slices.Equal(p.assessment.Domains, p.watchedDomains) {
		return err
	}
	return p.save(ctx)
}

func (p *reconciliation) save(ctx context.Context) error {
	return p.Records.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, now time.Time) error {
		if a.State.Merge(p.account.State); len(p.writtenCopies) > 0 {
			announce.ApplyCopies(a, p.writtenCopies, now)
			p.writtenCopies = nil
		}
		if p.evidence.Record(a, p.assessment, now); !p.IsForced {
			p.evidence.PostponeLookups(p.assessment)
		}
		if len(p.evidence.Unreached) > 0 {
			tx.Notify(store.TopicLookup) // One of them may be new, or have a new certificate.
		}
		for _, contact := range p.evidence.Lookups {
			if err := tx.RequestLookup(contact); err != nil {
				return err
			}
		}
		if !slices.Equal(p.assessment.Domains, p.watchedDomains) {
			if err := profile.SaveJSONState(tx, domainsStateName, p.assessment.Domains); err != nil {
				return err
			}
		}
		return profile.SaveJSONState(tx, evidenceStateName, p.evidence)
	})
}

// reloadContacts reports whether that has changed the pending addresses.
func (p *reconciliation) reloadContacts(ctx context.Context) (hasChanged bool, err error) {
	pending := p.assessment.ListPendingTags()
	if p.contacts, err = p.readContacts(ctx); err != nil {
		return false, err
	}
	p.tagContacts()
	p.assess()
	return !slices.Equal(pending, p.assessment.ListPendingTags()), nil
}

// uploadPending uploads until the holders have everything. failure says why they do not.
func (p *reconciliation) uploadPending(ctx context.Context) (failure, err error) {
	var served []address.Address
	for range maxPlans {
		if p.probeHolders(ctx) {
			p.applyHold()
		}
		hold := p.evidence.ComputeHold(p.isImmediate(), p.GetTimers(), p.getTime())
		plan := p.evidence.PlanUploads(p.account, p.assessment, p.answers, hold, p.GetTimers(), p.getTime())
		plan.Steps = slices.DeleteFunc(plan.Steps, func(step announce.Step) bool { return slices.Contains(served, step.Mailbox.Address) })
		if len(plan.Steps) == 0 {
			break
		}
		p.supersedeFirstRelease(plan.Steps)
		p.evidence.MarkRedirected(p.assessment)
		groups, err := p.buildGroups(ctx, plan)
		if err != nil {
			return nil, err
		}
		var answers []announce.Answer
		for index, step := range plan.Steps {
			if len(answers) == 0 {
				if answers, err = p.sendSteps(ctx, plan.Steps[index:index+p.countConcurrentSteps(plan.Steps[index:])], groups); err != nil {
					return nil, err
				}
			}
			answer := answers[0]
			answers = answers[1:]
			if step.IfStored != nil && api.HasCode(answer.Err, api.CodeConflict) {
				if hasChanged, err := p.recoverFromConflict(ctx, step.Mailbox); err != nil || hasChanged {
					return errors.New("your contacts have changed during the upload"), err
				}
				break
			}
			if served = append(served, step.Mailbox.Address); answer.Err != nil && !answer.IsUnsupported() && !step.IsOptional {
				failure = answer.Err
			}
			answer.IsUploadLost = answer.IsUploadLost && !step.IsStandby // Nothing waits for a standby.
			p.applyAnswer(answer)
		}
		if !p.hasUsableAnswer() {
			p.askRelays(ctx, p.account.ListMailboxes())
		}
		p.applyHold()
	}
	if p.assessment.Stage != announce.StageSaved || p.assessment.IsHeldByDevice {
		return failure, nil
	}
	for _, answer := range p.answers {
		if !answer.IsUnsupported() {
			failure = cmp.Or(failure, answer.Err)
		}
	}
	return cmp.Or(p.assessment.DescribeAwaitedRedirect(), failure, errNoHolder), nil
}

// recoverFromConflict follows a conditional upload that holder has refused. All that the plan rests on is outdated then: the
// sibling that has written there has written to the other holders too, and Run may have learned the addresses that it knows.
func (p *reconciliation) recoverFromConflict(ctx context.Context, holder announce.Mailbox) (hasChangedContacts bool, err error) {
	if hasChangedContacts, err = p.reloadContacts(ctx); err != nil || hasChangedContacts {
		return hasChangedContacts, err
	}
	var outdated []announce.Mailbox
	p.created, p.answers = "", slices.DeleteFunc(p.answers, func(earlier announce.Answer) bool {
		isOutdated := earlier.Mailbox == holder || earlier.Err == nil && p.account.State.HasSiblings()
		if isOutdated {
			outdated = append(outdated, earlier.Mailbox)
		}
		return isOutdated
	})
	p.askRelays(ctx, outdated)
	p.evidence.ApplyConflict(holder)
	p.assess()
	p.identifySiblingAddresses(ctx)
	return false, nil
}
