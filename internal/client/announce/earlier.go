package announce

import (
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
)

// EarlierRedirect uploads, under a version of an earlier burst, the new addresses of contacts whose
// former relays have not taken it. They are owed that version, and must not wait for a further hold.
type EarlierRedirect struct {
	// Account has the changes of that version.
	Account *Account
	Plan    Plan
}

// PlanEarlierRedirects returns what is due while the required version is held. isAwaited means that an
// earlier version still has such a former address, whose relay may yet take it.
func (e *Evidence) PlanEarlierRedirects(a *Account, assessment *Assessment, answers []Answer, timers Timers, now time.Time) (redirect EarlierRedirect, isAwaited bool) {
	timers = timers.withDefaults()
	versions := a.ListRecentVersions(timers)
	index := slices.IndexFunc(versions, func(earlier DueVersion) bool { return earlier.DueAt.Before(versions[0].DueAt) })
	if index < 0 || e.HoldEnd.Sub(now) <= timers.minHold() {
		return redirect, false
	}
	if redirect.Account = (&Account{State: versions[index].State, Progress: a.Progress}); redirect.Account.ComputeKeyEpoch() != a.ComputeKeyEpoch() {
		return EarlierRedirect{}, false
	}
	var delivered, missing release.TagSet
	for _, answer := range answers {
		if status := answer.findUpload(versions[index].Version); status != nil {
			delivered = delivered.Union(status.Delivered)
		}
	}
	for _, answer := range answers {
		status := answer.findUpload(versions[index].Version)
		if status == nil || a.State.IsHiddenFrom(answer.Mailbox.Address) {
			continue
		}
		former, successors, awaitsReply := listFailedFormers(assessment.pending, status, delivered)
		if isAwaited = isAwaited || awaitsReply; len(former) == 0 {
			continue
		}
		step := redirect.Account.newStep()
		step.Mailbox, step.IsStandby, step.Missing, missing = answer.Mailbox, status.IsStandby, successors, missing.Union(successors)
		step.Skip, step.Replaced, step.Revision = status.Skip.Union(former), status.Replaced.Union(former), status.Revision+1
		step.IfStored = &api.UploadCounts{RecipientCount: status.RecipientCount, LeaseCount: status.LeaseCount}
		if len(step.Skip) <= release.MaxTags {
			redirect.Plan.Steps = append(redirect.Plan.Steps, step)
		}
	}
	redirect.Plan.Recipients, redirect.Plan.IsAddition = assessment.ListRecipients(missing), true
	return redirect, isAwaited
}

// listFailedFormers selects the contacts of whom status holds only former addresses. It returns those addresses and
// the current ones if the holder cannot send to them, and otherwise sets isAwaited.
func listFailedFormers(contacts []pendingContact, status *api.UploadStatus, delivered release.TagSet) (former, successors release.TagSet, isAwaited bool) {
	isHeld := func(target Target) bool { return status.Held.Contains(target.Tag) }
	mayArrive := func(target Target) bool {
		outage, isDown := status.Down[target.Address.Domain()]
		isInFlight := status.LeaseCount > 0 && !status.Unsent.Contains(target.Tag)
		return isHeld(target) && (!isDown || isInFlight && time.Duration(outage) < deathThreshold)
	}
	for _, contact := range contacts {
		switch {
		case !slices.ContainsFunc(contact.former, isHeld) || slices.ContainsFunc(contact.current, isHeld):
		case contact.hasTarget(func(target Target) bool { return delivered.Contains(target.Tag) }):
		case slices.ContainsFunc(contact.former, mayArrive):
			isAwaited = true
		default:
			for _, target := range contact.former {
				former = append(former, target.Tag)
			}
			for _, target := range contact.targets {
				successors = append(successors, target.getDeliveryTag())
			}
		}
	}
	return release.NewTagSet(former), release.NewTagSet(successors), isAwaited
}
