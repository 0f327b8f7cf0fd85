package cert

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/address"
)

const (
	// MaxLocatorSize is the greatest size of a locator, in bytes.
	MaxLocatorSize = 1024

	locatorNotation = "locator@vostok.example.org"
	// deliveryNotation has a format version, one flag bit per address of the relay list, and the salt
	// unless that is 0.
	deliveryNotation        = "id@vostok.example.org"
	deliveryNotationVersion = 1
	// noGossipFlag is the flag bit for Notations.ForbidsGossip.
	noGossipFlag = 1 << 7
)

// Salt is an input of the IDs of all deliveries to the certificate's owner. Whoever the relay list is
// hidden from must not learn it.
type Salt uint64

// Notations is what a certificate signs beside its relay list. The zero value signs nothing.
type Notations struct {
	Locator []byte
	// Flagged has the addresses whose relays answer delivery queries. Those that are not in the
	// relay list are ignored.
	Flagged []address.Address
	Salt    Salt
	// ForbidsGossip asks the holders not to pass the certificate or its addresses on. It is signed
	// only beside a flag or a salt.
	ForbidsGossip bool
}

// encode omits a notation that has its zero value, so that the certificate of an account from
// before that notation keeps its bytes.
func (n Notations) encode(list RelayList) ([]*packet.Notation, error) {
	var encoded []*packet.Notation
	if len(n.Locator) > MaxLocatorSize {
		return nil, fmt.Errorf("locator has %d bytes, the limit is %d", len(n.Locator), MaxLocatorSize)
	}
	if len(n.Locator) > 0 {
		encoded = append(encoded, &packet.Notation{Name: locatorNotation, Value: n.Locator})
	}
	var flags byte
	for index, listed := range list.Addresses {
		if slices.Contains(n.Flagged, listed) {
			flags |= 1 << index
		}
	}
	if flags != 0 || n.Salt != 0 {
		if n.ForbidsGossip {
			flags |= noGossipFlag
		}
		value := []byte{deliveryNotationVersion, flags}
		if n.Salt != 0 {
			value = binary.BigEndian.AppendUint64(value, uint64(n.Salt))
		}
		encoded = append(encoded, &packet.Notation{Name: deliveryNotation, Value: value})
	}
	return encoded, nil
}

// Locator returns the value of the locator notation, or nil.
func (c *Certificate) Locator() []byte { return c.findNotation(locatorNotation) }

// IsFlagged reports whether mailbox is in the relay list, on a relay that answers delivery queries.
func (c *Certificate) IsFlagged(mailbox address.Address) bool {
	flags, _ := c.readDeliveryNotation()
	index := slices.Index(c.relayList.Addresses, mailbox)
	return index >= 0 && flags&(1<<index) != 0
}

// Salt returns the salt, or 0 if the owner has never hidden their relay list.
func (c *Certificate) Salt() Salt {
	_, salt := c.readDeliveryNotation()
	return salt
}

// ForbidsGossip reports whether the owner hides this certificate and its addresses from somebody.
func (c *Certificate) ForbidsGossip() bool {
	flags, _ := c.readDeliveryNotation()
	return flags&noGossipFlag != 0
}

// IsFlagged reports whether mailbox is in Flagged.
func (n Notations) IsFlagged(mailbox address.Address) bool {
	return slices.Contains(n.Flagged, mailbox)
}

// ReadDeliveryNotations returns the flags and the salt in the output of [Certificate.Bytes]. It
// does not parse a certificate without them.
func ReadDeliveryNotations(encoded []byte) Notations {
	if !bytes.Contains(encoded, []byte(deliveryNotation)) {
		return Notations{}
	}
	certificate, err := ParseTrusted(encoded)
	if err != nil {
		return Notations{}
	}
	flagged := slices.DeleteFunc(slices.Clone(certificate.relayList.Addresses), func(listed address.Address) bool { return !certificate.IsFlagged(listed) })
	return Notations{Flagged: flagged, Salt: certificate.Salt()}
}

func (c *Certificate) readDeliveryNotation() (flags byte, salt Salt) {
	value := c.findNotation(deliveryNotation)
	if len(value) < 2 || value[0] != deliveryNotationVersion {
		return 0, 0
	}
	if len(value) >= 2+8 {
		salt = Salt(binary.BigEndian.Uint64(value[2:]))
	}
	return value[1], salt
}

func (c *Certificate) findNotation(name string) []byte {
	if c.direct == nil {
		return nil
	}
	return findNotation(c.direct.Signature, name)
}
