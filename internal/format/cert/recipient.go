package cert

import (
	"encoding/binary"

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/format/pgppacket"
)

// Subpacket types and their bits (RFC 9580, sections 5.2.3.29 and 5.2.3.32).
const (
	subpacketKeyFlags = 27
	keyFlagsEncrypt   = 0x0c
	subpacketFeatures = 30
	featureSEIPDv2    = 0x08
)

// Recipient is what encrypting to a certificate needs.
type Recipient struct {
	Key             *packet.PublicKey
	SupportsSEIPDv2 bool
}

// ParseRecipient is [ParseTrusted] followed by [Certificate.EncryptionKey]. For
// the form that Vostok and Delta Chat use, it decodes only the subkey, because
// signatures were a quarter of a move's CPU time (journal/client-speed.md).
func ParseRecipient(data []byte) (Recipient, error) {
	if key := findCommonSubkey(data); key != nil {
		return Recipient{Key: key, SupportsSEIPDv2: true}, nil
	}
	certificate, err := ParseTrusted(data)
	if err != nil {
		return Recipient{}, err
	}
	key, err := certificate.EncryptionKey()
	return Recipient{Key: key, SupportsSEIPDv2: certificate.SupportsSEIPDv2()}, err
}

// findCommonSubkey returns nil unless data has version 4 signatures, no
// revocation, SEIPD version 2 in its direct key signature, and one subkey, which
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
		case len(next.Body) < 6 || next.Body[0] != 4:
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
	if key, err := decodePublicKey(subkeyPacket); err == nil && key.PubKeyAlgo.CanEncrypt() {
		return key
	}
	return nil
}

// readFlagSubpacket returns the first byte of a hashed subpacket of a version 4
// signature. It returns 0 unless there is exactly one of that type.
func readFlagSubpacket(signatureBody []byte, subpacketType byte) (flags byte) {
	hashed := signatureBody[6:]
	hashed = hashed[:min(len(hashed), int(binary.BigEndian.Uint16(signatureBody[4:])))]
	matchCount := 0
	for len(hashed) >= 2 {
		start, length := 1, int(hashed[0])
		if length >= 192 {
			start, length = 2, (length-192)<<8+int(hashed[1])+192
		}
		if hashed[0] == 255 || length == 0 || start+length > len(hashed) {
			return 0
		}
		if hashed[start]&0x7f == subpacketType && length > 1 {
			flags = hashed[start+1]
			matchCount++
		}
		hashed = hashed[start+length:]
	}
	if matchCount != 1 {
		return 0
	}
	return flags
}
