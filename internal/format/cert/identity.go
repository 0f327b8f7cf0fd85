package cert

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/ecdh"
	"github.com/ProtonMail/go-crypto/openpgp/eddsa"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/cloudflare/circl/dh/x25519"

	"example.org/vostok/internal/format/pgppacket"
)

const (
	identityFormatVersion = 1
	seedSize              = 32
	identitySize          = 1 + 4 + seedSize

	// userID names no address, so that it never needs to change. GnuPG refuses
	// to import a key without one.
	userID = "Vostok"

	// The fields of a version 4 key between the creation time and the point:
	// algorithm, curve OID, MPI length and point prefix (RFC 9580, section 5.5.5).
	ed25519KeyPrefix    = "\x16\x09\x2B\x06\x01\x04\x01\xDA\x47\x0F\x01\x01\x07\x40"
	curve25519KeyPrefix = "\x12\x0A\x2B\x06\x01\x04\x01\x97\x55\x01\x05\x01\x01\x07\x40"
	// curve25519KeySuffix selects SHA-256 and AES-128 for key wrapping.
	curve25519KeySuffix = "\x03\x01\x08\x07"
)

// Identity is an account's secret: a version 4 Ed25519 primary key and a
// Curve25519 encryption subkey, both derived from one seed. It is immutable and
// safe for concurrent use.
type Identity struct {
	seed         [seedSize]byte
	creationTime uint32
	fingerprint  Fingerprint

	signingKey     *packet.PrivateKey
	signingBody    []byte
	decryptionKey  *packet.PrivateKey
	decryptionBody []byte
}

// Generate creates an identity from 32 bytes of random. The keys are dated to
// the start of the previous UTC day: other programs refuse a key from their
// future, and the exact time would tell when the account was created.
func Generate(random io.Reader, now time.Time) (*Identity, error) {
	var seed [seedSize]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, fmt.Errorf("read identity seed: %w", err)
	}
	const day = 24 * time.Hour
	return newIdentity(seed, uint32(max(now.Truncate(day).Add(-day).Unix(), 1)))
}

// ParseIdentity reads the output of [Identity.Marshal].
func ParseIdentity(data []byte) (*Identity, error) {
	if len(data) > 0 && data[0] != identityFormatVersion {
		return nil, fmt.Errorf("identity has format version %d, expected %d", data[0], identityFormatVersion)
	}
	if len(data) != identitySize {
		return nil, fmt.Errorf("identity has %d bytes, expected %d", len(data), identitySize)
	}
	return newIdentity([seedSize]byte(data[5:]), binary.BigEndian.Uint32(data[1:]))
}

// Marshal returns the secret, unencrypted.
func (i *Identity) Marshal() []byte {
	return append(binary.BigEndian.AppendUint32([]byte{identityFormatVersion}, i.creationTime), i.seed[:]...)
}

func newIdentity(seed [seedSize]byte, creationTime uint32) (*Identity, error) {
	identity := &Identity{seed: seed, creationTime: creationTime}

	signingSecret := identity.deriveKey("openpgp signing key")
	signingPoint := ed25519.NewKeyFromSeed(signingSecret[:])[ed25519.SeedSize:]
	identity.signingBody = encodeKeyBody(creationTime, ed25519KeyPrefix, signingPoint, "")
	primary, err := decodeKeyBody(pgppacket.TagPublicKey, identity.signingBody)
	if err != nil {
		return nil, err
	}
	identity.signingKey = &packet.PrivateKey{
		PublicKey:  *primary,
		PrivateKey: &eddsa.PrivateKey{PublicKey: *primary.PublicKey.(*eddsa.PublicKey), D: signingSecret[:]},
	}
	identity.fingerprint = NewFingerprint(primary.Fingerprint)

	decryptionSecret := x25519.Key(identity.deriveKey("openpgp decryption key"))
	var decryptionPoint x25519.Key
	x25519.KeyGen(&decryptionPoint, &decryptionSecret)
	identity.decryptionBody = encodeKeyBody(creationTime, curve25519KeyPrefix, decryptionPoint[:], curve25519KeySuffix)
	encryptionKey, err := decodeKeyBody(pgppacket.TagPublicSubkey, identity.decryptionBody)
	if err != nil {
		return nil, err
	}
	identity.decryptionKey = &packet.PrivateKey{
		PublicKey:  *encryptionKey,
		PrivateKey: &ecdh.PrivateKey{PublicKey: *encryptionKey.PublicKey.(*ecdh.PublicKey), D: decryptionSecret[:]},
	}
	return identity, nil
}

func encodeKeyBody(creationTime uint32, prefix string, point []byte, suffix string) []byte {
	const keyVersion = 4
	body := binary.BigEndian.AppendUint32([]byte{keyVersion}, creationTime)
	return append(append(append(body, prefix...), point...), suffix...)
}

func decodeKeyBody(tag pgppacket.Tag, body []byte) (*packet.PublicKey, error) {
	return decodePublicKey(pgppacket.Packet{Tag: tag, Raw: pgppacket.Append(nil, tag, body), Body: body})
}

// Fingerprint returns the fingerprint of the identity's certificates.
func (i *Identity) Fingerprint() Fingerprint { return i.fingerprint }

