package types

import "time"

// Attachment describes a file of a message. Its Name is a single path element,
// unique in the message, without control characters and without a leading dot.
type Attachment struct {
	Name      string `json:"name"`
	MediaType string `json:"media_type"`
	// Size is in bytes.
	Size int `json:"size"`
}

// File is an attachment with its content.
type File struct {
	Name string
	// MediaType defaults to the type that goes with the extension of Name.
	MediaType string
	Data      []byte
}

// MessageStored is the event for a new incoming chat message. A second copy of
// the message causes none.
type MessageStored struct {
	Message Message
	// Mailbox is where the first copy was found. It is empty for a message that another
	// process stored during Run, or that waited for its sender's key.
	Mailbox Address
}

// IsEvent marks the type as an Event.
func (MessageStored) IsEvent() {}

// MessageSynced is the event for a message that the user sent on another device.
type MessageSynced struct{ Message Message }

// IsEvent marks the type as an Event.
func (MessageSynced) IsEvent() {}

// MessageQueued is the event for an outgoing message that Send has saved.
type MessageQueued struct{ Message Message }

// IsEvent marks the type as an Event.
func (MessageQueued) IsEvent() {}

// MessageSubmitted is the event for an outgoing message that the user's relay
// has accepted. It recurs when an undelivered message is sent again.
type MessageSubmitted struct {
	Message    Message
	Recipients []Address
}

// IsEvent marks the type as an Event.
func (MessageSubmitted) IsEvent() {}

// MessageFailed is the event for an outgoing message that every address of its
// recipients has refused. Message.Failure says why.
type MessageFailed struct{ Message Message }

// IsEvent marks the type as an Event.
func (MessageFailed) IsEvent() {}

// MessageState is the stage of a chat message.
type MessageState string

// The values of MessageState.
const (
	// MessageStateReceived is the state of every incoming message.
	MessageStateReceived MessageState = "received"
	// MessageStateQueued means that the message is saved, and that Sync and Run
	// try to submit it.
	MessageStateQueued MessageState = "queued"
	// MessageStateSubmitted means that the user's relay has accepted it.
	MessageStateSubmitted MessageState = "submitted"
	// MessageStateFailed means that every known address has refused it. It is
	// queued again if the recipient turns out to have another.
	MessageStateFailed MessageState = "failed"
)

// DeliveryState says what is known about the arrival of a submitted message.
type DeliveryState string

// The values of DeliveryState.
const (
	// DeliveryUnconfirmed means that the relay of a recipient has not confirmed it, and that no problem is known.
	DeliveryUnconfirmed DeliveryState = "unconfirmed"
	// DeliveryWaiting means that a problem keeps it from a recipient. Message.DeliveryReason says which.
	DeliveryWaiting DeliveryState = "waiting"
	// DeliveryDelivered means that the relay of every recipient has stored it. It says nothing about reading.
	DeliveryDelivered DeliveryState = "delivered"
)

// Message is a chat message, incoming or outgoing.
type Message struct {
	// ID grows in the order in which this device stored its messages.
	ID int64 `json:"id"`
	// MessageID is chosen by the sender, and is the same on every device.
	MessageID string `json:"message_id"`
	// Contact is the verified sender of an incoming message, and the recipient
	// of an outgoing one. It is empty for an outgoing group message.
	Contact Fingerprint `json:"contact"`
	// Group is the ID of the message's group, or empty in a one-to-one chat.
	Group    string `json:"group,omitempty"`
	Outgoing bool   `json:"outgoing"`
	// From is the address that the sender used. It is empty until an outgoing
	// message is submitted.
	From Address `json:"from,omitempty"`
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
	// IsNotice means that a program wrote Text: it reports a change of the timer or of the group, or is from
	// a relay's postmaster. A bot should not answer it. The sender can set or omit it at will.
	IsNotice bool `json:"notice,omitempty"`
	// IsFromNonMember means that the sender was not in the group when the message arrived:
	// they were removed, or their addition had not arrived yet.
	IsFromNonMember bool `json:"from_non_member,omitempty"`
	// Reactions has the reaction of each user who has one. They are untrusted.
	Reactions map[Fingerprint]string `json:"reactions,omitempty"`
}

// MessageQuery selects messages. The zero value selects all.
type MessageQuery struct {
	// Contact, if not empty, selects the one-to-one chat with a contact.
	Contact Fingerprint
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

// Draft is a message to send. It needs one of Contact and Group, and at least one
// of Text and File.
type Draft struct {
	Contact Fingerprint
	// Group is the ID of a group that the user is a member of.
	Group string
	Text  string
	// File is nil for none. Delta Chat shows one file per message.
	File *File
	// IdempotencyKey, if not empty, makes a repeated call return the message of the
	// first one instead of sending another. It holds across restarts and, since it
	// determines the Message-ID, across the user's devices. Each chat has its own keys.
	IdempotencyKey string
}

// Chat names a one-to-one chat or a group. It needs one of its fields.
type Chat struct {
	Contact Fingerprint
	Group   string
}

// MessageChanged is the event for an edit of a stored message, or a reaction to it.
type MessageChanged struct{ Message Message }

// IsEvent marks the type as an Event.
func (MessageChanged) IsEvent() {}

// MessageDeleted is the event for a message that was deleted or has expired. Message
// has no content.
type MessageDeleted struct{ Message Message }

// IsEvent marks the type as an Event.
func (MessageDeleted) IsEvent() {}
