package store

import "time"

// HasTimers reports whether a chat has a timer or a message an expiry.
func (tx *Tx) HasTimers() (bool, error) {
	found, _, err := getRow(tx, decodeColumn[bool], "SELECT EXISTS (SELECT 1 FROM timers WHERE seconds != 0) OR EXISTS (SELECT 1 FROM messages WHERE expires_at != 0)")
	return found, err
}

// FindBackdatedMessages returns the IDs above afterID of the rows that were stored while the clock
// was set back: by at least tolerance from earlierReading, or from the StoredAt of a row before.
func (tx *Tx) FindBackdatedMessages(afterID int64, earlierReading time.Time, tolerance time.Duration) (map[int64]bool, error) {
	isBackdated := make(map[int64]bool)
	return isBackdated, scanRows(tx, decodeColumn[int64], func(id int64) error {
		isBackdated[id] = true
		return nil
	}, `SELECT id FROM (SELECT id, stored_at, max(stored_at) OVER (ORDER BY id) AS latest FROM messages WHERE id > ?)
		WHERE max(latest, ?) - stored_at >= ?`, afterID, encodeTime(earlierReading), tolerance.Milliseconds())
}

// ListExpiringRange returns the rows with an expiry and an ID above afterID and up to lastID, in
// order of ID.
func (tx *Tx) ListExpiringRange(afterID, lastID int64) ([]Message, error) {
	return listRows(tx, newMessageDecoder(), selectMessages+"WHERE id > ? AND id <= ? AND expires_at != 0 ORDER BY id", afterID, lastID)
}

// ListUnsentExpiringMessages returns the outgoing rows with an expiry that were never submitted.
func (tx *Tx) ListUnsentExpiringMessages() ([]Message, error) {
	return listRows(tx, newMessageDecoder(), selectMessages+"INDEXED BY expiring_messages WHERE expires_at != 0 AND outgoing AND from_address = ''")
}

// SetExpiry stores the ExpiresAt and the content of message, and requests the review of its
// deliveries, which the previous expiry may have cancelled.
func (tx *Tx) SetExpiry(message Message) error {
	tx.Notify(TopicChat)
	if _, err := tx.execute("UPDATE messages SET expires_at = ? WHERE id = ?", encodeTime(message.ExpiresAt), message.ID); err != nil {
		return err
	}
	if err := tx.requestReviewOfMessage(message.ID); err != nil {
		return err
	}
	return tx.SetMessageContent(message)
}
