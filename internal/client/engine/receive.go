package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/locate"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
)

// receiveBatch stores the effects of batch, which is sorted by UID.
func (c *Client) receiveBatch(ctx context.Context, mailbox profile.Address, uidValidity uint32, batch []fetch.Message) error {
	for _, message := range batch {
		if message.IsCopy {
			c.Emit(types.CopySkipped{Mailbox: mailbox, UID: message.UID, Head: message.GetPrefix(), ArrivedAt: message.ArrivedAt})
		} else {
			c.Emit(types.MessageDownloaded{Mailbox: mailbox, UID: message.UID, Raw: message.Raw, ArrivedAt: message.ArrivedAt})
		}
	}
	return c.Chat.DecodeBatch(batch, func(mails []chat.IncomingMail) error { return c.storeMails(ctx, mailbox, uidValidity, mails) })
}

// storeMails stores the effects of each mail in one transaction with the new cursor.
func (c *Client) storeMails(ctx context.Context, mailbox profile.Address, uidValidity uint32, mails []chat.IncomingMail) error {
	crashpoint.Reach("client.fetch.before-store")
	err := c.commitMails(ctx, mails, func(tx *store.Tx, mails []chat.IncomingMail) error {
		return c.applyMails(tx, mailbox, uidValidity, mails)
	})
	if errors.Is(err, store.ErrDatabase) {
		c.recordUnstoredMail(ctx, mailbox, uidValidity, mails, err)
	}
	if err != nil {
		return err
	}
	crashpoint.Reach("client.fetch.after-store")
	return nil
}

func (c *Client) applyMails(tx *store.Tx, mailbox profile.Address, uidValidity uint32, mails []chat.IncomingMail) error {
	// Another process may have stored some of the batch meanwhile.
	lastUID, err := getLastStoredUID(tx, mailbox, uidValidity)
	if err != nil {
		return err
	}
	var usable [][]byte
	for index := range mails {
		incoming := &mails[index]
		if incoming.UID <= lastUID {
			continue
		}
		tx.OnCommit(func() {
			c.Emit(types.MessageFetched{Mailbox: mailbox, UIDValidity: uidValidity, UID: incoming.UID, Raw: incoming.Raw, Err: incoming.Err})
		})
		if incoming.IsCopy {
			continue
		}
		if err := c.applyMail(tx, mailbox, incoming); err != nil {
			return err
		}
		if err := recordLargeMail(tx, incoming); err != nil {
			return err
		}
		if incoming.Err != nil {
			tx.OnCommit(func() {
				c.Logger.Warn("mail discarded", "relay", mailbox.Domain(), "uid", incoming.UID, "error", incoming.Err)
			})
		} else if incoming.Report == nil && !incoming.IsNotice {
			usable = append(usable, incoming.Raw)
		}
	}
	// This follows the mails, one of which may have told of the move away from mailbox.
	if err := c.queueMailCopies(tx, mailbox, usable); err != nil {
		return err
	}
	if last := mails[len(mails)-1]; last.UID > lastUID {
		return tx.SetStoredCursor(mailbox, store.Cursor{UIDValidity: uidValidity, UID: last.UID}, last.ComputeDigest())
	}
	return nil
}

func (c *Client) queueMailCopies(tx *store.Tx, mailbox profile.Address, mails [][]byte) error {
	if needsCopies, err := c.Outgoing.IsCopyRequired(tx, mailbox); err != nil || !needsCopies {
		return err
	}
	for _, raw := range mails {
		if err := tx.QueueMailCopy(raw); err != nil {
			return err
		}
	}
	return nil
}

// applyContent is applyMail without its handling of failures.
func (c *Client) applyContent(tx *store.Tx, mailbox profile.Address, incoming *chat.IncomingMail) error {
	if errors.Is(incoming.Err, pgpmime.ErrNotEncrypted) {
		if text, isDamage := notice.ParseDamage(mailbox.Domain(), incoming.Raw); isDamage {
			// The mail may have been an update, which names no contact and is not sent again.
			incoming.Err = fmt.Errorf("the relay reports %q", text)
			tx.Notify(store.TopicLookup)
			return locate.RequestAllLookups(tx)
		}
		isNotice, err := c.applyNotice(tx, mailbox, incoming.Raw)
		if isNotice {
			incoming.Err, incoming.IsNotice = nil, true
		}
		return err
	}
	if incoming.Err != nil {
		return nil
	}
	if incoming.Report != nil {
		return cmp.Or(c.Outgoing.ApplyReport(tx, *incoming.Report), c.Moves.ApplyReport(tx, *incoming.Report), c.Siblings.ApplyReport(tx, *incoming.Report))
	}
	if incoming.Received == nil {
		return nil
	}
	received := incoming.Received
	if isKeyRequest, err := c.Chat.ApplyKeyRequest(tx, received); isKeyRequest {
		return err
	}
	if received.Certificate != nil && (received.Kind != pgpmime.KindChat || received.Sender.Fingerprint() != received.Certificate.Fingerprint()) {
		if _, err := c.Contacts.MergeCertificate(tx, received.Certificate, types.SourceUpdate, nil); err != nil {
			return err
		}
	}
	if err := chat.CheckSignature(tx, incoming); err != nil || incoming.Err != nil {
		return err
	}
	if err := c.Outgoing.ApplyConfirmations(tx, received); err != nil || received.Kind != pgpmime.KindChat {
		return err
	}
	if received.Sender.Fingerprint() == c.Fingerprint() {
		// The sibling ignores the removed member's changes that it had not fetched, and this device may have applied them.
		if group.GetRemovedMember(received.Headers) != "" {
			if err := c.Siblings.RequestComparison(tx); err != nil {
				return err
			}
		}
		if received.Headers[chat.HeaderContactSync] != "" {
			return c.Siblings.ApplyMail(tx, incoming)
		}
		if received.Headers[chat.HeaderAccountSync] != "" {
			return c.Moves.ApplyAccountSync(tx, incoming)
		}
	}
	writer, err := c.Chat.ApplyChat(tx, mailbox, incoming)
	if err != nil || writer == nil {
		return err
	}
	return c.Moves.ReopenLateWriter(tx, *writer, received)
}
