package locator

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/record"
)

// MaxRelays is the number of relays that a locator names at most.
const MaxRelays = 3

const (
	formatVersion = 1
	secretSize    = 16
	headerSize    = 1 + len(record.Key{}) + secretSize
)

// Locator names the record that holds an account's current certificate.
type Locator struct {
	Key record.Key
	// Relays has one to MaxRelays domains.
	Relays []string
	secret [secretSize]byte
}

// Owner writes the record of a Locator.
type Owner struct {
	Locator
	signer record.Signer
}

// Derive returns the locator of identity. Locators of different rotation IDs cannot
// be linked, and the holder of one cannot read the record of another.
func Derive(identity *cert.Identity, rotationID string, relays []string) Owner {
	signer := record.NewSigner(identity.DeriveSecret("locator signing " + rotationID))
	secret := identity.DeriveSecret("locator encryption " + rotationID)
	return Owner{Locator: Locator{Key: signer.Key(), Relays: relays, secret: [secretSize]byte(secret[:])}, signer: signer}
}

// Marshal returns the value of the certificate's notation, or nil if l has no
// relay.
func (l Locator) Marshal() []byte {
	if len(l.Relays) == 0 {
		return nil
	}
	return slices.Concat([]byte{formatVersion}, l.Key[:], l.secret[:], []byte(strings.Join(l.Relays, ",")))
}

// Parse reverses [Locator.Marshal].
func Parse(data []byte) (Locator, error) {
	if len(data) <= headerSize || data[0] != formatVersion {
		return Locator{}, fmt.Errorf("certificate has no locator of format %d", formatVersion)
	}
	parsed := Locator{
		Key:    record.Key(data[1:]),
		secret: [secretSize]byte(data[headerSize-secretSize:]),
		Relays: strings.Split(string(data[headerSize:]), ","),
	}
	return parsed, ValidateRelays(parsed.Relays)
}

// ValidateRelays returns an error unless a locator can name domains.
func ValidateRelays(domains []string) error {
	if len(domains) > MaxRelays {
		return fmt.Errorf("%d record relays are named, the limit is %d", len(domains), MaxRelays)
	}
	for _, domain := range domains {
		if parsed, err := address.ParseDomain(domain); err != nil || parsed != domain {
			return fmt.Errorf("record relay %.80q is not a normalized domain", domain)
		}
	}
	return nil
}

func (l Locator) deriveEncryptionKey() [32]byte {
	return sha256.Sum256(append([]byte("vostok locator v1 "), l.secret[:]...))
}

// Seal returns the record for certificate. Its sequence number is the version
// followed by the time, so no write needs a read: a stale device cannot replace
// a newer list, and a later write of the same list renews the record.
func (o Owner) Seal(certificate *cert.Certificate, now time.Time) (record.Record, error) {
	return o.seal(certificate.Bytes(), certificate.RelayList().Version, now)
}

// SealAddresses is Seal for the record of an invite link, which holds only a relay list.
func (o Owner) SealAddresses(addresses []address.Address, version uint32, now time.Time) (record.Record, error) {
	return o.seal([]byte(address.Join(addresses, ",")), version, now)
}

func (o Owner) seal(content []byte, version uint32, now time.Time) (record.Record, error) {
	return o.signer.Seal(o.deriveEncryptionKey(), uint64(version)<<32|uint64(uint32(now.Unix())), content)
}

// OpenAddresses reverses [Owner.SealAddresses].
func (l Locator) OpenAddresses(sealed record.Record) (addresses []address.Address, err error) {
	plaintext, err := sealed.Open(l.Key, l.deriveEncryptionKey())
	if err != nil {
		return nil, err
	}
	// The last part of too long a list has a comma, which no address does.
	for _, text := range strings.SplitN(string(plaintext), ",", cert.MaxAddresses) {
		parsed, err := address.Parse(text)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, parsed)
	}
	return addresses, nil
}

// GetVersion returns the list version that a record claims, without verifying it.
func GetVersion(sealed record.Record) uint32 { return uint32(sealed.Sequence >> 32) }

// ComputeLastSequence returns the greatest sequence number of a record of version.
func ComputeLastSequence(version uint32) uint64 { return uint64(version)<<32 | math.MaxUint32 }

// Open returns the verified certificate in a record. It must be that of owner.
func (l Locator) Open(sealed record.Record, owner cert.Fingerprint) (*cert.Certificate, error) {
	plaintext, err := sealed.Open(l.Key, l.deriveEncryptionKey())
	if err != nil {
		return nil, err
	}
	certificate, err := cert.Parse(plaintext)
	if err != nil {
		return nil, err
	}
	if certificate.Fingerprint() != owner {
		return nil, errors.New("locator record holds the certificate of another key")
	}
	return certificate, nil
}
