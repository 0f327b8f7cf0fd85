package outgoing

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"strings"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// deriveID returns the ID, under the user's state, of the delivery of message to contact, whom getRecipient has read, at the address to.
// A relay that the user's list is hidden from knows the earlier IDs, and would recognize the user's new address by them.
func (r *reviewer) deriveID(state *account.State, message store.Message, contact profile.Fingerprint, to profile.Address) api.DeliveryID {
	subject := message.MessageID
	if salt := state.GetSalt(); salt != 0 && state.IsHiddenFrom(to) {
		subject = fmt.Sprintf("%s %d", subject, salt)
	}
	return account.NewDeliveryKey(r.service.Identity).DeriveChatID(contact, r.contacts[contact].certificate.Salt(), subject)
}

// An alias is the outer Message-ID of a resend that must not be linked to the earlier submissions. It has the form of
// a random Message-ID, and starts with an encrypted block: 6 zero bytes, the ID of the row in 6 bytes, and 4 random ones.
const (
	aliasLength  = 26
	aliasSuffix  = "@localhost"
	aliasRowBits = 48
)

var aliasEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// newAliasCipher has a key for each device, because the IDs of rows differ between them.
func (c *Service) newAliasCipher() cipher.Block {
	key := c.Identity.DeriveSecret("message alias " + string(c.GetDeviceID()))
	block, _ := aes.NewCipher(key[:]) // It fails only for another key size.
	return block
}

func (c *Service) newAlias(message int64) string {
	encoded := make([]byte, aes.BlockSize+4)
	_, _ = rand.Read(encoded) // It never fails.
	clear(encoded[:4])
	binary.BigEndian.PutUint64(encoded[4:], uint64(message))
	c.newAliasCipher().Encrypt(encoded, encoded)
	return strings.ToLower(aliasEncoding.EncodeToString(encoded)[:aliasLength]) + aliasSuffix
}

// findMessage returns the outgoing message with the given Message-ID, or with that alias from this device.
func (c *Service) findMessage(tx *store.Tx, messageID string) (message store.Message, found bool, err error) {
	encoded, err := aliasEncoding.DecodeString(strings.ToUpper(strings.TrimSuffix(messageID, aliasSuffix)))
	if err == nil && len(encoded) == aes.BlockSize {
		c.newAliasCipher().Decrypt(encoded, encoded)
		if id := binary.BigEndian.Uint64(encoded[4:]); binary.BigEndian.Uint32(encoded) == 0 && id>>aliasRowBits == 0 {
			return tx.GetMessage(int64(id))
		}
	}
	return tx.FindOutgoingMessage(messageID)
}
