package chat

import (
	"example.org/vostok/internal/client/profile"
)

// MessageStored is the event for a new incoming chat message. A second copy of
// the message causes none.
type MessageStored struct {
	Message Message
	// Mailbox is where the first copy was found. It is empty for a message that another
	// process stored during Run, or that waited for its sender's key.
	Mailbox profile.Address
}

// MessageSynced is the event for a message that the user sent on another device.
type MessageSynced struct{ Message Message }

// MessageChanged is the event for an edit of a stored message, or a reaction to it.
type MessageChanged struct{ Message Message }

// MessageDeleted is the event for a message that was deleted or has expired. Message
// has no content.
type MessageDeleted struct{ Message Message }

// MessageQueued is the event for an outgoing message that Send has saved.
type MessageQueued struct{ Message Message }

// MessageSubmitted is the event for an outgoing message that the user's relay
// has accepted. It recurs when an undelivered message is sent again.
type MessageSubmitted struct {
	Message    Message
	Recipients []profile.Address
}

// MessageFailed is the event for an outgoing message that every address of its
// recipients has refused. Message.Failure says why.
type MessageFailed struct{ Message Message }

// IsEvent marks the type as an Event.
func (MessageStored) IsEvent() {}

// IsEvent marks the type as an Event.
func (MessageSynced) IsEvent() {}

// IsEvent marks the type as an Event.
func (MessageQueued) IsEvent() {}

// IsEvent marks the type as an Event.
func (MessageSubmitted) IsEvent() {}

// IsEvent marks the type as an Event.
func (MessageFailed) IsEvent() {}

// IsEvent marks the type as an Event.
func (MessageChanged) IsEvent() {}

// IsEvent marks the type as an Event.
func (MessageDeleted) IsEvent() {}
