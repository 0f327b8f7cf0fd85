package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/parallel"
)

// The user's devices learn each other's contacts and sent messages from mail
// that is signed by and encrypted to the user's own key.
const (
	// headerContactSync marks a mail whose attachment is a JSON array of
	// syncedContact. Its value is contactSyncFormat.
	headerContactSync = "vostok-contact-sync"
	contactSyncFormat = "1"
	// headerRecipient holds the fingerprint of a one-to-one message's recipient.
	headerRecipient = "vostok-recipient"

	// maxSyncedContacts keeps a mail near 1 MB with Ed25519 keys, and
	// maxSyncedSize keeps it within the relays' limit with any keys.
	maxSyncedContacts = 500
	maxSyncedSize     = 8 << 20
)

// syncedContact is the whole state of a contact. Merging is commutative and
// idempotent, so mail may be repeated and reordered.
type syncedContact struct {
	Certificate []byte `json:"certificate"`
	// Address counts only for a certificate without a relay list.
	Address       Address   `json:"address,omitempty"`
	LastSeen      time.Time `json:"last_seen,omitzero"`
	Name          string    `json:"name,omitempty"`
	NameRevision  int64     `json:"name_revision,omitempty"`
	Blocked       bool      `json:"blocked,omitempty"`
	BlockRevision int64     `json:"block_revision,omitempty"`
}

func newSyncedContact(contact store.Contact) syncedContact {
	synced := syncedContact{
		Certificate: contact.Certificate, LastSeen: contact.LastSeen,
		Name: contact.Name, NameRevision: contact.NameRevision,
		Blocked: contact.Blocked, BlockRevision: contact.BlockRevision,
	}
	if contact.Version == 0 && len(contact.Addresses) > 0 {
		synced.Address = contact.Addresses[0]
	}
	return synced
}

// mergeInto breaks ties by the greater name, and in favour of blocking.
func (s syncedContact) mergeInto(contact *store.Contact) {
	recordSighting(contact, s.Address, s.LastSeen)
	if cmp.Or(cmp.Compare(s.NameRevision, contact.NameRevision), cmp.Compare(s.Name, contact.Name)) > 0 {
		contact.Name, contact.NameRevision = s.Name, s.NameRevision
	}
	if s.BlockRevision > contact.BlockRevision || (s.BlockRevision == contact.BlockRevision && s.Blocked) {
		contact.Blocked, contact.BlockRevision = s.Blocked, s.BlockRevision
	}
}

// hasSiblings reports whether the user has another device, or a link file that
// is not yet imported.
func (c *Client) hasSiblings(tx *store.Tx) (bool, error) {
	stored, err := loadAccount(tx)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(stored.State.ListLinkedDevices(), func(id DeviceID) bool { return id != c.deviceID }), nil
}

// queueContactChanges is called for the changes of contacts that only this device
// has seen. Changes that came by mail reach every device by themselves.
func (c *Client) queueContactChanges(tx *store.Tx, contacts ...Fingerprint) error {
	// A held announcement may have to add or drop these recipients.
	tx.NotifyWatcher()
	if hasSiblings, err := c.hasSiblings(tx); err != nil || !hasSiblings {
		return err
	}
	for _, contact := range contacts {
		if err := tx.QueueContactChange(contact); err != nil {
			return err
		}
	}
	return nil
}

