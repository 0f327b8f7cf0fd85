package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"example.org/vostok/internal/format/eddsa"
)

const (
	// MaxPlaintextSize limits the content of a record, in bytes.
	MaxPlaintextSize = 128 << 10
	// MaxCiphertextSize is the size of the largest record's ciphertext.
	MaxCiphertextSize = headerSize + MaxPlaintextSize + paddingStep + chacha20poly1305.Overhead

	formatVersion = 1
	headerSize    = 1 + chacha20poly1305.NonceSizeX
	// paddingStep hides small differences, such as the length of an address.
	paddingStep   = 256
	paddingMarker = 0x80

	signatureContext = "vostok record v1\x00"
)

// Key names a record. It is the public key that verifies it.
type Key [ed25519.PublicKeySize]byte

// ParseKey reverses [Key.String].
func ParseKey(text string) (Key, error) {
	decoded, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || len(decoded) != len(Key{}) {
		return Key{}, fmt.Errorf("record key is not %d bytes in unpadded base64url", len(Key{}))
	}
	return Key(decoded), nil
}

// String returns the key in unpadded base64url.
func (k Key) String() string { return base64.RawURLEncoding.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) (err error) {
	*k, err = ParseKey(string(text))
	return err
}

// Record is one version of the value under a key. It does not contain the key,
// so a reader always verifies against the key that it asked for.
type Record struct {
	// Sequence is at least 1. A relay replaces a record only with a greater one.
	Sequence   uint64 `json:"sequence"`
	Ciphertext []byte `json:"ciphertext"`
	Signature  []byte `json:"signature"`
}

// Signer writes the records of one key.
type Signer struct{ private ed25519.PrivateKey }

// NewSigner derives a Signer from a secret seed.
func NewSigner(seed [32]byte) Signer { return Signer{ed25519.NewKeyFromSeed(seed[:])} }

// Key returns the key of the signer's records.
func (s Signer) Key() Key { return Key(s.private.Public().(ed25519.PublicKey)) }

// Seal pads plaintext, encrypts it under encryptionKey with a random nonce, and
// signs the result.
func (s Signer) Seal(encryptionKey [32]byte, sequence uint64, plaintext []byte) (Record, error) {
	if len(plaintext) > MaxPlaintextSize {
		return Record{}, fmt.Errorf("record has %d bytes, the limit is %d", len(plaintext), MaxPlaintextSize)
	}
	cipher, err := chacha20poly1305.NewX(encryptionKey[:])
	if err != nil {
		return Record{}, err
	}
	padded := make([]byte, (len(plaintext)/paddingStep+1)*paddingStep)
	padded[copy(padded, plaintext)] = paddingMarker
	nonce := make([]byte, cipher.NonceSize())
	_, _ = rand.Read(nonce) // crypto/rand.Read never fails.
	key := s.Key()
	sealed := Record{Sequence: sequence, Ciphertext: cipher.Seal(append([]byte{formatVersion}, nonce...), nonce, padded, key[:])}
	sealed.Signature = ed25519.Sign(s.private, sealed.buildSignedMessage())
	return sealed, sealed.Validate()
}

func (r Record) buildSignedMessage() []byte {
	digest := sha256.Sum256(r.Ciphertext)
	return slices.Concat([]byte(signatureContext), binary.BigEndian.AppendUint64(nil, r.Sequence), digest[:])
}

// Validate checks the sizes and the sequence number, but not the signature.
func (r Record) Validate() error {
	switch {
	case r.Sequence == 0:
		return errors.New("record sequence is 0, expected at least 1")
	case len(r.Ciphertext) > MaxCiphertextSize:
		return fmt.Errorf("record ciphertext has %d bytes, the limit is %d", len(r.Ciphertext), MaxCiphertextSize)
	case len(r.Signature) != ed25519.SignatureSize:
		return fmt.Errorf("record signature has %d bytes, expected %d", len(r.Signature), ed25519.SignatureSize)
	}
	return nil
}

// Verify returns nil if the owner of key signed the record.
func (r Record) Verify(key Key) error {
	if err := r.Validate(); err != nil {
		return err
	}
	if !eddsa.Verify(key[:], r.buildSignedMessage(), r.Signature) {
		return errors.New("record signature is invalid")
	}
	return nil
}

// Open verifies the record and returns its plaintext.
func (r Record) Open(key Key, encryptionKey [32]byte) ([]byte, error) {
	if err := r.Verify(key); err != nil {
		return nil, err
	}
	return r.OpenVerified(key, encryptionKey)
}

// OpenVerified is Open for a record that has passed [Record.Verify].
func (r Record) OpenVerified(key Key, encryptionKey [32]byte) ([]byte, error) {
	if len(r.Ciphertext) < headerSize || r.Ciphertext[0] != formatVersion {
		return nil, fmt.Errorf("record ciphertext does not have format version %d", formatVersion)
	}
	cipher, err := chacha20poly1305.NewX(encryptionKey[:])
	if err != nil {
		return nil, err
	}
	padded, err := cipher.Open(nil, r.Ciphertext[1:headerSize], r.Ciphertext[headerSize:], key[:])
	if err != nil {
		return nil, fmt.Errorf("decrypt record: %w", err)
	}
	plaintext, hasMarker := bytes.CutSuffix(bytes.TrimRight(padded, "\x00"), []byte{paddingMarker})
	if !hasMarker {
		return nil, errors.New("record padding is invalid")
	}
	return plaintext, nil
}

// Equal reports whether both are the same signed record.
func (r Record) Equal(other Record) bool {
	return r.Sequence == other.Sequence && bytes.Equal(r.Signature, other.Signature) && bytes.Equal(r.Ciphertext, other.Ciphertext)
}
