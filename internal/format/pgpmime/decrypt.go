package pgpmime

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"
	gomessage "github.com/emersion/go-message"
	gomail "github.com/emersion/go-message/mail"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgppacket"
)

const (
	maxSignatureCount = 8
	maxGossipCount    = MaxKeyPackets
)

// ErrNoKeyPacket means that the message is not encrypted to the identity.
var ErrNoKeyPacket = errors.New("message has no key packet for this identity")

// Kind says what a receiver may do with a message.
type Kind int

const (
	// KindChat is a message with a valid signature by Received.Sender.
	KindChat Kind = iota + 1
	// KindUpdate is a keyupdate or a read receipt. It is never shown; only its
	// certificate counts.
	KindUpdate
	// KindUnverified is any other message. Its signature is missing, invalid,
	// by an unknown key or meant for other recipients, so anybody may have
	// written it.
	KindUnverified
)

// Received is a decrypted message.
type Received struct {
	Kind Kind
	// Message is the inner content, and is empty for KindUpdate. Gossip is set
	// only for KindChat. If the inner header lacks From, MessageID or Date, the
	// outer one supplies it.
	Message
	// Sender is the certificate that verified the signature, for KindChat only.
	Sender *cert.Certificate
	// Certificate is the verified certificate from the inner Autocrypt header,
	// or nil. It is safe to merge for every Kind, being signed by its own key.
	Certificate *cert.Certificate
	// KeyPacketCount is the number of key packets in the message.
	KeyPacketCount int
}

// LookupFunc returns the stored certificate with the fingerprint, or nil.
type LookupFunc func(cert.Fingerprint) *cert.Certificate

// Decrypt reads a chat message, a whole chunk or a slice. It calls lookup, which
// may be nil, only for a signed message whose own Autocrypt header does not hold
// the signing key. Every error is permanent: it depends on the arguments alone.
func Decrypt(identity *cert.Identity, raw []byte, lookup LookupFunc) (*Received, error) {
	return decryptMessage(identity, raw, lookup, MaxMessageSize)
}

// DecryptSmall is Decrypt without a lookup, and fails if the content decompresses
// to more than maxSize bytes.
func DecryptSmall(identity *cert.Identity, raw []byte, maxSize int) (*Received, error) {
	return decryptMessage(identity, raw, nil, maxSize)
}

