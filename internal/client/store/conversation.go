package store

import (
	"errors"
	"time"

	"example.org/vostok/internal/format/cert"
)

const selectMessages = "SELECT id, " + messageColumns + " FROM messages "

// ListMessagesByID returns the rows of chat that have messageID. Several senders
// can have chosen the same.
func (tx *Tx) ListMessagesByID(chat, messageID string) ([]Message, error) {
	return listRows(tx, newMessageDecoder(), selectMessages+"WHERE message_id = ? AND +chat = ? ORDER BY id", messageID, chat)
}

// ListReferringMessages returns the rows of chat whose Target is messageID.
func (tx *Tx) ListReferringMessages(chat, messageID string) ([]Message, error) {
	return listRows(tx, newMessageDecoder(), selectMessages+"WHERE target = ? AND target != '' AND +chat = ? ORDER BY id", messageID, chat)
}

// HasMessage reports whether a row has the deduplication key of message.
func (tx *Tx) HasMessage(message Message) (bool, error) {
	_, found, err := getRow(tx, decodeColumn[int64], "SELECT id FROM messages WHERE message_id = ? AND contact = ? AND outgoing = ?",
		message.MessageID, message.Contact.String(), message.Outgoing)
	return found, err
}

// GetLastShownMessage returns the last message of chat in the senders' order.
func (tx *Tx) GetLastShownMessage(chat string) (message Message, found bool, err error) {
	return getRow(tx, newMessageDecoder(), selectMessages+"WHERE chat = ? AND kind = 0 ORDER BY sort_at DESC, stamp DESC, sent_at DESC, id DESC LIMIT 1", chat)
}

// ListNeighbours returns rows of the author and chat of message, by the author's
// clock: the last one up to message.SentAt, and the first few from then on. Both are
// within window of it.
func (tx *Tx) ListNeighbours(message Message, window time.Duration) (earlier, later []Message, err error) {
	const query = selectMessages + "INDEXED BY messages_by_author WHERE chat = ? AND contact = ? AND outgoing = ? AND sent_at BETWEEN ? AND ? "
	list := func(order string, from, to time.Time) ([]Message, error) {
		return listRows(tx, newMessageDecoder(), query+order, message.GetChat(), message.Contact.String(), message.Outgoing, encodeTime(from), encodeTime(to))
	}
	if earlier, err = list("ORDER BY sent_at DESC, id DESC LIMIT 1", message.SentAt.Add(-window), message.SentAt); err != nil {
		return nil, nil, err
	}
	later, err = list("ORDER BY sent_at LIMIT 8", message.SentAt, message.SentAt.Add(window))
	return earlier, later, err
}

// GetLastStamp returns the greatest MessageDetails.Stamp of chat that is below limit, or 0.
func (tx *Tx) GetLastStamp(chat string, limit int64) (int64, error) {
	stamp, _, err := getRow(tx, decodeColumn[int64], "SELECT stamp FROM messages WHERE chat = ? AND stamp != 0 AND stamp < ? ORDER BY stamp DESC LIMIT 1", chat, limit)
	return stamp, err
}

// ListUnsentMessagesStampedAfter returns the rows with a greater stamp that were never submitted, in order of stamp.
func (tx *Tx) ListUnsentMessagesStampedAfter(stamp int64) ([]Message, error) {
	return listRows(tx, newMessageDecoder(), selectMessages+"INDEXED BY queued_messages WHERE state = 'queued' AND from_address = '' AND stamp > ? ORDER BY stamp", stamp)
}

// GetStampBounds returns the SortAt of the rows that precede and follow message in the order of the stamps,
// or zero if there is none. The date and then the arrival break a tie.
func (tx *Tx) GetStampBounds(message Message) (lower, upper time.Time, err error) {
	const query = "SELECT sort_at FROM messages INDEXED BY messages_by_stamp WHERE chat = ? AND stamp != 0 AND "
	arguments := []any{message.GetChat(), message.Details.Stamp, encodeTime(message.SentAt)}
	before, _, beforeErr := getRow(tx, decodeColumn[int64], query+"(stamp, sent_at) <= (?, ?) ORDER BY stamp DESC, sent_at DESC, id DESC LIMIT 1", arguments...)
	after, _, err := getRow(tx, decodeColumn[int64], query+"(stamp, sent_at) > (?, ?) ORDER BY stamp, sent_at, id LIMIT 1", arguments...)
	return decodeTime(before), decodeTime(after), errors.Join(beforeErr, err)
}

