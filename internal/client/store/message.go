package store

import (
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/cert"
)

// MessageState is the stage of a chat message.
type MessageState string

// An incoming message is always MessageReceived. An outgoing one starts as
// MessageQueued.
const (
	MessageReceived  MessageState = "received"
	MessageQueued    MessageState = "queued"
	MessageSubmitted MessageState = "submitted"
	MessageFailed    MessageState = "failed"
)

const messageColumns = "contact, outgoing, message_id, state, failure, from_address, sent_at, stored_at, text"

// Message is a chat message. MessageID, Contact and Outgoing together are its
// deduplication key; the key includes the verified sender, so that nobody can
// suppress another's message by reusing its Message-ID.
type Message struct {
	// ID grows in the order in which this device stored the messages.
	ID int64
	// Contact is the sender of an incoming message and the recipient of an
	// outgoing one.
	Contact   cert.Fingerprint
	Outgoing  bool
	MessageID string
	State     MessageState
	// Failure is the reason for MessageFailed.
	Failure string
	// From is empty until an outgoing message is submitted.
	From address.Address
	// SentAt is by the sender's clock, StoredAt by this device's.
	SentAt   time.Time
	StoredAt time.Time
	Text     string
}

// MessageFilter selects messages. The zero value selects all.
type MessageFilter struct {
	// Contact, if not empty, selects the messages from and to one contact.
	Contact      cert.Fingerprint
	IncomingOnly bool
	// AfterID selects the messages with a greater ID.
	AfterID int64
	// Limit, if positive, selects only that many of the newest matches.
	Limit int
}

func decodeMessage(row rowScanner) (message Message, err error) {
	var sentAt, storedAt int64
	err = row.Scan(&message.ID, &message.Contact, &message.Outgoing, &message.MessageID, &message.State,
		&message.Failure, &message.From, &sentAt, &storedAt, &message.Text)
	message.SentAt, message.StoredAt = decodeTime(sentAt), decodeTime(storedAt)
	return message, err
}

// InsertMessage stores message and returns its ID. If a message with the same
// deduplication key exists, it changes nothing and returns inserted = false.
func (tx *Tx) InsertMessage(message Message) (id int64, inserted bool, err error) {
	if message.State == MessageQueued {
		tx.NotifyWatcher()
	}
	return getRow(tx, decodeColumn[int64],
		"INSERT INTO messages ("+messageColumns+") VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING RETURNING id",
		message.Contact.String(), message.Outgoing, message.MessageID, string(message.State), message.Failure,
		message.From.String(), encodeTime(message.SentAt), encodeTime(message.StoredAt), message.Text)
}

// GetMessage returns the message with the given ID.
func (tx *Tx) GetMessage(id int64) (message Message, found bool, err error) {
	return getRow(tx, decodeMessage, "SELECT id, "+messageColumns+" FROM messages WHERE id = ?", id)
}

// SetSubmissionResult stores the State, Failure and From of message.
func (tx *Tx) SetSubmissionResult(message Message) error {
	_, err := tx.execute("UPDATE messages SET state = ?, failure = ?, from_address = ? WHERE id = ?",
		string(message.State), message.Failure, message.From.String(), message.ID)
	return err
}

// GetNextQueuedMessage returns the oldest message in MessageQueued whose ID is
// greater than afterID.
func (tx *Tx) GetNextQueuedMessage(afterID int64) (message Message, found bool, err error) {
	return getRow(tx, decodeMessage, "SELECT id, "+messageColumns+` FROM messages INDEXED BY queued_messages
		WHERE state = 'queued' AND id > ? ORDER BY id LIMIT 1`, afterID)
}

// CountQueuedMessages returns the number of messages in MessageQueued.
func (tx *Tx) CountQueuedMessages() (int, error) {
	count, _, err := getRow(tx, decodeColumn[int], "SELECT count(*) FROM messages INDEXED BY queued_messages WHERE state = 'queued'")
	return count, err
}

// ListMessages returns the messages that filter selects, oldest first.
func (tx *Tx) ListMessages(filter MessageFilter) ([]Message, error) {
	query := "SELECT id, " + messageColumns + " FROM messages WHERE id > ?"
	arguments := []any{filter.AfterID}
	if filter.Contact != "" {
		query += " AND contact = ?"
		arguments = append(arguments, filter.Contact.String())
	}
	if filter.IncomingOnly {
		query += " AND NOT outgoing"
	}
	if filter.Limit <= 0 {
		filter.Limit = math.MaxInt
	}
	messages, err := listRows(tx, decodeMessage, query+" ORDER BY id DESC LIMIT ?", append(arguments, filter.Limit)...)
	slices.Reverse(messages)
	return messages, err
}
