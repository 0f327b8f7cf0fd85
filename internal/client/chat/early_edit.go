package chat

import (
	"context"
	"errors"
	"maps"
	"slices"

	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// An edit can overtake its message, and Delta Chat then drops it for good. An edit that precedes
// the confirmation of its message is therefore repeated after that, under a new Message-ID.
const earlyEditsStateName = "early_edits"

// earlyEdits has, by the ID of an edited message, the recipients who await the repeat.
type earlyEdits map[int64][]profile.Fingerprint

func loadEarlyEdits(tx *store.Tx) (earlyEdits, error) {
	return profile.LoadJSONState[earlyEdits](tx, earlyEditsStateName)
}

// recordEarlyEdit is called for an edit of the user's message with the ID target.
func (c *Service) recordEarlyEdit(tx *store.Tx, target int64) error {
	open, err := tx.ListUnconfirmedRecipients(target)
	if err != nil {
		return err
	}
	var recipients []profile.Fingerprint
	for _, recipient := range open {
		key, err := tx.GetKnownCertificate(recipient)
		if err != nil {
			return err
		}
		// Only Vostok has locators, and it applies edits in any order.
		if key == nil || key.Locator() == nil {
			recipients = append(recipients, recipient)
		}
	}
	stored, err := loadEarlyEdits(tx)
	if err != nil || len(recipients) == 0 {
		return err
	}
	edits := earlyEdits{}
	maps.Copy(edits, stored)
	edits[target] = recipients
	return profile.SaveJSONState(tx, earlyEditsStateName, edits)
}

// RepeatEarlyEdits queues the repeats for the recipients whose relays have confirmed the message.
func (c *Service) RepeatEarlyEdits(ctx context.Context) error {
	if edits, err := profile.Read(c.Profile, loadEarlyEdits); err != nil || len(edits) == 0 {
		return err
	}
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		edits, err := loadEarlyEdits(tx)
		if err != nil {
			return err
		}
		remaining := earlyEdits{}
		for _, target := range slices.Sorted(maps.Keys(edits)) {
			var confirmed []profile.Fingerprint
			for _, recipient := range edits[target] {
				switch delivery, found, err := tx.GetDelivery(store.DeliveryKey{Message: target, Contact: recipient}); {
				case err != nil:
					return err
				case !found || delivery.State == ledger.StateDelivered || delivery.State == ledger.StateClosed:
					confirmed = append(confirmed, recipient)
				case delivery.IsOpen():
					remaining[target] = append(remaining[target], recipient)
				}
			}
			if err := c.queueEditRepeat(tx, target, confirmed); err != nil {
				return err
			}
		}
		if maps.EqualFunc(edits, remaining, slices.Equal) {
			return nil
		}
		return profile.SaveJSONState(tx, earlyEditsStateName, remaining)
	})
}

// queueEditRepeat sends the present text of a message, unless it or the chat has ended.
func (c *Service) queueEditRepeat(tx *store.Tx, id int64, recipients []profile.Fingerprint) error {
	if len(recipients) == 0 {
		return nil
	}
	row, err := c.buildAmendment(tx, id, store.KindEdit, "")
	if err == nil {
		var target store.Message
		if target, err = c.requireMessage(tx, id); err == nil {
			row.Text, row.SentAt, row.Details.IsRepeat = target.Text, target.Details.EditedAt, true
			err = c.queueInChat(tx, &row, nil, recipients...)
		}
	}
	if errors.Is(err, ErrMessageNotFound) || errors.Is(err, ErrContactBlocked) || errors.Is(err, ErrNotMember) {
		return nil
	}
	return err
}
