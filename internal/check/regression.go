package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// storedContact is what one device stored for one peer. Its methods accept nil.
type storedContact struct {
	applied []signedList // in commit order
	audited signedList
}

func (s *storedContact) getFinalList() signedList {
	switch {
	case s == nil:
		return signedList{}
	case s.audited.digest == 0 && len(s.applied) > 0:
		return s.applied[len(s.applied)-1]
	}
	return s.audited
}

// findApplication returns when the device first stored at least version, or
// forever. If a crash hid the event, it returns the time of the audit and false.
func (s *storedContact) findApplication(version uint32) (at time.Duration, isKnown bool) {
	if s == nil {
		return forever, true
	}
	if index := slices.IndexFunc(s.applied, func(list signedList) bool { return list.version >= version }); index >= 0 {
		return s.applied[index].at, true
	}
	if s.audited.version >= version {
		return s.audited.at, false
	}
	return forever, true
}

func (c *Checker) addContact(event history.Event) {
	current := c.getDevice(event)
	stored := cmp.Or(current.contacts[event.Peer], &storedContact{})
	setEntry(&current.contacts, event.Peer, stored)
	if event.Kind == history.ContactAudited {
		stored.audited = makeSignedList(event)
	} else {
		stored.applied = append(stored.applied, makeSignedList(event))
	}
}

// checkStoredLists verifies that each list on each device only moved forward, only to
// versions that the peer signed, and to none that the peer hid from the device's user.
func (c *Checker) checkStoredLists(owner *user) {
	result := &c.summary.Promises.NoRegression
	for _, current := range owner.devices {
		for _, index := range slices.Sorted(maps.Keys(current.contacts)) {
			peer, stored := c.findUser(index), current.contacts[index]
			lists := stored.applied
			if stored.audited.digest != 0 {
				lists = append(lists, stored.audited)
			}
			var previous signedList
			for position, next := range lists {
				result.Checked++
				switch {
				case position > 0 && current.findLoss(previous.at) <= next.at:
					// The disk went back, not the client.
				case position > 0 && next.version < previous.version:
					c.reportViolation(result, "on %v, the list of %v went from version %d to %d at %v", current, peer, previous.version, next.version, moment(next.at))
				case position > 0 && next.version == previous.version && next.digest != previous.digest:
					c.reportViolation(result, "on %v, the list of %v changed within version %d at %v", current, peer, next.version, moment(next.at))
				case !c.isUserLost(index) && peer.isForged(next):
					c.reportViolation(result, "%v stored a list at version %d that %v never signed", current, next.version, peer)
				}
				previous = next
			}
			c.checkHiddenList(current, peer, previous)
		}
	}
}

// isForged reports whether list is unknown although the user's devices were seen with
// no lower version. A crash can hide a list in between.
func (u *user) isForged(list signedList) bool {
	if list.digest == u.lists[0].digest || slices.ContainsFunc(u.signed, func(own signedList) bool { return own.digest == list.digest }) {
		return false
	}
	isAudited := slices.ContainsFunc(u.devices, (*device).isAudited) && !slices.ContainsFunc(u.devices, func(own *device) bool { return len(own.losses) > 0 })
	return (isAudited || len(u.signed) == 0) && !slices.ContainsFunc(u.signed, func(own signedList) bool { return own.version > list.version })
}

// checkHiddenList reports an ineligible user who has learned a list that retired the locator.
func (c *Checker) checkHiddenList(holder *device, peer *user, stored signedList) {
	if !slices.ContainsFunc(peer.lists[1:], func(list *ownList) bool {
		return list.flags&history.RetiresLocator != 0 && list.version <= stored.version
	}) {
		return
	}
	if eligibility, _ := c.plan.GetEligibility(peer.index, holder.owner.index); eligibility == Ineligible {
		c.reportViolation(&c.summary.Promises.Privacy, "%v is not eligible, but learned version %d of %v after the locator was retired", holder, stored.version, peer)
	}
}
