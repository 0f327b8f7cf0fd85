package chat

import (
	"encoding/hex"
	"errors"
	"slices"

	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// An edit has the whole text of its message, so it goes only to the recipients of that. Closed deliveries are
// deleted, so an outgoing group message keeps its recipients in Details.Recipients.

// recipientPrefixSize is the number of bytes that are stored of each fingerprint.
const recipientPrefixSize = 8

type recipientPrefix [recipientPrefixSize]byte

func getRecipientPrefix(recipient profile.Fingerprint) (prefix recipientPrefix) {
	decoded, _ := hex.DecodeString(recipient.String()) // A fingerprint is hexadecimal.
	copy(prefix[:], decoded)
	return prefix
}

// setRecipients completes row, and reports whether that has changed it.
func setRecipients(row *store.Message, recipients []profile.Fingerprint) bool {
	if row.Group == "" || row.Kind != store.KindShown {
		return false
	}
	// The prefix of zeros tells a message without recipients from one of an earlier release.
	row.Details.Recipients = make([]byte, recipientPrefixSize)
	if len(recipients) > 0 {
		row.Details.Recipients = nil
	}
	for _, recipient := range recipients {
		prefix := getRecipientPrefix(recipient)
		row.Details.Recipients = append(row.Details.Recipients, prefix[:]...)
	}
	return true
}

// mayReachRecipient reports whether the recipient of delivery has the message, or may still get it.
func mayReachRecipient(delivery store.Delivery) bool {
	return delivery.State != ledger.StateCancelled || !delivery.IsNew && !delivery.IsUnsent
}

// DropUnsentRecipients precedes the deletion of the deliveries of the message id, some of which are cancelled.
func DropUnsentRecipients(tx *store.Tx, id int64) error {
	message, _, messageErr := tx.GetMessage(id)
	deliveries, err := tx.ListDeliveries(id, false)
	if err = errors.Join(messageErr, err); err != nil || message.Details.Recipients == nil {
		return err
	}
	for _, delivery := range slices.DeleteFunc(deliveries, mayReachRecipient) {
		prefix := getRecipientPrefix(delivery.Contact)
		for stored := range slices.Chunk(message.Details.Recipients, recipientPrefixSize) {
			if slices.Equal(stored, prefix[:]) {
				clear(stored)
			}
		}
	}
	return tx.SetMessageContent(message)
}

// filterEditRecipients returns those of recipients to whom the target of edit has gone. state is its group, or nil.
func filterEditRecipients(tx *store.Tx, edit store.Message, state *group.Group, recipients []profile.Fingerprint) ([]profile.Fingerprint, error) {
	target, found, err := tx.FindOutgoingMessage(edit.Target)
	if err != nil || !found || target.Kind != store.KindShown {
		return recipients, err // The sibling that wrote the edit has chosen them.
	}
	deliveries, err := tx.ListDeliveries(target.ID, false)
	if err != nil || target.From == "" && len(deliveries) == 0 {
		return nil, err // A sibling has cancelled the message.
	}
	isUnsent, isRecipient := make(map[profile.Fingerprint]bool), make(map[recipientPrefix]bool)
	for _, delivery := range deliveries {
		isUnsent[delivery.Contact] = !mayReachRecipient(delivery)
	}
	for stored := target.Details.Recipients; len(stored) >= recipientPrefixSize; stored = stored[recipientPrefixSize:] {
		isRecipient[recipientPrefix(stored)] = true
	}
	var laterRows []store.Message
	if state != nil && len(isRecipient) == 0 {
		if laterRows, err = tx.ListChatRows(target.Group); err != nil {
			return nil, err
		}
		laterRows = slices.DeleteFunc(laterRows, func(row store.Message) bool { return row.ID <= target.ID })
	}
	return slices.DeleteFunc(slices.Clone(recipients), func(recipient profile.Fingerprint) bool {
		switch {
		case isUnsent[recipient] || state == nil:
			return isUnsent[recipient]
		case len(isRecipient) > 0:
			return !isRecipient[getRecipientPrefix(recipient)]
		}
		member := state.FindMember(recipient) // An earlier release has stored the message.
		if member == nil || member.ChangedAt != target.SentAt.Unix() {
			return member == nil || member.ChangedAt > target.SentAt.Unix()
		}
		// Within one second, the order of the rows decides. A fetched change does not name its member.
		return slices.ContainsFunc(laterRows, func(row store.Message) bool {
			return group.GetAddedMember(row.Details.Headers) == recipient || row.Details.IsGroupChange && row.SentAt.Unix() == member.ChangedAt
		})
	}), nil
}
