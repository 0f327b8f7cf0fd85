package outgoing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

const (
	// submitLockName is the lock that keeps two processes from submitting the
	// same queued work.
	submitLockName = "submit"
	// submitLockTimeout is in real time. The holder of the lock may be waiting
	// for a relay that does not answer.
	submitLockTimeout = 10 * time.Second
)

// SubmitOutgoing tries each queued contact change, message and mail copy once.
func (c *Service) SubmitOutgoing(ctx context.Context) error {
	if hasWork, err := profile.Read(c.Profile, (*store.Tx).HasOutgoingWork); err != nil || !hasWork {
		return err
	}
	lockContext, cancel := context.WithTimeout(ctx, submitLockTimeout)
	defer cancel()
	unlock, err := c.Store.Lock(lockContext, submitLockName)
	if err != nil {
		return err
	}
	defer unlock()

	// Contacts go first, so that a sibling knows the recipient of a message.
	syncErr := c.submitContactChanges(ctx)
	if syncErr != nil && !errors.Is(syncErr, submit.ErrDeferred) && !errors.Is(syncErr, submit.ErrRefused) {
		return syncErr
	}
	if err := c.submitQueuedMessages(ctx); err != nil {
		return errors.Join(syncErr, err)
	}
	return errors.Join(syncErr, c.uploadMailCopies(ctx))
}

// Mail is a mail before the choice of the relay that it goes through.
type Mail struct {
	content pgpmime.Message
	// cleartextFields precede the outer header. Each ends with CRLF.
	CleartextFields []byte
	// certificate and mailboxes are the user's own.
	Certificate *cert.Certificate
	mailboxes   []store.Mailbox
	// recipientKeys and recipients hold no duplicates.
	recipientKeys []*cert.Certificate
	recipients    []profile.Address
}

// NewMail returns a mail without recipients.
func (c *Service) NewMail(tx *store.Tx, content pgpmime.Message) (mail Mail, err error) {
	content.FromName = c.Name
	mail.content = content
	if mail.Certificate, err = profile.GetOwnCertificate(tx); err != nil {
		return mail, err
	}
	mail.mailboxes, err = listCurrentMailboxes(tx)
	return mail, err
}

func listCurrentMailboxes(tx *store.Tx) ([]store.Mailbox, error) {
	mailboxes, err := tx.ListMailboxes()
	return slices.DeleteFunc(mailboxes, func(mailbox store.Mailbox) bool { return mailbox.Draining }), err
}

// AddRecipient adds a key and its addresses.
func (m *Mail) AddRecipient(key *cert.Certificate, addresses []profile.Address) {
	m.recipientKeys = append(m.recipientKeys, key)
	m.recipients = addAddresses(m.recipients, addresses...)
}

// addOwnDevices sends the mail to the user's other devices too.
func (m *Mail) addOwnDevices() {
	m.AddRecipient(m.Certificate, m.Certificate.RelayList().Addresses)
}

// SubmitMail tries the user's current relays in order, and returns the address
// through which the mail went and the recipients that the relay refused. An error
// that wraps submit.ErrRefused is permanent.
func (c *Service) SubmitMail(ctx context.Context, mail Mail) (via profile.Address, refused []profile.Address, err error) {
	if len(mail.recipients) == 0 {
		return mail.mailboxes[0].Address, nil, nil
	}
	var relayErrors []error
	for _, mailbox := range mail.mailboxes {
		mail.content.From = mailbox.Address
		raw, err := pgpmime.Encrypt(c.Identity, mail.Certificate, mail.recipientKeys, mail.content)
		if err != nil {
			return mailbox.Address, nil, fmt.Errorf("%w: %w", submit.ErrRefused, err)
		}
		raw, refused = append(slices.Clip(mail.CleartextFields), raw...), nil
		for recipients := range slices.Chunk(mail.recipients, submit.MaxRecipients) {
			var refusedNow []profile.Address
			if refusedNow, err = c.Submitter.Submit(ctx, profile.GetCredentials(mailbox), recipients, raw); err != nil {
				break
			}
			refused = append(refused, refusedNow...)
		}
		if err == nil || errors.Is(err, submit.ErrRefused) {
			return mailbox.Address, refused, err
		}
		relayErrors = append(relayErrors, fmt.Errorf("submit message on %s: %w", mailbox.Address.Domain(), err))
	}
	return "", nil, errors.Join(relayErrors...)
}

// submission is one attempt at the queued deliveries of a message.
type submission struct {
	message store.Message
	mail    Mail
	// targets has the addresses to try for each queued delivery.
	targets map[profile.Fingerprint][]profile.Address
	// unusable has the addresses of the recipients without an encryption key.
	unusable []profile.Address
	// isRepeat is true if the message has been submitted before.
	isRepeat bool
}

