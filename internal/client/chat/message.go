package chat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// ErrMessageNotFound means that no message has the given ID.
var ErrMessageNotFound = errors.New("no such message")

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
	// MessageStateFailed means that every known address has refused it. It is
	// queued again if the recipient turns out to have another.
	MessageStateFailed = store.MessageFailed
)

// Message is a chat message, incoming or outgoing.
type Message struct {
	// ID grows in the order in which this device stored its messages.
	ID int64 `json:"id"`
	// MessageID is chosen by the sender, and is the same on every device.
	MessageID string `json:"message_id"`
	// Contact is the verified sender of an incoming message, and the recipient
	// of an outgoing one. It is empty for an outgoing group message.
	Contact profile.Fingerprint `json:"contact"`
	// Group is the ID of the message's group, or empty in a one-to-one chat.
	Group    string `json:"group,omitempty"`
	Outgoing bool   `json:"outgoing"`
	// From is the address that the sender used. It is empty until an outgoing
	// message is submitted.
	From profile.Address `json:"from,omitempty"`
	// Text of an incoming message is untrusted, and may hold control characters.
	Text string `json:"text"`
	// Attachments describes the files. ReadAttachment returns their content.
	Attachments []Attachment `json:"attachments,omitempty"`
	State       MessageState `json:"state"`
	// Failure is the reason for MessageStateFailed.
	Failure string `json:"failure,omitempty"`
	// Delivery is set in MessageStateSubmitted, except in events. DeliveryReason is the
	// reason for DeliveryWaiting, and may quote another relay.
	Delivery       DeliveryState `json:"delivery,omitempty"`
	DeliveryReason string        `json:"delivery_reason,omitempty"`
	// SentAt is by the sender's clock, StoredAt by this device's.
	SentAt   time.Time `json:"sent_at"`
	StoredAt time.Time `json:"stored_at"`
	// ExpiresAt is when the message disappears from this device, or zero.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// Quote is the text that the message replies to, according to its sender.
	Quote       string `json:"quote,omitempty"`
	IsForwarded bool   `json:"forwarded,omitempty"`
	IsEdited    bool   `json:"edited,omitempty"`
	// IsFromNonMember means that the sender was not in the group when the message arrived:
	// they were removed, or their addition had not arrived yet.
	IsFromNonMember bool `json:"from_non_member,omitempty"`
	// Reactions has the reaction of each user who has one. They are untrusted.
	Reactions map[profile.Fingerprint]string `json:"reactions,omitempty"`
}

// NewMessage converts a stored row.
func NewMessage(row store.Message) Message {
	var reactions map[profile.Fingerprint]string
	for user, reaction := range row.Details.Reactions {
		if reaction.Text == "" {
			continue
		}
		if reactions == nil {
			reactions = make(map[profile.Fingerprint]string)
		}
		reactions[user] = reaction.Text
	}
	return Message{
		ExpiresAt:       row.ExpiresAt,
		Quote:           row.Details.Quote,
		IsForwarded:     row.Details.IsForwarded,
		IsEdited:        !row.Details.EditedAt.IsZero(),
		IsFromNonMember: row.Details.IsFromNonMember,
		Reactions:       reactions,
		ID:              row.ID,
		MessageID:       row.MessageID,
		Contact:         row.Contact,
		Group:           row.Group,
		Attachments:     row.Details.Attachments,
		Outgoing:        row.Outgoing,
		From:            row.From,
		Text:            row.Text,
		State:           row.State,
		Failure:         row.Failure,
		SentAt:          row.SentAt,
		StoredAt:        row.StoredAt,
	}
}

// MessageQuery selects messages. The zero value selects all.
type MessageQuery struct {
	// Contact, if not empty, selects the one-to-one chat with a contact.
	Contact profile.Fingerprint
	// Group, if not empty, selects the messages of a group.
	Group string
	// IncomingOnly leaves out the user's own messages.
	IncomingOnly bool
	// AfterID selects the messages with a greater ID.
	AfterID int64
	// BeforeID, if positive, selects the messages with a smaller ID.
	BeforeID int64
	// Limit, if positive, selects only that many of the newest matches. It selects the
	// oldest with FromOldest, and with an AfterID but no BeforeID, so that paging
	// forward skips nothing.
	Limit      int
	FromOldest bool
	// SenderOrder orders the messages as they were written, instead of by ID. A reply
	// follows the message that its sender had seen, whatever their clocks say.
	SenderOrder bool
	// Search, if not empty, selects the messages whose text or file name contains it,
	// in any letter case.
	Search string
}

// maxPreallocatedMessages bounds the memory that a range of IDs reserves.
const maxPreallocatedMessages = 2048

// ListMessages returns the messages that query selects, oldest first.
func (c *Service) ListMessages(query MessageQuery) ([]Message, error) {
	messages := []Message{}
	if span := query.BeforeID - query.AfterID; query.BeforeID > 0 && span > 0 && span <= maxPreallocatedMessages {
		messages = make([]Message, 0, span)
	}
	filter := store.MessageFilter{
		Contact: query.Contact, Group: query.Group, IncomingOnly: query.IncomingOnly, AfterID: query.AfterID, BeforeID: query.BeforeID,
		Limit: query.Limit, OldestFirst: query.FromOldest || (query.AfterID > 0 && query.BeforeID <= 0),
		SenderOrder: query.SenderOrder, Search: query.Search, Now: c.Clock.Now(),
	}
	err := c.Store.View(context.Background(), func(tx *store.Tx) error {
		err := tx.ScanMessages(filter, func(row store.Message) error {
			messages = append(messages, NewMessage(row))
			return nil
		})
		if err != nil {
			return err
		}
		return addDeliveryStates(tx, messages)
	})
	if err != nil {
		return nil, err
	}
	if !filter.OldestFirst {
		slices.Reverse(messages)
	}
	return messages, nil
}

// GetMessage returns the message with the given ID, or ErrMessageNotFound.
func (c *Service) GetMessage(id int64) (Message, error) {
	return profile.Read(c.Profile, func(tx *store.Tx) (Message, error) {
		row, err := c.requireMessage(tx, id)
		if err != nil {
			return Message{}, err
		}
		messages := []Message{NewMessage(row)}
		err = addDeliveryStates(tx, messages)
		return messages[0], err
	})
}

// requireMessage finds only a message that the user sees.
func (c *Service) requireMessage(tx *store.Tx, id int64) (store.Message, error) {
	message, found, err := tx.GetMessage(id)
	if err == nil && (!found || message.Kind != store.KindShown || message.IsDeleted(c.Clock.Now())) {
		return store.Message{}, fmt.Errorf("%w: %d", ErrMessageNotFound, id)
	}
	return message, err
}
