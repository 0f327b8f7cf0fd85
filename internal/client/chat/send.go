package chat

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/pgpmime"
)

// MaxTextSize is the greatest size of the text of a Draft, in bytes.
const MaxTextSize = 1 << 20

// ErrContactBlocked means that a message was addressed to a blocked contact.
var ErrContactBlocked = errors.New("contact is blocked")

// Draft is a message to send. It needs one of Contact and Group, and at least one
// of Text and File.
type Draft struct {
	Contact profile.Fingerprint
	// Group is the ID of a group that the user is a member of.
	Group string
	Text  string
	// File is nil for none. Delta Chat shows one file per message.
	File *File
}

func (d Draft) validate() error {
	switch {
	case (d.Contact == "") == (d.Group == ""):
		return errors.New("a message needs either a contact or a group")
	case strings.TrimSpace(d.Text) == "" && d.File == nil:
		return errors.New("message text is empty")
	case len(d.Text) > MaxTextSize:
		return fmt.Errorf("message text has %d bytes; the limit is %d", len(d.Text), MaxTextSize)
	case !utf8.ValidString(d.Text):
		return errors.New("message text is not valid UTF-8")
	case d.File != nil && len(d.File.Data) > MaxFileSize:
		return fmt.Errorf("file %q is larger than the limit of %d MiB", d.File.Name, MaxFileSize>>20)
	}
	return nil
}

// Send is SendDraft for a text to one contact.
func (c *Service) Send(ctx context.Context, contact profile.Fingerprint, text string) (Message, error) {
	return c.SendDraft(ctx, Draft{Contact: contact, Text: text})
}

// SendDraft saves a message and tries to submit it. It returns an error only if
// the message was not saved. If no relay of the user can be reached, the result
// is in MessageStateQueued, and Sync or Run submits it later.
//
// A message is signed, encrypted and addressed when it is submitted, so it goes
// to the addresses that its recipients have then. If they all fail and the device
// learns of another, the message is sent there too.
func (c *Service) SendDraft(ctx context.Context, draft Draft) (Message, error) {
	message, err := c.QueueDraft(ctx, draft)
	if err != nil {
		return Message{}, err
	}
	c.LogFailure(ctx, "submit messages", c.Hooks.SubmitOutgoing(ctx))
	submitted, err := c.GetMessage(message.ID)
	if err != nil {
		c.LogFailure(ctx, "read message state", err)
		return message, nil
	}
	return submitted, nil
}

// QueueDraft is like SendDraft, but leaves the submission to Sync or Run.
func (c *Service) QueueDraft(ctx context.Context, draft Draft) (message Message, err error) {
	if err := draft.validate(); err != nil {
		return Message{}, err
	}
	err = c.Store.Update(ctx, func(tx *store.Tx) error {
		recipients, err := c.listRecipients(tx, draft)
		if err != nil {
			return err
		}
		message, err = c.queueMessage(tx, draft, nil, recipients)
		return err
	})
	if err != nil {
		return Message{}, err
	}
	crashpoint.Reach("client.send.after-queue")
	return message, nil
}

func (c *Service) listRecipients(tx *store.Tx, draft Draft) ([]profile.Fingerprint, error) {
	if draft.Group != "" {
		state, err := c.requireMembership(tx, draft.Group)
		if err != nil {
			return nil, err
		}
		return state.ListMembers(), nil
	}
	contact, err := contacts.RequireContact(tx, draft.Contact)
	if err == nil && contact.Blocked {
		err = fmt.Errorf("%w: %s", ErrContactBlocked, draft.Contact)
	}
	return []profile.Fingerprint{draft.Contact}, err
}

// queueMessage stores an outgoing message with one delivery per recipient. It
// skips the user, and group members whose key the device lacks.
func (c *Service) queueMessage(tx *store.Tx, draft Draft, headers map[string]string, recipients []profile.Fingerprint) (Message, error) {
	now := c.Clock.Now()
	row := store.Message{
		Contact:   draft.Contact,
		Group:     draft.Group,
		Outgoing:  true,
		MessageID: pgpmime.NewMessageID(),
		State:     store.MessageQueued,
		SentAt:    now,
		StoredAt:  now,
		Text:      draft.Text,
		Details:   store.MessageDetails{Headers: headers},
	}
	var files []pgpmime.Attachment
	if draft.File != nil {
		files = append(files, pgpmime.Attachment{FileName: draft.File.Name, MediaType: draft.File.MediaType, Data: draft.File.Data})
	}
	if err := insertMessage(tx, &row, files); err != nil {
		return Message{}, err
	}
	for _, recipient := range recipients {
		_, found, err := tx.GetContact(recipient)
		if found {
			err = tx.PutDelivery(store.Delivery{Message: row.ID, Contact: recipient, Queued: true})
		}
		if err != nil {
			return Message{}, err
		}
	}
	if draft.Group != "" {
		if err := c.markMembersSeen(tx, recipients); err != nil {
			return Message{}, err
		}
	}
	c.EmitOnCommit(tx, MessageQueued{Message: NewMessage(row)})
	return NewMessage(row), nil
}
