// Package certtest creates deterministic identities and certificates for tests.
package certtest

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

// InitialVersion is the version of a new User's relay list: 2026-01-01.
const InitialVersion = 1767225600

// Failer is the part of testing.TB and rapid.T that this package uses.
type Failer interface {
	Helper()
	Fatal(arguments ...any)
}

// User is an identity with a certificate that lists one address.
type User struct {
	Identity    *cert.Identity
	Certificate *cert.Certificate
	Address     address.Address
}

// NewRandom returns a deterministic stream of bytes for label.
func NewRandom(label string) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256([]byte(label)))
}

// NewUser derives a user from an address.
func NewUser(t Failer, owner address.Address) User {
	t.Helper()
	identity, err := cert.Generate(NewRandom(owner.String()), time.Unix(InitialVersion, 0))
	if err != nil {
		t.Fatal(err)
	}
	user := User{Identity: identity, Address: owner}
	user.Certificate = user.Certify(t, InitialVersion, owner)
	return user
}

// Certify returns another certificate of the user.
func (u User) Certify(t Failer, version uint32, addresses ...address.Address) *cert.Certificate {
	t.Helper()
	certificate, err := u.Identity.Certify(cert.RelayList{Addresses: addresses, Version: version}, cert.Notations{})
	if err != nil {
		t.Fatal(err)
	}
	return certificate
}

// NewPlainKey returns a key as a general OpenPGP program makes it: without a
// relay list and without SEIPD version 2.
func NewPlainKey(t Failer, owner address.Address) (*openpgp.Entity, *cert.Certificate) {
	t.Helper()
	entity, err := openpgp.NewEntity("", "", owner.String(), &packet.Config{
		Algorithm: packet.PubKeyAlgoEdDSA,
		Curve:     packet.Curve25519,
		Rand:      NewRandom(owner.String()),
		Time:      func() time.Time { return time.Unix(InitialVersion, 0) },
	})
	if err != nil {
		t.Fatal(err)
	}
	return entity, ParseEntity(t, entity)
}

// ParseEntity returns the certificate of a library key.
func ParseEntity(t Failer, entity *openpgp.Entity) *cert.Certificate {
	t.Helper()
	var encoded bytes.Buffer
	if err := entity.Serialize(&encoded); err != nil {
		t.Fatal(err)
	}
	certificate, err := cert.Parse(encoded.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	return certificate
}
