package cert

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/format/pgppacket"
)

// Fingerprint identifies an account: the primary key's fingerprint in upper
// case hexadecimal, 40 digits for a version 4 key and 64 for version 6.
type Fingerprint string

// NewFingerprint encodes a binary fingerprint.
func NewFingerprint(binary []byte) Fingerprint {
	return Fingerprint(strings.ToUpper(hex.EncodeToString(binary)))
}

// ParseFingerprint accepts hexadecimal digits in either case, with or without
// spaces between them.
func ParseFingerprint(text string) (Fingerprint, error) {
	binary, err := hex.DecodeString(strings.Join(strings.Fields(text), ""))
	if err != nil || (len(binary) != 20 && len(binary) != 32) {
		return "", fmt.Errorf("fingerprint %q is not 40 or 64 hexadecimal digits", text)
	}
	return NewFingerprint(binary), nil
}

// String returns the hexadecimal digits.
func (f Fingerprint) String() string { return string(f) }

// Certificate is a verified OpenPGP certificate, reduced to the packets that
// Vostok uses. It is immutable and safe for concurrent use; callers must not
// modify the slices that it returns.
type Certificate struct {
	components
	encoded     []byte
	fingerprint Fingerprint
}

// newCertificate drops the largest subkeys of parts until Parse would accept the result. Only
// merging can exceed MaxSize.
func newCertificate(parts components) *Certificate {
	encoded := parts.encode(true)
	for len(encoded) > MaxSize && len(parts.subkeys) > 0 {
		parts.dropLargestSubkey()
		encoded = parts.encode(true)
	}
	return &Certificate{
		components:  parts,
		encoded:     encoded,
		fingerprint: NewFingerprint(parts.primary.Fingerprint),
	}
}

// Bytes returns the binary encoding, which [ParseTrusted] reads back.
func (c *Certificate) Bytes() []byte { return c.encoded }

// CompactBytes returns the encoding without the User ID, which chatmail
// clients do not use. Updates carry this form. The subkey must stay: after an
// update without it, Delta Chat sends mail that the holder cannot decrypt
// (journal/update-format.md).
func (c *Certificate) CompactBytes() []byte { return c.encode(false) }

// Fingerprint returns the primary key's fingerprint.
func (c *Certificate) Fingerprint() Fingerprint { return c.fingerprint }

// RelayList returns the signed relay list. It is the zero value if the
// certificate has none, as with a GnuPG key.
func (c *Certificate) RelayList() RelayList { return c.relayList }

// PrimaryKey returns the primary key.
func (c *Certificate) PrimaryKey() *packet.PublicKey { return c.primary }

// UserID returns the one User ID that the certificate retains, which is not revoked, or "".
func (c *Certificate) UserID() string { return string(c.userID) }

// SupportsSEIPDv2 reports whether the holder advertises version 2 of the
// encrypted data packet.
func (c *Certificate) SupportsSEIPDv2() bool {
	if c.primary.Version == 6 {
		return true
	}
	if c.direct != nil && (c.direct.SEIPDv1 || c.direct.SEIPDv2) {
		return c.direct.SEIPDv2
	}
	return c.certification != nil && c.certification.SEIPDv2
}

// Merge combines a stored certificate with an incoming one for the same key.
// The relay list is replaced only by one with a strictly greater version; ties,
// replays and certificates without a list leave it as it is. Subkeys and
// revocations accumulate, so incoming may be as short as a primary key and a
// direct key signature. A nil stored yields incoming. If nothing changed, the
// result is stored itself.
func Merge(stored, incoming *Certificate) (result *Certificate, changed bool, err error) {
	if stored == nil {
		return incoming, true, nil
	}
	if stored.fingerprint != incoming.fingerprint {
		return nil, false, fmt.Errorf("cannot merge key %s into key %s", incoming.fingerprint, stored.fingerprint)
	}
	parts := stored.components
	parts.addDirect(incoming.direct, incoming.relayList)
	parts.mergeUserIDs(&incoming.components)
	parts.revocation = selectStricter(parts.revocation, incoming.revocation)
	for _, candidate := range incoming.subkeys {
		parts.addSubkey(candidate)
	}
	merged := newCertificate(parts)
	if bytes.Equal(merged.encoded, stored.encoded) {
		return stored, false, nil
	}
	return merged, true, nil
}

func (c *components) encode(includeUserID bool) []byte {
	output := pgppacket.Append(make([]byte, 0, 768), pgppacket.TagPublicKey, c.primaryBody)
	output = c.direct.appendTo(c.revocation.appendTo(output))
	if includeUserID && c.certification != nil {
		output = c.certification.appendTo(pgppacket.Append(output, pgppacket.TagUserID, c.userID))
	}
	for _, revoked := range c.revokedUserIDs {
		if includeUserID {
			output = revoked.revocation.appendTo(pgppacket.Append(output, pgppacket.TagUserID, revoked.text))
		}
	}
	for _, entry := range c.subkeys {
		output = entry.appendTo(output)
	}
	return output[:len(output):len(output)]
}
