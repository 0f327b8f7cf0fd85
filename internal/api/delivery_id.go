package api

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"example.org/vostok/internal/address"
)

// DeliveryIDSize is the length of a DeliveryID in bytes.
const DeliveryIDSize = 8

// DeliveryIDKeyword is the EHLO keyword and the RCPT parameter that carry a DeliveryID
// over SMTP, as in "RCPT TO:<alice@example.org> XID=0123456789abcdef".
const DeliveryIDKeyword = "XID"

// DeliveryID identifies one message or list version for one contact. Only the sender's devices
// can derive it, and it travels in the envelope, so other recipients never see it. The zero
// value means that a recipient has no ID.
type DeliveryID [DeliveryIDSize]byte

// ParseDeliveryID parses the hexadecimal form of an ID.
func ParseDeliveryID(text string) (DeliveryID, error) {
	var id DeliveryID
	err := id.UnmarshalText([]byte(text))
	return id, err
}

// DeriveForwardID returns the ID under which a draining address is asked about its forward of id to target.
func (id DeliveryID) DeriveForwardID(target address.Address) DeliveryID {
	digest := sha256.Sum256(append(append([]byte("forward "), id[:]...), target...))
	return DeliveryID(digest[:])
}

// IsZero reports whether id stands for no ID.
func (id DeliveryID) IsZero() bool { return id == DeliveryID{} }

// String returns 16 hexadecimal digits.
func (id DeliveryID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns 16 hexadecimal digits.
func (id DeliveryID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText accepts exactly 16 hexadecimal digits.
func (id *DeliveryID) UnmarshalText(text []byte) error {
	if len(text) != 2*DeliveryIDSize {
		return fmt.Errorf("delivery ID has %d characters, expected %d", len(text), 2*DeliveryIDSize)
	}
	if _, err := hex.Decode(id[:], text); err != nil {
		return fmt.Errorf("delivery ID is not hexadecimal: %w", err)
	}
	return nil
}
