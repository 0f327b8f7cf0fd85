package announce

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/clock"
)

const (
	// maxAttempts is the number of consecutive failures after which a pass
	// treats a relay as unreachable. One lost packet causes no failover.
	maxAttempts = 2
	// maxRequestsPerAnnouncement and maxOpenings end a pass against a relay
	// that answers every request with a conflict or a tombstone.
	maxRequestsPerAnnouncement = 32
	maxOpenings                = 8
)

// Pass is one run of the announcement loop. The caller repeats, until it gets
// ActionWait:
//
//  1. In one transaction: load the account, call Apply with the result of the
//     previous step, call Next, and store the account.
//  2. Perform the step.
//
// A Pass may be dropped at any point. The account may change between steps.
type Pass struct {
	timers Timers
	random io.Reader
	// started is false while the checkpoint may still make the pass unnecessary.
	started    bool
	force      bool
	releaseNow bool

	digest       []byte
	observations map[api.ID]observation
	// probes maps an address to the first error of its relay in this pass, or
	// to nil if the relay has answered every request.
	probes map[address.Address]error
	// timeouts has the relays whose last request timed out, by domain.
	timeouts                    map[string]error
	copies                      map[string]copyVisit
	hasRetriedCopies            bool
	openingCount, recoveryCount int
	// holders maps a probed address to its Result.Holder.
	holders map[address.Address]api.ID
}

// observation is the outcome of the last request about an announcement.
type observation struct {
	// err is set if the relay failed. Otherwise status.State is empty if the
	// relay does not know the announcement.
	err          error
	status       api.AnnouncementStatus
	at           time.Time
	requestCount int
	failureCount int
	// heldVersion is the announcement's HeldVersion after the request.
	heldVersion uint32
	// isInconclusive asks for another request.
	isInconclusive bool
}

func (o observation) isAbsent() bool { return o.err == nil && o.status.State == "" }

// NewPass returns a pass that takes identifiers and session keys from random.
// With force it asks the relays even if no check is due.
func NewPass(timers Timers, random io.Reader, force bool) *Pass {
	return &Pass{
		timers:       timers.withDefaults(),
		random:       random,
		started:      force,
		force:        force,
		observations: make(map[api.ID]observation),
		probes:       make(map[address.Address]error),
		timeouts:     make(map[string]error),
		holders:      make(map[address.Address]api.ID),
		copies:       make(map[string]copyVisit),
	}
}

// AssumeReachable saves the probe of a mailbox that the caller has just used.
func (p *Pass) AssumeReachable(mailbox address.Address) { p.probes[mailbox] = nil }

// ReleaseNow makes the pass treat the newest change as immediate.
func (p *Pass) ReleaseNow() { p.releaseNow = true }

// Apply records the result of step in the pass and in a.
func (p *Pass) Apply(a *Account, step Step, result Result, now time.Time) {
	if result.Recovered.ID != "" {
		p.applyRecovery(a, step, result.Recovered, now)
		return
	}
	switch step.Action {
	case ActionWait:
	case ActionReadRecipients:
		p.digest = result.Digest
	case ActionSyncRecord:
		p.applyRecordSync(a, result.Copies, now)
	case ActionProbe:
		p.probes[step.Login.Address], p.holders[step.Login.Address] = result.Err, result.Holder
	default:
		p.applyStatus(a, step, result, now)
	}
	switch domain := step.Login.Address.Domain(); {
	case step.Login.Address == "":
	case result.IsAnswered():
		delete(p.timeouts, domain)
		p.noteAnswer(domain)
	case isTimeout(result.Err):
		p.timeouts[domain] = result.Err
		if p.copies[domain].isSlow {
			// A failover must not wait for a second timeout of the same relay.
			p.applyRecordSync(a, []CopyResult{{Host: domain, Err: result.Err}}, now)
		}
	}
}

