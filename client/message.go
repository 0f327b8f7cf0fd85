package client

import (
	"context"
	"time"

	"example.org/vostok/internal/client/chat"
)

// MaxFileSize is the greatest size of the file of a Draft, in bytes. MIME and
// OpenPGP each encode it in base64, and relays accept 50 MiB.
const MaxFileSize = chat.MaxFileSize

// ErrAttachmentNotFound means that a message has no attachment with the index.
var ErrAttachmentNotFound = chat.ErrAttachmentNotFound

// Attachment describes a file of a message. Its Name is a single path element,
// unique in the message, without control characters and without a leading dot.
type Attachment = chat.Attachment

// File is an attachment with its content.
type File = chat.File

// MessageStored is the event for a new incoming chat message. A second copy of
// the message causes none.
type MessageStored = chat.MessageStored

// MessageSynced is the event for a message that the user sent on another device.
type MessageSynced = chat.MessageSynced

// MessageQueued is the event for an outgoing message that Send has saved.
type MessageQueued = chat.MessageQueued

// MessageSubmitted is the event for an outgoing message that the user's relay
// has accepted. It recurs when an undelivered message is sent again.
type MessageSubmitted = chat.MessageSubmitted

// MessageFailed is the event for an outgoing message that every address of its
// recipients has refused. Message.Failure says why.
type MessageFailed = chat.MessageFailed

// ErrMessageNotFound means that no message has the given ID.
var ErrMessageNotFound = chat.ErrMessageNotFound

// MessageState is the stage of a chat message.
type MessageState = chat.MessageState

// The values of MessageState.
const (
	// MessageStateReceived is the state of every incoming message.
	MessageStateReceived = chat.MessageStateReceived
	// MessageStateQueued means that the message is saved, and that Sync and Run
	// try to submit it.
	MessageStateQueued = chat.MessageStateQueued
	// MessageStateSubmitted means that the user's relay has accepted it.
	MessageStateSubmitted = chat.MessageStateSubmitted
	// MessageStateFailed means that every known address has refused it. It is
	// queued again if the recipient turns out to have another.
	MessageStateFailed = chat.MessageStateFailed
)

// DeliveryState says what is known about the arrival of a submitted message.
type DeliveryState = chat.DeliveryState

// The values of DeliveryState.
const (
	// DeliveryUnconfirmed means that the relay of a recipient has not confirmed it, and that no problem is known.
	DeliveryUnconfirmed = chat.DeliveryUnconfirmed
	// DeliveryWaiting means that a problem keeps it from a recipient. Message.DeliveryReason says which.
	DeliveryWaiting = chat.DeliveryWaiting
	// DeliveryDelivered means that the relay of every recipient has stored it. It says nothing about reading.
	DeliveryDelivered = chat.DeliveryDelivered
)

// Message is a chat message, incoming or outgoing.
type Message = chat.Message

// MessageQuery selects messages. The zero value selects all.
type MessageQuery = chat.MessageQuery

// MaxTextSize is the greatest size of the text of a Draft, in bytes.
const MaxTextSize = chat.MaxTextSize

// ErrContactBlocked means that a message was addressed to a blocked contact.
var ErrContactBlocked = chat.ErrContactBlocked

// Draft is a message to send. It needs one of Contact and Group, and at least one
// of Text and File.
type Draft = chat.Draft

// Chat names a one-to-one chat or a group. It needs one of its fields.
type Chat = chat.Chat

// MessageChanged is the event for an edit of a stored message, or a reaction to it.
type MessageChanged = chat.MessageChanged

// MessageDeleted is the event for a message that was deleted or has expired.
type MessageDeleted = chat.MessageDeleted

// ErrNotOwnMessage means that an edit names a message that the user did not write.
var ErrNotOwnMessage = chat.ErrNotOwnMessage

// ReadAttachment returns Attachments[index] of the message with the given ID.
func (c *Client) ReadAttachment(messageID int64, index int) (File, error) {
	return c.device.ReadAttachment(messageID, index)
}

// ListMessages returns the messages that query selects, oldest first.
func (c *Client) ListMessages(query MessageQuery) ([]Message, error) {
	return c.device.ListMessages(query)
}

// GetMessage returns the message with the given ID, or ErrMessageNotFound.
func (c *Client) GetMessage(id int64) (Message, error) {
	return c.device.GetMessage(id)
}

// Send is SendDraft for a text to one contact.
func (c *Client) Send(ctx context.Context, contact Fingerprint, text string) (Message, error) {
	return c.device.Send(ctx, contact, text)
}

// SendDraft saves a message and tries to submit it. It returns an error only if
// the message was not saved. If no relay of the user can be reached, the result
// is in MessageStateQueued, and Sync or Run submits it later.
//
// A message is signed, encrypted and addressed when it is submitted, so it goes
// to the addresses that its recipients have then. If they all fail and the device
// learns of another, the message is sent there too.
func (c *Client) SendDraft(ctx context.Context, draft Draft) (Message, error) {
	return c.device.SendDraft(ctx, draft)
}

// SendDrafts is like SendDraft, but saves all drafts before it submits any. With an error, it
// returns the messages that it has saved, which stay queued.
func (c *Client) SendDrafts(ctx context.Context, drafts []Draft) ([]Message, error) {
	return c.device.SendDrafts(ctx, drafts)
}

// ConfirmDeliveries asks the relays about messages that were just submitted, for up to 4 seconds or until
// none is in DeliveryUnconfirmed. It returns them in their present state. A relay that fails is no error.
func (c *Client) ConfirmDeliveries(ctx context.Context, messages []Message) ([]Message, error) {
	return c.device.ConfirmDeliveries(ctx, messages)
}

// QueueDraft is like SendDraft, but leaves the submission to Sync or Run.
func (c *Client) QueueDraft(ctx context.Context, draft Draft) (message Message, err error) {
	return c.device.QueueDraft(ctx, draft)
}

// EditMessage replaces the text of one of the user's messages, for everyone.
func (c *Client) EditMessage(ctx context.Context, id int64, text string) error {
	return c.device.EditMessage(ctx, id, text)
}

// ReactToMessage sets the user's reaction to a message, usually one emoji. An empty reaction
// withdraws it.
func (c *Client) ReactToMessage(ctx context.Context, id int64, reaction string) error {
	return c.device.ReactToMessage(ctx, id, reaction)
}

// DeleteMessage erases a message. One of the user's own is deleted for everyone, if the user
// can still write to its chat. Any other is deleted on this device only.
func (c *Client) DeleteMessage(ctx context.Context, id int64) (isForEveryone bool, err error) {
	return c.device.DeleteMessage(ctx, id)
}

// GetTimer returns the time after which new messages of a chat disappear, or 0.
func (c *Client) GetTimer(target Chat) (time.Duration, error) {
	return c.device.GetTimer(target)
}

// SetTimer makes the later messages of a chat disappear from every member's devices, each
// duration after that device has stored them. A duration of 0 turns the timer off.
func (c *Client) SetTimer(ctx context.Context, target Chat, duration time.Duration) error {
	return c.device.SetTimer(ctx, target, duration)
}
