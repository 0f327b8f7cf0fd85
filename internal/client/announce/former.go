package announce

import (
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
)

// replaceFormerAddresses skips the addresses that a pending contact has left, because their
// drains would repeat the update. That includes those in no upload that this device has seen: a
// holder that does not answer may have one, and a sibling that has missed the move may add one.
// One that is delivered needs no skip, which would show the holder whose address a repeat goes to.
func (s *Assessment) replaceFormerAddresses(contact *taggedContact, pending []Target, delivered release.TagSet, maxTagCount int) {
	for _, former := range contact.former {
		if len(s.replaced) < maxTagCount && !delivered.Contains(former.getDeliveryTag()) {
			s.replaced = append(s.replaced, former.Tag)
		}
	}
	for index := 0; index < len(pending) && len(contact.former) > 0; index++ {
		s.successors = append(s.successors, pending[index].getDeliveryTag())
	}
}

// heldAddresses are those of one contact that a holder may still deliver.
type heldAddresses struct {
	deliveryTags []release.Tag
	// isReachable is false if each holder lists the relays of those that it has as down.
	isReachable bool
}

// findHeldFormerAddresses includes the holders that have stopped answering, because they may return.
// A delivery to a dead relay replaces no other, unless it is certain to follow the device's verdict.
func (e *Evidence) findHeldFormerAddresses(contact *taggedContact, all holdings) (held heldAddresses) {
	for _, former := range contact.former {
		tag, domain := former.getDeliveryTag(), former.Address.Domain()
		for _, report := range e.Reports {
			if report.Upload == nil || !report.Upload.Held.Contains(tag) || e.Delivered.Contains(tag) {
				continue
			}
			if _, isDown := report.Upload.Down[domain]; !all.dead[domain] || !isDown && e.hasReadProgress() {
				held = heldAddresses{append(held.deliveryTags, tag), held.isReachable || !isDown}
			}
		}
	}
	return held
}

// hasReadProgress reports whether a relay has reached a majority of the record relays for the device.
func (e *Evidence) hasReadProgress() bool {
	for _, report := range e.Reports {
		if report.Failure.Since.IsZero() && !report.IsCutOff && !report.IsUnsupported {
			return true
		}
	}
	return false
}

// buildRedirects returns the conditions under which those of missing that replace a held address would
// repeat the update. Contacts share them, so that they pair no addresses. Those whose former relay
// is down have their own, because it may never be met.
func (s *Assessment) buildRedirects(missing release.TagSet) (redirects []api.Redirect) {
	for _, isReachable := range []bool{true, false} {
		var former, successors []release.Tag
		for _, contact := range s.pending {
			for _, target := range contact.targets {
				if tag, held := target.getDeliveryTag(), contact.heldFormer; len(held.deliveryTags) > 0 && held.isReachable == isReachable && missing.Contains(tag) {
					former, successors = append(former, held.deliveryTags...), append(successors, tag)
				}
			}
		}
		if len(successors) > 0 {
			redirects = append(redirects, api.Redirect{Former: release.NewTagSet(former), Successors: release.NewTagSet(successors)})
		}
	}
	return redirects
}

// listRevivedTags returns the skipped addresses to which a contact has returned: the version was
// uploaded for another of their addresses, which is not skipped.
func (e *Evidence) listRevivedTags(contactIndex *ContactIndex, skip release.TagSet) release.TagSet {
	var revived []release.Tag
	wasUploaded := func(other Target) bool {
		return !skip.Contains(other.Tag) && (e.Offered.Contains(other.Tag) || e.Delivered.Contains(other.Tag))
	}
	for _, contact := range contactIndex.eligible {
		for _, target := range contact.current {
			if skip.Contains(target.Tag) && contact.hasTarget(wasUploaded) {
				revived = append(revived, target.Tag)
			}
		}
	}
	return release.NewTagSet(revived)
}

// listInFlightTags returns those of held for which a holder may have an open attempt.
func (e *Evidence) listInFlightTags(held release.TagSet, timers Timers, now time.Time) (inFlight release.TagSet) {
	for _, report := range e.Reports {
		switch {
		case !report.Failure.Since.IsZero():
			// Any relay that does not answer may be a holder that has released.
			if !now.Before(e.HoldEnd.Add(-timers.uploadTime())) && now.Before(e.computeFailoverTime(report, timers)) {
				return held
			}
		case report.Upload != nil && report.Upload.LeaseCount > 0:
			inFlight = inFlight.Union(report.Upload.Held.Subtract(report.Upload.Unsent))
		}
	}
	return inFlight
}

// inheritReplacements adds to all what a sibling knew at an earlier version of the burst: that contacts have
// left addresses which this device takes for current. Their successors are inherited too, so both would get the update.
func (e *Evidence) inheritReplacements(a *Account, contactIndex *ContactIndex, all *holdings, answers []Answer, timers Timers) {
	var replaced release.TagSet
	for _, answer := range answers {
		for _, status := range answer.Uploads {
			if !e.IsConfirmed && e.isEarlierInBurst(status, timers) && !a.State.IsHiddenFrom(answer.Mailbox.Address) {
				replaced, all.inherited = replaced.Union(status.Replaced), all.inherited.Union(status.Held)
			}
		}
	}
	var tags []release.Tag
	for index := 0; index < len(contactIndex.eligible) && len(replaced) > 0; index++ {
		contact := contactIndex.eligible[index]
		hasReturned := slices.ContainsFunc(contact.former, func(former Target) bool { return all.inherited.Contains(former.Tag) })
		for _, target := range contact.current {
			if !hasReturned && replaced.Contains(target.Tag) {
				tags = append(tags, target.Tag)
			}
		}
	}
	replaced = release.NewTagSet(tags)
	all.skip, all.replaced = all.skip.Union(replaced), all.replaced.Union(replaced)
}

// listTagsWithoutSuccessor returns the current addresses that a sibling has replaced with ones
// that this device does not know, if too few unknown tags are held or delivered to cover them.
func (e *Evidence) listTagsWithoutSuccessor(contactIndex *ContactIndex, all holdings) release.TagSet {
	var tags []release.Tag
	contactCount := 0
	for _, contact := range contactIndex.eligible {
		if !slices.ContainsFunc(contact.current, func(target Target) bool { return !all.replaced.Contains(target.Tag) }) {
			for _, target := range contact.current {
				tags = append(tags, target.Tag)
			}
			contactCount++
		}
	}
	if contactCount == 0 || len(all.held.Union(all.inherited).Union(e.Delivered).Subtract(contactIndex.known)) >= contactCount {
		return nil
	}
	return release.NewTagSet(tags)
}

// maySendTo reports whether a holder may send to target although the device skips it now. An upload
// is conditional only on its own holder, so near the release it could race another one.
func (h holdings) maySendTo(target Target) bool {
	return h.inFlight.Contains(target.getDeliveryTag()) || h.isReleaseNear && slices.ContainsFunc(h.uploads, func(status *api.UploadStatus) bool {
		_, isDown := status.Down[target.Address.Domain()]
		return !isDown && status.Held.Contains(target.getDeliveryTag())
	})
}