func (p *Pass) applyStatus(a *Account, step Step, result Result, now time.Time) {
	entry, found := a.State.FindAnnouncement(step.Announcement.ID)
	if !found {
		return
	}
	previous := p.observations[entry.ID]
	observed := observation{at: now, requestCount: previous.requestCount + 1}
	switch {
	case observed.requestCount > maxRequestsPerAnnouncement:
		observed.err = fmt.Errorf("relay %s: the announcement did not settle within %d requests", entry.Outbox.Domain(), maxRequestsPerAnnouncement)
	case result.Err == nil || api.HasCode(result.Err, api.CodeConflict):
		observed.status = result.Status
		observed.err = validateStatus(result.Status, a.State, entry)
	case !api.HasCode(result.Err, api.CodeNotFound):
		observed.err = result.Err
	}
	if observed.err != nil {
		observed.failureCount = previous.failureCount + 1
		_, wasFailing := a.Progress.Failures[entry.ID]
		observed.isInconclusive = observed.failureCount < maxAttempts && !wasFailing
	}
	if observed.status.Version > a.State.Version() {
		// A sibling has amended it. The account record has its change.
		clear(p.copies)
	}
	observed.heldVersion = max(entry.HeldVersion, observed.status.Version)
	p.observations[entry.ID] = observed
	if observed.isInconclusive {
		return
	}
	// An announcement that a sibling holds says nothing about the relay.
	if entry.Holder == result.Holder {
		p.probes[entry.Outbox], p.holders[entry.Outbox] = cmp.Or(p.probes[entry.Outbox], observed.err), result.Holder
	}

	if observed.err != nil {
		if a.Progress.Failures == nil {
			a.Progress.Failures = make(map[api.ID]Failure)
		}
		failure := a.Progress.Failures[entry.ID].extend(observed.err, now)
		if now.Sub(failure.Since) > maxCountedGap && now.Sub(a.Progress.Checked.At) > maxCountedGap {
			// The clock may have jumped ahead, which must not end the cancellations.
			failure.Since = now.Add(-longOutageDelay)
		}
		a.Progress.Failures[entry.ID] = failure
		entry.Closed = now.Sub(failure.Since) > giveUpAfter
		a.State.PutAnnouncement(entry)
		return
	}
	a.State.PutAnnouncement(deriveFacts(entry, observed.status))
	if _, carrier := FindCarrier(a.State); carrier.ID == entry.ID && !observed.isAbsent() {
		a.Progress.Report = Report{ID: entry.ID, At: now, Status: observed.status}
	}
	sentRecipients := result.Err == nil && (step.Action == ActionUpload || step.Recipients != RecipientsKeep)
	if sentRecipients {
		a.Progress.Recipients = MergedRecipients{ID: entry.ID, Digest: p.digest}
	}
}

// validateStatus keeps a faulty relay from suppressing later announcements.
func validateStatus(status api.AnnouncementStatus, state *account.State, entry account.Announcement) error {
	switch status.State {
	case api.StateCancelled:
		return nil
	case api.StateHeld, api.StateReleased, api.StateDone:
		if status.Version == 0 || status.Version > state.Version() {
			return fmt.Errorf("relay %s reports version %d, but the newest known version is %d", entry.Outbox.Domain(), status.Version, state.Version())
		}
		return nil
	default:
		return fmt.Errorf("relay %s reports the unknown announcement state %q", entry.Outbox.Domain(), status.State)
	}
}

// ApplyReport records in state what a status that was requested outside a pass
// says, where the zero status stands for CodeNotFound. It ignores a status that a pass would treat as a failure.
func ApplyReport(state *account.State, report Report) {
	if entry, found := state.FindAnnouncement(report.ID); found && (report.Status.State == "" || validateStatus(report.Status, state, entry) == nil) {
		state.PutAnnouncement(deriveFacts(entry, report.Status))
	}
}

// deriveFacts returns entry with the facts that follow from status.
func deriveFacts(entry account.Announcement, status api.AnnouncementStatus) account.Announcement {
	switch status.State {
	case api.StateHeld:
		entry.HeldVersion = status.Version
	case api.StateReleased, api.StateDone:
		entry.ReleasedVersion = status.Version
		entry.Served = status.Served || status.State == api.StateDone
		entry.Complete = status.State == api.StateDone && status.Refused == 0
	case api.StateCancelled:
		entry.Closed = true
	default:
		// A relay that lost an announcement after its release delivers no more of it.
		entry.Closed = entry.ReleasedVersion != 0
	}
	return entry
}

// Next returns the next step. It may change a, which must be durable before
// the step is performed. It fails only if the source of randomness does.
func (p *Pass) Next(a *Account, now time.Time) (Step, error) {
	step, err := p.selectStep(a, now)
	step.Rechecks = p.listRechecks(a.State, step)
	return step, err
}

