package pgpmime

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/format/pgppacket"
)

const (
	// HeadSize is how much of a mail ComputeHeadDigest needs, unless its header is unusually long.
	HeadSize = digestedBodySize + 8<<10

	digestedBodySize = 32 << 10
	// maxKeyPacketBytes leaves over 7 KiB of the content within digestedBodySize of armor.
	maxKeyPacketBytes = 16 << 10
)

// HeadDigest identifies a large mail by its start; see Received.IsDeterminedByHead.
type HeadDigest [16]byte

// MarshalText implements encoding.TextMarshaler.
func (d HeadDigest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *HeadDigest) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	copy(d[:], decoded)
	return err
}

// ComputeHeadDigest takes a mail or at least HeadSize bytes of it. It omits the fields that
// relays add, and covers the content type, which decides how the body is parsed.
func ComputeHeadDigest(head []byte) (digest HeadDigest, ok bool) {
	header, body, err := cutHeader(head, HeadSize-digestedBodySize)
	if err != nil || len(body) < digestedBodySize {
		return digest, false
	}
	hash := sha256.New()
	fmt.Fprintf(hash, "%q", header.Get("Content-Type"))
	hash.Write(body[:digestedBodySize])
	return HeadDigest(hash.Sum(nil)), true
}

// IsDeterminedByHead reports whether only the sender can have made a mail with the same HeadDigest and
// other content. The head then holds the session key, the signer's key ID and the protected Message-ID.
// So neither a relay nor another recipient can pass off its own mail as a copy of this one.
func (r *Received) IsDeterminedByHead() bool {
	return r.Kind == KindChat && r.IsChat && r.keyPacketBytes <= maxKeyPacketBytes && r.announcedKeyID != 0 && r.announcedKeyID == r.GetIssuerKeyID()
}

// readOnePassSignature keeps the key ID that the first such packet announces before the content.
func (s *signedContent) readOnePassSignature(encoded pgppacket.Packet) {
	if s.announcedKeyID != 0 || s.content != nil {
		return
	}
	decoded, _ := encoded.Decode() // A signature is verified without this packet.
	if announced, isValid := decoded.(*packet.OnePassSignature); isValid {
		s.announcedKeyID = announced.KeyId
	}
}
