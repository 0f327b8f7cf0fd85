package chat

import (
	"cmp"
	"context"
	"encoding/base32"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/pgpmime"
)

// MaxTextSize is the greatest size of the text of a Draft, in bytes.
const MaxTextSize = 1 << 20

// ErrContactBlocked means that a message was addressed to a blocked contact.
var ErrContactBlocked = errors.New("contact is blocked")

func validateDraft(d types.Draft) error {
	switch {
	case (d.Contact == "") == (d.Group == ""):
		return profile.NewArgumentError("a message needs either a contact or a group")
	case d.File != nil && len(d.File.Data) > MaxFileSize:
		return profile.NewArgumentError("file %q is larger than the limit of %d MiB", d.File.Name, MaxFileSize>>20)
	}
	return validateText(d.Text, d.File != nil)
}

func validateText(text string, mayBeEmpty bool) error {
	switch {
	case strings.TrimSpace(text) == "" && !mayBeEmpty:
		return profile.NewArgumentError("message text is empty")
	case len(text) > MaxTextSize:
		return profile.NewArgumentError("message text has %d bytes; the limit is %d", len(text), MaxTextSize)
	case !utf8.ValidString(text):
		return profile.NewArgumentError("message text is not valid UTF-8")
	}
	return nil
}

// QueueDraft saves a message. It is signed, encrypted and addressed when it is submitted.
func (c *Service) QueueDraft(ctx context.Context, draft types.Draft) (message types.Message, err error) {
	if err := validateDraft(draft); err != nil {
		return types.Message{}, err
	}
	err = c.Store.Update(ctx, func(tx *store.Tx) error {
		row := store.Message{Contact: draft.Contact, Group: draft.Group, Text: draft.Text}
		if draft.IdempotencyKey != "" {
			row.MessageID = c.deriveMessageID(row.GetChat(), draft.IdempotencyKey)
			if first, found, err := tx.FindOutgoingMessage(row.MessageID); err != nil || found {
				message = NewMessage(first)
				return err
			}
		}
		var files []pgpmime.Attachment
		if draft.File != nil {
			files = append(files, pgpmime.Attachment{FileName: draft.File.Name, MediaType: draft.File.MediaType, Data: draft.File.Data})
		}
		err := c.queueInChat(tx, &row, files)
		message = NewMessage(row)
		return err
	})
	if err != nil {
		return types.Message{}, err
	}
	crashpoint.Reach("client.send.after-queue")
	return message, nil
}

func (c *Service) deriveMessageID(chat, idempotencyKey string) string {
	digest := c.Identity.DeriveSecret("message id " + chat + " " + idempotencyKey)
	// It has the form of a random one.
	return strings.ToLower(base32.StdEncoding.EncodeToString(digest[:])[:26]) + "@localhost"
}

// queueInChat is queueMessage after checking that the user may write to the chat.
func (c *Service) queueInChat(tx *store.Tx, row *store.Message, files []pgpmime.Attachment, selected ...profile.Fingerprint) error {
	if row.Group != "" {
		state, err := c.requireMembership(tx, row.Group)
		if err != nil {
			return err
		}
		return c.queueMessage(tx, row, files, state, selected...)
	}
	contact, err := contacts.RequireContact(tx, row.Contact)
	if err != nil {
		return err
	}
	if contact.Blocked {
		return fmt.Errorf("%w: %s", ErrContactBlocked, row.Contact)
	}
	return c.queueMessage(tx, row, files, nil)
}

// listRecipients returns the other users that an outgoing row is for. state is its
// group, or nil.
func (c *Service) listRecipients(row store.Message, state *group.Group) []profile.Fingerprint {
	if state == nil {
		return []profile.Fingerprint{row.Contact}
	}
	recipients := state.ListMembers()
	if removed := group.GetRemovedMember(row.Details.Headers); removed != "" && !state.HasMember(removed) {
		recipients = append(recipients, removed)
	}
	return slices.DeleteFunc(recipients, func(member profile.Fingerprint) bool { return member == c.Fingerprint() })
}