// DecryptionKey returns the secret encryption subkey.
func (i *Identity) DecryptionKey() *packet.PrivateKey { return i.decryptionKey }

// DeriveSecret returns a secret that is the same on all of the account's
// devices, and independent of the OpenPGP keys and of every other label.
func (i *Identity) DeriveSecret(label string) [32]byte {
	return i.deriveKey("secret " + label)
}

func (i *Identity) deriveKey(label string) [32]byte {
	mac := hmac.New(sha256.New, i.seed[:])
	mac.Write([]byte("vostok identity v1 " + label))
	return [32]byte(mac.Sum(nil))
}

// Certify returns the certificate that carries list and notations. The same
// arguments give the same bytes on every device.
func (i *Identity) Certify(list RelayList, notations Notations) (*Certificate, error) {
	encodedList, err := list.encode()
	if err != nil {
		return nil, err
	}
	encodedNotations, err := notations.encode(list)
	if err != nil {
		return nil, err
	}
	primary, config := &i.signingKey.PublicKey, newSigningConfig()

	direct := i.newSelfSignature(packet.SigTypeDirectSignature, list.Version)
	direct.Notations = append([]*packet.Notation{{Name: relayListNotation, Value: encodedList, IsHumanReadable: true}}, encodedNotations...)
	if err := direct.SignDirectKeyBinding(primary, i.signingKey, config); err != nil {
		return nil, fmt.Errorf("sign relay list: %w", err)
	}
	certification := i.newSelfSignature(packet.SigTypePositiveCert, i.creationTime)
	if err := certification.SignUserId(userID, primary, i.signingKey, config); err != nil {
		return nil, fmt.Errorf("sign User ID: %w", err)
	}
	binding := i.newSignature(packet.SigTypeSubkeyBinding, time.Unix(int64(i.creationTime), 0))
	binding.FlagsValid, binding.FlagEncryptCommunications, binding.FlagEncryptStorage = true, true, true
	if err := binding.SignKey(&i.decryptionKey.PublicKey, i.signingKey, config); err != nil {
		return nil, fmt.Errorf("sign subkey: %w", err)
	}

	var encoded bytes.Buffer
	for _, component := range []struct {
		tag       pgppacket.Tag
		body      []byte
		signature *packet.Signature
	}{
		{pgppacket.TagPublicKey, i.signingBody, direct},
		{pgppacket.TagUserID, []byte(userID), certification},
		{pgppacket.TagPublicSubkey, i.decryptionBody, binding},
	} {
		encoded.Write(pgppacket.Append(nil, component.tag, component.body))
		if err := component.signature.Serialize(&encoded); err != nil {
			return nil, fmt.Errorf("encode certificate: %w", err)
		}
	}
	return ParseTrusted(encoded.Bytes())
}

// SignMessage returns a binary signature packet over content. It names the
// recipients, so that none of them can pass the message on as if it had been
// written to somebody else (RFC 9580, section 5.2.3.36).
func (i *Identity) SignMessage(content []byte, recipients []*Certificate, now time.Time) ([]byte, error) {
	message, config := i.newSignature(packet.SigTypeBinary, now), newSigningConfig()
	for _, recipient := range recipients {
		message.IntendedRecipients = append(message.IntendedRecipients,
			&packet.Recipient{KeyVersion: recipient.primary.Version, Fingerprint: recipient.primary.Fingerprint})
	}
	digest := message.Hash.New()
	digest.Write(content)
	if err := message.Sign(digest, i.signingKey, config); err != nil {
		return nil, fmt.Errorf("sign message: %w", err)
	}
	var encoded bytes.Buffer
	if err := message.Serialize(&encoded); err != nil {
		return nil, fmt.Errorf("encode message signature: %w", err)
	}
	return encoded.Bytes(), nil
}

// KeyID returns the key ID of the primary key, which signs messages.
func (i *Identity) KeyID() uint64 { return i.signingKey.KeyId }

// newSigningConfig disables the library's random salt notation, which would
// make certificates differ between devices.
func newSigningConfig() *packet.Config {
	return &packet.Config{NonDeterministicSignaturesViaNotation: new(bool)}
}

func (i *Identity) newSignature(kind packet.SignatureType, creationTime time.Time) *packet.Signature {
	return &packet.Signature{
		Version:      4,
		SigType:      kind,
		PubKeyAlgo:   packet.PubKeyAlgoEdDSA,
		Hash:         crypto.SHA256,
		CreationTime: creationTime,
		IssuerKeyId:  &i.signingKey.KeyId,
	}
}

// newSelfSignature returns a signature with the primary key's flags and features.
func (i *Identity) newSelfSignature(kind packet.SignatureType, creationTime uint32) *packet.Signature {
	result := i.newSignature(kind, time.Unix(int64(creationTime), 0))
	result.FlagsValid, result.FlagCertify, result.FlagSign = true, true, true
	result.SEIPDv1, result.SEIPDv2 = true, true
	if kind != packet.SigTypeDirectSignature {
		// Only GnuPG needs preferences, and it reads the User ID's signature.
		// Without them it falls back to Triple-DES and SHA-1.
		const hashSHA256 = 8
		result.PreferredHash = []uint8{hashSHA256}
		result.PreferredSymmetric = []uint8{uint8(packet.CipherAES128), uint8(packet.CipherAES256)}
	}
	return result
}
