package announce

import (
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
)

const (
	reachDeadline = 30 * time.Minute
	// reactionTime is how long a device that knows a change may take to amend.
	reactionTime = 2 * time.Minute
)

// The cases in which reach wins over the budget.
const (
	causeNoSharedRelay = "devices shared no relay"
	causeLateChange    = "change reached no outbox before the release"
	causeCutOff        = "outbox relay cut off"
	causeStandby       = "standby copy released"
)

type releasedSet struct {
	id         api.ID
	relay      *modelRelay
	content    *account.State
	releasedAt time.Duration
	// servedAt is 0 until the contacts have the set.
	servedAt time.Duration
}

type absence struct {
	device *modelDevice
	interval
}

type deviceAnnouncement struct {
	device *modelDevice
	id     api.ID
}

type deviceChange struct {
	device *modelDevice
	id     api.ID
}

// offer is an upload or amendment, with the copies that announced it.
type offer struct {
	id     api.ID
	hosts  []string
	state  *account.State
	at     time.Duration
	device *modelDevice
}

// modelHistory is what the checker observes. It reads no decision of a device.
type modelHistory struct {
	failure     string
	sets        []releasedSet
	lastSavedAt time.Duration
	absences    []absence
	offers      []offer
	// knownAt is when a device first had a change.
	knownAt map[deviceChange]time.Duration
	// unanswered counts consecutive requests without an answer. cutOff has the
	// announcements for which that count reached 2, and lost those on a lost disk.
	unanswered   map[deviceAnnouncement]int
	cutOff, lost []api.ID
	standbys     map[api.ID]*modelRelay

	crashCount, uploadCount, recordRoundCount int
}

func (h *modelHistory) markServed(id api.ID, at time.Duration) {
	for index, set := range slices.Backward(h.sets) {
		if set.id == id {
			h.sets[index].servedAt = at
			return
		}
	}
}

func (h *modelHistory) endAbsence(device *modelDevice, at time.Duration) {
	for index, absent := range h.absences {
		if absent.device == device && absent.contains(at) {
			h.absences[index].end = at
		}
	}
}

func (h *modelHistory) noteKnowledge(device *modelDevice) {
	for _, change := range device.account.State.Changes {
		if _, known := h.knownAt[deviceChange{device, change.ID}]; !known {
			h.knownAt[deviceChange{device, change.ID}] = device.world.elapsed
		}
	}
}

func (h *modelHistory) noteOffer(device *modelDevice, step Step) {
	w, state := device.world, device.account.State
	w.contents[contentKey{step.Announcement.ID, step.Version}] = state.Clone()
	w.contents[contentKey{formatStandbyID(step.Announcement.ID), step.Version}] = state.Clone()
	if step.Action == ActionUpload {
		h.uploadCount++
	}
	h.offers = append(h.offers, offer{id: step.Announcement.ID, hosts: device.listSyncedHosts(), state: state.Clone(), at: w.elapsed, device: device})
}

func (h *modelHistory) noteReply(device *modelDevice, id api.ID, isAnswered bool) {
	key := deviceAnnouncement{device, id}
	if h.unanswered[key]++; isAnswered {
		h.unanswered[key] = 0
	} else if h.unanswered[key] == 2 {
		h.cutOff = append(h.cutOff, id)
	}
}

func listMissingChanges(state, expected *account.State) []account.Change {
	return slices.DeleteFunc(slices.Clone(expected.Changes), func(change account.Change) bool {
		return slices.ContainsFunc(state.Changes, func(other account.Change) bool { return other.ID == change.ID })
	})
}

func hasChanges(state, expected *account.State) bool {
	return len(listMissingChanges(state, expected)) == 0
}

// findReachTime returns when the contacts had every saved change.
func (w *world) findReachTime() (at time.Duration, found bool) {
	at = never
	for _, set := range w.history.sets {
		if set.servedAt != 0 && hasChanges(set.content, w.truth) {
			at, found = min(at, set.servedAt), true
		}
	}
	return at, found
}

