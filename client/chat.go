package client

import "example.org/vostok/internal/client/chat"

// Chat names a one-to-one chat or a group. It needs one of its fields.
type Chat = chat.Chat

// Invitation describes an invite link that the user has accepted.
type Invitation = chat.Invitation

// MessageChanged is the event for an edit of a stored message, or a reaction to it.
type MessageChanged = chat.MessageChanged

// MessageDeleted is the event for a message that was deleted or has expired.
type MessageDeleted = chat.MessageDeleted

// ErrNotOwnMessage means that an edit names a message that the user did not write.
var ErrNotOwnMessage = chat.ErrNotOwnMessage
