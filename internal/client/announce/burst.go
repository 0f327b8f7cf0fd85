package announce

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// DueVersion is a version of the relay list with the end of its burst's hold.
type DueVersion struct {
	Version uint32
	DueAt   time.Time
	// State has the changes of that version.
	State *account.State
}

// computeDueTime returns when the last burst of state is due: one hold after its first
// change. Devices that know the same changes get the same result.
func computeDueTime(state *account.State, timers Timers) (dueAt time.Time) {
	changes := state.ListChangesSince(time.Time{})
	slices.SortStableFunc(changes, func(first, second account.Change) int { return cmp.Compare(first.Time, second.Time) })
	for _, change := range changes {
		changedAt := change.Time.Time()
		if dueAt.Before(changedAt.Add(timers.uploadTime())) {
			dueAt = changedAt.Add(timers.Hold)
		}
		if state.EndsHold(change) {
			dueAt = changedAt
		}
	}
	return dueAt
}

// MayContinueSiblingBurst reports whether the required version shares its release with an earlier one that another device may have uploaded.
func (a *Account) MayContinueSiblingBurst(timers Timers) bool {
	versions := a.ListRecentVersions(timers)
	return a.State.HasSiblings() && len(versions) > 1 && !versions[1].DueAt.Before(versions[0].DueAt)
}

// ListRecentVersions returns the required version and then, newest first, those of which
// a relay may still have an upload.
func (a *Account) ListRecentVersions(timers Timers) []DueVersion {
	timers, changes := timers.withDefaults(), a.State.Changes
	versions := []DueVersion{{a.State.RequiredVersion(), computeDueTime(a.State, timers), a.State}}
	for index := len(changes) - 1; index > 0 && len(changes)-index <= release.MaxEarlierVersions+1; index-- {
		// A concurrent change has a version on its own device, and another after the merge.
		knownCount := min(max(changes[index].Sequence, 1), index)
		for _, known := range [][]account.Change{changes[:index+1], append(changes[:knownCount:knownCount], changes[index])} {
			state := &account.State{Changes: known}
			earlier := DueVersion{state.RequiredVersion(), computeDueTime(state, timers), state}
			if earlier.Version != 0 && earlier.Version < versions[0].Version && versions[0].DueAt.Sub(earlier.DueAt) < timing.UploadLifetime {
				versions = append(versions, earlier)
			}
		}
	}
	slices.SortStableFunc(versions, func(first, second DueVersion) int { return cmp.Compare(second.Version, first.Version) })
	versions = slices.CompactFunc(versions, func(first, second DueVersion) bool { return first.Version == second.Version })
	return versions[:min(len(versions), 1+release.MaxEarlierVersions)]
}

// listSparedTags returns those of replaced that no earlier burst is known to have replaced
// itself. Their contacts are owed that burst's update, and must not wait for a further hold.
func (a *Account) listSparedTags(replaced []release.Tag, answers []Answer, timers Timers) release.TagSet {
	versions := a.ListRecentVersions(timers)
	index := slices.IndexFunc(versions, func(earlier DueVersion) bool { return earlier.DueAt.Before(versions[0].DueAt) })
	spared := release.NewTagSet(slices.Clone(replaced))
	for _, answer := range answers {
		for _, status := range answer.Uploads {
			if index >= 0 && status.Version <= versions[index].Version {
				spared = spared.Subtract(status.Skip)
			}
		}
	}
	return spared
}

// canSupersedeByRecord reports whether the holders of the burst's older versions are certain to
// read the release record. That needs a lease, and a record relay that all versions share.
func (a *Account) canSupersedeByRecord(timers Timers) bool {
	shared := slices.Clone(a.State.ListRecordRelays())
	for index := a.State.FindFirstChangeSince(a.State.GetLatestListTime().Add(-timers.Hold)); index < len(a.State.Changes); index++ {
		earlier := (&account.State{Changes: a.State.Changes[:index+1]}).ListRecordRelays()
		shared = slices.DeleteFunc(shared, func(host string) bool { return !slices.Contains(earlier, host) })
	}
	return a.State.HasLease() && len(shared) > 0
}

// HaveUploadsExpired reports whether a contact who turns up at now needs a reopening to get the update.
func (a *Account) HaveUploadsExpired(now time.Time) bool {
	return now.Sub(a.GetPublicationTime()) > timing.UploadLifetime
}

// ComputeLateSenderScope returns the scope of that reopening for the address with tag. It differs
// from tag, so that it voids no delivery that a sibling has made.
func ComputeLateSenderScope(tag release.Tag) release.Tag { return tag.WithCounter(math.MaxUint32) }
