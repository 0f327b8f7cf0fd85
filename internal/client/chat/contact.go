package chat

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/group"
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
		deletedAt, err := c.computeDeletionTime(tx, contact)
		if err != nil {
			return err
		}
		if err := c.eraseChat(tx, fingerprint, deletedAt, func(store.Message) bool { return true }); err != nil {
			return err
		}
		deletion := ownDeletion{Device: c.GetDeviceID(), DeletedAt: deletedAt.Truncate(time.Millisecond), Cutoff: c.Clock.Now()}
		return errors.Join(profile.SaveJSONState(tx, formatDeletionStateName(fingerprint), deletion), c.Contacts.QueueContactChanges(tx, fingerprint))
	})
}

// computeDeletionTime dates a deletion no earlier than anything on this device that can make contact count
// as seen on a sibling, whose clock may be fast.
func (c *Service) computeDeletionTime(tx *store.Tx, contact store.Contact) (time.Time, error) {
	writtenAt, err := getLastGroupWritingTime(tx, func(state *group.Group) bool { return state.FindMember(contact.Fingerprint) != nil })
	return slices.MaxFunc([]time.Time{c.Clock.Now(), contact.LastSeen, contact.ApprovedAt, contact.DeletedAt.Add(time.Millisecond), writtenAt}, time.Time.Compare), err
}

// getLastGroupWritingTime returns the date of the user's last message to a group that satisfies isSelected, or zero.
func getLastGroupWritingTime(tx *store.Tx, isSelected func(*group.Group) bool) (last time.Time, err error) {
	groups, err := tx.ListGroups()
	for _, state := range groups {
		if err == nil && isSelected(state) {
			var writtenAt time.Time
			if writtenAt, err = tx.GetLastWritingTime(state.ID); writtenAt.After(last) {
				last = writtenAt
			}
		}
	}
	return last, err
}

// maxErasedListSize keeps the ErasedMessages of one contact within a mail, in bytes.
const maxErasedListSize = 8 << 20

// ErasedMessages has the Message-IDs that deleting a contact has erased.
type ErasedMessages struct {
	Incoming []string `json:"incoming,omitempty"`
	// Outgoing is by the address that they were sent from, which is empty if they were not.
	Outgoing map[string][]string `json:"outgoing,omitempty"`
	// LastInGroups is the contact's newest group message that the device has. It is not erased.
	LastInGroups string `json:"last_in_groups,omitempty"`
}

// ListErasedMessages returns the value for ApplyContactDeletion on a sibling, and its size in
// JSON. It is nil if contact was never deleted, or if it would exceed maxErasedListSize.
func ListErasedMessages(tx *store.Tx, contact store.Contact) (erased *ErasedMessages, size int, err error) {
	if contact.DeletedAt.IsZero() {
		return nil, 0, nil
	}
	rows, err := tx.ListChatRows(contact.Fingerprint.String())
	if err != nil {
		return nil, 0, err
	}
	last, err := tx.GetLastGroupMessage(contact.Fingerprint)
	if err != nil {
		return nil, 0, err
	}
	erased = &ErasedMessages{Outgoing: make(map[string][]string), LastInGroups: last.MessageID}
	for _, row := range rows {
		switch from := row.From.String(); {
		case !row.Details.IsErasedWithContact:
		case row.Outgoing:
			erased.Outgoing[from] = append(erased.Outgoing[from], row.MessageID)
		default:
			erased.Incoming = append(erased.Incoming, row.MessageID)
		}
	}
	encoded, err := json.Marshal(erased)
	if len(encoded) > maxErasedListSize {
		return nil, 0, nil
	}
	return erased, len(encoded), err
}

