package contacts

import (
	"errors"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// strangerSightings exists for a contact who counts as seen only because of their own messages.
type strangerSightings struct {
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
	sightings, err := profile.LoadJSONState[strangerSightings](tx, name)
	if isFirst {
		sightings = strangerSightings{FirstID: row.ID}
	}
	if err != nil || sightings.FirstID == 0 {
		return err
	}
	sightings.MessageCount++
	return profile.SaveJSONState(tx, name, sightings)
}

// WithdrawStrangerMessage is for a shown row that its sender deletes. A stranger who has deleted all
// their messages is unseen again, as if the deletions had arrived first.
func WithdrawStrangerMessage(tx *store.Tx, row store.Message) error {
	name := formatStrangerStateName(row.Contact)
	sightings, err := profile.LoadJSONState[strangerSightings](tx, name)
	if err != nil || row.Outgoing || sightings.FirstID == 0 || row.ID < sightings.FirstID {
		return err
	}
	if sightings.MessageCount--; sightings.MessageCount > 0 {
		return profile.SaveJSONState(tx, name, sightings)
	}
	contact, err := RequireContact(tx, row.Contact)
	if err != nil {
		return err
	}
	contact.LastSeen = time.Time{}
	tx.NotifyWatcher()
	return errors.Join(tx.PutContact(contact), tx.DeleteState(name))
}

// confirmSighting ends the effect of WithdrawStrangerMessage on contact.
func confirmSighting(tx *store.Tx, contact profile.Fingerprint) error {
	return tx.DeleteState(formatStrangerStateName(contact))
}