// ListSuccessors returns the keys, times and stamps of the rows that should follow message, and are sorted
// before it: those whose Previous it is, and the next one of its author within window, if that has no
// stamp and was stored later.
func (tx *Tx) ListSuccessors(message Message, window time.Duration) ([]Message, error) {
	return listRows(tx, func(row rowScanner) (Message, error) {
		var sentAt int64
		next := Message{Group: message.Group}
		err := row.Scan(&next.ID, &next.Contact, &next.Outgoing, &next.MessageID, &sentAt, &next.Details.Stamp)
		next.SentAt = decodeTime(sentAt)
		return next, err
	}, `SELECT id, contact, outgoing, message_id, sent_at, stamp FROM messages INDEXED BY messages_by_previous
			WHERE details != '' AND details ->> 'previous' = ?1 AND chat = ?2 AND (sort_at, stamp) <= (?3, ?8)
		UNION ALL SELECT id, contact, outgoing, message_id, sent_at, stamp FROM messages WHERE sort_at < ?3 AND stamp = 0 AND id > ?9 AND id = (
			SELECT id FROM messages INDEXED BY messages_by_author
			WHERE chat = ?2 AND contact = ?4 AND outgoing = ?5 AND sent_at > ?6 AND sent_at <= ?6 + ?7 ORDER BY sent_at LIMIT 1)`,
		message.MessageID, message.GetChat(), encodeTime(message.SortAt), message.Contact.String(), message.Outgoing, encodeTime(message.SentAt), window.Milliseconds(),
		message.Details.Stamp, message.ID)
}

// RaiseSortTime stores the SortAt of message, unless the stored one is as late.
func (tx *Tx) RaiseSortTime(message Message) (isRaised bool, err error) {
	_, isRaised, err = getRow(tx, decodeColumn[int64], "UPDATE messages SET sort_at = ?1 WHERE id = ?2 AND sort_at < ?1 RETURNING id", encodeTime(message.SortAt), message.ID)
	if isRaised {
		tx.scheduleReindex(message.ID)
	}
	return isRaised, err
}

// ListRecipients returns the recipients of an outgoing message whose delivery is not cancelled.
func (tx *Tx) ListRecipients(message int64) ([]cert.Fingerprint, error) {
	return listRows(tx, decodeColumn[cert.Fingerprint], "SELECT contact FROM deliveries WHERE message = ? AND contact != '' AND state != 'cancelled' ORDER BY contact", message)
}

// SetMessageContent stores the Text and Details of message.
func (tx *Tx) SetMessageContent(message Message) error {
	details, err := message.Details.encode()
	if err != nil {
		return err
	}
	return tx.updateContent(message.ID, "text = ?, details = ?", message.Text, details)
}

// updateContent applies assignments, with their arguments, to one row and to the search index.
func (tx *Tx) updateContent(messageID int64, assignments string, arguments ...any) error {
	tx.scheduleReindex(messageID)
	_, err := tx.execute("UPDATE messages SET "+assignments+" WHERE id = ?", append(arguments, messageID)...)
	return err
}

// ConvertToAmendment stores the Kind, Target, Text and ExpiresAt of message.
func (tx *Tx) ConvertToAmendment(message Message) error {
	return tx.updateContent(message.ID, "kind = ?, target = ?, text = ?, expires_at = ?",
		int(message.Kind), message.Target, message.Text, encodeTime(message.ExpiresAt))
}