// ApplyContactDeletion applies a deletion that the user made on a sibling, at deletedAt by its
// clock. It erases the messages that the sibling has erased, including those yet to arrive.
// erased is nil if the sibling has named none, as earlier releases do.
func (c *Service) ApplyContactDeletion(tx *store.Tx, fingerprint profile.Fingerprint, deletedAt time.Time, erased *ErasedMessages) error {
	contact, found, err := tx.GetContact(fingerprint)
	if err != nil || !found || erased == nil && !deletedAt.Truncate(time.Millisecond).After(contact.DeletedAt) {
		return err
	}
	if erased == nil {
		return c.eraseChat(tx, fingerprint, deletedAt, func(row store.Message) bool {
			return row.State != types.MessageStateQueued && !row.StoredAt.After(deletedAt)
		})
	}
	if err := backdateLastSeen(tx, contact, deletedAt, erased.LastInGroups); err != nil {
		return err
	}
	type messageKey struct {
		messageID  string
		isOutgoing bool
	}
	tombstones := make(map[messageKey]bool)
	addTombstones := func(messageIDs []string, template store.Message) error {
		template.Kind, template.Contact, template.StoredAt = store.KindTombstone, fingerprint, c.Clock.Now()
		template.Details.IsErasedWithContact = true
		for _, template.MessageID = range messageIDs {
			tombstones[messageKey{template.MessageID, template.Outgoing}] = true
			if _, _, err := tx.InsertMessage(template); err != nil {
				return err
			}
		}
		return nil
	}
	if err := addTombstones(erased.Incoming, store.Message{State: types.MessageStateReceived}); err != nil {
		return err
	}
	for _, from := range slices.Sorted(maps.Keys(erased.Outgoing)) {
		if err := addTombstones(erased.Outgoing[from], store.Message{Outgoing: true, State: types.MessageStateSubmitted, From: profile.Address(from)}); err != nil {
			return err
		}
	}
	return c.eraseChat(tx, fingerprint, deletedAt, func(row store.Message) bool { return tombstones[messageKey{row.MessageID, row.Outgoing}] })
}

// lastSeenDelay is above the time from storing a message to advancing the LastSeen of its sender.
const lastSeenDelay = time.Minute

// backdateLastSeen moves the LastSeen of contact before a new deletion, if it comes from the group
// message messageID, which the deleting device had too.
func backdateLastSeen(tx *store.Tx, contact store.Contact, deletedAt time.Time, messageID string) error {
	if messageID == "" || !deletedAt.After(contact.DeletedAt) || !contact.LastSeen.After(deletedAt) {
		return nil
	}
	last, err := tx.GetLastGroupMessage(contact.Fingerprint)
	if err != nil || last.MessageID != messageID || contact.LastSeen.Sub(last.StoredAt).Abs() > lastSeenDelay {
		return err
	}
	contact.LastSeen = deletedAt
	return tx.PutContact(contact)
}

// eraseChat erases the rows of a one-to-one chat that isErased selects. If the deletion is new to
// this device, the contact counts as deleted unless something that remains has shown them since.
func (c *Service) eraseChat(tx *store.Tx, fingerprint profile.Fingerprint, deletedAt time.Time, isErased func(store.Message) bool) error {
	contact, contactErr := contacts.RequireContact(tx, fingerprint)
	rows, err := tx.ListChatRows(fingerprint.String())
	writtenAt, groupErr := getLastGroupWritingTime(tx, func(state *group.Group) bool { return state.HasMember(fingerprint) })
	if err := errors.Join(contactErr, err, groupErr); err != nil {
		return err
	}
	// Writing renews LastSeen and ApprovedAt only once a day, so they need not show a later message.
	hasMessages, hasWrittenSince, isSeenSince := false, writtenAt.After(deletedAt), contact.LastSeen.After(deletedAt)
	for _, row := range rows {
		switch {
		case row.Details.IsErasedWithContact:
		case row.Kind == store.KindDeletion && row.Outgoing: // It must still reach the contact.
		case !isErased(row):
			hasMessages = hasMessages || row.Kind == store.KindShown
			hasWrittenSince = hasWrittenSince || row.Kind == store.KindShown && row.Outgoing && row.SentAt.After(deletedAt)
		default:
			isSeenSince = isSeenSince && contact.LastSeen.Sub(row.StoredAt) > lastSeenDelay
			err := c.deleteRow(tx, row)
			row.Text, row.Details = "", store.MessageDetails{IsErasedWithContact: true}
			if err := errors.Join(err, tx.SetMessageContent(row)); err != nil {
				return err
			}
		}
	}
	if deletedAt = deletedAt.Truncate(time.Millisecond); !deletedAt.After(contact.DeletedAt) {
		return nil
	}
	if contact.DeletedAt = deletedAt; hasMessages || hasWrittenSince || isSeenSince {
		contact.LastSeen = contact.OrderAfterDeletion(contact.LastSeen)
	} else {
		contact.ClearLastSeen()
		contact.Bio = ""
	}
	if hasWrittenSince {
		contact.ApprovedAt = contact.OrderAfterDeletion(contact.ApprovedAt)
	}
	return tx.PutContact(contact)
}
