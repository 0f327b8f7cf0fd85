package client

import (
	"context"
	"io"

	"example.org/vostok/internal/client/contacts"
)

var (
	// ErrContactNotFound means that no contact matches a query or a fingerprint.
	ErrContactNotFound = contacts.ErrContactNotFound
	// ErrAmbiguousContact means that several contacts match a query.
	ErrAmbiguousContact = contacts.ErrAmbiguousContact
)

// ExportContact returns the user's own vCard, with the current relay list.
func (c *Client) ExportContact() ([]byte, error) {
	return c.device.ExportContact()
}

// ImportContacts stores the contacts of a vCard file, in one transaction. An
// unusable card blocks no other. A contact counts as seen now, whatever the
// card's REV. A card with an older relay list leaves the stored list as it is.
func (c *Client) ImportContacts(reader io.Reader) (ImportResult, error) {
	return c.device.ImportContacts(reader)
}

// ListContacts returns all contacts, blocked ones included, ordered by name and
// then by fingerprint.
func (c *Client) ListContacts() ([]Contact, error) {
	return c.device.ListContacts()
}

// GetContact returns the contact with the given fingerprint, or
// ErrContactNotFound.
func (c *Client) GetContact(contact Fingerprint) (Contact, error) {
	return c.device.GetContact(contact)
}

// FindContact returns the contact that query names: by fingerprint, by current
// or former address, by name, or by the first 8 or more digits of the
// fingerprint. Letter case makes no difference.
//
// Anyone can claim any name or address, so FindContact never picks among several
// matches: it returns ErrAmbiguousContact, unless only one is not blocked.
func (c *Client) FindContact(query string) (Contact, error) {
	return c.device.FindContact(query)
}

// Block discards the contact's future messages and leaves the contact out of the
// user's announcements. The contact's own relay list is still followed.
func (c *Client) Block(contact Fingerprint) error {
	return c.device.Block(contact)
}

// BlockAfterRefresh is Block, but a device with siblings first fetches the waiting mail, because
// they apply the contact's mail that precedes the block. A relay's failure is no error.
func (c *Client) BlockAfterRefresh(ctx context.Context, contact Fingerprint) error {
	return c.device.BlockAfterRefresh(ctx, contact)
}

// Unblock reverses Block. Messages that were discarded meanwhile stay lost.
func (c *Client) Unblock(contact Fingerprint) error {
	return c.device.Unblock(contact)
}

// RenameContact sets the name of a contact.
func (c *Client) RenameContact(contact Fingerprint, name string) error {
	return c.device.RenameContact(contact, name)
}

// FindContacts is FindContact for each of queries, in one pass over the contacts.
func (c *Client) FindContacts(queries []string) ([]Contact, error) {
	return c.device.FindContacts(queries)
}

// DeleteContact erases the one-to-one chat with a contact, and leaves the contact out of
// lists and announcements until either side writes again. A block stays in force.
func (c *Client) DeleteContact(contact Fingerprint) error {
	return c.device.DeleteContact(contact)
}

// GetInviteLink returns the link with which anyone can become the user's contact or, with the
// ID of a group, join that group. Delta Chat opens it too. This device answers it whenever it
// syncs, until WithdrawInviteLink or the removal of a member of the group.
func (c *Client) GetInviteLink(groupID string) (string, error) {
	return c.device.GetInviteLink(groupID)
}

// WithdrawInviteLink invalidates what GetInviteLink has returned for groupID on any of the
// user's devices. If the relays cannot store that, it takes effect on this device and returns an error.
func (c *Client) WithdrawInviteLink(groupID string) error {
	return c.device.WithdrawInviteLink(groupID)
}

// Join accepts an invite link of Vostok or Delta Chat. The inviter becomes a contact, and the
// user a member of the link's group, once the inviter's device has answered: Sync or Run
// completes the exchange.
func (c *Client) Join(ctx context.Context, link string) (Invitation, error) {
	return c.device.Join(ctx, link)
}

// PublishContactChanges tells the relays that hold the user's updates, and the other devices,
// about calls of Block, Unblock and DeleteContact. After an error, Sync or Run does that.
func (c *Client) PublishContactChanges(ctx context.Context) error {
	return c.device.PublishContactChanges(ctx)
}
