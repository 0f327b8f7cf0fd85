package cert

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/format/pgppacket"
)

// Subpacket types and their bits (RFC 9580, sections 5.2.3.13, 5.2.3.29 and 5.2.3.32).
const (
	subpacketKeyExpiry = 9
	subpacketKeyFlags  = 27
	keyFlagsEncrypt    = 0x0c
	subpacketFeatures  = 30
	featureSEIPDv2     = 0x08
)

// Recipient is what encrypting to a certificate needs.
type Recipient struct {
	Key             *packet.PublicKey
	SupportsSEIPDv2 bool
	// expiry is in Unix seconds.
	expiry int64
}

// CheckExpiry returns an error that wraps ErrExpired if Key has expired at now.
func (r Recipient) CheckExpiry(now time.Time) error {
	if r.expiry <= now.Unix() {
		return fmt.Errorf("encryption key %X %w on %s", r.Key.Fingerprint, ErrExpired, time.Unix(r.expiry, 0).UTC().Format(time.DateOnly))
	}
	return nil
}

// GetRecipient returns the encryption key that expires last, for mail that may
// stay unread for years: the holder deletes a rotating key soon after its expiry.
func (c *Certificate) GetRecipient() (Recipient, error) {
	recipients, err := c.listRecipients()
	if err != nil {
		return Recipient{}, err
	}
	return getLongestLived(recipients), nil
}

// ParseRecipient is [ParseTrusted] followed by [Certificate.GetRecipient]. For
// the form that Vostok and Delta Chat use, it decodes only the subkey, because
// signatures were a quarter of a move's CPU time (journal/client-speed.md).
func ParseRecipient(data []byte) (Recipient, error) {
	if key := findCommonSubkey(data); key != nil {
		return Recipient{Key: key, SupportsSEIPDv2: true, expiry: noExpiry}, nil
	}
	certificate, err := ParseTrusted(data)
	if err != nil {
		return Recipient{}, err
	}
	return certificate.GetRecipient()
}

// findCommonSubkey returns nil unless data has version 4 signatures, no
// revocation or expiry, SEIPD version 2 in its direct key signature, and one subkey, which
// is for encryption.
func findCommonSubkey(data []byte) *packet.PublicKey {
	var subkeyPacket pgppacket.Packet
	var features, keyFlags byte
	for len(data) > 0 {
		next, rest, err := pgppacket.Cut(data)
		switch data = rest; {
		case err != nil || next.Tag == pgppacket.TagPublicSubkey && subkeyPacket.Body != nil:
			return nil
		case next.Tag == pgppacket.TagPublicSubkey:
			subkeyPacket = next
		case next.Tag != pgppacket.TagSignature:
		case len(next.Body) < 6 || next.Body[0] != 4 || mayHaveSubpacket(next.Body, subpacketKeyExpiry):
			return nil
		case packet.SignatureType(next.Body[1]) == packet.SigTypeDirectSignature:
			features = readFlagSubpacket(next.Body, subpacketFeatures)
		case packet.SignatureType(next.Body[1]) == packet.SigTypeSubkeyBinding:
			keyFlags = readFlagSubpacket(next.Body, subpacketKeyFlags)
		case packet.SignatureType(next.Body[1]) != packet.SigTypePositiveCert:
			return nil
		}
	}
	if features&featureSEIPDv2 == 0 || keyFlags&keyFlagsEncrypt == 0 {
		return nil
	}
	if key, err := decodePublicKey(subkeyPacket); err == nil && key.PubKeyAlgo.CanEncrypt() && checkAlgorithm(key) == nil {
		return key
	}
	return nil
}

// readFlagSubpacket returns the first byte of a hashed subpacket of a version 4
// signature. It returns 0 unless there is exactly one of that type.
func readFlagSubpacket(signatureBody []byte, subpacketType byte) byte {
	if flags, matchCount := findSubpacket(signatureBody, subpacketType); matchCount == 1 {
		return flags
	}
	return 0
}

func mayHaveSubpacket(signatureBody []byte, subpacketType byte) bool {
	_, matchCount := findSubpacket(signatureBody, subpacketType)
	return matchCount != 0
}

// findSubpacket returns a matchCount of -1 for an encoding that it does not read.
func findSubpacket(signatureBody []byte, subpacketType byte) (flags byte, matchCount int) {
	hashed := signatureBody[6:]
	hashed = hashed[:min(len(hashed), int(binary.BigEndian.Uint16(signatureBody[4:])))]
	for len(hashed) >= 2 {
		start, length := 1, int(hashed[0])
		if length >= 192 {
			start, length = 2, (length-192)<<8+int(hashed[1])+192
		}
		if hashed[0] == 255 || length == 0 || start+length > len(hashed) {
			return 0, -1
		}
		if hashed[start]&0x7f == subpacketType && length > 1 {
			flags = hashed[start+1]
			matchCount++
		}
		hashed = hashed[start+length:]
	}
	return flags, matchCount
}
