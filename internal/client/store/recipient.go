package store

import (
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert"
)

// ListOpenRecipients returns the recipients who are not known to have message, and may still get it.
func (tx *Tx) ListOpenRecipients(message int64) ([]cert.Fingerprint, error) {
	return listRows(tx, decodeColumn[cert.Fingerprint], "SELECT contact FROM deliveries WHERE message = ? AND "+isOpenDelivery, message)
}

// GetDeliveryState returns the empty string if there is no such delivery.
func (tx *Tx) GetDeliveryState(key DeliveryKey) (ledger.State, error) {
	state, _, err := getRow(tx, decodeColumn[ledger.State], "SELECT state FROM deliveries WHERE message = ? AND contact = ?", key.Message, key.Contact.String())
	return state, err
}

// DeleteNewDelivery removes a delivery that has no attempt.
func (tx *Tx) DeleteNewDelivery(key DeliveryKey) error {
	_, err := tx.execute("DELETE FROM deliveries WHERE message = ? AND contact = ?", key.Message, key.Contact.String())
	return err
}
