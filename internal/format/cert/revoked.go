package cert

import (
	"errors"

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/format/pgppacket"
)

// CheckRevocation returns an error with ErrRevoked if revocations leave the stored certificate encoded without an encryption key.
// It parses only a certificate that has one, so it suits a whole address book.
func CheckRevocation(encoded []byte) error {
	if CountRevocations(encoded) == 0 {
		return nil
	}
	certificate, err := ParseTrusted(encoded)
	if err == nil {
		_, err = certificate.listRecipients()
	}
	if errors.Is(err, ErrRevoked) {
		return err
	}
	return nil
}

// CountRevocations returns the number of revocations of the key and its subkeys in the stored certificate encoded.
func CountRevocations(encoded []byte) (count int) {
	for rest := encoded; len(rest) > 0; {
		next, remaining, err := pgppacket.Cut(rest)
		if rest = remaining; err != nil {
			break
		}
		// The type of a signature follows its version (RFC 9580, section 5.2.3).
		if next.Tag == pgppacket.TagSignature && len(next.Body) >= 2 &&
			(next.Body[1] == byte(packet.SigTypeKeyRevocation) || next.Body[1] == byte(packet.SigTypeSubkeyRevocation)) {
			count++
		}
	}
	return count
}