// maxWritingAge keeps a sibling's slow clock from making a contact look stale.
const maxWritingAge = 30 * 24 * time.Hour

// lastSeenInterval is how often writing renews the LastSeen of a recipient.
const lastSeenInterval = 24 * time.Hour

// recordWriting renews the LastSeen of recipients. arrivedAt is when a sibling's copy reached the mailbox, or zero.
func (c *Service) recordWriting(tx *store.Tx, row store.Message, recipients []profile.Fingerprint, arrivedAt time.Time) error {
	if row.Kind == store.KindDeletion {
		return nil // It outlasts the deletion of the contact, and must not undo that on a sibling.
	}
	writing := contacts.Writing{Recipients: recipients}
	if !arrivedAt.IsZero() {
		writing.SiblingSentAt = row.SentAt
	}
	if row.Group == "" {
		_, err := c.Contacts.RecordWriting(tx, writing, lastSeenInterval)
		return err
	}
	// A contact's deletion is dated no earlier than the user's group messages that precede it.
	writing.At, writing.YieldsToDeletion = slices.MaxFunc([]time.Time{row.SentAt, arrivedAt.Add(-maxWritingAge)}, time.Time.Compare), !arrivedAt.IsZero()
	undeleted, err := c.Contacts.RecordWriting(tx, writing, lastSeenInterval)
	if err != nil || len(undeleted) == 0 || !arrivedAt.IsZero() {
		return err
	}
	// Only this device knows that the message follows those deletions, whatever the clocks say.
	return c.Contacts.QueueContactChanges(tx, undeleted...)
}

// queueMessage completes row, which has its chat and its content, and stores it with one
// delivery per recipient, also for members whose key has not arrived. state is its
// group, or nil, and is stored too. selected, unless empty, limits the recipients.
func (c *Service) queueMessage(tx *store.Tx, row *store.Message, files []pgpmime.Attachment, state *group.Group, selected ...profile.Fingerprint) error {
	now := c.Clock.Now()
	row.Outgoing, row.State, row.StoredAt = true, types.MessageStateQueued, now
	row.MessageID = cmp.Or(row.MessageID, pgpmime.NewMessageID())
	if err := setPosition(tx, row, c.getStampTime()); err != nil {
		return err
	}
	timer, err := tx.GetTimer(row.GetChat())
	if err != nil {
		return err
	}
	row.Details.Timer, row.Details.TimerChangedAt = timer.Seconds, max(timer.ChangedAt.UnixMilli(), 0)
	if row.Target == "" { // An amendment has the expiry of its target.
		row.ExpiresAt = computeExpiry(*row)
		c.recordUptimeAtExpiry(row)
	}
	if state != nil {
		if err := c.planGossip(tx, row, state, len(files) == 0); err != nil {
			return err
		}
		recordGroupState(row, state)
		if row.Kind == store.KindShown {
			row.Details.UptimeAtWriting = c.Clock.ReadUptime()
		}
		subject := cmp.Or(group.GetAddedMember(row.Details.Headers), group.GetRemovedMember(row.Details.Headers))
		if member := state.FindMember(subject); member != nil {
			if err := c.recordMemberChanges(tx, state.ID, []group.Member{*member}); err != nil {
				return err
			}
		}
	}
	recipients := slices.DeleteFunc(c.listRecipients(*row, state), func(recipient profile.Fingerprint) bool {
		return len(selected) > 0 && !slices.Contains(selected, recipient)
	})
	var unblocked []profile.Fingerprint
	for _, recipient := range recipients {
		if contact, _, err := tx.GetContact(recipient); err != nil {
			return err
		} else if !contact.Blocked {
			unblocked = append(unblocked, recipient)
		}
	}
	setRecipients(row, unblocked)
	if err := c.InsertMessage(tx, row, files); err != nil {
		return err
	}
	for _, recipient := range unblocked {
		if err := tx.AddDelivery(row.ID, recipient); err != nil {
			return err
		}
	}
	if row.Kind == store.KindShown {
		c.EmitOnCommit(tx, types.MessageQueued{Message: NewMessage(*row)})
	}
	return c.recordWriting(tx, *row, recipients, time.Time{})
}
