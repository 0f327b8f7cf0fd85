package imapd

import (
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/vostok/internal/relay/mailbox"
)

// updateWakeInterval is the least time between two wake-ups of one device for
// updates or progress. Each costs far more than the fetch of one more update.
// Chat always wakes it at once.
const updateWakeInterval = time.Second

// changeSet has the kinds of change that remain to be reported.
type changeSet byte

const (
	changedMailbox changeSet = 1 << iota
	changedProgress
)

// changeTracker is the part of a session that the store's goroutine uses.
type changeTracker struct {
	mutex   sync.Mutex
	pending changeSet
	// isListening mirrors session.isListening.
	isListening bool
	lastWakeAt  time.Time
}

// isListening reports whether the client reads responses without having asked.
func (s *session) isListening() bool { return s.idleTag != "" || s.isPushing() }

// updateListening follows each change of the result of isListening, and precedes
// the next reportChanges.
func (s *session) updateListening() {
	s.changes.mutex.Lock()
	defer s.changes.mutex.Unlock()
	s.changes.isListening = s.isListening()
}

// handleChange is the mailbox's watcher. A removal wakes no device; it is
// reported with the next arrival or command.
func (s *session) handleChange(change mailbox.Change) {
	s.recordChange(changedMailbox, change != mailbox.ChangeRemoval, change == mailbox.ChangeChat)
}

func (s *session) recordChange(kind changeSet, wakes, isUrgent bool) {
	s.changes.mutex.Lock()
	defer s.changes.mutex.Unlock()
	if s.changes.pending |= kind; !wakes || !s.changes.isListening {
		return
	}
	wakeAt := time.Now()
	if next := s.changes.lastWakeAt.Add(s.Clock.ToRealDuration(updateWakeInterval)); !isUrgent && next.After(wakeAt) {
		wakeAt = next
	}
	s.conn.Wake(wakeAt)
}

func (s *session) takeChanges() (pending changeSet) {
	s.changes.mutex.Lock()
	defer s.changes.mutex.Unlock()
	s.conn.CancelWake()
	pending, s.changes.pending = s.changes.pending, 0
	return pending
}

func (s *session) handleWakeUp() {
	if !s.isListening() || s.state != stateSelected {
		return
	}
	wakeUpCount.Add(1)
	s.changes.mutex.Lock()
	s.changes.lastWakeAt = time.Now()
	s.changes.mutex.Unlock()
	s.reportChanges(true)
}

// reportChanges writes the untagged responses that the client is owed. If that
// fails it ends the session, because the client would wait for mail in vain.
func (s *session) reportChanges(allowsExpunge bool) {
	var err error
	pending := s.takeChanges()
	if pending&changedProgress != 0 && s.isPushing() {
		s.conn.Print("* XVOSTOK PROGRESS\r\n")
	}
	if pending&changedMailbox != 0 {
		err = s.reportMailbox(allowsExpunge)
	}
	if err == nil && s.isPushing() {
		err = s.pushMessages()
	}
	if err != nil {
		s.logOut("UNAVAILABLE", s.translateError(err).text)
	}
}

func (s *session) reportMailbox(allowsExpunge bool) error {
	removed, hasGrown, err := s.refreshSelection(allowsExpunge, false)
	for _, indexes := range slices.Backward(removed) {
		for index := indexes.end; index > indexes.start; index-- {
			s.conn.Print("* ", formatNumber(index), " EXPUNGE\r\n")
		}
	}
	if hasGrown {
		s.conn.Print("* ", formatNumber(s.selection.uids.length), " EXISTS\r\n")
	}
	return err
}

// runIdle implements RFC 2177. The command stays in progress until finishIdle.
func (s *session) runIdle(c *command) error {
	if err := c.readEnd(); err != nil {
		return err
	}
	s.idleTag = c.tag
	s.updateListening()
	s.conn.Print("+ idling\r\n")
	return nil
}

func (s *session) finishIdle() {
	tag, continuation := s.idleTag, decoder{session: s}
	defer continuation.releaseMemory()
	s.idleTag = ""
	s.updateListening()
	if continuation.readLine(); !strings.EqualFold(string(continuation.line), "DONE") {
		continuation.fail("expected DONE")
		continuation.discardRemainder()
	}
	if s.state == stateSelected {
		s.reportChanges(true)
	}
	s.completeCommand(tag, "", continuation.err)
}
