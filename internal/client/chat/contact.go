package chat

import (
	"context"
	"time"

	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// DeleteContact erases the one-to-one chat with a contact, and leaves the contact out of
// lists and announcements until either side writes again. A block stays in force.
func (c *Service) DeleteContact(fingerprint profile.Fingerprint) error {
	return c.Store.Update(context.Background(), func(tx *store.Tx) error {
		contact, err := contacts.RequireContact(tx, fingerprint)
		if err != nil {
			return err
		}
		deletedAt := c.Clock.Now()
		if contact.LastSeen.After(deletedAt) {
			deletedAt = contact.LastSeen
		}
		if err := c.ApplyContactDeletion(tx, fingerprint, deletedAt); err != nil {
			return err
		}
		return c.Contacts.Hooks.QueueContactChanges(tx, fingerprint)
	})
}

// ApplyContactDeletion applies a deletion that the user made at deletedAt, on any device.
// What the device has stored or seen of the contact since then remains.
func (c *Service) ApplyContactDeletion(tx *store.Tx, fingerprint profile.Fingerprint, deletedAt time.Time) error {
	contact, found, err := tx.GetContact(fingerprint)
	if err != nil || !found || !deletedAt.After(contact.DeletedAt) {
		return err
	}
	if contact.DeletedAt = deletedAt; !contact.LastSeen.After(deletedAt) {
		contact.LastSeen, contact.Bio = time.Time{}, ""
	}
	rows, err := tx.ListChatRows(fingerprint.String(), deletedAt)
	if err != nil {
		return err
	}
	for _, row := range rows {
		// A deletion for everyone must still reach the contact.
		if row.Kind != store.KindDeletion {
			if err := c.deleteRow(tx, row); err != nil {
				return err
			}
		}
	}
	return tx.PutContact(contact)
}
