package imapd

import "time"

// Delta Chat, up to core 2.73 at least, starts reading a mailbox at the UIDNEXT of its first SELECT. A second device that
// was offline during a move would thus skip all mail at the new address, including the removal of the old one. But the app
// takes unsolicited FETCH responses, and drops the messages that it has.

// catchUpPeriod is how long after a new device's first SELECT each Delta Chat session of the account gets all messages once. The
// app stores UIDNEXT before it downloads anything, and reconnects in between. Nothing identifies its later sessions.
const catchUpPeriod = 24 * time.Hour

// widenForCatchUp returns the set of all UIDs instead of set, if set is a search for new mail by a device that may have skipped some.
func (s *session) widenForCatchUp(set []numberRange) []numberRange {
	if !s.isDeltaChat || set[0].last < s.selection.nextUID {
		return set
	}
	// Only a device that is new to the mailbox asks for UIDs that SELECT has just shown not to exist.
	if s.followsSelection && set[0].first == s.selection.nextUID && s.selection.uids.length > 0 {
		owners, owner := &s.server.catchUpOwners, s.owner
		if _, isKnown := owners.LoadOrStore(owner, struct{}{}); !isKnown {
			time.AfterFunc(s.Clock.ToRealDuration(catchUpPeriod), func() { owners.Delete(owner) })
		}
	}
	if !s.needsCatchUp() {
		return set
	}
	s.hasCaughtUp = true
	return []numberRange{{first: 1}}
}

func (s *session) needsCatchUp() bool {
	if !s.isDeltaChat || s.hasCaughtUp || s.state != stateSelected {
		return false
	}
	_, hasNewDevice := s.server.catchUpOwners.Load(s.owner)
	return hasNewDevice
}

// promptCatchUp repeats the message count in the first IDLE, which makes the app search for new mail.
func (s *session) promptCatchUp() {
	if !s.hasPromptedCatchUp && s.needsCatchUp() {
		s.hasPromptedCatchUp = true
		s.conn.Print("* ", formatNumber(s.selection.uids.length), " EXISTS\r\n")
	}
}
