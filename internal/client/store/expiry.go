package store

import "time"

// GetLastTimerChange returns when a chat's timer was last changed. found is false if no chat has
// a timer and no message an expiry.
func (tx *Tx) GetLastTimerChange() (changedAt time.Time, found bool, err error) {
	milliseconds, found, err := getRow(tx, decodeColumn[int64], `SELECT (SELECT coalesce(max(changed_at), 0) FROM timers)
		WHERE EXISTS (SELECT 1 FROM timers WHERE seconds != 0) OR EXISTS (SELECT 1 FROM messages WHERE expires_at != 0)`)
	return decodeTime(milliseconds), found, err
}

// ListExpiringRange returns the rows with an expiry and an ID above afterID and up to lastID, in
// order of ID.
func (tx *Tx) ListExpiringRange(afterID, lastID int64) ([]Message, error) {
	return listRows(tx, newMessageDecoder(), selectMessages+"WHERE id > ? AND id <= ? AND expires_at != 0 ORDER BY id", afterID, lastID)
}

// SetExpiry stores the ExpiresAt and the content of message, and requests the review of its
// deliveries, which the previous expiry may have cancelled.
func (tx *Tx) SetExpiry(message Message) error {
	tx.Notify(TopicChat)
	if _, err := tx.execute("UPDATE messages SET expires_at = ? WHERE id = ?", encodeTime(message.ExpiresAt), message.ID); err != nil {
		return err
	}
	keys, err := tx.ListDeliveries(message.ID, false)
	for _, key := range keys {
		if err == nil {
			err = tx.RequestReview(key)
		}
	}
	if err != nil {
		return err
	}
	return tx.SetMessageContent(message)
}