func decryptMessage(identity *cert.Identity, raw []byte, lookup LookupFunc, maxSize int) (*Received, error) {
	envelope, plaintext, err := decryptEnvelope(identity, raw, maxSize)
	if err != nil {
		return nil, err
	}
	innerHeader, body, err := cutHeader(plaintext.content, maxInnerHeaderSize)
	if err != nil {
		return nil, fmt.Errorf("decrypted message: %w", err)
	}
	header := gomessage.Header{Header: innerHeader}
	received := &Received{Kind: KindUnverified, KeyPacketCount: len(envelope.keyPackets)}
	var certificateError error
	if values := header.Values("Autocrypt"); len(values) > 0 {
		var carried Gossip
		carried, certificateError = parseKeyHeader(values[len(values)-1])
		received.Certificate = carried.Certificate
	}
	if mediaType, _, _ := header.ContentType(); mediaType == "multipart/report" {
		if certificateError != nil {
			return nil, fmt.Errorf("update has an unusable Autocrypt header: %w", certificateError)
		}
		received.Kind = KindUpdate
		return received, nil
	}

	if received.Sender = plaintext.findSigner(identity, received.Certificate, lookup); received.Sender != nil {
		received.Kind = KindChat
		received.Gossip = readGossip(header)
	}
	for _, name := range []string{"From", "Message-Id", "Date"} {
		if !header.Has(name) {
			header.Set(name, envelope.header.Get(name))
		}
	}
	received.readHeader(gomail.Header{Header: header})
	// For an unknown character set or transfer encoding, New returns both an
	// error and an entity whose body is readable as it is.
	entity, err := gomessage.New(header, bytes.NewReader(body))
	if entity != nil {
		err = (&bodyReader{message: &received.Message}).readEntity(entity, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("decrypted message: %w", err)
	}
	return received, nil
}

func readGossip(header gomessage.Header) []Gossip {
	var result []Gossip
	values := header.Values("Autocrypt-Gossip")
	for _, value := range values[:min(len(values), maxGossipCount)] {
		if gossip, err := parseKeyHeader(value); err == nil {
			result = append(result, gossip)
		}
	}
	return result
}

func decryptEnvelope(identity *cert.Identity, raw []byte, maxSize int) (*parsedEnvelope, *signedContent, error) {
	envelope, err := parseEnvelope(raw)
	if err != nil {
		return nil, nil, err
	}
	sessionKey := findSessionKey(identity, envelope.keyPackets)
	if sessionKey == nil {
		return nil, nil, ErrNoKeyPacket
	}
	packets, err := decryptPayload(envelope.payload, sessionKey)
	if err != nil {
		return nil, nil, fmt.Errorf("decrypt payload: %w", err)
	}
	plaintext := &signedContent{maxSize: maxSize}
	if err := plaintext.readPackets(packets, true); err != nil {
		return nil, nil, fmt.Errorf("decrypted message: %w", err)
	}
	if plaintext.content == nil {
		return nil, nil, errors.New("decrypted message has no literal data packet")
	}
	return envelope, plaintext, nil
}

// findSessionKey tries each key packet. One that names another key fails
// without a key operation.
func findSessionKey(identity *cert.Identity, keyPackets []pgppacket.Packet) *packet.EncryptedKey {
	for _, keyPacket := range keyPackets {
		if keyPacket.Tag != pgppacket.TagPublicKeyEncryptedKey {
			continue
		}
		decoded, err := keyPacket.Decode()
		if key, isKey := decoded.(*packet.EncryptedKey); err == nil && isKey && key.Decrypt(identity.DecryptionKey(), nil) == nil {
			return key
		}
	}
	return nil
}

// decryptPayload returns plaintext only after its integrity has been verified.
func decryptPayload(payload pgppacket.Packet, sessionKey *packet.EncryptedKey) ([]byte, error) {
	decoded, err := payload.Decode()
	if err != nil {
		return nil, err
	}
	encrypted, isEncrypted := decoded.(*packet.SymmetricallyEncrypted)
	if !isEncrypted || (encrypted.Version == 2) != (sessionKey.Version == 6) {
		return nil, fmt.Errorf("key packet version %d does not match the encrypted data packet", sessionKey.Version)
	}
	reader, err := encrypted.Decrypt(sessionKey.CipherFunc, sessionKey.Key)
	if err != nil {
		return nil, err
	}
	output := bytes.NewBuffer(make([]byte, 0, len(payload.Body)+bytes.MinRead))
	if _, err := output.ReadFrom(reader); err != nil {
		return nil, err
	}
	if err := reader.Close(); err != nil {
		return nil, err
	}
	return output.Bytes(), nil
}

// signedContent is the literal data of a message with its unverified signatures.
type signedContent struct {
	content    []byte
	signatures []*packet.Signature
	// maxSize limits the decompressed packets, in bytes.
	maxSize int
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
		case next.Tag != pgppacket.TagOnePassSignature && next.Tag != pgppacket.TagPadding && next.Tag != pgppacket.TagMarker:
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
		return fmt.Errorf("decompressed size exceeds %d bytes", s.maxSize)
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

// findSigner returns the certificate that verifies a signature, or nil.
func (s *signedContent) findSigner(identity *cert.Identity, carried *cert.Certificate, lookup LookupFunc) *cert.Certificate {
	for _, signature := range s.signatures {
		signer := carried
		if (signer == nil || signer.FindSigningKey(signature) == nil) && lookup != nil {
			signer = lookup(cert.NewFingerprint(signature.IssuerFingerprint))
		}
		if signer != nil && isIntendedFor(signature, identity, signer) && s.verifySignature(signature, signer) {
			return signer
		}
	}
	return nil
}

// isIntendedFor accepts a signature that names no recipients, and the
// account's own messages.
func isIntendedFor(signature *packet.Signature, identity *cert.Identity, signer *cert.Certificate) bool {
	return len(signature.IntendedRecipients) == 0 || signer.Fingerprint() == identity.Fingerprint() ||
		slices.ContainsFunc(signature.IntendedRecipients, func(recipient *packet.Recipient) bool {
			return cert.NewFingerprint(recipient.Fingerprint) == identity.Fingerprint()
		})
}

func (s *signedContent) verifySignature(signature *packet.Signature, signer *cert.Certificate) bool {
	key := signer.FindSigningKey(signature)
	digest, err := signature.PrepareVerify()
	if key == nil || err != nil || (&packet.Config{}).RejectMessageHashAlgorithm(signature.Hash) {
		return false
	}
	switch signature.SigType {
	case packet.SigTypeBinary:
		digest.Write(s.content)
	case packet.SigTypeText:
		openpgp.NewCanonicalTextHash(digest).Write(s.content)
	default:
		return false
	}
	return key.VerifySignature(digest, signature) == nil
}
