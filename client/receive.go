package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/mail"
	"strings"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/parallel"
)

var (
	errUnverified = errors.New("message has no valid signature by a known key")
	errTooLarge   = fmt.Errorf("message is larger than %d bytes", fetch.MaxMessageSize)
)

// incomingMail is a fetched mail after the work that needs no transaction.
type incomingMail struct {
	fetch.Message
	// outerID is the cleartext Message-ID.
	outerID string
	// received is nil if err is set, for a report, and for the receipt of an
	// announcement.
	received *pgpmime.Received
	// report is set for a delivery status notification.
	report *dsn.Report
	// isNotice is set for a shutdown notice, once it is applied.
	isNotice bool
	// err says why the mail is unusable. It never depends on the network or the
	// disk, so reading the mail again would not help.
	err error
}

// receiveBatch decrypts batch in parallel, and then stores its effects and the
// new cursor in one transaction. batch is not empty, and is sorted by UID.
func (c *Client) receiveBatch(ctx context.Context, mailbox Address, uidValidity uint32, batch []fetch.Message) error {
	mails := make([]incomingMail, len(batch))
	parallel.ForEach(len(batch), func(index int) { mails[index] = c.decodeMail(batch[index]) })

	for _, message := range batch {
		c.emit(MessageDownloaded{Mailbox: mailbox, UID: message.UID, Raw: message.Raw})
	}
	crashpoint.Reach("client.fetch.before-store")
	err := c.store.Update(ctx, func(tx *store.Tx) error {
		// Another process may have stored some of the batch meanwhile.
		lastUID, err := getLastStoredUID(tx, mailbox, uidValidity)
		if err != nil {
			return err
		}
		needsCopies, err := c.isCopyRequired(tx, mailbox)
		if err != nil {
			return err
		}
		for index := range mails {
			incoming := &mails[index]
			if incoming.UID <= lastUID {
				continue
			}
			tx.OnCommit(func() {
				c.emit(MessageFetched{Mailbox: mailbox, UIDValidity: uidValidity, UID: incoming.UID, Raw: incoming.Raw, Err: incoming.err})
			})
			if err := c.applyMail(tx, mailbox, incoming); err != nil {
				return err
			}
			if incoming.err != nil {
				c.logger.Warn("mail discarded", "relay", mailbox.Domain(), "uid", incoming.UID, "error", incoming.err)
			} else if needsCopies && incoming.report == nil && !incoming.isNotice {
				if err := tx.QueueMailCopy(incoming.Raw); err != nil {
					return err
				}
			}
		}
		if last := batch[len(batch)-1]; last.UID > lastUID {
			return tx.SetStoredCursor(mailbox, store.Cursor{UIDValidity: uidValidity, UID: last.UID}, last.ComputeDigest())
		}
		return nil
	})
	if err != nil {
		return err
	}
	crashpoint.Reach("client.fetch.after-store")
	return nil
}

func (c *Client) decodeMail(message fetch.Message) incomingMail {
	incoming := incomingMail{Message: message}
	if message.Raw == nil {
		incoming.err = errTooLarge
		return incoming
	}
	if outer, err := mail.ReadMessage(bytes.NewReader(message.Raw)); err == nil {
		incoming.outerID = outer.Header.Get("Message-Id")
	}
	if _, _, isReceipt := api.ParseReceiptID(incoming.outerID); !isReceipt {
		incoming.received, incoming.err = pgpmime.Decrypt(c.identity, message.Raw, nil)
	}
	if errors.Is(incoming.err, pgpmime.ErrNotEncrypted) {
		if report, err := dsn.Parse(message.Raw); err == nil {
			incoming.report, incoming.err = &report, nil
		}
	}
	return incoming
}

