package chat

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

// CheckSignature sets incoming.Err unless the signature of a message proves its
// sender, given the revocations that the profile holds.
func CheckSignature(tx *store.Tx, incoming *IncomingMail) error {
	received := incoming.Received
	reason := received.SignatureError
	if received.Kind == pgpmime.KindChat {
		stored, err := tx.GetKnownCertificate(received.Sender.Fingerprint())
		if err != nil {
			return err
		}
		merged, _, err := cert.Merge(stored, received.Sender)
		if err != nil {
			return err
		}
		reason = received.CheckSender(merged)
	}
	if reason != nil {
		incoming.Err = fmt.Errorf("%w: %w", ErrUnverified, reason)
	}
	return nil
}

// ApplyChat stores the effects of a message with a verified sender.
func (c *Service) ApplyChat(tx *store.Tx, mailbox profile.Address, incoming *IncomingMail) error {
	received := incoming.Received
	sender := received.Sender.Fingerprint()
	isOwn := sender == c.Fingerprint()
	if isOwn && received.Headers[HeaderContactSync] != "" {
		return c.Hooks.ApplyContactSync(tx, incoming)
	}
	if isOwn && received.Headers[HeaderAccountSync] != "" {
		return c.Hooks.ApplyAccountSync(tx, incoming)
	}
	for _, gossip := range received.Gossip {
		if _, err := c.Contacts.MergeCertificate(tx, gossip.Certificate, contacts.SourceGossip, nil); err != nil {
			return err
		}
	}
	contact, _, err := tx.GetContact(sender)
	if err != nil {
		return err
	}
	var row store.Message
	if !contact.Blocked {
		if row, err = c.storeReceivedMessage(tx, received); err != nil {
			return err
		}
	}
	if row.ID == 0 {
		// A replay or a blocked message does not show that its sender is active.
		_, err := c.Contacts.MergeCertificate(tx, received.Sender, contacts.SourceChat, nil)
		return err
	}
	if isOwn {
		c.EmitOnCommit(tx, MessageSynced{Message: NewMessage(row)})
		return nil
	}
	_, err = c.Contacts.MergeCertificate(tx, received.Sender, contacts.SourceChat, func(contact *store.Contact) {
		if contact.Name == "" && contact.NameRevision == 0 {
			contact.Name = profile.NormalizeName(received.FromName)
		}
		contacts.RecordSighting(contact, received.From, row.StoredAt)
	})
	if err != nil {
		return err
	}
	c.EmitOnCommit(tx, MessageStored{Message: NewMessage(row), Mailbox: mailbox})
	return c.Hooks.PlanRepair(tx, contact, received)
}

// storeReceivedMessage stores a message from a contact or from another of the
// user's devices. The result has ID 0 for a duplicate, and for a message without
// content.
func (c *Service) storeReceivedMessage(tx *store.Tx, received *pgpmime.Received) (row store.Message, err error) {
	row = store.Message{
		Contact:   received.Sender.Fingerprint(),
		MessageID: received.MessageID,
		State:     store.MessageReceived,
		From:      received.From,
		SentAt:    received.Date,
		StoredAt:  c.Clock.Now(),
		Text:      received.Text,
	}
	if row.Group, err = c.applyGroupHeaders(tx, received); err != nil {
		return row, err
	}
	if row.Contact == c.Fingerprint() {
		row.Outgoing, row.State, row.Contact = true, store.MessageSubmitted, ""
		if row.Group == "" {
			if row.Contact, err = cert.ParseFingerprint(received.Headers[HeaderRecipient]); err != nil {
				return row, nil // Another program that holds the user's key wrote it.
			}
		}
	}
	if strings.TrimSpace(row.Text) == "" && len(received.Attachments) == 0 {
		return row, nil
	}
	if row.MessageID == "" {
		digest := sha256.New()
		fmt.Fprintf(digest, "%d %s %q", row.SentAt.Unix(), row.Group, row.Text)
		for _, attachment := range received.Attachments {
			digest.Write(attachment.Data)
		}
		row.MessageID = fmt.Sprintf("%x@content", digest.Sum(nil))
	}
	err = insertMessage(tx, &row, received.Attachments)
	return row, err
}

// HeaderAccountSync marks a mail from the user's own key whose attachment is the
// account state, as in the account record.
const HeaderAccountSync = "vostok-account-sync"

// HeaderContactSync marks a mail whose attachment is a JSON array of
// syncedContact. Its value is contactSyncFormat.
const HeaderContactSync = "vostok-contact-sync"

// HeaderRecipient holds the fingerprint of a one-to-one message's recipient.
const HeaderRecipient = "vostok-recipient"
