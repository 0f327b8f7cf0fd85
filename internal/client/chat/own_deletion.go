package chat

import (
	"time"

	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// A device that deletes a contact cannot name the messages that it lacks. Later messages reach it
// through a mailbox, and those that it lacked only as a sibling's history. It then adds them to its deletion.

// ownDeletion is the last deletion of a contact by Device. A link file or a backup passes it to other devices.
type ownDeletion struct {
	Device profile.DeviceID `json:"device"`
	// DeletedAt is the resulting store.Contact.DeletedAt.
	DeletedAt time.Time `json:"deleted_at"`
	// Cutoff is the time of the deletion, by the earlier of the device's clock and its relay's.
	Cutoff time.Time `json:"cutoff"`
}

func formatDeletionStateName(contact profile.Fingerprint) string {
	return "own_deletion " + contact.String()
}

// LimitDeletionCutoff records that a mail with the deletion of contact at deletedAt has reached a
// mailbox within the second that starts at arrivedAt.
func LimitDeletionCutoff(tx *store.Tx, contact profile.Fingerprint, deletedAt, arrivedAt time.Time) error {
	deletion, err := profile.LoadJSONState[ownDeletion](tx, formatDeletionStateName(contact))
	limit := arrivedAt.Add(time.Second)
	if err != nil || arrivedAt.IsZero() || deletedAt.Before(deletion.DeletedAt) || !limit.Before(deletion.Cutoff) {
		return err
	}
	deletion.Cutoff = limit
	return profile.SaveJSONState(tx, formatDeletionStateName(contact), deletion)
}

// EraseMissedMessage stores a tombstone for row, which is from a sibling's history, if this device
// lacks it and has deleted its contact since. storedAt is when the sibling stored it. After a true
// result, the caller must call RepeatContactDeletion.
func (c *Service) EraseMissedMessage(tx *store.Tx, row store.Message, storedAt time.Time) (isErased bool, err error) {
	isUnsent := row.Outgoing && row.From == ""
	if row.Group != "" || isUnsent || row.Kind == store.KindTombstone || row.Kind == store.KindDeletion {
		return false, nil
	}
	deletion, err := profile.LoadJSONState[ownDeletion](tx, formatDeletionStateName(row.Contact))
	// A relay may have lost a later message, so every clock must agree.
	if err != nil || deletion.Device != c.GetDeviceID() || !storedAt.Before(deletion.Cutoff) || !row.SentAt.Before(deletion.Cutoff) {
		return false, err
	}
	tombstone := newTombstone(row, row.MessageID)
	tombstone.From, tombstone.Details.IsErasedWithContact = row.From, true
	if _, isErased, err = tx.InsertMessage(tombstone); err != nil || !isErased {
		return false, err
	}
	return true, applyTimer(tx, row) // The timer outlasts the deletion on the siblings.
}

// RepeatContactDeletion withdraws the LastSeen that the messages of EraseMissedMessage had set,
// and makes the siblings erase them too.
func (c *Service) RepeatContactDeletion(tx *store.Tx, fingerprint profile.Fingerprint) error {
	contact, err := contacts.RequireContact(tx, fingerprint)
	if err != nil {
		return err
	}
	if err := c.eraseChat(tx, fingerprint, contact.DeletedAt.Add(time.Millisecond), func(store.Message) bool { return false }); err != nil {
		return err
	}
	return c.Contacts.QueueContactChanges(tx, fingerprint)
}
