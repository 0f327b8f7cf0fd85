package announce

import (
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/release"
)

// EarlierRedirect uploads, under a version of an earlier burst, the new addresses of contacts whose
// former relays have not taken it. They are owed that version, and must not wait for a further hold.
type EarlierRedirect struct {
	// Account has the changes of that version.
	Account *Account
	Plan    Plan
	// contacts has the former addresses that the plan replaces.
	contacts []replacedContact
}

type replacedContact struct {
	*taggedContact
	former Target
}

// ListQuestions asks the new addresses for the updates to the former ones. A holder that has finished
// the earlier version no longer lists it, so only a drain's copy shows that it has reached them.
func (r EarlierRedirect) ListQuestions(key account.DeliveryKey) (questions []Question) {
	for _, contact := range r.contacts {
		notations := contact.readNotations()
		id := key.DeriveUpdateID(contact.former.Tag, notations.Salt, r.Account.State.RequiredVersion())
		for _, target := range contact.current {
			questions = append(questions, Question{contact.Fingerprint, ledger.ListedAddress{Address: target.Address, IsFlagged: notations.IsFlagged(target.Address)}, id})
		}
	}
	return questions
}

// findOverdueVersion returns the last version of the previous burst, unless the required one is due soon enough to replace it.
func (e *Evidence) findOverdueVersion(a *Account, timers Timers, now time.Time) (earlier DueVersion, found bool) {
	versions := a.ListRecentVersions(timers)
	index := slices.IndexFunc(versions, func(earlier DueVersion) bool { return earlier.DueAt.Before(versions[0].DueAt) })
	if index < 0 || e.HoldEnd.Sub(now) <= timers.minHold() {
		return earlier, false
	}
	// After `move --now`, the further hold may end as early as the first would have. One update then serves both.
	earlier = versions[index]
	return earlier, e.HoldEnd.After(earlier.State.GetLatestListTime().Add(timers.Hold+timers.FailoverGrace)) &&
		(&Account{State: earlier.State}).ComputeKeyRotationID() == a.ComputeKeyRotationID()
}

// ListFailoverQuestions asks whether the previous burst or a later version has arrived, once its failover is due and no holder of it
// answers. The required version is that failover, so an absent update ends its hold. isAwaited means that it is not due yet.
func (e *Evidence) ListFailoverQuestions(a *Account, assessment *Assessment, answers []Answer, key account.DeliveryKey, timers Timers, now time.Time) (questions []Question, isAwaited bool) {
	timers = timers.withDefaults()
	earlier, found := e.findOverdueVersion(a, timers, now)
	failoverAt := earlier.DueAt.Add(timers.FailoverGrace)
	isFailingHolder := func(answer Answer) bool {
		return answer.Err != nil && !answer.IsUnsupported() && slices.Contains(earlier.State.ListAddresses(), answer.Mailbox.Address)
	}
	if !found || now.After(failoverAt.Add(timers.Hold)) || !slices.ContainsFunc(answers, isFailingHolder) ||
		slices.ContainsFunc(answers, func(answer Answer) bool { return answer.findUpload(earlier.Version) != nil }) {
		return nil, false
	} else if now.Before(failoverAt) {
		return nil, true
	}
	// Once any of these has arrived, the failover is complete, and a further change is held as usual.
	versions := slices.DeleteFunc(a.ListRecentVersions(timers)[1:], func(other DueVersion) bool { return other.Version < earlier.Version })
	for _, contact := range assessment.pending {
		notations := contact.readNotations()
		for _, target := range contact.current {
			// A drain may have brought the update of a former address.
			for _, source := range append([]Target{target}, contact.former...) {
				asked := ledger.ListedAddress{Address: target.Address, IsFlagged: notations.IsFlagged(target.Address)}
				for _, other := range versions {
					questions = append(questions, Question{contact.Fingerprint, asked, key.DeriveUpdateID(source.Tag, notations.Salt, other.Version)})
				}
			}
		}
	}
	return questions, false
}

