package client

import (
	"time"

	"example.org/vostok/internal/client/store"
)

// MessageState is the stage of a chat message.
type MessageState = store.MessageState

// The values of MessageState.
const (
	// MessageStateReceived is the state of every incoming message.
	MessageStateReceived = store.MessageReceived
	// MessageStateQueued means that the message is saved, and that Sync and Run
	// try to submit it.
	MessageStateQueued = store.MessageQueued
	// MessageStateSubmitted means that the user's relay has accepted it.
	MessageStateSubmitted = store.MessageSubmitted
	// MessageStateFailed means that no further attempt is made.
	MessageStateFailed = store.MessageFailed
)

// Message is a chat message, incoming or outgoing.
type Message struct {
	// ID grows in the order in which this device stored its messages.
	ID int64 `json:"id"`
	// MessageID is chosen by the sender, and is the same on every device.
	MessageID string `json:"message_id"`
	// Contact is the verified sender of an incoming message, and the recipient
	// of an outgoing one.
	Contact  Fingerprint `json:"contact"`
	Outgoing bool        `json:"outgoing"`
	// From is the address that the sender used. It is empty until an outgoing
	// message is submitted.
	From Address `json:"from,omitempty"`
	// Text of an incoming message is untrusted, and may hold control characters.
	Text  string       `json:"text"`
	State MessageState `json:"state"`
	// Failure is the reason for MessageStateFailed.
	Failure string `json:"failure,omitempty"`
	// SentAt is by the sender's clock, StoredAt by this device's.
	SentAt   time.Time `json:"sent_at"`
	StoredAt time.Time `json:"stored_at"`
}

func newMessage(row store.Message) Message {
	return Message{
		ID:        row.ID,
		MessageID: row.MessageID,
		Contact:   row.Contact,
		Outgoing:  row.Outgoing,
		From:      row.From,
		Text:      row.Text,
		State:     row.State,
		Failure:   row.Failure,
		SentAt:    row.SentAt,
		StoredAt:  row.StoredAt,
	}
}

// MessageQuery selects messages. The zero value selects all.
type MessageQuery struct {
	// Contact, if not empty, selects the messages from and to one contact.
	Contact Fingerprint
	// IncomingOnly leaves out the user's own messages.
	IncomingOnly bool
	// AfterID selects the messages with a greater ID.
	AfterID int64
	// Limit, if positive, selects only that many of the newest matches.
	Limit int
}

// ListMessages returns the messages that query selects, oldest first.
func (c *Client) ListMessages(query MessageQuery) ([]Message, error) {
	rows, err := readProfile(c, func(tx *store.Tx) ([]store.Message, error) {
		return tx.ListMessages(store.MessageFilter(query))
	})
	if err != nil {
		return nil, err
	}
	messages := make([]Message, len(rows))
	for index, row := range rows {
		messages[index] = newMessage(row)
	}
	return messages, nil
}