// TombstoneMessage erases the content of a message and keeps its deduplication key.
func (tx *Tx) TombstoneMessage(message Message) error {
	if message.Outgoing {
		tx.Notify(TopicOutgoing)
	}
	err := tx.updateContent(message.ID, "kind = ?, text = '', details = '', target = '', expires_at = 0", int(KindTombstone))
	if err != nil {
		return err
	}
	result, err := tx.execute("DELETE FROM attachments WHERE message = ?", message.ID)
	if err != nil {
		return err
	}
	attachmentCount, err := result.RowsAffected()
	tx.deletedMessageIDs, tx.hasDeletedAttachments = append(tx.deletedMessageIDs, message.ID), tx.hasDeletedAttachments || attachmentCount > 0
	return errors.Join(err, tx.requestLogTruncation())
}

// ListExpiringMessages returns the first limit rows that have an expiry, in its order.
func (tx *Tx) ListExpiringMessages(limit int) ([]Message, error) {
	return listRows(tx, newMessageDecoder(), selectMessages+"WHERE expires_at != 0 ORDER BY expires_at LIMIT ?", limit)
}

// ListChatRows returns the rows of chat, of every kind.
func (tx *Tx) ListChatRows(chat string) ([]Message, error) {
	return listRows(tx, newMessageDecoder(), selectMessages+"WHERE chat = ?", chat)
}

// GetLastGroupMessage returns the newest row that sender has written in any group, or the zero value.
func (tx *Tx) GetLastGroupMessage(sender cert.Fingerprint) (Message, error) {
	message, _, err := getRow(tx, newMessageDecoder(), selectMessages+"WHERE contact = ? AND group_id != '' ORDER BY id DESC LIMIT 1", sender.String())
	return message, err
}

// GetLastWritingTime returns the greatest SentAt of the user's messages to a group, other than deletions, or zero.
func (tx *Tx) GetLastWritingTime(group string) (time.Time, error) {
	sentAt, _, err := getRow(tx, decodeColumn[int64], "SELECT coalesce(max(sent_at), 0) FROM messages WHERE chat = ? AND contact = '' AND outgoing = 1 AND kind != ?", group, int(KindDeletion))
	return decodeTime(sentAt), err
}

// HasLaterQueuedMessage reports whether a message after the given one, in its group, awaits its first submission.
func (tx *Tx) HasLaterQueuedMessage(message Message) (bool, error) {
	_, found, err := getRow(tx, decodeColumn[int], `SELECT 1 FROM messages INDEXED BY queued_messages
		WHERE state = 'queued' AND id > ? AND group_id = ? AND from_address = '' AND kind != ? LIMIT 1`, message.ID, message.Group, int(KindTombstone))
	return found, err
}

// ListUnsubmittedMessages returns the rows of the group id that await their first submission, oldest first.
func (tx *Tx) ListUnsubmittedMessages(id string) ([]Message, error) {
	return listRows(tx, newMessageDecoder(), selectMessages+"INDEXED BY queued_messages WHERE state = 'queued' AND group_id = ? AND from_address = '' ORDER BY id", id)
}

// Timer is a chat's time after which messages disappear.
type Timer struct {
	// Seconds is 0 if they stay.
	Seconds   uint32    `json:"seconds"`
	ChangedAt time.Time `json:"changed_at"`
}

// GetTimer returns the zero value for a chat that never had a timer.
func (tx *Tx) GetTimer(chat string) (Timer, error) {
	timer, _, err := getRow(tx, func(row rowScanner) (timer Timer, err error) {
		var changedAt int64
		err = row.Scan(&timer.Seconds, &changedAt)
		timer.ChangedAt = decodeTime(changedAt)
		return timer, err
	}, "SELECT seconds, changed_at FROM timers WHERE chat = ?", chat)
	return timer, err
}

// PutTimer inserts or replaces the timer of chat.
func (tx *Tx) PutTimer(chat string, timer Timer) error {
	_, err := tx.execute("INSERT OR REPLACE INTO timers (chat, seconds, changed_at) VALUES (?, ?, ?)", chat, timer.Seconds, encodeTime(timer.ChangedAt))
	return err
}

// GetLastMessageID returns the greatest ID of a row, or 0.
func (tx *Tx) GetLastMessageID() (int64, error) {
	id, _, err := getRow(tx, decodeColumn[int64], "SELECT coalesce(max(id), 0) FROM messages")
	return id, err
}
