package pgpmime

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ProtonMail/go-crypto/openpgp/armor"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgppacket"
)

const maxSignatureCount = 8

var (
	// ErrUnsigned means that a message has no readable signature.
	ErrUnsigned = errors.New("message is not signed")
	// ErrUnknownSigner means that neither the message nor the LookupFunc supplied
	// the signing key.
	ErrUnknownSigner = errors.New("message is signed by an unknown key")
)

// Issuer names the primary key or subkey that made a signature.
type Issuer struct {
	KeyID uint64
	// Fingerprint is empty if the signature has only a key ID.
	Fingerprint cert.Fingerprint
}

// LookupFunc returns the stored certificates that may hold the issuer's key.
type LookupFunc func(Issuer) []*cert.Certificate

// signedContent is the literal data of a message with its unverified signatures.
type signedContent struct {
	content    []byte
	signatures []*packet.Signature
	// maxSize limits the decompressed packets, in bytes.
	maxSize int
	// isCanonicalized is set for the content of multipart/signed, which is signed
	// with CRLF line ends whatever the type of the signature.
	isCanonicalized bool
	announcedKeyID  uint64
}

func (s *signedContent) readPackets(data []byte, allowCompression bool) error {
	for len(data) > 0 {
		next, rest, err := pgppacket.Cut(data)
		if err != nil {
			return err
		}
		switch data = rest; {
		case next.Tag == pgppacket.TagLiteralData && s.content == nil:
			err = s.readLiteral(next.Body)
		case next.Tag == pgppacket.TagCompressedData && allowCompression:
			allowCompression = false
			err = s.readCompressed(next)
		case next.Tag == pgppacket.TagSignature:
			s.readSignature(next)
		case next.Tag == pgppacket.TagOnePassSignature:
			s.readOnePassSignature(next)
		case next.Tag != pgppacket.TagPadding && next.Tag != pgppacket.TagMarker:
			err = fmt.Errorf("unexpected packet of type %d", next.Tag)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readLiteral skips the format, file name and date (RFC 9580, section 5.9).
func (s *signedContent) readLiteral(body []byte) error {
	if len(body) < len(literalHeader) || len(body) < len(literalHeader)+int(body[1]) {
		return errors.New("literal data packet is truncated")
	}
	s.content = body[len(literalHeader)+int(body[1]):]
	return nil
}

func (s *signedContent) readCompressed(encoded pgppacket.Packet) error {
	decoded, err := encoded.Decode()
	if err != nil {
		return err
	}
	packets, err := io.ReadAll(io.LimitReader(decoded.(*packet.Compressed).Body, int64(s.maxSize)+1))
	if err != nil {
		return fmt.Errorf("decompress: %w", err)
	}
	if len(packets) > s.maxSize {
		return fmt.Errorf("%w of %d bytes", ErrTooLarge, s.maxSize)
	}
	return s.readPackets(packets, false)
}

// readSignature drops a signature that cannot be parsed, which leaves the
// message unverified.
func (s *signedContent) readSignature(encoded pgppacket.Packet) {
	if len(s.signatures) == maxSignatureCount {
		return
	}
	decoded, err := encoded.Decode()
	if signature, isSignature := decoded.(*packet.Signature); err == nil && isSignature {
		s.signatures = append(s.signatures, signature)
	}
}

// unwrapDetachedSignature replaces a multipart/signed entity, whose body and
// boundary are given, with its first part (RFC 3156, sections 5 and 6.1).
func (s *signedContent) unwrapDetachedSignature(body []byte, boundary string) error {
	parts, err := splitTwoParts(body, boundary)
	if err != nil {
		return fmt.Errorf("multipart/signed %w", err)
	}
	armored, err := readPart(parts[1], "application/pgp-signature")
	if err != nil {
		return err
	}
	block, err := armor.Decode(bytes.NewReader(armored))
	if err != nil {
		return fmt.Errorf("detached signature: %w", err)
	}
	packets, err := io.ReadAll(io.LimitReader(block.Body, cert.MaxSize))
	if err != nil {
		return fmt.Errorf("detached signature: %w", err)
	}
	// The line end before a boundary belongs to the boundary.
	content := bytes.TrimSuffix(bytes.TrimSuffix(parts[0], []byte("\n")), []byte("\r"))
	*s = signedContent{content: content, isCanonicalized: true}
	return s.readPackets(packets, false)
}

// signerSearch finds the certificate that verifies one of the signatures.
type signerSearch struct {
	*signedContent
	recipient cert.Fingerprint
	// carried is the certificate in the message, or nil.
	carried *cert.Certificate
	lookup  LookupFunc
	budget  *cert.Budget
}

// findSigner returns the last signature and the reason of its failure if none is valid.
func (s signerSearch) findSigner() (*cert.Certificate, *packet.Signature, error) {
	var signature *packet.Signature
	err := ErrUnsigned
	for _, signature = range s.signatures {
		if err = ErrUnknownSigner; signature.IssuerKeyId == nil {
			continue
		}
		issuer := Issuer{KeyID: *signature.IssuerKeyId, Fingerprint: cert.NewFingerprint(signature.IssuerFingerprint)}
		var candidates []*cert.Certificate
		if s.carried != nil && slices.Contains(s.carried.ListSigningKeyIDs(), issuer.KeyID) {
			candidates = append(candidates, s.carried)
		} else if s.lookup != nil {
			candidates = s.lookup(issuer)
		}
		for _, signer := range candidates[:min(len(candidates), maxSignatureCount)] {
			if err = s.verifySignature(signature, signer); err == nil {
				return signer, signature, nil
			}
		}
	}
	return nil, signature, err
}

// isIntendedFor accepts a signature that names no recipients, and the
// account's own messages.
func isIntendedFor(signature *packet.Signature, recipient cert.Fingerprint, signer *cert.Certificate) bool {
	return len(signature.IntendedRecipients) == 0 || signer.Fingerprint() == recipient ||
		slices.ContainsFunc(signature.IntendedRecipients, func(intended *packet.Recipient) bool {
			return cert.NewFingerprint(intended.Fingerprint) == recipient
		})
}

func (s signerSearch) verifySignature(signature *packet.Signature, signer *cert.Certificate) error {
	key, err := signer.FindSigningKey(signature)
	switch {
	case err != nil:
		return err
	case !isIntendedFor(signature, s.recipient, signer):
		return errors.New("message is signed for other recipients")
	case (&packet.Config{}).RejectMessageHashAlgorithm(signature.Hash):
		return fmt.Errorf("message is signed with the weak hash %v", signature.Hash)
	case signature.SigType != packet.SigTypeBinary && signature.SigType != packet.SigTypeText:
		return fmt.Errorf("signature has type %d, expected one over a document", signature.SigType)
	}
	digest, err := signature.PrepareVerify()
	if err = errors.Join(err, s.budget.Charge(key)); err != nil {
		return err
	}
	if signature.SigType == packet.SigTypeText || s.isCanonicalized {
		openpgp.NewCanonicalTextHash(digest).Write(s.content)
	} else {
		digest.Write(s.content)
	}
	return key.VerifySignature(digest, signature)
}