// PlanEarlierRedirects returns what is due while the required version is held. isAwaited means that an
// earlier version still has such a former address, whose relay may yet take it.
// reached has the contacts at which EarlierRedirect.ListQuestions has found it.
func (e *Evidence) PlanEarlierRedirects(a *Account, assessment *Assessment, answers []Answer, reached map[cert.Fingerprint]bool, timers Timers, now time.Time) (redirect EarlierRedirect, isAwaited bool) {
	timers = timers.withDefaults()
	earlier, found := e.findOverdueVersion(a, timers, now)
	if !found {
		return redirect, false
	}
	redirect.Account = &Account{State: earlier.State, Progress: a.Progress}
	var missing release.TagSet
	var all earlierHoldings
	contacts := slices.DeleteFunc(slices.Clone(assessment.pending), func(contact pendingContact) bool { return reached[contact.Fingerprint] })
	for _, answer := range answers {
		if status := answer.findUpload(earlier.Version); status != nil {
			all.add(status)
		}
	}
	for _, answer := range answers {
		status := answer.findUpload(earlier.Version)
		if status == nil || a.State.IsHiddenFrom(answer.Mailbox.Address) {
			continue
		}
		redirects := redirectSet{}
		former, successors, awaitsReply := redirect.addFailedFormers(contacts, status, all, redirects)
		if isAwaited = isAwaited || awaitsReply; len(former) == 0 {
			continue
		}
		step := redirect.Account.newStep()
		step.Mailbox, step.IsStandby, step.Missing, missing = answer.Mailbox, status.IsStandby, successors, missing.Union(successors)
		step.Skip, step.Replaced, step.Revision = status.Skip.Union(former), status.Replaced.Union(former), status.Revision+1
		step.IfStored = &api.UploadCounts{RecipientCount: status.RecipientCount, LeaseCount: status.LeaseCount}
		if step.Redirects = redirects.listRedirects(); len(step.Skip) <= release.MaxTags {
			redirect.Plan.Steps = append(redirect.Plan.Steps, step)
		}
	}
	redirect.Plan.Recipients, redirect.Plan.IsAddition = assessment.ListRecipients(missing), true
	return redirect, isAwaited
}

// earlierHoldings is the union of the holders of one version. They must all get the same redirects.
type earlierHoldings struct {
	delivered release.TagSet
	uploads   []*api.UploadStatus
}

func (h *earlierHoldings) add(status *api.UploadStatus) {
	h.delivered, h.uploads = h.delivered.Union(status.Delivered), append(h.uploads, status)
}

// maySendTo reports whether no holder lists the relay of target as down, or one has a recent attempt.
func (h earlierHoldings) maySendTo(target Target) bool {
	domain, isDown := target.Address.Domain(), false
	for _, status := range h.uploads {
		if hasRecentAttempt(status, target.Tag, domain) {
			return true
		}
		_, isListed := status.Down[domain]
		isDown = isDown || isListed
	}
	return !isDown
}

// addFailedFormers selects the contacts of whom status holds only former addresses. It returns those addresses and
// the current ones if a holder cannot send to them, and otherwise sets isAwaited. A holder that does not
// answer keeps those addresses, so they also go into redirects.
func (r *EarlierRedirect) addFailedFormers(contacts []pendingContact, status *api.UploadStatus, all earlierHoldings, redirects redirectSet) (former, successors release.TagSet, isAwaited bool) {
	isHeld := func(target Target) bool { return status.Held.Contains(target.Tag) }
	mayArrive := func(target Target) bool { return isHeld(target) && all.maySendTo(target) }
	for _, contact := range contacts {
		switch {
		case !slices.ContainsFunc(contact.former, isHeld) || slices.ContainsFunc(contact.current, isHeld):
		case contact.hasTarget(func(target Target) bool { return all.delivered.Contains(target.Tag) }):
		case slices.ContainsFunc(contact.former, mayArrive):
			isAwaited = true
		default:
			for _, target := range contact.former {
				if former = append(former, target.Tag); isHeld(target) {
					r.contacts = append(r.contacts, replacedContact{contact.taggedContact, target})
					redirects.add(heldAddress{target.Tag, target.Address.Domain()}, contact.listDeliveryTags())
				}
			}
			successors = append(successors, contact.listDeliveryTags()...)
		}
	}
	return release.NewTagSet(former), release.NewTagSet(successors), isAwaited
}
