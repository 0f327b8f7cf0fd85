package store

import (
	"time"

	"example.org/vostok/internal/format/cert"
)

// ReceivedMessage identifies an incoming message.
type ReceivedMessage struct {
	Sender    cert.Fingerprint
	MessageID string
}

// ListReceivedMessages returns the incoming messages that were stored after since, hidden and deleted ones included.
func (tx *Tx) ListReceivedMessages(since time.Time) ([]ReceivedMessage, error) {
	return listRows(tx, func(row rowScanner) (message ReceivedMessage, err error) {
		err = row.Scan(&message.Sender, &message.MessageID)
		return message, err
	}, "SELECT contact, message_id FROM messages WHERE NOT outgoing AND stored_at > ?", encodeTime(since))
}

// ListOpenHandshakeMessages returns the IDs of the messages of KindHandshake whose delivery to recipient is open.
func (tx *Tx) ListOpenHandshakeMessages(recipient cert.Fingerprint) ([]int64, error) {
	return listRows(tx, decodeColumn[int64], "SELECT message FROM deliveries INDEXED BY open_deliveries WHERE contact = ? AND "+isOpenDelivery+
		" AND (SELECT kind FROM messages WHERE id = message) = ?", recipient.String(), int(KindHandshake))
}
