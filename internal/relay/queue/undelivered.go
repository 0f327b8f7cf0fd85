package queue

import (
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// HasUndeliveredChat reports whether a chat message of owner is still queued, or was deferred or refused.
// A receipt does not tell a large update from chat.
func (q *Queue) HasUndeliveredChat(reader store.Reader, owner address.Address) (bool, error) {
	var tickets []Ticket
	prefix := store.NewKey(tableReceipts).AppendString(owner.String())
	err := scanReceipts(reader, prefix, prefix.End(), func(message *trackedMessage) bool {
		if message.kind != StreamUpdate && message.epoch != 0 {
			tickets = append(tickets, Ticket{message.epoch, message.sequence})
		}
		return true
	})
	for _, ticket := range tickets {
		if progress, err := q.GetProgress(reader, owner, ticket); err != nil || len(progress.Pending)+len(progress.Exceptions) > 0 {
			return true, err
		}
	}
	return false, err
}
