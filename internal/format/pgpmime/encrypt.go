package pgpmime

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/ProtonMail/go-crypto/openpgp/s2k"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgppacket"
)

const (
	// SessionKeySize is the size of the AES-128 session key, in bytes. AES-128
	// and OCB are the algorithms that every OpenPGP implementation must have.
	SessionKeySize = 16

	aeadChunkSize = 8 << 10
	// literalHeader declares binary data without a file name or a date.
	literalHeader = "b\x00\x00\x00\x00\x00"
	// LiteralOverhead is the number of bytes that NewLiteralPacket adds to
	// content of 186 to 8,377 bytes.
	LiteralOverhead = 3 + len(literalHeader)
)

// Encrypt returns message, signed by identity and encrypted to recipients, as
// an RFC 5322 message that carries certificate. The sender can decrypt it only
// if its own certificate is among recipients. Key packets are anonymous.
func Encrypt(identity *cert.Identity, certificate *cert.Certificate, recipients []*cert.Certificate, message Message) ([]byte, error) {
	if len(recipients) == 0 || len(recipients) > MaxKeyPackets {
		return nil, fmt.Errorf("message has %d recipients, expected 1 to %d", len(recipients), MaxKeyPackets)
	}
	version := 2
	if slices.ContainsFunc(recipients, func(recipient *cert.Certificate) bool { return !recipient.SupportsSEIPDv2() }) {
		version = 1
	}
	sessionKey := generateSessionKey()
	var keyPackets [][]byte
	for _, recipient := range recipients {
		key, err := recipient.SelectEncryptionKey(message.getEncryptionTime())
		if err != nil {
			return nil, err
		}
		keyPacket, err := BuildKeyPacket(sessionKey, version, key, rand.Reader)
		if err != nil {
			return nil, err
		}
		keyPackets = append(keyPackets, keyPacket)
	}
	signed, err := signMessage(identity, certificate, recipients, message)
	if err != nil {
		return nil, err
	}
	return sealMessage(message, signed, sessionKey, version, keyPackets...)
}

// EncryptWithPassword is Encrypt for whoever knows password. The password is
// salted but not stretched, which is the only form that Delta Chat accepts.
func EncryptWithPassword(identity *cert.Identity, certificate *cert.Certificate, password []byte, message Message) ([]byte, error) {
	sessionKey := generateSessionKey()
	var keyPacket bytes.Buffer
	err := packet.SerializeSymmetricKeyEncryptedAEADReuseKey(&keyPacket, sessionKey, password, true, &packet.Config{
		DefaultCipher: packet.CipherAES128, AEADConfig: &packet.AEADConfig{DefaultMode: packet.AEADModeOCB},
		S2KConfig: &s2k.Config{S2KMode: s2k.SaltedS2K, PassphraseIsHighEntropy: true},
	})
	if err != nil {
		return nil, fmt.Errorf("encrypt with password: %w", err)
	}
	signed, err := signMessage(identity, certificate, nil, message)
	if err != nil {
		return nil, err
	}
	return sealMessage(message, signed, sessionKey, 2, keyPacket.Bytes())
}

func generateSessionKey() []byte {
	sessionKey := make([]byte, SessionKeySize)
	_, _ = rand.Read(sessionKey) // It never fails.
	return sessionKey
}

// sealMessage encrypts signed, and returns it under the outer header of message.
func sealMessage(message Message, signed, sessionKey []byte, version int, keyPackets ...[]byte) (_ []byte, err error) {
	envelope := Envelope{From: message.From, MessageID: message.MessageID, Date: message.Date, IsChat: true, KeyPackets: keyPackets}
	if message.Alias != "" {
		envelope.MessageID, envelope.Date = message.Alias, message.getEncryptionTime()
	}
	if envelope.Payload, err = EncryptPayload(sessionKey, version, signed, rand.Reader); err != nil {
		return nil, err
	}
	raw := envelope.Encode()
	if len(raw) > MaxMessageSize {
		return nil, fmt.Errorf("encrypted message has %d bytes, the limit is %d", len(raw), MaxMessageSize)
	}
	return raw, nil
}