// checkReach allows reachDeadline from the last moment at which a change was
// saved, a relay returned, or a device returned that was needed.
func (w *world) checkReach() error {
	start := w.history.lastSavedAt
	isFaultless := len(w.history.cutOff)+len(w.history.lost) == 0
	for _, relay := range w.relays {
		isFaultless = isFaultless && relay.outage == interval{}
		for _, device := range w.devices {
			start = max(start, device.partitions[relay].end)
		}
		if relay.outage.end < never {
			start = max(start, relay.outage.end)
		}
	}
	if !isFaultless || w.history.crashCount > 0 || w.settings.lossRate > 0 {
		for _, absent := range w.history.absences {
			start = max(start, absent.end)
		}
	}
	switch at, found := w.findReachTime(); {
	case !found:
		return fmt.Errorf("no set with version %d was delivered", w.truth.Version())
	case at > start+reachDeadline:
		return fmt.Errorf("the last list was delivered at %v, expected it within %v of %v", at, reachDeadline, start)
	}
	return nil
}

// findCause returns why the set at index may follow the earlier ones, or "".
func (w *world) findCause(index int) string {
	set := w.history.sets[index]
	for _, earlier := range slices.Backward(w.history.sets[:index]) {
		switch {
		case w.history.standbys[set.id] != nil || w.history.standbys[earlier.id] != nil:
			return causeStandby
		case w.wasCutOff(earlier.id) || w.wasCutOff(set.id):
			return causeCutOff
		case w.sharedNoRelay(earlier.id, set.id):
			return causeNoSharedRelay
		}
	}
	previous := w.history.sets[index-1]
	missing := listMissingChanges(previous.content, set.content)
	if len(missing) > 0 && !slices.ContainsFunc(missing, func(change account.Change) bool { return w.couldAmend(change, previous) }) {
		return causeLateChange
	}
	return ""
}

func (w *world) wasCutOff(id api.ID) bool {
	return slices.Contains(w.history.cutOff, id) || slices.Contains(w.history.lost, id)
}

// sharedNoRelay reports whether the two announcements were offered without
// knowledge of each other, after merges that had no surviving copy in common.
func (w *world) sharedNoRelay(first, second api.ID) bool {
	for _, left := range w.history.offers {
		for _, right := range w.history.offers {
			isShared := slices.ContainsFunc(left.hosts, func(host string) bool {
				return slices.Contains(right.hosts, host) && host != w.settings.emptiedRelay
			})
			_, leftKnew := left.state.FindAnnouncement(second)
			_, rightKnew := right.state.FindAnnouncement(first)
			if left.id == first && right.id == second && !isShared && !leftKnew && !rightKnew {
				return true
			}
		}
	}
	return false
}

// couldAmend reports whether a device knew change and was online, with access to
// the relay of set, for reactionTime on end between the upload and the release.
// A sibling of the uploader also needs access to the account record.
func (w *world) couldAmend(change account.Change, set releasedSet) bool {
	firstOffer := w.history.offers[slices.IndexFunc(w.history.offers, func(o offer) bool { return o.id == set.id })]
	for _, device := range w.devices {
		start, known := w.history.knownAt[deviceChange{device, change.ID}]
		start = max(start, firstOffer.at)
		obstacles := []interval{set.relay.outage, device.partitions[set.relay]}
		for _, absent := range w.history.absences {
			if absent.device == device {
				obstacles = append(obstacles, absent.interval)
			}
		}
		slices.SortFunc(obstacles, func(a, b interval) int { return int(a.start - b.start) })
		start = skipObstacles(obstacles, start)
		for known && start+reactionTime <= set.releasedAt {
			if device == firstOffer.device ||
				w.reachesRecord(device, start) && w.reachesRecord(device, start+reactionTime/2) && w.reachesRecord(device, start+reactionTime) {
				return true
			}
			start = skipObstacles(obstacles, start+10*time.Second)
		}
	}
	return false
}

// skipObstacles returns the first time from start that is followed by
// reactionTime without an obstacle. obstacles are sorted by their start.
func skipObstacles(obstacles []interval, start time.Duration) time.Duration {
	for _, obstacle := range obstacles {
		if obstacle.end > start && obstacle.start < start+reactionTime {
			start = obstacle.end
		}
	}
	return start
}

// reachesRecord reports whether device reaches one of the relays that all devices
// know from the start. Otherwise it cannot find a sibling's outbox relay.
func (w *world) reachesRecord(device *modelDevice, at time.Duration) bool {
	return slices.ContainsFunc(append([]string{"r0.test"}, w.truth.ListRecordRelays()...), func(domain string) bool {
		relay := w.findRelay(domain)
		return !relay.outage.contains(at) && !device.partitions[relay].contains(at)
	})
}