func (p *Pass) selectStep(a *Account, now time.Time) (Step, error) {
	if activeAt := a.Progress.SiblingActiveAt; !p.started && !now.Before(activeAt) {
		if takeoverAt := activeAt.Add(p.timers.takeoverDelay()); now.Before(takeoverAt) {
			return Step{Action: ActionWait, Until: takeoverAt}, nil
		}
	}
	var step Step
	if !p.started {
		var skip bool
		step, skip = p.consultCheckpoint(a, now)
		p.started = !skip
	}
	p.dropOutdatedObservations(a.State)
	plan := p.planRecordSync(a, now)
	if p.started && (len(p.copies) > 0 || len(plan.hosts) == 0) {
		if step, found := p.planAmendment(a, now); found {
			return step, nil
		}
	}
	if p.started && len(plan.hosts) == 0 && (len(plan.slowHosts) == 0 || mayBeHeld(a.State)) {
		var err error
		if step, err = p.observeOrDecide(a, now); err != nil {
			return Step{}, err
		}
		// No other request is sent before the siblings can know that it may be.
		plan = p.planRecordSync(a, now)
	}
	// A slow copy may have a sibling's announcement, which only an upload and the
	// end of the pass have to wait for.
	needsSlowCopies := step.Action == ActionWait || step.Action == ActionProbe || step.Action == ActionUpload
	if len(plan.hosts) > 0 || len(plan.slowHosts) > 0 && needsSlowCopies {
		return p.newSyncStep(a, plan), nil
	}
	if step.Action == ActionWait {
		step.Until = clock.Earliest(step.Until, plan.next)
	}
	return step, nil
}

// dropOutdatedObservations forgets what a sibling's write has superseded: a status
// that precedes its upload or amendment, and a failure whose only cause was a
// version that this device did not know.
func (p *Pass) dropOutdatedObservations(state *account.State) {
	maps.DeleteFunc(p.observations, func(id api.ID, observed observation) bool {
		entry, _ := state.FindAnnouncement(id)
		if observed.err != nil {
			return validateStatus(observed.status, state, entry) == nil
		}
		return entry.IsOpen() && entry.HeldVersion > observed.heldVersion
	})
}

// planAmendment returns the next step toward the amendment of an announcement
// that a relay may hold with an outdated list. It races with the release, so it
// waits neither for slow copies nor for the status of another announcement. The pass
// has already offered the change itself to every copy.
func (p *Pass) planAmendment(a *Account, now time.Time) (step Step, found bool) {
	if stage, _ := FindCarrier(a.State); stage == StageReleased || stage == StageServed {
		return Step{}, false
	}
	isObservationDue := false
	for _, entry := range slices.Backward(listWatched(a.State)) {
		observed, isObserved := p.observations[entry.ID]
		switch {
		case entry.OfferedVersion == 0 || entry.Holder != "":
			continue
		case observed.err == nil && entry.HeldVersion >= a.State.RequiredVersion():
			return step, found
		case !isObserved || observed.isInconclusive:
			// observeOrDecide repeats a request, after the record has been merged.
			if !isObservationDue && !isObserved {
				step, found = newStep(ActionObserve, a.State, entry), true
			}
			isObservationDue = true
			continue
		case observed.err != nil || observed.isAbsent():
			continue
		case p.digest == nil:
			return Step{Action: ActionReadRecipients}, true
		}
		step, _ = p.amend(a, entry, now)
		release := observed.at.Add(time.Duration(observed.status.ReleaseIn))
		if release.Sub(now) < p.timers.Hold/2 {
			return p.extendHoldFirst(a.State, step, release, now), true
		}
		if plan := p.planRecordSync(a, now); len(plan.hosts) > 0 {
			// There is time to tell the siblings of the offer first.
			return p.newSyncStep(a, plan), true
		}
		return step, true
	}
	return step, found
}

func (p *Pass) observeOrDecide(a *Account, now time.Time) (Step, error) {
	for _, entry := range slices.Backward(listWatched(a.State)) {
		if observed, found := p.observations[entry.ID]; !found || observed.isInconclusive {
			step := newStep(ActionObserve, a.State, entry)
			step.IsRetry = observed.isInconclusive && observed.status.State == ""
			return step, nil
		}
	}
	return p.decide(a, now)
}

func isTimeout(err error) bool {
	timeout, ok := errors.AsType[net.Error](err)
	return ok && timeout.Timeout()
}

