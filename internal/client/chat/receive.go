package chat

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/mail"
	"strings"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/pgpmime"
)

var (
	// ErrUnverified means that no known key has signed a message.
	ErrUnverified = errors.New("message has no valid signature by a known key")
	errTooLarge   = fmt.Errorf("message is larger than %d bytes", fetch.MaxMessageSize)
)

// IncomingMail is a fetched mail after the work that needs no transaction.
type IncomingMail struct {
	fetch.Message
	// outerID is the cleartext Message-ID.
	OuterID string
	// received is nil if err is set, for a report, and for the receipt of an
	// announcement.
	Received *pgpmime.Received
	// report is set for a delivery status notification.
	Report *dsn.Report
	// isNotice is set for a shutdown notice, once it is applied.
	IsNotice bool
	// err says why the mail is unusable. It never depends on the network or the
	// disk, so reading the mail again would not help.
	Err error
}

// DecodeMail decrypts and parses a fetched mail.
func (c *Service) DecodeMail(message fetch.Message) IncomingMail {
	incoming := IncomingMail{Message: message}
	if message.Raw == nil {
		incoming.Err = errTooLarge
		return incoming
	}
	if outer, err := mail.ReadMessage(bytes.NewReader(message.Raw)); err == nil {
		incoming.OuterID = outer.Header.Get("Message-Id")
	}
	if _, _, isReceipt := api.ParseReceiptID(incoming.OuterID); !isReceipt {
		incoming.Received, incoming.Err = pgpmime.Decrypt(c.Identity, message.Raw, nil)
	}
	if errors.Is(incoming.Err, pgpmime.ErrNotEncrypted) {
		if report, err := dsn.Parse(message.Raw); err == nil {
			incoming.Report, incoming.Err = &report, nil
		}
	}
	return incoming
}

// VerifyWithStoredKeys decrypts a mail again whose own headers did not hold the
// signing key. It runs in the transaction, because an earlier mail of the same
// batch may have brought that key.
func (c *Service) VerifyWithStoredKeys(tx *store.Tx, incoming *IncomingMail) (err error) {
	received, decryptErr := pgpmime.Decrypt(c.Identity, incoming.Raw, func(fingerprint cert.Fingerprint) (certificate *cert.Certificate) {
		contact, found, lookupErr := tx.GetContact(fingerprint)
		if found {
			certificate, lookupErr = cert.ParseTrusted(contact.Certificate)
		}
		err = errors.Join(err, lookupErr)
		return certificate
	})
	if decryptErr == nil {
		incoming.Received = received
	}
	return err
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
