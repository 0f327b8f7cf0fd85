package announce

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
)

// decide returns the next step once every watched announcement is observed.
func (p *Pass) decide(a *Account, now time.Time) (Step, error) {
	if a.State.RequiredVersion() == 0 {
		return p.finish(a, time.Time{}, now), nil
	}
	if released, found := p.findTrustedRelease(a.State); found {
		a.Progress.NoOutbox = Failure{}
		return p.cancelOthers(a, released, released.ReleasedVersion, now), nil
	}

	for _, entry := range slices.Backward(listWatched(a.State)) {
		if p.observations[entry.ID].err == nil {
			return p.advanceWinner(a, entry, now), nil
		}
		if failoverAt := p.timers.computeFailoverTime(a, entry); now.Before(failoverAt) {
			return p.finish(a, failoverAt, now), nil
		}
	}
	return p.open(a, now)
}

// advanceWinner returns the next step for the highest-ranked open announcement
// whose relay is reachable. It cancels only announcements of a lower rank, or
// ones that were never uploaded, so two devices cannot cancel each other's.
func (p *Pass) advanceWinner(a *Account, winner account.Announcement, now time.Time) Step {
	a.Progress.NoOutbox = Failure{}
	if p.digest == nil {
		return Step{Action: ActionReadRecipients}
	}
	observed := p.observations[winner.ID]
	if observed.isAbsent() {
		if step, found := p.resolveRivals(a.State, winner); found {
			return step
		}
		return p.upload(a, winner, now)
	}
	if step, needed := p.amend(a, winner, now); needed {
		return step
	}
	// The winner holds the newest list, so cancelling the others cannot lose it.
	return p.cancelOthers(a, winner, observed.status.Version, now)
}

// findTrustedRelease returns an announcement that was released with the newest
// list, by a relay that has served it or is still reachable.
func (p *Pass) findTrustedRelease(state *account.State) (account.Announcement, bool) {
	required := state.RequiredVersion()
	for _, entry := range state.Announcements {
		observed, isObserved := p.observations[entry.ID]
		isDelivering := !entry.Closed && isObserved && observed.err == nil
		if entry.ReleasedVersion >= required && (entry.IsServed() || isDelivering) {
			return entry, true
		}
	}
	return account.Announcement{}, false
}

// resolveRivals returns a step to take before the upload of winner, so that at
// no moment two reachable relays hold an announcement. If a rival is held, the
// winner yields to it; otherwise the rivals get tombstones. Both steps cancel
// only what was never uploaded, so neither can lose an update.
func (p *Pass) resolveRivals(state *account.State, winner account.Announcement) (step Step, found bool) {
	for _, rival := range state.Announcements {
		observed := p.observations[rival.ID]
		if rival.ID == winner.ID || !rival.IsOpen() || observed.err != nil {
			continue
		}
		// What this device holds is released only as the winner, so yielding to
		// it gains nothing.
		if !observed.isAbsent() && rival.Holder == "" {
			return newStep(ActionCancel, state, winner), true
		}
		step, found = newStep(ActionCancel, state, rival), true
		step.Version = observed.status.Version
	}
	return step, found
}

// cancelOthers cancels the next open announcement that kept makes redundant, or
// ends the pass. version is the version that kept carries.
func (p *Pass) cancelOthers(a *Account, kept account.Announcement, version uint32, now time.Time) Step {
	for _, entry := range a.State.Announcements {
		observed := p.observations[entry.ID]
		if entry.ID != kept.ID && entry.IsOpen() && observed.err == nil {
			step := newStep(ActionCancel, a.State, entry)
			step.Version = max(version, observed.status.Version)
			return step
		}
	}
	return p.finish(a, time.Time{}, now)
}

// computeFailoverTime returns when to stop waiting for the failing relay of
// entry. The zero time means at once.
func (t Timers) computeFailoverTime(a *Account, entry account.Announcement) time.Time {
	required := a.State.RequiredVersion()
	if max(entry.OfferedVersion, entry.HeldVersion, entry.ReleasedVersion) < required {
		// The relay lacks the newest list, so waiting cannot save a set.
		return time.Time{}
	}
	start := a.Progress.Failures[entry.ID].Since
	// The upper bound is for a change that a wrong clock has dated in the future.
	remaining := min(max(t.findBurst(a.State).deadline.Sub(start), 0), t.MaxHold)
	return start.Add(remaining + t.FailoverGrace)
}

