package check

import "example.org/vostok/internal/sim/history"

// storedContact is what one device stored for one peer.
type storedContact struct {
	applied []signedList // in commit order
	audited signedList
}

func (s *storedContact) getFinalList() signedList {
	if s.audited.digest == 0 && len(s.applied) > 0 {
		return s.applied[len(s.applied)-1]
	}
	return s.audited
}

func (c *Checker) addContact(event history.Event) {
	current := c.getDevice(event)
	if current.contacts == nil {
		current.contacts = map[uint32]*storedContact{}
	}
	stored := current.contacts[event.Peer]
	if stored == nil {
		stored = &storedContact{}
		current.contacts[event.Peer] = stored
	}
	if event.Kind == history.ContactAudited {
		stored.audited = makeSignedList(event)
	} else {
		stored.applied = append(stored.applied, makeSignedList(event))
	}
}

// checkStoredLists verifies that each list on each device only moved forward,
// and only to versions that the peer signed.
func (c *Checker) checkStoredLists(owner *user) {
	result := &c.summary.Promises.NoRegression
	for _, current := range owner.devices {
		for peer, stored := range current.contacts {
			lists := stored.applied
			if stored.audited.digest != 0 {
				lists = append(lists, stored.audited)
			}
			signed := c.findUser(peer).audited
			var previous signedList
			for index, next := range lists {
				result.Checked++
				switch {
				case previous.at <= current.restoredAt && current.restoredAt <= next.at && current.restoredAt > 0 && next.version < previous.version:
					// The disk went back, not the client.
				case index > 0 && next.version < previous.version:
					result.addViolation("user %d, device %d: the list of user %d went from version %d to %d",
						owner.index, current.index, peer, previous.version, next.version)
				case index > 0 && next.version == previous.version && next.digest != previous.digest:
					result.addViolation("user %d, device %d: the list of user %d changed within version %d",
						owner.index, current.index, peer, next.version)
				case signed.digest != 0 && next.version >= signed.version && next.digest != signed.digest && !c.findUser(peer).hasSaved(next):
					result.addViolation("user %d, device %d: stored a list at version %d that user %d never signed",
						owner.index, current.index, next.version, peer)
				}
				previous = next
			}
		}
	}
}

// hasSaved reports whether one of the user's devices saved exactly this list.
func (u *user) hasSaved(list signedList) bool {
	if u.mover == nil {
		return false
	}
	for _, save := range u.mover.saves {
		if save.Version == list.version && save.List == list.digest {
			return true
		}
	}
	return false
}
