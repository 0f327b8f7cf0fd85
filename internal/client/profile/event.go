package profile

import (
	"example.org/vostok/client/types"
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

// EmitOnCommit emits event once tx is durable.
func (c *Profile) EmitOnCommit(tx *store.Tx, event types.Event) {
	if c.Options.OnEvent != nil {
		tx.OnCommit(func() { c.Emit(event) })
	}
}