// submitQueuedMessages goes through the queue, oldest first. It stops when none
// of the user's relays works. A crash before a result is recorded submits the
// message again, under the same Message-ID.
func (c *Service) submitQueuedMessages(ctx context.Context) error {
	var deferral error
	for afterID := int64(0); ; {
		next, err := profile.Read(c.Profile, func(tx *store.Tx) (*submission, error) { return c.prepareSubmission(tx, afterID) })
		if err != nil || next == nil {
			return errors.Join(deferral, err)
		}
		afterID = next.message.ID
		via, refused, refusal := c.SubmitMail(ctx, next.mail)
		switch {
		case errors.Is(refusal, submit.ErrRefused):
			refused = next.mail.recipients
		case errors.Is(refusal, submit.ErrDeferred):
			deferral = refusal
			continue
		case refusal != nil:
			return refusal
		}
		crashpoint.Reach("client.send.after-submit")
		err = c.Store.Update(context.WithoutCancel(ctx), func(tx *store.Tx) error {
			return c.recordSubmission(tx, next, via, refused, refusal)
		})
		if err != nil {
			return err
		}
	}
}

// prepareSubmission returns nil at the end of the queue.
func (c *Service) prepareSubmission(tx *store.Tx, afterID int64) (*submission, error) {
	message, found, err := tx.GetNextQueuedMessage(afterID)
	if err != nil || !found {
		return nil, err
	}
	next := &submission{message: message, targets: make(map[profile.Fingerprint][]profile.Address), isRepeat: message.From != ""}
	content, err := c.Chat.Compose(tx, message, next.isRepeat)
	if err != nil {
		return nil, err
	}
	if next.mail, err = c.NewMail(tx, content); err != nil {
		return nil, err
	}
	if err := next.addQueuedRecipients(tx); err != nil {
		return nil, err
	}
	hasSiblings, err := c.hasSiblings(tx)
	if hasSiblings && !message.IsDeleted(content.EncryptedAt) {
		next.mail.addOwnDevices()
	}
	return next, err
}

func (s *submission) addQueuedRecipients(tx *store.Tx) error {
	deliveries, err := tx.ListDeliveries(s.message.ID)
	if err != nil {
		return err
	}
	for _, delivery := range deliveries {
		if !delivery.Queued {
			continue
		}
		maySend, err := chat.MaySend(tx, s.message, delivery.Contact, s.mail.content.EncryptedAt)
		if err != nil {
			return err
		}
		if !maySend {
			s.targets[delivery.Contact] = nil
			continue
		}
		contact, found, err := tx.GetContact(delivery.Contact)
		if err != nil {
			return err
		}
		if !found {
			continue
		}
		key, err := cert.ParseTrusted(contact.Certificate)
		if err != nil {
			return err
		}
		addresses := removeAddresses(contact.Addresses, delivery.Tried)
		s.targets[contact.Fingerprint] = addresses
		if _, err := key.SelectEncryptionKey(s.mail.content.EncryptedAt); err != nil {
			s.unusable = append(s.unusable, addresses...)
			continue
		}
		s.mail.AddRecipient(key, addresses)
	}
	return nil
}

// recordSubmission stores the outcome of next. refusal is nil unless the relay
// refused the whole mail.
func (c *Service) recordSubmission(tx *store.Tx, next *submission, via profile.Address, refused []profile.Address, refusal error) error {
	message, _, err := tx.GetMessage(next.message.ID)
	if err != nil {
		return err
	}
	message.From = via
	reason := "the relay refused every address of the recipient"
	if refusal != nil {
		reason = refusal.Error()
	} else if len(next.unusable) > 0 {
		reason = "the recipient's key is revoked or cannot encrypt"
	}
	refused = slices.Concat(refused, next.unusable)
	message, err = c.updateDeliveries(tx, message, reason, func(delivery *store.Delivery, _ store.Contact) bool {
		addresses, wasQueued := next.targets[delivery.Contact]
		if !wasQueued {
			return false
		}
		delivery.Queued, delivery.Via, delivery.SubmittedAt = false, via, c.Clock.Now()
		delivery.Tried = addAddresses(delivery.Tried, addresses...)
		for _, entry := range addresses {
			if slices.Contains(refused, entry) {
				recordFailedAddress(delivery, entry, true)
			}
		}
		return true
	})
	if err != nil || refusal != nil {
		return err
	}
	if message.State != store.MessageFailed && message.Kind == store.KindShown {
		c.EmitOnCommit(tx, chat.MessageSubmitted{Message: chat.NewMessage(message), Recipients: removeAddresses(next.mail.recipients, refused)})
	}
	return nil
}