// IsWinner reports whether a pass would leave the open announcement id to
// carry the newest list, judging by the failures that are recorded in a.
func IsWinner(a *Account, id api.ID, timers Timers, now time.Time) bool {
	if stage, _ := FindCarrier(a.State); stage == StageServed {
		return false
	}
	for _, entry := range slices.Backward(listWatched(a.State)) {
		if _, isFailing := a.Progress.Failures[entry.ID]; entry.ID == id || !isFailing || now.Before(timers.withDefaults().computeFailoverTime(a, entry)) {
			return entry.ID == id
		}
	}
	return false
}

// open adds an announcement that outranks all known ones, on the first
// reachable relay: current addresses first, each group newest first.
func (p *Pass) open(a *Account, now time.Time) (Step, error) {
	var cause error
	for _, mailbox := range a.ListTrustedMailboxes() {
		probeErr, probed := p.probes[mailbox.Address]
		if timeoutErr := p.timeouts[mailbox.Address.Domain()]; !probed && timeoutErr != nil {
			probeErr, probed = timeoutErr, true
		}
		if !probed {
			return Step{Action: ActionProbe, Login: mailbox.Credentials}, nil
		}
		if probeErr != nil {
			cause = cmp.Or(cause, probeErr)
			continue
		}
		if p.holders[mailbox.Address] != "" && p.mayHaveCurrentOutbox(a.State) {
			continue
		}
		if p.digest == nil {
			// Before the opening, so that one write to the account record
			// covers it together with the offer.
			return Step{Action: ActionReadRecipients}, nil
		}
		if p.openingCount++; p.openingCount > maxOpenings {
			cause = fmt.Errorf("relay %s: %d announcements in a row were cancelled", mailbox.Address.Domain(), maxOpenings)
			break
		}
		entry, err := p.newAnnouncement(a.State, mailbox.Address, now)
		if err != nil {
			return Step{}, err
		}
		a.State.PutAnnouncement(entry)
		p.observations[entry.ID] = observation{at: now}
		return p.decide(a, now)
	}
	a.Progress.NoOutbox = a.Progress.NoOutbox.extend(cause, now)
	return p.finish(a, time.Time{}, now), nil
}

// mayHaveCurrentOutbox reports whether a current address may be on a reachable
// relay with an outbox, which is better than holding the announcement on a device.
func (p *Pass) mayHaveCurrentOutbox(state *account.State) bool {
	return slices.ContainsFunc(state.ListAddresses(), func(current address.Address) bool {
		return p.probes[current] == nil && p.holders[current] == ""
	})
}

func (p *Pass) newAnnouncement(state *account.State, outbox address.Address, now time.Time) (account.Announcement, error) {
	id, err := account.NewID(p.random)
	if err != nil {
		return account.Announcement{}, err
	}
	secret := make([]byte, account.SecretSize)
	if _, err := io.ReadFull(p.random, secret); err != nil {
		return account.Announcement{}, fmt.Errorf("generate session key: %w", err)
	}
	return account.Announcement{
		ID:         id,
		Generation: state.NextGeneration(),
		OpenedAt:   account.NewTimestamp(now),
		Outbox:     outbox,
		Holder:     p.holders[outbox],
		Secret:     secret,
	}, nil
}

func (p *Pass) upload(a *Account, entry account.Announcement, now time.Time) Step {
	step := offerVersion(ActionUpload, a.State, entry)
	remaining := p.timers.computeRemainingHold(p.timers.findBurst(a.State), now)
	step.ReleaseAfter = p.computeReleaseAfter(a.State, entry, remaining)
	step.ReleaseDeadline = max(api.Duration(remaining), *step.ReleaseAfter)
	return step
}

// amend returns the amendment that brings the held entry up to date.
func (p *Pass) amend(a *Account, entry account.Announcement, now time.Time) (step Step, needed bool) {
	status := p.observations[entry.ID].status
	// The relay enforces the deadline of the upload, so no device clock is needed.
	releaseAfter := p.computeReleaseAfter(a.State, entry, p.timers.Hold)

	step = newStep(ActionAmend, a.State, entry)
	switch {
	case status.Version < a.State.RequiredVersion():
		step = offerVersion(ActionAmend, a.State, entry)
		step.ReleaseAfter = releaseAfter
	case *releaseAfter == 0 && status.ReleaseIn > 0:
		step.ReleaseAfter = releaseAfter
	case time.Duration(status.ReleaseIn) > p.timers.MaxHold+DefaultFailoverGrace:
		// The relay's clock was set back during the hold.
		step.ReleaseAfter = p.computeReleaseAfter(a.State, entry, p.timers.findBurst(a.State).release.Sub(now))
	}
	step.IfRevision = status.Revision

	merged := a.Progress.Recipients
	switch {
	case bytes.Equal(status.RecipientsDigest, p.digest):
		a.Progress.Recipients = MergedRecipients{ID: entry.ID, Digest: p.digest}
	case merged.ID == entry.ID && bytes.Equal(merged.Digest, p.digest):
		// The set has been edited by a sibling since this device merged its own.
	case merged.ID == entry.ID && bytes.Equal(merged.Digest, status.RecipientsDigest):
		step.Recipients = RecipientsReplace
	default:
		step.Recipients = RecipientsMerge
	}
	return step, step.ReleaseAfter != nil || step.Recipients != RecipientsKeep
}

