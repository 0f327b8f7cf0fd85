package cert

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/format/pgppacket"
)

const (
	// MaxSize is the greatest size of a certificate that Parse accepts, in bytes.
	MaxSize = 256 << 10
	// maxSelfSignatures bounds the hashing for one certificate.
	maxSelfSignatures = 100
	// maxKeySize is in bytes, and admits RSA-16384 and the post-quantum algorithms.
	maxKeySize = 4096
	// maxPacketSize bounds a signature and a User ID, in bytes, so that those of the
	// primary key always fit MaxSize.
	maxPacketSize = 32 << 10
)

// Parse reads one binary certificate and verifies its self-signatures. Packets
// without a valid self-signature are dropped; if none remains, Parse fails. The
// result may lack a relay list or an encryption key.
func Parse(data []byte) (*Certificate, error) {
	return ParseWithin(data, new(CertificateBudget))
}

// ParseWithin is Parse with a budget that several certificates can share.
func ParseWithin(data []byte, budget *Budget) (*Certificate, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("certificate has %d bytes, the limit is %d", len(data), MaxSize)
	}
	return (&parser{verify: true, budget: budget}).parse(data)
}

// ParseTrusted reads the output of [Certificate.Bytes] without verifying
// signatures. Use it only for bytes that this program stored.
func ParseTrusted(data []byte) (*Certificate, error) {
	return (&parser{}).parse(data)
}

// parser reads a transferable public key (RFC 9580, section 10.1).
type parser struct {
	verify         bool
	budget         *Budget
	parts          components
	signatureCount int
	// subject is the packet to which the following signatures apply.
	subject pgppacket.Packet
	// pendingSubkey collects signatures while subject is a supported subkey.
	pendingSubkey subkey
	userIDs       userIDCandidates
}

func (p *parser) parse(data []byte) (*Certificate, error) {
	if err := p.readPackets(bytes.Clone(data)); err != nil {
		return nil, fmt.Errorf("invalid certificate: %w", err)
	}
	return newCertificate(p.parts), nil
}

func (p *parser) readPackets(data []byte) error {
	data, err := p.readPrimaryKey(data)
	if err != nil {
		return err
	}
	for len(data) > 0 {
		var next pgppacket.Packet
		if next, data, err = pgppacket.Cut(data); err != nil {
			return err
		}
		switch next.Tag {
		case pgppacket.TagSignature:
			if err := p.readSignature(next); err != nil {
				return err
			}
		case pgppacket.TagPublicKey:
			return errors.New("more than one primary key")
		case pgppacket.TagTrust, pgppacket.TagMarker, pgppacket.TagPadding:
		default:
			p.setSubject(next)
		}
	}
	p.setSubject(pgppacket.Packet{})
	p.parts.setUserIDs(p.userIDs, p.userIDs.selectBest())
	if p.parts.direct == nil && p.parts.certification == nil && p.parts.revocation == nil && len(p.parts.subkeys) == 0 {
		return errors.New("no valid self-signature")
	}
	return nil
}

func (p *parser) readPrimaryKey(data []byte) (rest []byte, err error) {
	if p.subject, rest, err = pgppacket.Cut(data); err != nil {
		return nil, err
	}
	if p.subject.Tag == pgppacket.TagSecretKey {
		return nil, errors.New("found a secret key, expected a public key")
	}
	if p.subject.Tag != pgppacket.TagPublicKey {
		return nil, fmt.Errorf("first packet has type %d, expected a public key", p.subject.Tag)
	}
	p.parts.primary, p.parts.primaryBody, err = p.readKey(p.subject)
	return rest, err
}

// readKey returns a key with its packet body. From untrusted input, it refuses
// obsolete algorithms and drops the bytes that no signature covers.
func (p *parser) readKey(encoded pgppacket.Packet) (*packet.PublicKey, []byte, error) {
	key, err := decodePublicKey(encoded)
	if err != nil || !p.verify {
		return key, encoded.Body, err
	}
	var canonical bytes.Buffer
	if err := errors.Join(checkAlgorithm(key), key.Serialize(&canonical)); err != nil {
		return nil, nil, err
	}
	encoded, _, err = pgppacket.Cut(canonical.Bytes())
	return key, encoded.Body, err
}

func decodePublicKey(encoded pgppacket.Packet) (*packet.PublicKey, error) {
	if len(encoded.Body) > maxKeySize {
		return nil, fmt.Errorf("public key has %d bytes, the limit is %d", len(encoded.Body), maxKeySize)
	}
	decoded, err := encoded.Decode()
	if err != nil {
		return nil, fmt.Errorf("public key: %w", err)
	}
	key, isKey := decoded.(*packet.PublicKey)
	if !isKey {
		return nil, fmt.Errorf("packet of type %d is not a public key", encoded.Tag)
	}
	return key, nil
}