// applyMail stores the effects of one mail. It returns an error only if the
// profile fails; what is wrong with the mail goes into incoming.err.
func (c *Client) applyMail(tx *store.Tx, mailbox Address, incoming *incomingMail) error {
	if errors.Is(incoming.err, pgpmime.ErrNotEncrypted) {
		isNotice, err := c.applyNotice(tx, mailbox, incoming.Raw)
		if isNotice {
			incoming.err, incoming.isNotice = nil, true
		}
		return err
	}
	if incoming.err != nil {
		return nil
	}
	if incoming.report != nil {
		return c.applyReport(tx, *incoming.report)
	}
	if incoming.received == nil {
		_, err := c.applyReceipt(tx, incoming.outerID)
		return err
	}
	if incoming.received.Kind == pgpmime.KindUnverified {
		if err := c.verifyWithStoredKeys(tx, incoming); err != nil {
			return err
		}
	}
	received := incoming.received
	if received.Certificate != nil && (received.Sender == nil || received.Sender.Fingerprint() != received.Certificate.Fingerprint()) {
		if _, err := c.mergeCertificate(tx, received.Certificate, SourceUpdate, nil); err != nil {
			return err
		}
	}
	switch received.Kind {
	case pgpmime.KindChat:
		return c.applyChat(tx, mailbox, incoming)
	case pgpmime.KindUnverified:
		incoming.err = errUnverified
	}
	return nil
}

// verifyWithStoredKeys decrypts a mail again whose own headers did not hold the
// signing key. It runs in the transaction, because an earlier mail of the same
// batch may have brought that key.
func (c *Client) verifyWithStoredKeys(tx *store.Tx, incoming *incomingMail) (err error) {
	received, decryptErr := pgpmime.Decrypt(c.identity, incoming.Raw, func(fingerprint cert.Fingerprint) (certificate *cert.Certificate) {
		contact, found, lookupErr := tx.GetContact(fingerprint)
		if found {
			certificate, lookupErr = cert.ParseTrusted(contact.Certificate)
		}
		err = errors.Join(err, lookupErr)
		return certificate
	})
	if decryptErr == nil {
		incoming.received = received
	}
	return err
}

// applyChat stores the effects of a message with a verified sender.
func (c *Client) applyChat(tx *store.Tx, mailbox Address, incoming *incomingMail) error {
	received := incoming.received
	sender := received.Sender.Fingerprint()
	isOwn := sender == c.Fingerprint()
	if isOwn && received.Headers[headerContactSync] != "" {
		return c.applyContactSync(tx, incoming)
	}
	if isOwn && received.Headers[headerAccountSync] != "" {
		return c.applyAccountSync(tx, incoming)
	}
	for _, gossip := range received.Gossip {
		if _, err := c.mergeCertificate(tx, gossip.Certificate, SourceGossip, nil); err != nil {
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
		_, err := c.mergeCertificate(tx, received.Sender, SourceChat, nil)
		return err
	}
	if isOwn {
		c.emitOnCommit(tx, MessageSynced{Message: newMessage(row)})
		return nil
	}
	_, err = c.mergeCertificate(tx, received.Sender, SourceChat, func(contact *store.Contact) {
		if contact.Name == "" && contact.NameRevision == 0 {
			contact.Name = normalizeName(received.FromName)
		}
		recordSighting(contact, received.From, row.StoredAt)
	})
	if err != nil {
		return err
	}
	c.emitOnCommit(tx, MessageStored{Message: newMessage(row), Mailbox: mailbox})
	return c.planRepair(tx, contact, received)
}

// storeReceivedMessage stores a message from a contact or from another of the
// user's devices. The result has ID 0 for a duplicate, and for a message without
// content.
func (c *Client) storeReceivedMessage(tx *store.Tx, received *pgpmime.Received) (row store.Message, err error) {
	row = store.Message{
		Contact:   received.Sender.Fingerprint(),
		MessageID: received.MessageID,
		State:     store.MessageReceived,
		From:      received.From,
		SentAt:    received.Date,
		StoredAt:  c.clock.Now(),
		Text:      received.Text,
	}
	if row.Group, err = c.applyGroupHeaders(tx, received); err != nil {
		return row, err
	}
	if row.Contact == c.Fingerprint() {
		row.Outgoing, row.State, row.Contact = true, store.MessageSubmitted, ""
		if row.Group == "" {
			if row.Contact, err = cert.ParseFingerprint(received.Headers[headerRecipient]); err != nil {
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
