package imapd

import (
	"runtime/debug"
	"sync"
	"time"

	"github.com/emersion/go-imap/v2/imapserver"

	"example.org/vostok/internal/relay/mailbox"
)

// updateWakeInterval is the least time between two wake-ups of one device for
// updates. Each costs far more than the fetch of one more update. Chat always
// wakes it at once.
const updateWakeInterval = time.Second

// changeTracker is the part of a session that the store's goroutine uses. That
// goroutine must not wait for the session's mutex.
type changeTracker struct {
	mutex sync.Mutex
	// isStale is set while changes remain to be reported.
	isStale bool
	// idleWriter and idleStop belong to the latest IDLE command.
	idleWriter *imapserver.UpdateWriter
	idleStop   <-chan struct{}
	// wakeTimer runs reportWhileIdle. It is nil unless that is pending.
	wakeTimer  *time.Timer
	lastWakeAt time.Time
}

// swapStale sets isStale and returns its previous value.
func (c *changeTracker) swapStale(isStale bool) (wasStale bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasStale, c.isStale = c.isStale, isStale
	return wasStale
}

// isIdling requires the mutex.
func (c *changeTracker) isIdling() bool {
	select {
	case <-c.idleStop:
		return false
	default:
		return c.idleStop != nil
	}
}

// handleChange is the mailbox's watcher. A removal wakes no device; it is
// reported with the next arrival or command.
func (s *session) handleChange(change mailbox.Change) {
	c := &s.changes
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStale = true; change == mailbox.ChangeRemoval || !c.isIdling() {
		return
	}
	var delay time.Duration
	if change == mailbox.ChangeUpdate {
		delay = s.Clock.ToRealDuration(updateWakeInterval) - time.Since(c.lastWakeAt)
	}
	if c.wakeTimer == nil {
		c.wakeTimer = time.AfterFunc(delay, s.reportWhileIdle)
	} else if delay <= 0 && c.wakeTimer.Stop() {
		c.wakeTimer.Reset(0)
	}
}

// Idle returns at once, and the library goes on waiting for DONE. An idle
// connection thus has one goroutine instead of two.
func (s *session) Idle(writer *imapserver.UpdateWriter, stop <-chan struct{}) error {
	c := &s.changes
	c.mutex.Lock()
	c.idleWriter, c.idleStop = writer, stop
	c.mutex.Unlock()
	if err := s.Poll(writer, true); err != nil {
		s.connection.Conn.Close() // The client would otherwise wait for mail in vain.
		return err
	}
	return s.connection.flush()
}

// reportWhileIdle does nothing once IDLE has ended. The Poll that precedes the
// command's completion waits for the session's mutex, so nothing written here
// can follow that completion.
func (s *session) reportWhileIdle() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer func() {
		if value := recover(); value != nil {
			s.Logger.Error("IMAP session panicked", "panic", value, "stack", string(debug.Stack()))
			s.connection.Conn.Close()
		}
	}()
	c := &s.changes
	c.mutex.Lock()
	writer, isIdling := c.idleWriter, c.isIdling()
	c.wakeTimer, c.lastWakeAt = nil, time.Now()
	c.mutex.Unlock()
	if isIdling && (s.reportChanges(writer, true) != nil || s.connection.flush() != nil) {
		s.connection.Conn.Close()
	}
}
