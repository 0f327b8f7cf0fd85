package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"example.org/vostok/internal/cert"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/pgpmime"
)

// MaxTextSize is the greatest size of the text that Send accepts, in bytes.
const MaxTextSize = 1 << 20

const (
	// submitLockName is the lock that keeps two processes from submitting the
	// same queued message.
	submitLockName = "submit"
	// submitLockTimeout is in real time. The holder of the lock may be waiting
	// for a relay that does not answer.
	submitLockTimeout = 10 * time.Second
)

// ErrContactBlocked means that Send was called for a blocked contact.
var ErrContactBlocked = errors.New("contact is blocked")

// Send saves a message to a contact and tries to submit it. It returns an error
// only if the message was not saved. If no relay of the user can be reached, the
// result is in MessageStateQueued, and Sync or Run submits it later.
//
// A message is signed, encrypted and addressed when it is submitted, so it goes
// to the addresses that the contact has then.
func (c *Client) Send(ctx context.Context, contact Fingerprint, text string) (Message, error) {
	message, err := c.QueueMessage(ctx, contact, text)
	if err != nil {
		return Message{}, err
	}
	c.logFailure(ctx, "submit messages", c.submitQueuedMessages(ctx))
	err = c.store.View(context.WithoutCancel(ctx), func(tx *store.Tx) error {
		row, found, err := tx.GetMessage(message.ID)
		if found {
			message = newMessage(row)
		}
		return err
	})
	c.logFailure(ctx, "read message state", err)
	return message, nil
}

// QueueMessage is like Send, but leaves the submission to Sync or Run.
func (c *Client) QueueMessage(ctx context.Context, contact Fingerprint, text string) (Message, error) {
	switch {
	case strings.TrimSpace(text) == "":
		return Message{}, errors.New("message text is empty")
	case len(text) > MaxTextSize:
		return Message{}, fmt.Errorf("message text has %d bytes; the limit is %d", len(text), MaxTextSize)
	case !utf8.ValidString(text):
		return Message{}, errors.New("message text is not valid UTF-8")
	}
	now := c.clock.Now()
	row := store.Message{
		Contact:   contact,
		Outgoing:  true,
		MessageID: pgpmime.NewMessageID(),
		State:     store.MessageQueued,
		SentAt:    now,
		StoredAt:  now,
		Text:      text,
	}
	err := c.store.Update(ctx, func(tx *store.Tx) error {
		recipient, err := requireContact(tx, contact)
		if err != nil {
			return err
		}
		if recipient.Blocked {
			return fmt.Errorf("%w: %s", ErrContactBlocked, contact)
		}
		row.ID, _, err = tx.InsertMessage(row)
		c.emitOnCommit(tx, MessageQueued{Message: newMessage(row)})
		return err
	})
	if err != nil {
		return Message{}, err
	}
	crashpoint.Reach("client.send.after-queue")
	return newMessage(row), nil
}

// submission is a queued message with what it takes to submit it.
type submission struct {
	message     store.Message
	recipient   store.Contact
	certificate *cert.Certificate
	mailboxes   []store.Mailbox
}

// submitQueuedMessages tries each queued message once, oldest first. It stops
// when none of the user's relays works.
func (c *Client) submitQueuedMessages(ctx context.Context) error {
	if count, err := readProfile(c, (*store.Tx).CountQueuedMessages); err != nil || count == 0 {
		return err
	}
	lockContext, cancel := context.WithTimeout(ctx, submitLockTimeout)
	defer cancel()
	unlock, err := c.store.Lock(lockContext, submitLockName)
	if err != nil {
		return err
	}
	defer unlock()

	var deferral error
	for afterID := int64(0); ; {
		next, err := readProfile(c, func(tx *store.Tx) (*submission, error) { return getNextSubmission(tx, afterID) })
		if err != nil || next == nil {
			return errors.Join(deferral, err)
		}
		afterID = next.message.ID
		if err := c.submitMessage(ctx, next); errors.Is(err, submit.ErrDeferred) {
			deferral = err
		} else if err != nil {
			return err
		}
	}
}

// getNextSubmission returns nil at the end of the queue.
func getNextSubmission(tx *store.Tx, afterID int64) (*submission, error) {
	message, found, err := tx.GetNextQueuedMessage(afterID)
	if err != nil || !found {
		return nil, err
	}
	next := &submission{message: message}
	if next.recipient, err = requireContact(tx, message.Contact); err != nil {
		return nil, err
	}
	if next.certificate, err = getOwnCertificate(tx); err != nil {
		return nil, err
	}
	next.mailboxes, err = tx.ListMailboxes()
	return next, err
}

// submitMessage tries the user's current relays in order, and records the
// result unless the message has to stay queued. A crash before that record
// submits the message again, under the same Message-ID.
func (c *Client) submitMessage(ctx context.Context, next *submission) error {
	var relayErrors []error
	for _, mailbox := range next.mailboxes {
		if mailbox.Draining {
			continue
		}
		raw, err := c.encryptMessage(next, mailbox.Address)
		if err != nil {
			return c.recordFailure(ctx, next.message, err)
		}
		err = c.submitter.Submit(ctx, getCredentials(mailbox), next.recipient.Addresses, raw)
		if errors.Is(err, submit.ErrRefused) {
			return c.recordFailure(ctx, next.message, err)
		}
		if err != nil {
			relayErrors = append(relayErrors, fmt.Errorf("submit message on %s: %w", mailbox.Address.Domain(), err))
			continue
		}
		crashpoint.Reach("client.send.after-submit")
		next.message.State, next.message.From = store.MessageSubmitted, mailbox.Address
		return c.recordResult(ctx, next.message, MessageSubmitted{Message: newMessage(next.message), Recipients: next.recipient.Addresses})
	}
	return errors.Join(relayErrors...)
}

func (c *Client) encryptMessage(next *submission, from Address) ([]byte, error) {
	recipient, err := cert.ParseTrusted(next.recipient.Certificate)
	if err != nil {
		return nil, err
	}
	return pgpmime.Encrypt(c.identity, next.certificate, []*cert.Certificate{recipient}, pgpmime.Message{
		From:      from,
		FromName:  c.name,
		To:        next.recipient.Addresses[:min(len(next.recipient.Addresses), 1)],
		MessageID: next.message.MessageID,
		Date:      next.message.SentAt,
		Text:      next.message.Text,
	})
}

func (c *Client) recordFailure(ctx context.Context, message store.Message, cause error) error {
	message.State, message.Failure = store.MessageFailed, cause.Error()
	return c.recordResult(ctx, message, MessageFailed{Message: newMessage(message)})
}

func (c *Client) recordResult(ctx context.Context, message store.Message, event Event) error {
	return c.store.Update(context.WithoutCancel(ctx), func(tx *store.Tx) error {
		c.emitOnCommit(tx, event)
		return tx.SetSubmissionResult(message)
	})
}
