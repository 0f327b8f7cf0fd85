package check

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// forever is the end of an interval that has not ended.
const forever = time.Duration(math.MaxInt64)

type interval struct{ start, end time.Duration }

// signedList is one version of a relay list, and when it was observed.
type signedList struct {
	at      time.Duration
	version uint32
	digest  uint64
}

func makeSignedList(event history.Event) signedList {
	return signedList{at: event.At, version: event.Version, digest: event.List}
}

// update is an update in one of a user's mailboxes.
type update struct {
	mover, version uint32
	list, payload  uint64
	mailbox        uint64
	arrival        time.Duration // 0 if unknown
	uid            uint32
	flags          history.Flags
}

type user struct {
	index    uint32
	devices  []*device
	updates  []update
	audited  signedList // the user's own newest list after the run
	mover    *mover     // nil for a user who changed nothing
	sentChat map[uint64]sentChat
	// locatorWrites are those that a record relay has confirmed.
	locatorWrites []history.Event
}

type device struct {
	index             uint32
	isAudited, isLost bool
	// restoredAt is when the profile was replaced, or 0.
	restoredAt time.Duration
	online     []interval
	// restarts are the times at which it ran again after a crash, and
	// downtimes the periods from the end of a fault until such a restart.
	restarts  []time.Duration
	downtimes []fault
	// releaseReports are the times at which it saw the release of an announcement.
	releaseReports []time.Duration
	// recordWrites are its attempts to write the account record, in order.
	recordWrites []history.Event
	contacts     map[uint32]*storedContact
	chat         map[uint64]*storedChat
}

// getUser returns the state of a user, which it creates if necessary.
func (c *Checker) getUser(index uint32) *user {
	found := c.users[index]
	if found == nil {
		found = &user{index: index}
		c.users[index] = found
	}
	return found
}

// findUser returns the state of a user, or an empty state that is not retained.
func (c *Checker) findUser(index uint32) *user {
	if found := c.users[index]; found != nil {
		return found
	}
	return &user{index: index}
}

func (c *Checker) getDevice(event history.Event) *device {
	owner := c.getUser(event.User)
	found := owner.findDevice(event.Device)
	if found == nil {
		found = &device{index: event.Device}
		owner.devices = append(owner.devices, found)
	}
	return found
}

func (u *user) findDevice(index uint32) *device {
	for _, candidate := range u.devices {
		if candidate.index == index {
			return candidate
		}
	}
	return nil
}

// sortUpdates orders the updates by mover and then by version, and keeps one
// entry for a message that several devices, or the audit, fetched.
func (u *user) sortUpdates() {
	compare := func(a, b update) int {
		return cmp.Or(cmp.Compare(a.mover, b.mover), cmp.Compare(a.version, b.version),
			cmp.Compare(a.payload, b.payload), cmp.Compare(a.mailbox, b.mailbox), cmp.Compare(a.uid, b.uid))
	}
	slices.SortFunc(u.updates, compare)
	distinct := u.updates[:0]
	for _, next := range u.updates {
		if len(distinct) == 0 || compare(distinct[len(distinct)-1], next) != 0 {
			distinct = append(distinct, next)
			continue
		}
		last := &distinct[len(distinct)-1]
		last.flags |= next.flags
		last.arrival = max(last.arrival, next.arrival)
	}
	u.updates = distinct
}

// findUpdates returns the sorted updates from one mover.
func (u *user) findUpdates(mover uint32) []update {
	start, _ := slices.BinarySearchFunc(u.updates, mover, func(entry update, mover uint32) int {
		return cmp.Compare(entry.mover, mover)
	})
	end := start
	for end < len(u.updates) && u.updates[end].mover == mover {
		end++
	}
	return u.updates[start:end]
}

// groupUpdates yields the sorted updates of each mover.
func (u *user) groupUpdates() iter.Seq[[]update] {
	return func(yield func([]update) bool) {
		for start := 0; start < len(u.updates); {
			group := u.findUpdates(u.updates[start].mover)
			if !yield(group) {
				return
			}
			start += len(group)
		}
	}
}

// addPresence treats the time between a crash and the restart as online, so
// that latencies include it.
func (d *device) addPresence(event history.Event) {
	isOnline := len(d.online) > 0 && d.online[len(d.online)-1].end == forever
	switch {
	case event.Kind == history.DeviceLost:
		d.isLost = true
	case event.Kind == history.DeviceRestored:
		d.restoredAt = event.At
	case event.Kind == history.DeviceOnline && !isOnline:
		d.online = append(d.online, interval{event.At, forever})
	case event.Kind == history.DeviceOnline:
		d.restarts = append(d.restarts, event.At)
	case event.Kind == history.DeviceOffline && isOnline:
		d.online[len(d.online)-1].end = event.At
	}
}

// isOnlineThroughout reports whether the device ran from start until end.
func (d *device) isOnlineThroughout(start, end time.Duration) bool {
	return slices.ContainsFunc(d.online, func(period interval) bool {
		return period.start <= start && end <= period.end
	})
}