// submitContactChanges sends the queued contact changes to the user's addresses.
func (c *Client) submitContactChanges(ctx context.Context) error {
	for {
		var mail outgoingMail
		changes, err := readProfile(c, func(tx *store.Tx) (changes []store.ContactChange, err error) {
			mail, changes, err = c.prepareContactSync(tx)
			return changes, err
		})
		if err != nil || len(changes) == 0 {
			return err
		}
		via, _, err := c.submitMail(ctx, mail)
		if err != nil {
			return fmt.Errorf("send contacts to your other devices: %w", err)
		}
		crashpoint.Reach("client.sibling.after-submit")
		err = c.store.Update(context.WithoutCancel(ctx), func(tx *store.Tx) error {
			for _, change := range changes {
				if err := tx.SetContactChangeSubmitted(change.ID, via); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
}

// prepareContactSync returns the next mail and the changes that it covers.
func (c *Client) prepareContactSync(tx *store.Tx) (mail outgoingMail, changes []store.ContactChange, err error) {
	if changes, err = tx.ListQueuedContactChanges(maxSyncedContacts); err != nil || len(changes) == 0 {
		return mail, nil, err
	}
	var contacts []syncedContact
	for size := 0; len(contacts) < len(changes) && size < maxSyncedSize; {
		contact, err := requireContact(tx, changes[len(contacts)].Contact)
		if err != nil {
			return mail, nil, err
		}
		contacts, size = append(contacts, newSyncedContact(contact)), size+len(contact.Certificate)
	}
	encoded, err := json.Marshal(contacts)
	if err != nil {
		return mail, nil, err
	}
	mail, err = c.newOutgoingMail(tx, pgpmime.Message{
		MessageID:   pgpmime.NewMessageID(),
		Date:        c.clock.Now(),
		Headers:     map[string]string{headerContactSync: contactSyncFormat},
		Attachments: []pgpmime.Attachment{{FileName: "contacts.json", MediaType: "application/json", Data: encoded}},
	})
	if err != nil {
		return mail, nil, err
	}
	mail.addOwnDevices()
	return mail, changes[:len(contacts)], nil
}

// applyContactSync merges the contacts in a mail that the user's key has signed.
func (c *Client) applyContactSync(tx *store.Tx, incoming *incomingMail) error {
	received := incoming.received
	if format := received.Headers[headerContactSync]; format != contactSyncFormat || len(received.Attachments) != 1 {
		incoming.err = fmt.Errorf("contacts from another device have format %q, but this program reads %q", format, contactSyncFormat)
		return nil
	}
	var contacts []syncedContact
	if incoming.err = json.Unmarshal(received.Attachments[0].Data, &contacts); incoming.err != nil {
		return nil
	}
	certificates, parseErrors := make([]*cert.Certificate, len(contacts)), make([]error, len(contacts))
	parallel.ForEach(len(contacts), func(index int) {
		certificates[index], parseErrors[index] = cert.Parse(contacts[index].Certificate)
	})
	incoming.err = errors.Join(parseErrors...)
	for index, contact := range contacts {
		if parseErrors[index] != nil {
			continue
		}
		if _, err := c.mergeCertificate(tx, certificates[index], SourceDevice, contact.mergeInto); err != nil {
			return err
		}
	}
	// A held announcement may have to drop a contact who is now blocked.
	tx.NotifyWatcher()
	return nil
}

// isCopyRequired reports whether the mail of a mailbox must be copied to a current
// one: its relay does not forward, and may expire the mail before a sibling has
// fetched it.
func (c *Client) isCopyRequired(tx *store.Tx, owner Address) (bool, error) {
	mailboxes, err := tx.ListMailboxes()
	if err != nil || !slices.ContainsFunc(mailboxes, func(mailbox store.Mailbox) bool { return mailbox.Address == owner && mailbox.Draining }) {
		return false, err
	}
	stored, err := loadAccount(tx)
	if err != nil || stored.Progress.Drains[owner].Forwarding {
		return false, err
	}
	return c.hasSiblings(tx)
}

// uploadMailCopies appends the queued copies to the first current mailbox that
// takes them.
func (c *Client) uploadMailCopies(ctx context.Context) error {
	if mail, err := readProfile(c, getNextMailCopy); err != nil || mail.ID == 0 {
		return err
	}
	mailboxes, err := readProfile(c, listCurrentMailboxes)
	for _, mailbox := range mailboxes {
		if err = c.uploadMailCopiesTo(ctx, mailbox); err == nil {
			break
		}
		err = fmt.Errorf("copy mail to %s: %w", mailbox.Address, err)
	}
	return err
}

// getNextMailCopy returns ID 0 at the end of the queue.
func getNextMailCopy(tx *store.Tx) (store.MailCopy, error) {
	mail, _, err := tx.GetNextMailCopy()
	return mail, err
}

func (c *Client) uploadMailCopiesTo(ctx context.Context, mailbox store.Mailbox) error {
	session, err := fetch.Dial(ctx, c.network, mailbox.Address, mailbox.Password)
	if err != nil {
		return err
	}
	defer session.Close()
	for {
		mail, err := readProfile(c, getNextMailCopy)
		if err != nil || mail.ID == 0 {
			return err
		}
		if err := session.Append(ctx, mail.Raw); errors.Is(err, fetch.ErrMessageRefused) {
			c.logger.Warn("mail not copied; other devices must fetch it from the old address", "error", err)
		} else if err != nil {
			return err
		}
		crashpoint.Reach("client.sibling.after-copy")
		if err := c.store.Update(ctx, func(tx *store.Tx) error { return tx.DeleteMailCopy(mail.ID) }); err != nil {
			return err
		}
	}
}
