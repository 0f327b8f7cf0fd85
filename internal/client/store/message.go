package store

import (
	"encoding/json"
	"math"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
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

const messageColumns = "contact, outgoing, message_id, state, failure, from_address, sent_at, stored_at, text, group_id, details"

// Message is a chat message. MessageID, Contact and Outgoing together are its
// deduplication key; the key includes the verified sender, so that nobody can
// suppress another's message by reusing its Message-ID.
type Message struct {
	// ID grows in the order in which this device stored the messages.
	ID int64
	// Contact is the sender of an incoming message and the recipient of an
	// outgoing one. It is empty for an outgoing group message.
	Contact cert.Fingerprint
	// Group is empty in a one-to-one chat.
	Group     string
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
	Details  MessageDetails
}

// MessageDetails are the parts that most messages lack.
type MessageDetails struct {
	Attachments []Attachment `json:"attachments,omitempty"`
	// Headers are further header fields of an outgoing message.
	Headers map[string]string `json:"headers,omitempty"`
}

// Attachment describes a file of a message.
type Attachment struct {
	// Name is a single path element without control characters.
	Name      string `json:"name"`
	MediaType string `json:"media_type"`
	// Size is in bytes.
	Size int `json:"size"`
}

// MessageFilter selects messages. The zero value selects all.
type MessageFilter struct {
	// Contact, if not empty, selects the one-to-one chat with a contact.
	Contact cert.Fingerprint
	// Group, if not empty, selects the messages of a group.
	Group        string
	IncomingOnly bool
	// AfterID selects the messages with a greater ID.
	AfterID int64
	// BeforeID, if positive, selects the messages with a smaller ID.
	BeforeID int64
	// Limit, if positive, selects only that many of the newest matches.
	Limit int
}

// newMessageDecoder returns a decoder that reuses its destinations for all rows,
// and gives them the types that database/sql assigns without reflection.
func newMessageDecoder() func(rowScanner) (Message, error) {
	var message Message
	var contact, state, from, details string
	var outgoing, sentAt, storedAt int64
	destinations := []any{
		&message.ID, &contact, &outgoing, &message.MessageID, &state, &message.Failure, &from,
		&sentAt, &storedAt, &message.Text, &message.Group, &details,
	}
	return func(row rowScanner) (Message, error) {
		err := row.Scan(destinations...)
		message.Contact, message.Outgoing, message.State, message.From = cert.Fingerprint(contact), outgoing != 0, MessageState(state), address.Address(from)
		message.SentAt, message.StoredAt, message.Details = decodeTime(sentAt), decodeTime(storedAt), MessageDetails{}
		if err == nil && details != "" {
			err = json.Unmarshal([]byte(details), &message.Details)
		}
		return message, err
	}
}

// InsertMessage stores message and returns its ID. If a message with the same
// deduplication key exists, it changes nothing and returns inserted = false.
func (tx *Tx) InsertMessage(message Message) (id int64, inserted bool, err error) {
	if message.State == MessageQueued {
		tx.Notify(TopicOutgoing)
	}
	var details []byte
	if len(message.Details.Attachments) > 0 || len(message.Details.Headers) > 0 {
		if details, err = json.Marshal(message.Details); err != nil {
			return 0, false, err
		}
	}
	return getRow(tx, decodeColumn[int64],
		"INSERT INTO messages ("+messageColumns+") VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING RETURNING id",
		message.Contact.String(), message.Outgoing, message.MessageID, string(message.State), message.Failure,
		message.From.String(), encodeTime(message.SentAt), encodeTime(message.StoredAt), message.Text, message.Group, string(details))
}

// GetMessage returns the message with the given ID.
func (tx *Tx) GetMessage(id int64) (message Message, found bool, err error) {
	return getRow(tx, newMessageDecoder(), "SELECT id, "+messageColumns+" FROM messages WHERE id = ?", id)
}

// FindOutgoingMessage returns the outgoing message with the given Message-ID.
func (tx *Tx) FindOutgoingMessage(messageID string) (message Message, found bool, err error) {
	return getRow(tx, newMessageDecoder(), "SELECT id, "+messageColumns+" FROM messages WHERE message_id = ? AND outgoing", messageID)
}

// PutAttachmentData stores the content of the attachment with the given index.
func (tx *Tx) PutAttachmentData(messageID int64, index int, data []byte) error {
	_, err := tx.execute("INSERT INTO attachments (message, list_index, data) VALUES (?, ?, coalesce(?, x''))", messageID, index, data)
	return err
}

// GetAttachmentData returns what PutAttachmentData stored.
func (tx *Tx) GetAttachmentData(messageID int64, index int) (data []byte, found bool, err error) {
	return getRow(tx, decodeColumn[[]byte], "SELECT data FROM attachments WHERE message = ? AND list_index = ?", messageID, index)
}

// SetSubmissionResult stores the State, Failure and From of message.
func (tx *Tx) SetSubmissionResult(message Message) error {
	if message.State == MessageQueued {
		tx.Notify(TopicOutgoing)
	}
	_, err := tx.execute("UPDATE messages SET state = ?, failure = ?, from_address = ? WHERE id = ?",
		string(message.State), message.Failure, message.From.String(), message.ID)
	return err
}

// GetNextQueuedMessage returns the oldest message in MessageQueued whose ID is
// greater than afterID.
func (tx *Tx) GetNextQueuedMessage(afterID int64) (message Message, found bool, err error) {
	return getRow(tx, newMessageDecoder(), "SELECT id, "+messageColumns+` FROM messages INDEXED BY queued_messages
		WHERE state = 'queued' AND id > ? ORDER BY id LIMIT 1`, afterID)
}

// ScanMessages calls visit for each message that filter selects, newest first.
func (tx *Tx) ScanMessages(filter MessageFilter, visit func(Message) error) error {
	if filter.BeforeID <= 0 {
		filter.BeforeID = math.MaxInt64
	}
	if filter.Limit <= 0 {
		filter.Limit = math.MaxInt
	}
	query := "SELECT id, " + messageColumns + " FROM messages WHERE id > ? AND id < ?"
	arguments := []any{filter.AfterID, filter.BeforeID}
	if filter.Contact != "" {
		query += " AND contact = ? AND group_id = ''"
		arguments = append(arguments, filter.Contact.String())
	}
	if filter.Group != "" {
		query += " AND group_id = ? AND group_id != ''"
		arguments = append(arguments, filter.Group)
	}
	if filter.IncomingOnly {
		query += " AND NOT outgoing"
	}
	return scanRows(tx, newMessageDecoder(), visit, query+" ORDER BY id DESC LIMIT ?", append(arguments, filter.Limit)...)
}
