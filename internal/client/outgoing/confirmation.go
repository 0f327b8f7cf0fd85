package outgoing

import (
	"cmp"
	"slices"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

// headerReceiptRequest asks Delta Chat for a read receipt, which it sends unless its user has turned those off.
// Its value must be the address in From.
const headerReceiptRequest = "chat-disposition-notification-to"

// ApplyConfirmations closes the deliveries that the verified sender of received shows to have. Delta Chat forgets the
// Message-ID of a deleted message or a handshake within days, and its relay reports a fetch only in the next week.
func (c *Service) ApplyConfirmations(tx *store.Tx, received *pgpmime.Received) error {
	if received.Sender == nil || received.Sender.Fingerprint() == c.Fingerprint() {
		return nil
	}
	sender := received.Sender.Fingerprint()
	messages, err := chat.ListAnsweredRequests(tx, received)
	// A Vostok user may have other devices that lack the message, and drops a repeat anyway.
	if mayShowRepeats(received.Sender) {
		readIDs := received.ListReadMessageIDs()
		for index, messageID := range append(readIDs, received.InReplyTo) {
			if message, found, findErr := c.findMessage(tx, messageID); findErr != nil {
				return findErr
			} else if found {
				messages, err = append(messages, message.ID), cmp.Or(err, recordReadMessage(tx, sender, message.ID, index < len(readIDs)))
			}
		}
	}
	for _, message := range messages {
		if err == nil {
			err = closeDelivery(tx, store.DeliveryKey{Message: message, Contact: sender})
		}
	}
	return err
}

func formatLastReadStateName(contact profile.Fingerprint) string {
	return "last_read_message " + contact.String()
}

// loadLastReadMessage returns the greatest ID of a message that contact has confirmed, or 0 if they have sent no read receipt.
func loadLastReadMessage(tx *store.Tx, contact profile.Fingerprint) (int64, error) {
	return profile.LoadJSONState[int64](tx, formatLastReadStateName(contact))
}

// recordReadMessage follows a read receipt for message, or else a reply to it.
func recordReadMessage(tx *store.Tx, contact profile.Fingerprint, message int64, isReceipt bool) error {
	last, err := loadLastReadMessage(tx, contact)
	if err != nil || message <= last || last == 0 && !isReceipt {
		return err
	}
	return profile.SaveJSONState(tx, formatLastReadStateName(contact), message)
}

func closeDelivery(tx *store.Tx, key store.DeliveryKey) error {
	delivery, found, err := tx.GetDelivery(key)
	if err != nil || !found || !delivery.IsOpen() || delivery.IsNew {
		return err
	}
	return tx.PutDelivery(store.Delivery{DeliveryKey: key, Delivery: ledger.Delivery{State: ledger.StateClosed}})
}

// mayShowRepeats reports whether certificate shows no sign of Vostok; see ledger.Input.
func mayShowRepeats(certificate *cert.Certificate) bool {
	return certificate.Locator() == nil && !slices.ContainsFunc(certificate.RelayList().Addresses, func(listed profile.Address) bool { return certificate.IsFlagged(listed) })
}