func signMessage(identity *cert.Identity, certificate *cert.Certificate, recipients []*cert.Certificate, message Message) ([]byte, error) {
	content, err := message.encode(certificate)
	if err != nil {
		return nil, err
	}
	return signContent(identity, recipients, content, message)
}

// signContent returns a one-pass signed message (RFC 9580, section 10.3).
func signContent(identity *cert.Identity, recipients []*cert.Certificate, content []byte, message Message) ([]byte, error) {
	signature, err := identity.SignMessage(content, recipients, message.Date)
	if err != nil {
		return nil, err
	}
	onePass := packet.OnePassSignature{
		Version: 3, SigType: packet.SigTypeBinary, Hash: crypto.SHA256,
		PubKeyAlgo: packet.PubKeyAlgoEdDSA, KeyId: identity.KeyID(), IsLast: true,
	}
	var header bytes.Buffer
	if err := onePass.Serialize(&header); err != nil {
		return nil, fmt.Errorf("encode one-pass signature: %w", err)
	}
	return slices.Concat(header.Bytes(), NewLiteralPacket(content), signature), nil
}

// NewLiteralPacket returns a literal data packet that holds content.
func NewLiteralPacket(content []byte) []byte {
	return pgppacket.Append(nil, pgppacket.TagLiteralData, append([]byte(literalHeader), content...))
}

// EncryptSessionKey returns an anonymous key packet from which recipient can
// recover sessionKey, for a payload with the given SEIPD version (1 or 2). It
// uses the key that expires last.
func EncryptSessionKey(sessionKey []byte, seipdVersion int, recipient *cert.Certificate, random io.Reader) ([]byte, error) {
	selected, err := recipient.GetRecipient()
	if err != nil {
		return nil, err
	}
	return BuildKeyPacket(sessionKey, seipdVersion, selected.Key, random)
}

// BuildKeyPacket is EncryptSessionKey for a recipient's encryption key.
func BuildKeyPacket(sessionKey []byte, seipdVersion int, key *packet.PublicKey, random io.Reader) ([]byte, error) {
	var output bytes.Buffer
	const anonymous = true
	err := packet.SerializeEncryptedKeyAEADwithHiddenOption(&output, key, packet.CipherAES128, seipdVersion == 2, sessionKey, anonymous, &packet.Config{Rand: random})
	if err != nil {
		return nil, fmt.Errorf("encrypt to key %X: %w", key.Fingerprint, err)
	}
	return output.Bytes(), nil
}

// EncryptPayload returns one encrypted data packet of the given SEIPD version
// (1 or 2) around packets. Each call draws a fresh salt from random, so one
// session key can protect several payloads.
func EncryptPayload(sessionKey []byte, seipdVersion int, packets []byte, random io.Reader) ([]byte, error) {
	config := &packet.Config{Rand: random, AEADConfig: &packet.AEADConfig{DefaultMode: packet.AEADModeOCB, ChunkSize: aeadChunkSize}}
	suite := packet.CipherSuite{Cipher: packet.CipherAES128, Mode: packet.AEADModeOCB}
	var output bytes.Buffer
	writer, err := packet.SerializeSymmetricallyEncrypted(&output, packet.CipherAES128, seipdVersion == 2, suite, sessionKey, config)
	if err != nil {
		return nil, fmt.Errorf("encrypt payload: %w", err)
	}
	_, err = writer.Write(packets)
	if err = errors.Join(err, writer.Close()); err != nil {
		return nil, fmt.Errorf("encrypt payload: %w", err)
	}
	// The library streams with partial lengths. A definite length makes the
	// size of the result a function of the size of packets.
	streamed, _, err := pgppacket.Cut(output.Bytes())
	if err != nil {
		return nil, fmt.Errorf("encrypt payload: %w", err)
	}
	return pgppacket.Append(nil, pgppacket.TagEncryptedData, streamed.Body), nil
}
