package profile

import (
	"errors"
	"fmt"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/eventlog"
	"example.org/vostok/internal/client/store"
)

// Emit passes event to Options.OnEvent. The caller must not be in a transaction.
func (c *Profile) Emit(event types.Event) {
	if c.Options.OnEvent == nil {
		return
	}
	c.eventMutex.Lock()
	defer c.eventMutex.Unlock()
	c.Options.OnEvent(event)
}

// EmitOnCommit adds event to the event log, or fails tx, and emits it once tx is durable.
func (c *Profile) EmitOnCommit(tx *store.Tx, event types.Event) {
	if err := eventlog.Append(tx, event, c.Clock.Now()); err == nil {
		tx.OnCommit(c.wakeEventReaders)
	} else if !errors.Is(err, eventlog.ErrDisabled) {
		tx.Fail(fmt.Errorf("log the event: %w", err))
	}
	if c.Options.OnEvent != nil {
		tx.OnCommit(func() { c.Emit(event) })
	}
}

// WatchEventLog returns a channel that is closed when this Profile has logged another event.
func (c *Profile) WatchEventLog() <-chan struct{} {
	c.nextEventMutex.Lock()
	defer c.nextEventMutex.Unlock()
	if c.nextEvent == nil {
		c.nextEvent = make(chan struct{})
	}
	return c.nextEvent
}

func (c *Profile) wakeEventReaders() {
	c.nextEventMutex.Lock()
	defer c.nextEventMutex.Unlock()
	if c.nextEvent != nil {
		close(c.nextEvent)
		c.nextEvent = nil
	}
}
