package engine

import (
	"context"
	"io"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/devices"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
)

// ExportContact returns the user's own vCard, with the current relay list.
func (c *Client) ExportContact() ([]byte, error) {
	return c.Contacts.ExportContact()
}

// ImportContacts stores the contacts of a vCard file, in one transaction. An
// unusable card blocks no other. A contact counts as seen at the card's REV, or
// else now. A card with an older relay list leaves the stored list as it is.
func (c *Client) ImportContacts(reader io.Reader) (contacts.ImportResult, error) {
	return c.Contacts.ImportContacts(reader)
}

// ListContacts returns all contacts, blocked ones included, ordered by name and
// then by fingerprint.
func (c *Client) ListContacts() ([]contacts.Contact, error) {
	return c.Contacts.ListContacts()
}

// GetContact returns the contact with the given fingerprint, or
// ErrContactNotFound.
func (c *Client) GetContact(fingerprint profile.Fingerprint) (contacts.Contact, error) {
	return c.Contacts.GetContact(fingerprint)
}

// FindContact returns the contact that query names: by fingerprint, by current
// or former address, by name, or by the first 8 or more digits of the
// fingerprint. Letter case makes no difference.
//
// Anyone can claim any name or address, so FindContact never picks among several
// matches: it returns ErrAmbiguousContact, unless only one is not blocked.
func (c *Client) FindContact(query string) (contacts.Contact, error) {
	return c.Contacts.FindContact(query)
}

// Block discards the contact's future messages and leaves the contact out of the
// user's announcements. The contact's own relay list is still followed.
func (c *Client) Block(fingerprint profile.Fingerprint) error {
	return c.Contacts.Block(fingerprint)
}

// Unblock reverses Block. Messages that were discarded meanwhile stay lost.
func (c *Client) Unblock(fingerprint profile.Fingerprint) error {
	return c.Contacts.Unblock(fingerprint)
}

// RenameContact sets the name of a contact.
func (c *Client) RenameContact(fingerprint profile.Fingerprint, name string) error {
	return c.Contacts.RenameContact(fingerprint, name)
}

// ReadAttachment returns Attachments[index] of the message with the given ID.
func (c *Client) ReadAttachment(messageID int64, index int) (chat.File, error) {
	return c.Chat.ReadAttachment(messageID, index)
}

// CreateGroup creates a group of the user and the given contacts. They and the
// user's other devices learn of it with its first message.
func (c *Client) CreateGroup(name string, members ...profile.Fingerprint) (chat.Group, error) {
	return c.Chat.CreateGroup(name, members...)
}

// ListGroups returns all groups, ordered by name and then by ID.
func (c *Client) ListGroups() ([]chat.Group, error) {
	return c.Chat.ListGroups()
}

// GetGroup returns the group with the given ID, or ErrGroupNotFound.
func (c *Client) GetGroup(id string) (chat.Group, error) {
	return c.Chat.GetGroup(id)
}

// FindGroup returns the group that query names: by ID, or by name in any letter
// case. It returns ErrAmbiguousGroup if several have the name.
func (c *Client) FindGroup(query string) (chat.Group, error) {
	return c.Chat.FindGroup(query)
}

// AddGroupMember adds a contact to a group. Like the other changes of a group, it
// sends a message to the members, in the way that SendDraft does.
func (c *Client) AddGroupMember(ctx context.Context, id string, member profile.Fingerprint) (chat.Group, error) {
	ctx, err := c.refresh(ctx, sendRefreshTimeout)
	if err != nil {
		return chat.Group{}, err
	}
	return c.Chat.AddGroupMember(ctx, id, member)
}

// RemoveGroupMember removes a member, who is told so. With the user's own
// fingerprint, it leaves the group.
func (c *Client) RemoveGroupMember(ctx context.Context, id string, member profile.Fingerprint) (chat.Group, error) {
	ctx, err := c.refresh(ctx, sendRefreshTimeout)
	if err != nil {
		return chat.Group{}, err
	}
	return c.Chat.RemoveGroupMember(ctx, id, member)
}

// RenameGroup sets the name of a group.
func (c *Client) RenameGroup(ctx context.Context, id string, name string) (chat.Group, error) {
	ctx, err := c.refresh(ctx, sendRefreshTimeout)
	if err != nil {
		return chat.Group{}, err
	}
	return c.Chat.RenameGroup(ctx, id, name)
}

