package account

import (
	"crypto/cipher"
	"crypto/des"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/release"
)

// DeliveryKey derives the IDs of an account's deliveries. All of its devices have the same one.
type DeliveryKey [32]byte

// NewDeliveryKey returns the key of the account that identity belongs to.
func NewDeliveryKey(identity *cert.Identity) DeliveryKey { return identity.DeriveSecret("delivery id") }

// The first byte of the input of an ID.
const (
	chatIDKind byte = iota + 1
	updateIDKind
)

// DeriveChatID returns the ID of the message messageID for recipient, whose certificate has salt.
// It is the same at each of the recipient's addresses.
func (k DeliveryKey) DeriveChatID(recipient cert.Fingerprint, salt cert.Salt, messageID string) api.DeliveryID {
	return k.deriveID(append(append([]byte{chatIDKind, byte(len(recipient))}, recipient...), messageID...), salt)
}

// DeriveUpdateID returns the ID of the list version for the address that tag stands for, whose certificate
// has salt. It differs between a contact's addresses, so that a holder cannot pair them. A device that has
// only the tag, from a sibling's upload, can derive it too.
func (k DeliveryKey) DeriveUpdateID(tag release.Tag, salt cert.Salt, version uint32) api.DeliveryID {
	return k.deriveID(binary.BigEndian.AppendUint32(release.AppendTag([]byte{updateIDKind}, tag), version), salt)
}

func (k DeliveryKey) deriveID(input []byte, salt cert.Salt) api.DeliveryID {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(input)
	id := api.DeliveryID(mac.Sum(nil))
	if salt != 0 {
		newSaltCipher(salt).Encrypt(id[:], id[:])
	}
	return id
}

// newSaltCipher returns the permutation from the IDs of the salt 0 to those of salt. Nobody who lacks the certificate with
// salt can relate the two. Triple DES has the block size of an ID, and is stronger than the 64 bits of a salt.
func newSaltCipher(salt cert.Salt) cipher.Block {
	key := sha256.Sum256(binary.BigEndian.AppendUint64([]byte("delivery id salt"), uint64(salt)))
	block, _ := des.NewTripleDESCipher(key[:3*des.BlockSize]) // It fails only for another key size.
	return block
}

// CanConvertIDs is false if the IDs of the own address mailbox need a conversion, but only an earlier release has hidden the list.
func (s *State) CanConvertIDs(mailbox address.Address) bool {
	return s.GetSalt() != 0 || !s.PredatesSalt(mailbox)
}

// ConvertIDs converts ids, which the own address mailbox has received, to the current salt in place. It assumes
// the salt with which mailbox was added. An ID of another salt becomes a random one, and its delivery is repeated.
func (s *State) ConvertIDs(mailbox address.Address, ids []api.DeliveryID) {
	if !s.PredatesSalt(mailbox) {
		return
	}
	var formerSalt cert.Salt
	addedIndex := s.FindAddition(mailbox)
	for index, change := range s.Changes[:addedIndex+1] {
		if index == addedIndex || index < s.Changes[addedIndex].Sequence {
			formerSalt ^= change.Salt
		}
	}
	former, current := newSaltCipher(formerSalt), newSaltCipher(s.GetSalt())
	for index := range ids {
		id := ids[index][:]
		if formerSalt != 0 {
			former.Decrypt(id, id)
		}
		current.Encrypt(id, id)
	}
}

// ListFlaggedAddresses returns the current addresses whose relays answer delivery queries.
func (s *State) ListFlaggedAddresses() []address.Address {
	return slices.DeleteFunc(s.ListAddresses(), func(mailbox address.Address) bool {
		for _, change := range slices.Backward(s.Changes) {
			if isFlagged, isSet := change.Flags[mailbox]; isSet {
				return !isFlagged
			}
		}
		return true
	})
}

// GetSalt returns the salt of the account's certificate. Each change that hides the list replaces
// it, even one that is concurrent with another.
func (s *State) GetSalt() (salt cert.Salt) {
	for _, change := range s.Changes {
		salt ^= change.Salt
	}
	return salt
}

// PredatesSalt reports whether the own address mailbox may have received IDs of an earlier salt.
// Those must reach no later address as they are, neither by an upload nor by a drain: whoever the list is hidden
// from could query for them. That includes a change of an earlier release, which has no salt.
func (s *State) PredatesSalt(mailbox address.Address) bool {
	return s.predatesChange(mailbox, Change.Hides)
}

// predatesChange reports whether a change satisfies matches, and mailbox was added neither by the last
// such change nor with knowledge of it.
func (s *State) predatesChange(mailbox address.Address, matches func(Change) bool) bool {
	addedIndex := s.FindAddition(mailbox)
	for index, change := range slices.Backward(s.Changes) {
		if matches(change) {
			return addedIndex < index || addedIndex > index && s.Changes[addedIndex].Sequence <= index
		}
	}
	return false
}

// FindAddition returns the index of the first change that has added the own address mailbox.
func (s *State) FindAddition(mailbox address.Address) int {
	return slices.IndexFunc(s.Changes, func(change Change) bool {
		return slices.ContainsFunc(change.Added, func(login api.Credentials) bool { return login.Address == mailbox })
	})
}
