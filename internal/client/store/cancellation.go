package store

import "strconv"

// isCancelled selects the shown messages that were never submitted, and that no recipient is owed.
const isCancelled = `kind = 0 AND outgoing AND from_address = '' AND state = 'failed'
	AND NOT EXISTS (SELECT 1 FROM deliveries WHERE message = messages.id AND state != 'cancelled')`

// cancellationStatePrefix and an ID name the state that marks a message as queued for the siblings.
const cancellationStatePrefix = "unshared_cancellation "

// ListCancelledMessages returns the shown messages that were cancelled before their submission, on
// this device or a sibling.
func (tx *Tx) ListCancelledMessages() ([]Message, error) {
	return listRows(tx, newMessageDecoder(), selectMessages+"WHERE "+isCancelled+" ORDER BY id")
}

// RevokeCancellation records that a sibling has submitted message after all, from its own copy of the queue.
func (tx *Tx) RevokeCancellation(message Message) error {
	if !message.Outgoing || message.From == "" {
		return nil
	}
	_, err := tx.execute("UPDATE messages SET state = 'submitted', failure = '', from_address = ? WHERE message_id = ? AND contact = ? AND "+isCancelled,
		message.From.String(), message.MessageID, message.Contact.String())
	return err
}

// QueueCancelledMessage records that the siblings lack the cancelled message id, and notifies the watcher.
func (tx *Tx) QueueCancelledMessage(id int64) error {
	tx.Notify(TopicSiblings)
	return tx.PutState(cancellationStatePrefix+strconv.FormatInt(id, 10), State{Format: 1, Value: []byte("true")})
}

// ListQueuedCancelledMessages returns the IDs of QueueCancelledMessage, in order.
func (tx *Tx) ListQueuedCancelledMessages() ([]int64, error) {
	return listRows(tx, decodeColumn[int64], "SELECT CAST(substr(name, length(?1) + 1) AS INTEGER) FROM state WHERE name > ?1 AND name < ?1 || ':' ORDER BY 1", cancellationStatePrefix)
}

// DequeueCancelledMessage reverses QueueCancelledMessage.
func (tx *Tx) DequeueCancelledMessage(id int64) error {
	return tx.DeleteState(cancellationStatePrefix + strconv.FormatInt(id, 10))
}
