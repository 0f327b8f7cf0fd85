package account

import (
	"crypto/sha256"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
)

// DeriveReceivedID returns the ID under which recipient, whose certificate has salt, tells a relay that they have the message
// messageID of sender. It stands in for the delivery ID, which a stock relay drops and only the sender can derive.
func DeriveReceivedID(sender, recipient cert.Fingerprint, salt cert.Salt, messageID string) api.DeliveryID {
	return DeliveryKey(sha256.Sum256([]byte("received id "+sender))).DeriveChatID(recipient, salt, messageID)
}