// extendHoldFirst returns amendment, or a request that only postpones release if
// amendment has to build chunks first. Sending the list without the chunks instead
// could leave out a contact, if the device crashed between the two requests.
func (p *Pass) extendHoldFirst(state *account.State, amendment Step, release, now time.Time) Step {
	const maxRequestCount = 2 // The status, and one extension that met a conflict.
	gain := now.Add(p.timers.computeRemainingHold(p.timers.findBurst(state), now)).Sub(release)
	if amendment.Recipients != RecipientsKeep && time.Duration(*amendment.ReleaseAfter) == p.timers.Hold && gain > p.timers.minHold() &&
		p.observations[amendment.Announcement.ID].requestCount <= maxRequestCount {
		amendment.Version, amendment.Recipients = 0, RecipientsKeep
	}
	return amendment
}

// offerVersion returns a step that sends the current list, and records that the
// relay may have it from now on.
func offerVersion(action Action, state *account.State, entry account.Announcement) Step {
	entry.OfferedVersion = state.Version()
	state.PutAnnouncement(entry)
	step := newStep(action, state, entry)
	step.Version = entry.OfferedVersion
	return step
}

// computeReleaseAfter limits hold to the range from minHold to Hold. It returns 0
// only for an immediate change, and only when no other announcement has to be
// cancelled first.
func (p *Pass) computeReleaseAfter(state *account.State, entry account.Announcement, hold time.Duration) *api.Duration {
	hasRival := slices.ContainsFunc(state.Announcements, func(other account.Announcement) bool {
		return other.ID != entry.ID && other.IsOpen() && p.observations[other.ID].err == nil
	})
	isImmediate := p.timers.findBurst(state).immediate
	switch {
	case (isImmediate || p.releaseNow) && !hasRival:
		return new(api.Duration(0))
	case isImmediate:
		hold = 0
	}
	return new(api.Duration(min(max(hold, p.timers.minHold()), p.timers.Hold)))
}

// computeRemainingHold returns how long an upload of current may be held at most.
// A burst that is overdue by twice MaxHold has long missed the deadline for reach,
// or only seems overdue because of a wrong clock. A short hold can cost a second
// set then, so it gets one Hold, which covers the rest of any burst.
func (t Timers) computeRemainingHold(current burst, now time.Time) time.Duration {
	remaining := current.deadline.Sub(now)
	switch {
	case current.immediate:
		return 0
	case remaining < -2*t.MaxHold:
		return t.Hold
	}
	return min(remaining, t.MaxHold)
}

// burst is the schedule of the changes that no earlier announcement carried.
type burst struct {
	release, deadline time.Time
	immediate         bool
}

// findBurst requires a state with at least one change after the first.
func (t Timers) findBurst(state *account.State) burst {
	required := state.RequiredVersion()
	var announced uint32
	for _, entry := range state.Announcements {
		if entry.ReleasedVersion < required {
			announced = max(announced, entry.ReleasedVersion)
		}
	}
	changes := state.ListChangesAfter(announced)
	last := changes[len(changes)-1].Time.Time()
	// A much older change has missed its deadline while no device could act.
	// It must not cut the hold of a new burst short.
	changes = slices.DeleteFunc(changes, func(change account.Change) bool { return last.Sub(change.Time.Time()) > 2*t.MaxHold })

	if slices.ContainsFunc(changes, func(change account.Change) bool { return change.Immediate }) {
		return burst{release: last, deadline: last, immediate: true}
	}
	current := burst{release: last.Add(t.Hold), deadline: changes[0].Time.Time().Add(t.MaxHold)}
	if current.release.After(current.deadline) {
		current.release = current.deadline
	}
	return current
}

// EstimateRelease returns about when entry was released, for a device that may
// not have seen it happen. The state must have a change after the first.
func EstimateRelease(state *account.State, entry account.Announcement, timers Timers) time.Time {
	release := timers.withDefaults().findBurst(state).release
	if opened := entry.OpenedAt.Time(); opened.After(release) {
		return opened
	}
	return release
}
