package check

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// mover is what a user's own devices recorded about their changes.
type mover struct {
	requests, saves []history.Event
	announcements   map[announcementKey]*announcement

	// Set by resolveChanges.
	changes    []change
	finalList  uint64
	burstCount int
	// unmergedVersion is the version of finalList if the devices merged their
	// changes only in the audit, and otherwise 0.
	unmergedVersion uint32

	// secondSetCauses has one entry for each further set that a fault explains.
	secondSetCauses   []string
	countedSecondSets int
}

type announcementKey struct{ id, relay uint64 }

type announcement struct {
	relay uint64
	// offered is the time of the first event, which device recorded.
	offered time.Duration
	device  uint32
	// edited is when it was cancelled or last amended, or 0.
	edited                  time.Duration
	failures, answers       []history.Event
	heldReports             []history.Event
	uploadTimes             []time.Duration
	recipients              []listedRecipient
	isRedirection           bool
	version, chunkCount     uint32
	releaseDue              time.Duration // 0 if unknown
	isReleased, isCancelled bool
}

// change is an obligation: contacts must get a list of at least this version.
type change struct {
	saved, released time.Duration
	version         uint32
}

func (u *user) getMover() *mover {
	if u.mover == nil {
		u.mover = &mover{announcements: map[announcementKey]*announcement{}}
	}
	return u.mover
}

func (m *mover) add(event history.Event) {
	switch event.Kind {
	case history.ChangeRequested:
		m.requests = append(m.requests, event)
	case history.ChangeSaved:
		m.saves = append(m.saves, event)
	default:
		key := announcementKey{event.Message, event.Mailbox}
		if m.announcements[key] == nil {
			m.announcements[key] = &announcement{relay: event.Mailbox, offered: forever, isRedirection: event.Flags&history.Redirection != 0}
		}
		m.announcements[key].add(event)
	}
}

func (a *announcement) add(event history.Event) {
	if event.At < a.offered && event.Kind != history.AnnouncementFailed {
		a.offered, a.device = event.At, event.Device
	}
	if event.Kind == history.AnnouncementCancelled && !a.isCancelled || a.version != 0 && event.Version > a.version {
		a.edited = event.At
	}
	if event.Kind == history.AnnouncementUploaded || event.Kind == history.AnnouncementReleased {
		a.answers = append(a.answers, event)
	}
	switch event.Kind {
	case history.AnnouncementOffered:
		a.uploadTimes = append(a.uploadTimes, event.At)
		a.recipients = nil // A repeated upload lists them again.
	case history.RecipientListed:
		a.recipients = append(a.recipients, listedRecipient{event.List, event.Count})
	case history.AnnouncementFailed:
		a.failures = append(a.failures, event)
	case history.AnnouncementCancelled:
		a.isCancelled = true
	case history.AnnouncementReleased:
		a.isReleased = true
		a.version, a.chunkCount = event.Version, cmp.Or(event.Count, a.chunkCount)
		if a.releaseDue == 0 || event.At < a.releaseDue {
			a.releaseDue = event.At
		}
	default:
		a.heldReports = append(a.heldReports, event)
		if !a.isReleased && event.Version >= a.version {
			a.version, a.chunkCount, a.releaseDue = event.Version, event.Count, event.Reference
		}
	}
}

// isReleaseUndone reports whether the announcement was due between the copy and
// the restore of an old disk, and was held again afterwards.
func (a *announcement) isReleaseUndone(loss interval) bool {
	var before history.Event
	isHeldAfter := false
	for _, report := range a.heldReports {
		if report.At > loss.end {
			isHeldAfter = true
		} else if report.At >= before.At {
			before = report
		}
	}
	return isHeldAfter && before.Reference != 0 && loss.overlaps(interval{before.Reference, before.Reference})
}

// isConfirmedAfter reports whether the device of a failed request learned,
// before second was uploaded, that the relay has the version of second.
func (a *announcement) isConfirmedAfter(failed history.Event, second *announcement) bool {
	return second.version != 0 && slices.ContainsFunc(a.answers, func(answer history.Event) bool {
		return answer.Device == failed.Device && failed.At < answer.At && answer.At < second.offered && answer.Version >= second.version
	})
}

// countRedirections counts one twice if an old disk lost it and it was uploaded
// again. Only the relay's memory of the identifier prevents that copy.
func (m *mover) countRedirections(losses []fault) (count int) {
	for _, uploaded := range m.announcements {
		if !uploaded.isRedirection {
			continue
		}
		count++
		for _, loss := range losses {
			if times := uploaded.uploadTimes; len(times) > 1 && loss.Mailbox == uploaded.relay &&
				loss.getInterval().overlaps(interval{slices.Min(times), slices.Min(times)}) && slices.Max(times) >= loss.At-maxFaultEventDelay {
				count++
			}
		}
	}
	return count
}

// isSent reports whether the relay released the announcement, or may do so.
func (a *announcement) isSent() bool { return a.isReleased || !a.isCancelled && a.offered != forever }

// listUnconfirmedRequests returns the requests whose ChangeSaved event a crash
// may have hidden, each with the least version that it can have saved.
func (m *mover) listUnconfirmedRequests() (requests []history.Event) {
	for _, request := range m.requests {
		if !slices.ContainsFunc(m.saves, func(save history.Event) bool {
			return save.Device == request.Device && save.At >= request.At && save.Version >= request.Version
		}) {
			request.Version++
			requests = append(requests, request)
		}
	}
	return requests
}

