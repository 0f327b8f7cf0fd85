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

// ErrMessageNotFound means that no message has the given ID.
var ErrMessageNotFound = chat.ErrMessageNotFound

// MaxTextSize is the greatest size of the text of a Draft, in bytes.
const MaxTextSize = chat.MaxTextSize

// ErrContactBlocked means that a message was addressed to a blocked contact.
var ErrContactBlocked = chat.ErrContactBlocked

// ErrNotOwnMessage means that an edit names a message that the user did not write.
var ErrNotOwnMessage = chat.ErrNotOwnMessage

// ReadAttachment returns Attachments[index] of the message with the given ID.
func (c *Client) ReadAttachment(id int64, index int) (File, error) {
	return c.device.ReadAttachment(id, index)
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
func (c *Client) GetTimer(chat Chat) (time.Duration, error) {
	return c.device.GetTimer(chat)
}

// SetTimer makes the later messages of a chat disappear from every member's devices, each
// duration after that device has stored them. A duration of 0 turns the timer off.
func (c *Client) SetTimer(ctx context.Context, chat Chat, duration time.Duration) error {
	return c.device.SetTimer(ctx, chat, duration)
}