// ListMessages returns the messages that query selects, oldest first.
func (c *Client) ListMessages(query chat.MessageQuery) ([]chat.Message, error) {
	return c.Chat.ListMessages(query)
}

// GetMessage returns the message with the given ID, or ErrMessageNotFound.
func (c *Client) GetMessage(id int64) (chat.Message, error) {
	return c.Chat.GetMessage(id)
}

// Send is SendDraft for a text to one contact.
func (c *Client) Send(ctx context.Context, contact profile.Fingerprint, text string) (chat.Message, error) {
	return c.SendDraft(ctx, chat.Draft{Contact: contact, Text: text})
}

// SendDraft saves a message and tries to submit it. It returns an error only if
// the message was not saved. If no relay of the user can be reached, the result
// is in MessageStateQueued, and Sync or Run submits it later.
//
// A message is signed, encrypted and addressed when it is submitted, so it goes
// to the addresses that its recipients have then. If they all fail and the device
// learns of another, the message is sent there too.
func (c *Client) SendDraft(ctx context.Context, draft chat.Draft) (chat.Message, error) {
	ctx, err := c.refresh(ctx, sendRefreshTimeout)
	if err != nil {
		return chat.Message{}, err
	}
	return c.Chat.SendDraft(ctx, draft)
}

// QueueDraft is like SendDraft, but leaves the submission to Sync or Run.
func (c *Client) QueueDraft(ctx context.Context, draft chat.Draft) (message chat.Message, err error) {
	return c.Chat.QueueDraft(ctx, draft)
}

// Move replaces the current addresses with one on relay, which is a domain, a
// URL or a dcaccount: link. The old addresses drain, and every eligible contact
// gets an update. If a current address is on relay already, Move keeps it, so
// it is safe to repeat.
//
// An error means that nothing changed. Once the change is saved, a failure to
// queue it is reported in the result, and Sync or Run finishes the work.
func (c *Client) Move(ctx context.Context, relay string, options move.Options) (move.ChangeResult, error) {
	result, err := c.Moves.Move(ctx, relay, options)
	return c.confirmDrains(ctx, result, err)
}

// AddAddress adds a new address on relay to the relay list. Errors and the
// result are as for Move.
func (c *Client) AddAddress(ctx context.Context, relay string) (move.ChangeResult, error) {
	result, err := c.Moves.AddAddress(ctx, relay)
	return c.confirmDrains(ctx, result, err)
}

// RemoveAddress removes one of at least two current addresses and starts its
// drain. Errors and the result are as for Move.
func (c *Client) RemoveAddress(ctx context.Context, text string) (move.ChangeResult, error) {
	result, err := c.Moves.RemoveAddress(ctx, text)
	return c.confirmDrains(ctx, result, err)
}

// ListDevices returns the linked devices, oldest first, as of the last Sync.
func (c *Client) ListDevices() ([]devices.Device, error) {
	return c.Devices.ListDevices()
}

// ExportDevice writes a link file, from which ImportDevice creates another device.
// The file holds the secret key, the passwords and all messages, unencrypted, and
// only the user can read it. It replaces only an empty file or an earlier link file.
//
// The relays keep all later mail for the new device, until it is imported or its
// reservation is removed with RemoveDevice.
func (c *Client) ExportDevice(ctx context.Context, path string) error {
	if err := c.refreshAccount(ctx); err != nil {
		return err
	}
	return c.Devices.ExportDevice(ctx, path)
}

// RemoveDevice unlinks the device that query names, by ID, by the start of its ID
// or by name, so that the relays keep no more mail for it. The device stops when
// it learns of this, but it still holds the key: removal does not lock out a thief.
func (c *Client) RemoveDevice(ctx context.Context, query string) (devices.Device, error) {
	if err := c.refreshAccount(ctx); err != nil {
		return devices.Device{}, err
	}
	return c.Devices.RemoveDevice(ctx, query)
}

// ForgetAddress makes this device stop fetching a draining address.
func (c *Client) ForgetAddress(ctx context.Context, text string) error {
	return c.Drains.ForgetAddress(ctx, text)
}
