package contacts

import (
	"errors"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// strangerActivity exists for a contact who counts as seen only because of their own messages.
type strangerActivity struct {
	// FirstID is the row of the first of them.
	FirstID int64 `json:"first_id"`
	// MessageCount leaves out those that the contact has deleted.
	MessageCount int `json:"message_count"`
}

func formatStrangerStateName(contact profile.Fingerprint) string {
	return "stranger_sightings " + contact.String()
}

// CountStrangerMessage is for each incoming row that would make a stranger count as seen. isFirst
// says that it has.
func CountStrangerMessage(tx *store.Tx, row store.Message, isFirst bool) error {
	name := formatStrangerStateName(row.Contact)
	activity, err := profile.LoadJSONState[strangerActivity](tx, name)
	if isFirst {
		activity = strangerActivity{FirstID: row.ID}
	}
	if err != nil || activity.FirstID == 0 {
		return err
	}
	activity.MessageCount++
	return profile.SaveJSONState(tx, name, activity)
}

// WithdrawStrangerMessage is for a shown row that its sender deletes. A stranger who has deleted all
// their messages is unseen again, as if the deletions had arrived first.
func WithdrawStrangerMessage(tx *store.Tx, row store.Message) error {
	name := formatStrangerStateName(row.Contact)
	activity, err := profile.LoadJSONState[strangerActivity](tx, name)
	if err != nil || row.Outgoing || activity.FirstID == 0 || row.ID < activity.FirstID {
		return err
	}
	if activity.MessageCount--; activity.MessageCount > 0 {
		return profile.SaveJSONState(tx, name, activity)
	}
	contact, err := RequireContact(tx, row.Contact)
	if err != nil {
		return err
	}
	contact.ClearLastSeen()
	tx.NotifyWatcher()
	return errors.Join(tx.PutContact(contact), tx.DeleteState(name))
}

// confirmLastSeen ends the effect of WithdrawStrangerMessage on contact.
func confirmLastSeen(tx *store.Tx, contact profile.Fingerprint) error {
	return tx.DeleteState(formatStrangerStateName(contact))
}
