package cert

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

// noExpiry is the expiry of a key without one, in Unix seconds.
const noExpiry = math.MaxInt64

var (
	// ErrRevoked means that the holder has revoked the key.
	ErrRevoked = errors.New("is revoked")
	// ErrExpired means that the key is past the expiry that its holder set.
	ErrExpired = errors.New("has expired")
)

// getExpiry returns the expiry that binding gives key, in Unix seconds.
func getExpiry(key *packet.PublicKey, binding *signature) int64 {
	if binding == nil || binding.KeyLifetimeSecs == nil || *binding.KeyLifetimeSecs == 0 {
		return noExpiry
	}
	return key.CreationTime.Unix() + int64(*binding.KeyLifetimeSecs)
}

// getPrimaryExpiry follows RFC 9580, section 5.2.3.10: a version 4 key has its
// properties in the User ID's signature, with the direct one as a default.
func (c *components) getPrimaryExpiry() int64 {
	if c.primary.Version < 6 && c.certification != nil && c.certification.KeyLifetimeSecs != nil {
		return getExpiry(c.primary, c.certification)
	}
	return getExpiry(c.primary, c.direct)
}

// getRevocationStart returns the first signature time that revocation
// invalidates. Only a key that was superseded or retired keeps its earlier
// signatures (RFC 9580, section 5.2.3.31).
func getRevocationStart(revocation *signature) int64 {
	switch {
	case revocation == nil:
		return math.MaxInt64
	case revocation.RevocationReason != nil && (*revocation.RevocationReason == packet.KeySuperseded || *revocation.RevocationReason == packet.KeyRetired):
		return revocation.CreationTime.Unix()
	}
	return math.MinInt64
}

// selectStricter returns the revocation that invalidates more signatures.
func selectStricter(current, candidate *signature) *signature {
	if getRevocationStart(candidate) < getRevocationStart(current) {
		return candidate
	}
	return current
}

func allowsEncryption(key *packet.PublicKey, binding *signature) bool {
	return binding != nil && key.PubKeyAlgo.CanEncrypt() && checkAlgorithm(key) == nil &&
		(binding.FlagEncryptCommunications || binding.FlagEncryptStorage)
}

// HasRevocation reports whether the primary key or a subkey is revoked.
func (c *Certificate) HasRevocation() bool {
	return c.revocation != nil || slices.ContainsFunc(c.subkeys, func(entry subkey) bool { return entry.revocation != nil })
}

// listRecipients returns the encryption keys that are not revoked, newest first.
// It fails if there is none.
func (c *Certificate) listRecipients() ([]Recipient, error) {
	if c.revocation != nil {
		return nil, fmt.Errorf("key %s %w", c.fingerprint, ErrRevoked)
	}
	var recipients []Recipient
	add := func(key *packet.PublicKey, expiry int64) {
		recipients = append(recipients, Recipient{Key: key, SupportsSEIPDv2: c.SupportsSEIPDv2(), expiry: min(expiry, c.getPrimaryExpiry())})
	}
	for _, entry := range c.subkeys {
		if entry.revocation == nil && allowsEncryption(entry.key, entry.binding) {
			add(entry.key, getExpiry(entry.key, entry.binding))
		}
	}
	if len(recipients) == 0 && (allowsEncryption(c.primary, c.direct) || allowsEncryption(c.primary, c.certification)) {
		add(c.primary, noExpiry)
	}
	switch {
	case len(recipients) > 0:
		return recipients, nil
	case c.HasRevocation():
		return nil, fmt.Errorf("the encryption subkey of key %s %w", c.fingerprint, ErrRevoked)
	}
	return nil, fmt.Errorf("key %s has no valid encryption subkey", c.fingerprint)
}

// getLongestLived returns the first of the keys that expire last.
func getLongestLived(recipients []Recipient) Recipient {
	best := recipients[0]
	for _, candidate := range recipients {
		if candidate.expiry > best.expiry {
			best = candidate
		}
	}
	return best
}

// SelectEncryptionKey returns the newest encryption key that is valid at now,
// which for Autocrypt 2 is the rotating subkey while it lasts.
func (c *Certificate) SelectEncryptionKey(now time.Time) (*packet.PublicKey, error) {
	recipients, err := c.listRecipients()
	if err != nil {
		return nil, err
	}
	// A key from the future is the last resort, since the clock may be behind.
	selected := getLongestLived(recipients)
	if index := slices.IndexFunc(recipients, func(candidate Recipient) bool {
		return !candidate.Key.CreationTime.After(now) && candidate.expiry > now.Unix()
	}); index >= 0 {
		selected = recipients[index]
	}
	if err := selected.CheckExpiry(now); err != nil {
		return nil, err
	}
	return selected.Key, nil
}

// CanEncrypt reports whether the certificate has an encryption key that is not
// revoked. The key may have expired.
func (c *Certificate) CanEncrypt() bool {
	_, err := c.listRecipients()
	return err == nil
}

// listSigningKeys includes revoked and expired keys. The primary key comes first,
// without a binding.
func (c *Certificate) listSigningKeys() []subkey {
	keys := []subkey{{key: c.primary}}
	for _, entry := range c.subkeys {
		if entry.binding == nil || entry.binding.FlagSign {
			keys = append(keys, entry)
		}
	}
	return keys
}

// ListSigningKeyIDs returns the key IDs under which the holder may sign.
func (c *Certificate) ListSigningKeyIDs() (ids []uint64) {
	for _, entry := range c.listSigningKeys() {
		ids = append(ids, entry.key.KeyId)
	}
	return ids
}

// FindSigningKey returns the primary key or signing subkey that message names as
// its issuer. It fails if that key was revoked or had expired when message was
// made. It does not verify message.
func (c *Certificate) FindSigningKey(message *packet.Signature) (*packet.PublicKey, error) {
	signedAt := message.CreationTime.Unix()
	for _, entry := range c.listSigningKeys() {
		switch {
		case !message.CheckKeyIdOrFingerprint(entry.key):
			continue
		case signedAt >= min(getRevocationStart(c.revocation), getRevocationStart(entry.revocation)), entry.key != c.primary && entry.binding == nil:
			return nil, fmt.Errorf("the signing key of %s %w", c.fingerprint, ErrRevoked)
		case signedAt >= min(c.getPrimaryExpiry(), getExpiry(entry.key, entry.binding)):
			return nil, fmt.Errorf("the signing key of %s %w", c.fingerprint, ErrExpired)
		}
		if err := checkAlgorithm(entry.key); err != nil {
			return nil, err
		}
		return entry.key, nil
	}
	return nil, fmt.Errorf("key %s did not make the signature", c.fingerprint)
}
