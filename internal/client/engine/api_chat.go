package engine

import (
	"context"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
)

// FindContacts is FindContact for each of queries, in one pass over the contacts.
func (c *Client) FindContacts(queries []string) ([]contacts.Contact, error) {
	return c.Contacts.FindContacts(queries)
}

// DeleteContact erases the one-to-one chat with a contact, and leaves the contact out of
// lists and announcements until either side writes again. A block stays in force.
func (c *Client) DeleteContact(fingerprint profile.Fingerprint) error {
	return c.Chat.DeleteContact(fingerprint)
}

// EditMessage replaces the text of one of the user's messages, for everyone.
func (c *Client) EditMessage(ctx context.Context, id int64, text string) error {
	return c.Chat.EditMessage(ctx, id, text)
}

// ReactToMessage sets the user's reaction to a message, usually one emoji. An empty reaction
// withdraws it.
func (c *Client) ReactToMessage(ctx context.Context, id int64, reaction string) error {
	return c.Chat.ReactToMessage(ctx, id, reaction)
}

// DeleteMessage erases a message. One of the user's own is deleted for everyone, if the user
// can still write to its chat. Any other is deleted on this device only.
func (c *Client) DeleteMessage(ctx context.Context, id int64) (isForEveryone bool, err error) {
	return c.Chat.DeleteMessage(ctx, id)
}

// GetTimer returns the time after which new messages of a chat disappear, or 0.
func (c *Client) GetTimer(target chat.Chat) (time.Duration, error) {
	return c.Chat.GetTimer(target)
}

// SetTimer makes the later messages of a chat disappear from every member's devices, each
// duration after that device has stored them. A duration of 0 turns the timer off.
func (c *Client) SetTimer(ctx context.Context, target chat.Chat, duration time.Duration) error {
	return c.Chat.SetTimer(ctx, target, duration)
}

// GetInviteLink returns the link with which anyone can become the user's contact or, with the
// ID of a group, join that group. Delta Chat opens it too. This device answers it whenever it
// syncs, until WithdrawInviteLink or the removal of a member of the group.
func (c *Client) GetInviteLink(groupID string) (string, error) {
	return c.Chat.GetInviteLink(groupID)
}

// WithdrawInviteLink invalidates what GetInviteLink has returned for groupID on this device.
func (c *Client) WithdrawInviteLink(groupID string) error {
	return c.Chat.WithdrawInviteLink(groupID)
}

// Join accepts an invite link of Vostok or Delta Chat. The inviter becomes a contact, and the
// user a member of the link's group, once the inviter's device has answered: Sync or Run
// completes the exchange.
func (c *Client) Join(ctx context.Context, text string) (chat.Invitation, error) {
	return c.Chat.Join(ctx, text)
}

// ListGroupsWithBlockedMembers returns the user's groups that a blocked contact is in.
// A member who uses Delta Chat passes the user's new addresses on to that contact.
func (c *Client) ListGroupsWithBlockedMembers() ([]chat.Group, error) {
	return c.Chat.ListGroupsWithBlockedMembers()
}