// consultCheckpoint returns skip = false if the pass has to ask the relays.
func (p *Pass) consultCheckpoint(a *Account, now time.Time) (step Step, skip bool) {
	checked := &a.Progress.Checked
	if len(listWatched(a.State)) == 0 && !needsAnnouncement(a.State) {
		return Step{Action: ActionWait}, true
	}
	if checked.Subject != describeSubject(a.State) || now.Before(checked.At) || isDue(checked.Next, now) {
		return Step{}, false
	}
	if isDue(checked.NextRecipients, now) {
		if p.digest == nil {
			return Step{Action: ActionReadRecipients}, true
		}
		if !bytes.Equal(p.digest, a.Progress.Recipients.Digest) {
			return Step{}, false
		}
		checked.NextRecipients = p.timers.computeRecipientsCheck(a.Progress.Report, now)
	}
	return Step{Action: ActionWait, Until: clock.Earliest(checked.Next, checked.NextRecipients)}, true
}

func needsAnnouncement(state *account.State) bool {
	stage, _ := FindCarrier(state)
	return stage == StageSaved
}

func isDue(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }

// computeRecipientsCheck returns a time shortly before the release. One late
// comparison catches every contact that moved during the hold, for one upload.
func (t Timers) computeRecipientsCheck(report Report, now time.Time) time.Time {
	check := report.At.Add(time.Duration(report.Status.ReleaseIn) - t.minHold())
	if report.Status.State != api.StateHeld || !check.After(now) {
		return time.Time{}
	}
	return check
}

// listWatched returns the announcements whose status still matters, by rank.
func listWatched(state *account.State) []account.Announcement {
	var watched []account.Announcement
	required := state.RequiredVersion()
	stage, _ := FindCarrier(state)
	for _, entry := range state.Announcements {
		if entry.IsOpen() || (stage != StageServed && !entry.Closed && entry.ReleasedVersion >= required) {
			watched = append(watched, entry)
		}
	}
	return watched
}

func describeSubject(state *account.State) string {
	var subject strings.Builder
	stage, _ := FindCarrier(state)
	fmt.Fprint(&subject, stage, " ", state.RequiredVersion())
	for _, entry := range listWatched(state) {
		fmt.Fprint(&subject, " ", entry.ID)
	}
	return subject.String()
}

// finish ends the pass. failoverAt is zero unless a failover is pending.
func (p *Pass) finish(a *Account, failoverAt, now time.Time) Step {
	checked := Checkpoint{At: now, Subject: describeSubject(a.State), Next: failoverAt, FailoverAt: failoverAt}
	watched := listWatched(a.State)
	maps.DeleteFunc(a.Progress.Failures, func(id api.ID, _ Failure) bool {
		return p.observations[id].err == nil ||
			!slices.ContainsFunc(watched, func(entry account.Announcement) bool { return entry.ID == id })
	})
	for _, entry := range watched {
		checked.Next = clock.Earliest(checked.Next, p.computeNextCheck(a, entry, now))
	}
	if !a.Progress.NoOutbox.Since.IsZero() {
		checked.Next = clock.Earliest(checked.Next, a.Progress.NoOutbox.computeRetry(p.timers, now))
	}
	if stage, _ := FindCarrier(a.State); stage == StageQueued {
		checked.NextRecipients = p.timers.computeRecipientsCheck(a.Progress.Report, now)
	}
	if checked.Next.IsZero() {
		checked = Checkpoint{} // An idle account is not written again.
	}
	a.Progress.Checked = checked
	return Step{Action: ActionWait, Until: clock.Earliest(checked.Next, checked.NextRecipients)}
}

// computeNextCheck returns when to ask about entry again. The receipt normally
// arrives earlier and makes that request unnecessary.
func (p *Pass) computeNextCheck(a *Account, entry account.Announcement, now time.Time) time.Time {
	observed := p.observations[entry.ID]
	switch {
	case observed.err != nil:
		return a.Progress.Failures[entry.ID].computeRetry(p.timers, now)
	case entry.Holder != "" && observed.status.ReleaseIn > 0:
		// The request itself releases what the device holds.
		return observed.at.Add(min(time.Duration(observed.status.ReleaseIn), p.timers.MaxHold))
	case observed.status.State == api.StateHeld:
		releaseIn := min(time.Duration(observed.status.ReleaseIn), p.timers.MaxHold)
		return observed.at.Add(releaseIn + maxRetryDelay)
	default:
		age := now.Sub(entry.OpenedAt.Time())
		return now.Add(min(max(age/8, maxRetryDelay), longOutageDelay))
	}
}

func newStep(action Action, state *account.State, entry account.Announcement) Step {
	login, _ := state.FindCredentials(entry.Outbox)
	return Step{Action: action, Announcement: entry, Login: login}
}
