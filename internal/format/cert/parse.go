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
	// maxSelfSignatures bounds the verification work for one certificate.
	maxSelfSignatures = 100
	// maxKeySize bounds the cost of one verification. It is in bytes, and
	// admits RSA-16384 and the post-quantum algorithms.
	maxKeySize = 4096
)

// Parse reads one binary certificate and verifies its self-signatures. Packets
// without a valid self-signature are dropped; if none remains, Parse fails. The
// result may lack a relay list or an encryption key.
func Parse(data []byte) (*Certificate, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("certificate has %d bytes, the limit is %d", len(data), MaxSize)
	}
	return (&parser{verify: true}).parse(data)
}

// ParseTrusted reads the output of [Certificate.Bytes] without verifying
// signatures. Use it only for bytes that this program stored.
func ParseTrusted(data []byte) (*Certificate, error) {
	return (&parser{}).parse(data)
}

// parser reads a transferable public key (RFC 9580, section 10.1).
type parser struct {
	verify         bool
	parts          components
	signatureCount int
	// subject is the packet to which the following signatures apply.
	subject pgppacket.Packet
	// pendingSubkey collects signatures while subject is a supported subkey.
	pendingSubkey subkey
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
			if p.readSignature(next); p.verify && p.signatureCount > maxSelfSignatures {
				return fmt.Errorf("more than %d self-signatures", maxSelfSignatures)
			}
		case pgppacket.TagPublicKey:
			return errors.New("more than one primary key")
		case pgppacket.TagTrust, pgppacket.TagMarker, pgppacket.TagPadding:
		default:
			p.setSubject(next)
		}
	}
	p.setSubject(pgppacket.Packet{})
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
	p.parts.primaryBody = p.subject.Body
	p.parts.primary, err = decodePublicKey(p.subject)
	return rest, err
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
	if p.pendingSubkey.binding != nil {
		p.parts.addSubkey(p.pendingSubkey)
	}
	p.subject, p.pendingSubkey = next, subkey{}
	if next.Tag == pgppacket.TagPublicSubkey {
		// A subkey with an unsupported algorithm does not invalidate the others.
		if key, err := decodePublicKey(next); err == nil {
			p.pendingSubkey = subkey{key: key, body: next.Body}
		}
	}
}

// readSignature ignores signatures that are malformed, invalid, by another key
// or of a type that does not fit the subject.
func (p *parser) readSignature(encoded pgppacket.Packet) {
	decoded, err := encoded.Decode()
	parsed, isSignature := decoded.(*packet.Signature)
	if err != nil || !isSignature || !parsed.CheckKeyIdOrFingerprint(p.parts.primary) {
		return
	}
	p.signatureCount++
	primary, candidate := p.parts.primary, &signature{Signature: parsed, body: encoded.Body}
	switch parsed.SigType {
	case packet.SigTypeDirectSignature:
		if !p.verify || primary.VerifyDirectKeySignature(parsed) == nil {
			p.parts.addDirect(candidate, readRelayList(parsed))
		}
	case packet.SigTypeKeyRevocation:
		if !p.verify || primary.VerifyRevocationSignature(parsed) == nil {
			p.parts.revocation = selectNewer(p.parts.revocation, candidate)
		}
	case packet.SigTypeGenericCert, packet.SigTypePersonaCert, packet.SigTypeCasualCert, packet.SigTypePositiveCert:
		if p.subject.Tag == pgppacket.TagUserID && (!p.verify || primary.VerifyUserIdSignature(string(p.subject.Body), primary, parsed) == nil) {
			p.parts.addCertification(p.subject.Body, candidate)
		}
	case packet.SigTypeSubkeyBinding:
		if key := p.pendingSubkey.key; key != nil && (!p.verify || primary.VerifyKeySignature(key, parsed) == nil) {
			p.pendingSubkey.binding = selectNewer(p.pendingSubkey.binding, candidate)
		}
	case packet.SigTypeSubkeyRevocation:
		if key := p.pendingSubkey.key; key != nil && (!p.verify || primary.VerifySubkeyRevocationSignature(parsed, key) == nil) {
			p.pendingSubkey.revocation = selectNewer(p.pendingSubkey.revocation, candidate)
		}
	}
}
