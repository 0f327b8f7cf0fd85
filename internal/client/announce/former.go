package announce

import (
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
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

// listRedundantTags returns the former addresses that a holder still has although a current one has the update. That
// happens if a sibling's concurrent upload has outranked their skip.
func (e *Evidence) listRedundantTags(contact *taggedContact, all holdings) (tags []release.Tag) {
	for _, former := range contact.former {
		if all.held.Contains(former.getDeliveryTag()) && !e.isDelivered(former) && slices.ContainsFunc(contact.current, e.isDelivered) &&
			!slices.Contains(e.SiblingAddresses[contact.Fingerprint], former.Address) {
			tags = append(tags, former.Tag)
		}
	}
	return tags
}

// heldAddress is a former address to which a holder may still deliver.
type heldAddress struct {
	deliveryTag release.Tag
	// redirectKey is equal for the addresses that share a redirect, so that it pairs none of them. A redirect
	// is met only once all are delivered, so those on a relay that is down, or in no known upload, are kept apart.
	redirectKey string
}

// findHeldFormerAddresses includes the holders that have stopped answering, because they may return. A current relay that
// does not answer may also have an upload that the device has not seen. A delivery to a dead relay
// replaces no other, unless it is certain to follow the device's verdict.
func (e *Evidence) findHeldFormerAddresses(a *Account, contact *taggedContact, all holdings) (held []heldAddress) {
	for _, former := range contact.former {
		tag, domain := former.getDeliveryTag(), former.Address.Domain()
		var isHeld, isListedAsDown, mayHaveSentUnseen, mayBeHeld bool
		for own, report := range e.Reports {
			isSilent := !report.Failure.Since.IsZero()
			if report.Upload == nil {
				mayBeHeld = mayBeHeld || isSilent && (!all.dead[domain] || own.Domain() == domain) && slices.Contains(a.State.ListAddresses(), own)
			} else if report.Upload.Held.Contains(tag) {
				_, isDown := report.Upload.Down[domain]
				isHeld, isListedAsDown, mayHaveSentUnseen = true, isListedAsDown || isDown, mayHaveSentUnseen || isDown && isSilent
			}
		}
		switch {
		case e.Delivered.Contains(tag), all.dead[domain] && (!e.hasReadProgress() || mayHaveSentUnseen):
		case isListedAsDown:
			held = append(held, heldAddress{tag, domain})
		case isHeld:
			held = append(held, heldAddress{tag, ""})
		case mayBeHeld:
			held = append(held, heldAddress{tag, "unseen " + domain})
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

// redirectSet has the conditions under which the contacts' new addresses would repeat the update, by heldAddress.redirectKey.
type redirectSet map[string]api.Redirect

func (s redirectSet) add(former heldAddress, successors []release.Tag) {
	if len(successors) > 0 {
		redirect := s[former.redirectKey]
		s[former.redirectKey] = api.Redirect{Former: append(redirect.Former, former.deliveryTag), Successors: append(redirect.Successors, successors...)}
	}
}

func (s redirectSet) listRedirects() (redirects []api.Redirect) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		redirects = append(redirects, api.Redirect{Former: release.NewTagSet(s[key].Former), Successors: release.NewTagSet(s[key].Successors)})
	}
	return redirects
}

// buildRedirects returns the redirects of those of missing that replace a held address.
func (s *Assessment) buildRedirects(missing release.TagSet) []api.Redirect {
	redirects := redirectSet{}
	for _, contact := range s.pending {
		for _, former := range contact.heldFormer {
			redirects.add(former, slices.DeleteFunc(contact.listDeliveryTags(), func(tag release.Tag) bool { return !missing.Contains(tag) }))
		}
	}
	return redirects.listRedirects()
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

// inheritReplacements adds to all what a sibling knew at an earlier version of the burst, or at a concurrent upload: that contacts
// have left addresses which this device takes for current. Their successors are inherited too, so both would get the update.
func (e *Evidence) inheritReplacements(a *Account, contactIndex *ContactIndex, all *holdings, answers []Answer, timers Timers) {
	replaced := e.concurrentReplaced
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

// isDeadFor reports whether the relay of target counts as dead. For an open attempt only its own holder can tell,
// because the relay may have run in between without another holder reaching it.
func (h holdings) isDeadFor(target Target) bool {
	domain, tag := target.Address.Domain(), target.getDeliveryTag()
	return h.dead[domain] && !slices.ContainsFunc(h.uploads, func(status *api.UploadStatus) bool { return hasRecentAttempt(status, tag, domain) })
}

// hasRecentAttempt reports whether status has an open attempt for tag, and lists no outage of timing.OutageThreshold for its domain.
func hasRecentAttempt(status *api.UploadStatus, tag release.Tag, domain string) bool {
	return status.LeaseCount > 0 && status.Held.Contains(tag) && !status.Unsent.Contains(tag) && time.Duration(status.Down[domain]) < timing.OutageThreshold
}

// maySendTo reports whether a holder may send to target although the device skips it now. An upload
// is conditional only on its own holder, so near the release it could race another one.
func (h holdings) maySendTo(target Target) bool {
	return h.inFlight.Contains(target.getDeliveryTag()) || h.isReleaseNear && slices.ContainsFunc(h.uploads, func(status *api.UploadStatus) bool {
		_, isDown := status.Down[target.Address.Domain()]
		return !isDown && status.Held.Contains(target.getDeliveryTag())
	})
}
