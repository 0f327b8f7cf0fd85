package drain

import (
	"slices"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// AdoptForward takes a message of the queue of store format 2 that has no origin. If it is
// a forward of chat, its drain waits for it from now on, and the result is its new terms.
func AdoptForward(tx *store.Tx, message envelope.Envelope) (terms queue.Terms, err error) {
	if message.IsSliced() || message.From == "" {
		return terms, nil
	}
	current, err := readState(tx, message.From)
	if err != nil || !current.isActive() {
		return terms, err
	}
	for index := range current.targets {
		if entry := &current.targets[index]; slices.Contains(message.Recipients, entry.address) {
			entry.pendingCount++
		}
	}
	// The UID is unknown, as in a reference of version 1.
	reference := store.NewEncoder(1).PutString(current.owner.String()).PutUint(uint64(current.generation)).PutInt(0).Bytes()
	return queue.Terms{Owner: current.owner, Origin: queue.Origin{Kind: queue.KindDrain, Reference: reference}}, writeState(tx, current)
}

// NewMigration returns the step to store format 5, which deletes a count that only claims needed.
func NewMigration() store.Migration {
	table := store.NewKey(tableFormat4UnconfirmedCount)
	return store.NewRangeDeletion(5, "unconfirmed drains", table, table.End())
}