// resolveChanges derives the obligations of a local mover from their events.
func (c *Checker) resolveChanges(owner *user) {
	m := owner.mover
	var times []time.Duration
	var known signedList // the newest list that the events account for
	for _, event := range slices.Concat(m.requests, m.saves) {
		times = append(times, event.At)
		if event.Kind == history.ChangeSaved {
			if owner.isLostWithDevice(event) {
				c.summary.Counters[CounterChangesLostWithDevice]++
				continue
			}
			m.changes = append(m.changes, change{saved: event.At, version: m.findOwedVersion(event)})
		}
		if event.Version >= known.version {
			known = makeSignedList(event)
		}
	}
	slices.Sort(times)
	m.burstCount = c.countSavedBursts(m)
	m.finalList = known.digest
	if len(times) > 0 && owner.audited.version >= known.version && owner.audited.digest != known.digest && owner.audited.digest != 0 {
		if c.isMergedInAudit(owner, known.version, times[len(times)-1]) {
			m.unmergedVersion = known.version
			m.secondSetCauses = append(m.secondSetCauses, CauseNoSharedRelay)
		} else {
			// A crash hid a ChangeSaved event, or devices merged concurrent changes.
			m.finalList = owner.audited.digest
			m.changes = append(m.changes, change{saved: times[len(times)-1], version: min(known.version+1, owner.audited.version)})
		}
	}
	for index := range m.changes {
		m.changes[index].released = m.findRelease(m.changes[index], c.options.Hold)
	}
	c.summary.Counters[CounterChangesSaved] += int64(len(m.changes))
}

// findOwedVersion returns the least version that tells the contacts about save.
//
// A restarted device that finds its change already made records its current
// version. That may stem from a later replacement of record relays, which is not
// announced. Such a save owes the version since which the list is unchanged.
func (m *mover) findOwedVersion(save history.Event) uint32 {
	if m.findRequest(save).List != save.List {
		return save.Version
	}
	events := slices.Concat(m.requests, m.saves)
	slices.SortFunc(events, func(a, b history.Event) int { return cmp.Compare(b.Version, a.Version) })
	owed := save.Version
	for _, event := range events {
		if event.Version >= save.Version {
			continue
		}
		if event.List != save.List {
			break
		}
		owed = event.Version
	}
	return owed
}

// isLostWithDevice reports whether a saved change vanished with its device,
// before a relay or a sibling had it.
func (u *user) isLostWithDevice(save history.Event) bool {
	if origin := u.findDevice(save.Device); origin == nil || !origin.isLost || u.audited.version >= save.Version {
		return false
	}
	for _, uploaded := range u.mover.announcements {
		if uploaded.version >= save.Version {
			return false
		}
	}
	return true
}

// findRelease returns when the first announcement that carries a change was due.
func (m *mover) findRelease(carried change, hold time.Duration) time.Duration {
	release := forever
	for _, candidate := range m.announcements {
		if candidate.isSent() && !candidate.isRedirection && candidate.version >= carried.version && candidate.releaseDue != 0 {
			release = min(release, candidate.releaseDue)
		}
	}
	if release == forever {
		return carried.saved + hold
	}
	return release
}

// countSavedBursts counts each change once, however long its call took and
// however often a restarted device recorded it. A crash can delay the event, so
// the commit is known only to lie between the request and the event: the result
// is the greater of the counts for those two times.
func (c *Checker) countSavedBursts(m *mover) int {
	type changeKey struct {
		version uint32
		list    uint64
	}
	periods := map[changeKey]interval{}
	for _, save := range slices.Concat(m.saves, m.listUnconfirmedRequests()) {
		period := interval{save.At, save.At}
		for _, request := range m.requests {
			if request.Device == save.Device && request.Version < save.Version && request.At <= save.At {
				period.start = request.At
			}
		}
		key := changeKey{save.Version, save.List}
		if save.Kind == history.ChangeSaved {
			key.version = m.findOwedVersion(save)
		}
		if known, found := periods[key]; !found || period.end < known.end {
			periods[key] = period
		}
	}
	var starts, ends []time.Duration
	for _, period := range periods {
		starts, ends = append(starts, period.start), append(ends, period.end)
	}
	slices.Sort(starts)
	slices.Sort(ends)
	return max(c.countBursts(starts), c.countBursts(ends))
}

// countBursts groups ascending times into bursts.
func (c *Checker) countBursts(times []time.Duration) int {
	count, first := 0, time.Duration(0)
	for _, at := range times {
		if count == 0 || at-first > c.options.BurstWindow {
			count, first = count+1, at
		}
	}
	return count
}

// estimateMover stands in for the events of a mover on another host. It uses
// the schedule, which never lags the real saves, so latencies are upper bounds.
// The ledger verifies that the newest of updates is the mover's final list.
func (c *Checker) estimateMover(updates []update) *mover {
	times := c.plan.ListChangeTimes(updates[0].mover)
	newest := updates[len(updates)-1]
	estimate := &mover{finalList: newest.list, burstCount: c.countBursts(times)}
	if len(times) == 0 {
		return estimate
	}
	first, last := times[0], times[len(times)-1]
	firstRelease, lastRelease := first+c.options.Hold, last+c.options.Hold
	if estimate.burstCount == 1 && updates[0].version == newest.version {
		// One announcement carried all changes, and each postponed its release.
		lastRelease = min(lastRelease, first+c.options.MaxHold)
		firstRelease = lastRelease
	}
	if len(times) > 1 {
		estimate.changes = append(estimate.changes, change{first, firstRelease, updates[0].version})
	}
	estimate.changes = append(estimate.changes, change{last, lastRelease, newest.version})
	return estimate
}
