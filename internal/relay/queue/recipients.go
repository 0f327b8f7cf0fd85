package queue

import (
	"encoding/binary"
	"math/bits"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
)

// idMarker precedes a delivery ID in packed recipients. It is the length of no local part, so
// recipients that were packed without IDs have the same format.
const idMarker = 0

// PackRecipients appends the PackedRecipients for the recipients at indexes, or for all if
// indexes is nil.
func PackRecipients(buffer []byte, message envelope.Envelope, indexes []int) []byte {
	count := len(indexes)
	if indexes == nil {
		count = len(message.Recipients)
	}
	for index := range count {
		if indexes != nil {
			index = indexes[index]
		}
		if buffer = appendRecipient(buffer, message.GetDeliveryID(index), message.Recipients[index].Local()); message.IsSliced() {
			buffer = appendField(buffer, message.KeyPackets[index])
		}
	}
	return buffer
}

// appendRecipient appends an element of PackedRecipients up to its key packet.
func appendRecipient(buffer []byte, id api.DeliveryID, local string) []byte {
	if !id.IsZero() {
		buffer = append(append(buffer, idMarker), id[:]...)
	}
	return appendField(buffer, local)
}

// appendField reverses cutField.
func appendField[Field ~string | ~[]byte](buffer []byte, field Field) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// countFieldBytes returns what appendField appends for a field of length.
func countFieldBytes(length int) int { return (bits.Len(uint(length)|1)+6)/7 + length }

// PackedRecipient is an element of PackedRecipients, to which its slices refer.
type PackedRecipient struct {
	ID               api.DeliveryID
	Local, KeyPacket []byte
}

// CutRecipient removes the first element of PackedRecipients.
func CutRecipient(packed *[]byte, isSliced bool) (recipient PackedRecipient, isValid bool) {
	if rest := *packed; len(rest) > api.DeliveryIDSize && rest[0] == idMarker {
		recipient.ID, *packed = api.DeliveryID(rest[1:]), rest[1+api.DeliveryIDSize:]
	}
	if recipient.Local, isValid = cutField(packed); isSliced && isValid {
		recipient.KeyPacket, isValid = cutField(packed)
	}
	return recipient, isValid
}

// cutField removes a field that has its length in front.
func cutField(packed *[]byte) (field []byte, isValid bool) {
	length, width := binary.Uvarint(*packed)
	if width <= 0 || length > uint64(len(*packed)-width) {
		return nil, false
	}
	end := width + int(length)
	field, *packed = (*packed)[width:end:end], (*packed)[end:]
	return field, true
}

// Unpack returns the envelope with its recipients, who are in domain.
func (m Message) Unpack(domain string) envelope.Envelope {
	message := m.Envelope
	message.Recipients = make([]address.Address, 0, m.RecipientCount)
	m.appendRecipients(&message, domain)
	return message
}

// appendRecipients adds the recipients of m, who are in domain, to message.
func (m Message) appendRecipients(message *envelope.Envelope, domain string) {
	if m.IsSliced && message.KeyPackets == nil {
		message.KeyPackets = make([][]byte, 0, cap(message.Recipients))
	}
	packed := m.PackedRecipients
	for range m.RecipientCount {
		recipient, _ := CutRecipient(&packed, m.IsSliced)
		if message.AddRecipient(address.Address(string(recipient.Local)+"@"+domain), recipient.ID); m.IsSliced {
			message.KeyPackets = append(message.KeyPackets, recipient.KeyPacket)
		}
	}
}
