package holder

import (
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// This file decides how an upload yields to newer versions and revisions. Like lease.go it does no I/O.

type newerVersion struct {
	progressKey record.Key
	// holdEnd is on this relay's clock.
	holdEnd time.Time
	// replaced has the addresses that the upload keeps until this version has delivered.
	replaced release.TagSet
	// sequence is that of its greatest progress record. If that is a claim, claimedAt is
	// when the holder first saw it. writtenAt is that time for any record.
	sequence             uint64
	claimedAt, writtenAt time.Time
}

// applyNewerUpload merges an upload of a newer version on this relay.
func (r *round) applyNewerUpload(newer *upload) {
	known, isKnown := r.memory.newer[newer.version]
	if !isKnown {
		known.progressKey = record.NewSigner(newer.progressSeed).Key()
	}
	r.addNewerVersion(newer.version, newerVersion{progressKey: known.progressKey, holdEnd: newer.holdEnd})
	var replaced release.TagSet
	if len(newer.skip) > 0 && len(newer.delivered) == 0 {
		opened, _ := r.openRecord(r.upload.releaseKey, &newer.sealedRelease)
		replaced = opened.release.Replaced
	}
	r.applyNewerSkip(newer.version, newer.skip, replaced, true)
	r.known.newerDelivered = r.known.newerDelivered.Union(newer.delivered)
	if newer.holdEnd.Sub(r.upload.holdEnd) <= timing.StandbyDelay {
		// It is on the same disk and due as soon.
		r.known.newerSkip = r.known.newerSkip.Union(newer.listHeldTags())
	}
}

// applyNewerRelease merges the release record of a newer version.
func (r *round) applyNewerRelease(content release.Release) {
	own, _ := r.openRecord(r.upload.releaseKey, new(r.upload.sealedRelease))
	for _, newer := range append([]release.Reference{content.Reference}, content.Earlier...) {
		if newer.Version > r.upload.version {
			holdEnd := r.upload.holdEnd.Add(computeDueDistance(own.release.Reference, newer))
			r.addNewerVersion(newer.Version, newerVersion{progressKey: newer.ProgressKey, holdEnd: holdEnd})
		}
	}
	r.applyNewerSkip(content.Version, content.Skip, content.Replaced, len(content.Earlier) > 0)
}

// computeDueDistance returns how much later than own the version newer is due. Without
// both due times, they count as one burst.
func computeDueDistance(own, newer release.Reference) time.Duration {
	if own.DueAt == 0 || newer.DueAt < own.DueAt {
		return 0
	}
	return time.Duration(newer.DueAt-own.DueAt) * time.Second
}

func (r *round) addNewerVersion(version uint32, newer newerVersion) {
	if r.memory.newer == nil {
		r.memory.newer = map[uint32]newerVersion{}
	}
	known := r.memory.newer[version]
	known.progressKey, known.holdEnd = newer.progressKey, clock.Earliest(newer.holdEnd, known.holdEnd)
	r.memory.newer[version] = known
	// Only a dishonest owner has more, and harms only their own updates.
	if len(r.memory.newer) > maxUploadsPerAccount {
		delete(r.memory.newer, slices.Min(slices.Collect(maps.Keys(r.memory.newer))))
	}
}

// applyNewerSkip spares the addresses that a later burst has replaced. Their contacts are
// owed this version before that burst's hold ends. It also spares them unless hasSuccessors: a device
// that knows no earlier version publishes them before it has uploaded their successors.
func (r *round) applyNewerSkip(version uint32, skip, replaced release.TagSet, hasSuccessors bool) {
	if newer := r.memory.newer[version]; !hasSuccessors || newer.holdEnd.Sub(r.upload.holdEnd) > timing.StandbyDelay {
		newer.replaced, skip = replaced, skip.Subtract(replaced)
		r.memory.newer[version] = newer
	}
	r.known.newerSkip = r.known.newerSkip.Union(skip)
}

// applyNewerProgress merges one record relay's progress record of a newer version.
func (r *round) applyNewerProgress(opened openedRecord, now time.Time) {
	r.known.newerDelivered = r.known.newerDelivered.Union(opened.progress.Delivered)
	for version, newer := range r.memory.newer {
		if newer.progressKey != opened.key {
			continue
		}
		if len(opened.progress.Delivered) > 0 {
			r.known.newerSkip = r.known.newerSkip.Union(newer.replaced)
		}
		if opened.sealed.Sequence > newer.sequence {
			if newer.sequence, newer.claimedAt, newer.writtenAt = opened.sealed.Sequence, (time.Time{}), now; opened.progress.Claimant != 0 {
				newer.claimedAt = now
			}
			r.memory.newer[version] = newer
		}
	}
}

// isDeferring reports whether the ready recipients wait for a newer version: one of the
// same burst, or one that is due anyway. A later burst that is still held delays nothing.
//
// If the newest version never arrives, the next newest has to send alone. So each further
// newer version adds a step to the wait, and one that is sending adds them all.
func (r *round) isDeferring(now time.Time) bool {
	var latestStart time.Time
	stepCount := -1
	for _, newer := range r.memory.newer {
		start := r.computeDeferralStart(newer)
		if newer.holdEnd.Sub(start) > timing.BurstWindow {
			continue
		}
		if stepCount++; now.Sub(newer.claimedAt) < r.timers.lease {
			stepCount += timing.MaxDeferralSteps
		}
		if start.After(latestStart) {
			latestStart = start
		}
	}
	end := latestStart.Add(r.timers.deferral + time.Duration(min(stepCount, timing.MaxDeferralSteps))*r.timers.deferralStep)
	if r.upload.isStandby {
		end = end.Add(r.timers.deferralStep / 2)
	}
	if latestStart.IsZero() || !now.Before(end) {
		return false
	}
	r.deferredUntil = end
	return true
}

// awaitsNewerRetry reports whether the ready recipients have deferred this upload's own attempt, while the holder of a newer
// version keeps trying too. Its lack of deliveries is then no sign of a failure, and both would send once they accept mail.
func (r *round) awaitsNewerRetry(now time.Time) bool {
	for target := range r.upload.iterateDestinations {
		if target.isReady(r.isOpen, now) && target.retryAt.IsZero() {
			return false
		}
	}
	timeout := r.timers.computeRetryDelay(now.Sub(r.upload.getIdleStart()), 0) + r.timers.lease
	for _, newer := range r.memory.newer {
		if now.Sub(newer.writtenAt) < timeout {
			return true
		}
	}
	return false
}

// computeDeferralStart returns the end of the hold, which all holders of a burst share, unless
// the recipients became ready much later. The time for which newer was still held counts as
// waited, because an outage of this holder in that time has not moved the contacts' deadline.
func (r *round) computeDeferralStart(newer newerVersion) time.Time {
	holdEnd, readySince := r.upload.holdEnd, r.upload.waits.readySince
	credit := min(max(newer.holdEnd.Sub(holdEnd), timing.StandbyDelay+2*r.timers.round), timing.BurstWindow)
	return readySince.Add(-min(credit, max(readySince.Sub(holdEnd), 0)))
}

// applyRevision adopts a release record that another holder got from a device. Until a tag that
// the upload does not know is delivered, it keeps the replaced addresses, because their successors may never be.
func (r *round) applyRevision() {
	content := r.revision.release
	if r.lacksSuccessors = len(content.Replaced) > 0; r.lacksSuccessors {
		held := r.upload.listHeldTags()
		r.lacksSuccessors = slices.ContainsFunc(content.Replaced, held.Contains) && held.Union(r.upload.delivered).Includes(r.known.delivered)
	}
	if r.lacksSuccessors {
		r.known.newerSkip = r.known.newerSkip.Union(content.Skip.Subtract(content.Replaced))
	} else {
		r.known.sealedRelease, r.known.skip = r.revision.sealed, content.Skip
	}
}

// applyEarlierRedirects skips the addresses that a later burst has replaced once a tag that the upload does not know is
// delivered. Another holder has then got their successors under this version, whose release record is no longer published.
func (r *round) applyEarlierRedirects() {
	for _, newer := range r.memory.newer {
		if len(newer.replaced) > 0 && !r.upload.listHeldTags().Union(r.upload.delivered).Includes(r.known.delivered) {
			r.known.newerSkip = r.known.newerSkip.Union(newer.replaced)
		}
	}
}

// awaitsSuccessors lets the holder that has the contacts' new addresses send first. That is usually
// a failover from this holder, so the time for which it was overdue before does not count.
func (r *round) awaitsSuccessors(now time.Time) bool {
	return r.lacksSuccessors && r.startWait(&r.upload.waits.replacedSince, now) < r.timers.forcedRelease
}