// setSubject completes the previous subject and starts the next one.
func (p *parser) setSubject(next pgppacket.Packet) {
	if p.pendingSubkey.binding != nil || p.pendingSubkey.revocation != nil {
		p.parts.addSubkey(p.pendingSubkey)
	}
	p.subject, p.pendingSubkey = next, subkey{}
	if next.Tag == pgppacket.TagPublicSubkey {
		// A subkey with an unsupported algorithm does not invalidate the others.
		if key, body, err := p.readKey(next); err == nil {
			p.pendingSubkey = subkey{key: key, body: body}
		}
	}
}

// readSignature ignores signatures that are malformed, invalid, oversized, by another key
// or of a type that does not fit the subject. It fails only at a limit.
func (p *parser) readSignature(encoded pgppacket.Packet) error {
	if p.verify && max(len(encoded.Body), len(p.subject.Body)) > maxPacketSize {
		return nil
	}
	decoded, err := encoded.Decode()
	parsed, isSignature := decoded.(*packet.Signature)
	if err != nil || !isSignature || !parsed.CheckKeyIdOrFingerprint(p.parts.primary) {
		return nil //nolint:nilerr // The other signatures remain usable.
	}
	if err := p.chargeSignature(parsed); err != nil {
		return err
	}
	primary, candidate := p.parts.primary, &signature{Signature: parsed, body: encoded.Body}
	switch parsed.SigType {
	case packet.SigTypeDirectSignature:
		if !p.verify || primary.VerifyDirectKeySignature(parsed) == nil {
			p.parts.addDirect(candidate, readRelayList(parsed))
		}
	case packet.SigTypeKeyRevocation:
		if !p.verify || primary.VerifyRevocationSignature(parsed) == nil {
			p.parts.revocation = selectStricter(p.parts.revocation, candidate)
		}
	case packet.SigTypeGenericCert, packet.SigTypePersonaCert, packet.SigTypeCasualCert, packet.SigTypePositiveCert, packet.SigTypeCertificationRevocation:
		if p.subject.Tag == pgppacket.TagUserID && (!p.verify || primary.VerifyUserIdSignature(string(p.subject.Body), primary, parsed) == nil) {
			if parsed.SigType == packet.SigTypeCertificationRevocation {
				p.userIDs.addCandidate(userIDCandidate{text: p.subject.Body, revocation: candidate})
			} else {
				p.userIDs.addCandidate(userIDCandidate{text: p.subject.Body, certification: candidate})
			}
		}
	case packet.SigTypeSubkeyBinding:
		if key := p.pendingSubkey.key; key != nil && (!p.verify || primary.VerifyKeySignature(key, parsed) == nil) {
			p.pendingSubkey.binding = selectNewer(p.pendingSubkey.binding, candidate)
		}
	case packet.SigTypeSubkeyRevocation:
		if key := p.pendingSubkey.key; key != nil && (!p.verify || primary.VerifySubkeyRevocationSignature(parsed, key) == nil) {
			p.pendingSubkey.revocation = selectStricter(p.pendingSubkey.revocation, candidate)
		}
	}
	return nil
}

func (p *parser) chargeSignature(parsed *packet.Signature) error {
	if !p.verify {
		return nil
	}
	if p.signatureCount++; p.signatureCount > maxSelfSignatures {
		return fmt.Errorf("more than %d self-signatures", maxSelfSignatures)
	}
	if parsed.EmbeddedSignature != nil && p.pendingSubkey.key != nil {
		if err := p.budget.Charge(p.pendingSubkey.key); err != nil {
			return err
		}
	}
	return p.budget.Charge(p.parts.primary)
}

// Revocation is an unverified revocation certificate: a lone signature, which
// OpenPGP programs save when they create a key (RFC 9580, section 10.1.2).
type Revocation struct {
	// KeyID names the primary key.
	KeyID   uint64
	encoded []byte
}

// ParseRevocation returns false if data does not start with a key revocation.
func ParseRevocation(data []byte) (Revocation, bool) {
	first, _, err := pgppacket.Cut(data)
	if err != nil || first.Tag != pgppacket.TagSignature {
		return Revocation{}, false
	}
	decoded, err := first.Decode()
	parsed, isSignature := decoded.(*packet.Signature)
	if err != nil || !isSignature || parsed.SigType != packet.SigTypeKeyRevocation || parsed.IssuerKeyId == nil {
		return Revocation{}, false
	}
	return Revocation{KeyID: *parsed.IssuerKeyId, encoded: first.Raw}, true
}

// Verify checks the revocation against the primary key of holder, and returns a
// certificate for [Merge] that carries it.
func (r Revocation) Verify(holder *Certificate) (*Certificate, error) {
	return Parse(append(pgppacket.Append(nil, pgppacket.TagPublicKey, holder.primaryBody), r.encoded...))
}
