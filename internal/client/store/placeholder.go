package store

// isPlaceholder selects the rows with MessageDetails.IsPlaceholder.
const isPlaceholder = `details = '{"placeholder":true}'`

// IsLocalTombstone reports whether other devices may keep the message that m stands for.
func (m Message) IsLocalTombstone() bool {
	return m.Details.IsDeletedLocally || m.Details.IsPlaceholder
}

// ListPlaceholders returns the rows with MessageDetails.IsPlaceholder.
func (tx *Tx) ListPlaceholders() ([]Message, error) {
	return listRows(tx, newMessageDecoder(), selectMessages+"WHERE "+isPlaceholder)
}

// DeletePlaceholder deletes the placeholder with the deduplication key of message, if there is one.
func (tx *Tx) DeletePlaceholder(message Message) error {
	_, err := tx.execute("DELETE FROM messages WHERE message_id = ? AND contact = ? AND outgoing = ? AND "+isPlaceholder,
		message.MessageID, message.Contact.String(), message.Outgoing)
	return err
}
