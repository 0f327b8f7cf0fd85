package imapd

import (
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/vostok/internal/relay/mailbox"
)

// updateWakeInterval is the least time between two wake-ups of one device for
// updates. Each costs far more than the fetch of one more update.
// Chat always wakes it at once.
const updateWakeInterval = time.Second

// changeTracker is the part of a session that the store's goroutine uses.
type changeTracker struct {
	mutex sync.Mutex
	// isStale is set while changes remain to be reported.
	isStale bool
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
	s.changes.mutex.Lock()
	defer s.changes.mutex.Unlock()
	if s.changes.isStale = true; change == mailbox.ChangeRemoval || !s.changes.isListening {
		return
	}
	wakeAt := time.Now()
	if next := s.changes.lastWakeAt.Add(s.Clock.ToRealDuration(updateWakeInterval)); change == mailbox.ChangeUpdate && next.After(wakeAt) {
		wakeAt = next
	}
	s.conn.Wake(wakeAt)
}

func (s *session) takeChanges() (wasStale bool) {
	s.changes.mutex.Lock()
	defer s.changes.mutex.Unlock()
	s.conn.CancelWake()
	wasStale, s.changes.isStale = s.changes.isStale, false
	return wasStale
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
	if s.takeChanges() {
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
