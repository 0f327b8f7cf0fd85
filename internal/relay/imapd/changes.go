package imapd

import (
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/vostok/internal/relay/mailbox"
)

// A wake-up costs the relay and the device far more than the fetch of one more update.
// The least interval between two wake-ups for updates therefore quadruples with each one, and
// is reset after updateResetInterval without any. Chat and commands report updates at once.
const (
	minUpdateInterval   = 2 * time.Second
	maxUpdateInterval   = 32 * time.Second
	updateResetInterval = 2 * time.Minute
	wakeUpResolution    = time.Second
)

// changeTracker is the part of a session that the store's goroutine uses.
type changeTracker struct {
	mutex sync.Mutex
	// isStale is set while changes remain to be reported.
	isStale bool
	// isListening mirrors session.isListening.
	isListening bool
	// hasUpdate is set while an update remains to be reported.
	hasUpdate bool
	// updatedAt is the last report of an update, on the relay's clock. No update wakes
	// the device within updateInterval of it.
	updatedAt      time.Time
	updateInterval time.Duration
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
	if change == mailbox.ChangeUpdate {
		s.changes.hasUpdate = true
		if delay := min(s.changes.updateInterval-s.Clock.Now().Sub(s.changes.updatedAt), s.changes.updateInterval); delay > 0 {
			// The delayed wake-ups of all sessions share the process's wake-ups.
			wakeAt = wakeAt.Add(s.Clock.ToRealDuration(delay)).Round(s.Clock.ToRealDuration(wakeUpResolution))
		}
	}
	s.conn.Wake(wakeAt)
}

func (s *session) takeChanges() (wasStale bool) {
	s.changes.mutex.Lock()
	defer s.changes.mutex.Unlock()
	s.conn.CancelWake()
	if changes := &s.changes; changes.hasUpdate {
		now := s.Clock.Now()
		if now.Sub(changes.updatedAt) >= updateResetInterval {
			changes.updateInterval = 0
		}
		changes.hasUpdate, changes.updatedAt = false, now
		changes.updateInterval = min(max(4*changes.updateInterval, minUpdateInterval), maxUpdateInterval)
	}
	wasStale, s.changes.isStale = s.changes.isStale, false
	return wasStale
}

func (s *session) handleWakeUp() {
	if !s.isListening() || s.state != stateSelected {
		return
	}
	wakeUpCount.Add(1)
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
	s.idleTag, c.isPending = c.tag, true
	s.updateListening()
	s.conn.Print("+ idling\r\n")
	s.finishCatchUp()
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
