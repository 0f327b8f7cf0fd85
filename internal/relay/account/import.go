package account

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"time"

	"github.com/go-crypt/crypt/algorithm/shacrypt"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// cryptPattern matches a SHA-512 crypt hash of fewer than a million rounds.
var cryptPattern = regexp.MustCompile(`^\$6\$(rounds=[0-9]{4,6}\$)?[./0-9A-Za-z]{1,16}\$[./0-9A-Za-z]{86}$`)

// ForeignHash is the password hash of another mail server. The zero value matches no
// password.
type ForeignHash struct{ encoded string }

// ParseForeignHash reads a hash in Dovecot's form "{SHA512-CRYPT}$6$...". Its error
// does not quote text.
func ParseForeignHash(text string) (ForeignHash, error) {
	encoded := strings.TrimPrefix(strings.TrimPrefix(strings.TrimSpace(text), "{SHA512-CRYPT}"), "{CRYPT}")
	if !cryptPattern.MatchString(encoded) {
		return ForeignHash{}, fmt.Errorf("the password hash of %d bytes is not of the scheme SHA512-CRYPT", len(text))
	}
	return ForeignHash{encoded}, nil
}

func matchCryptHash(encoded []byte, password string) (bool, error) {
	if len(encoded) == 0 || len(password) > maxPasswordLength {
		return false, nil
	}
	if !bytes.Contains(encoded, []byte("$rounds=")) {
		encoded = bytes.Replace(encoded, []byte("$6$"), []byte("$6$rounds=5000$"), 1) // The default of crypt(3).
	}
	digest, err := shacrypt.Decode(string(encoded))
	if err != nil {
		return false, fmt.Errorf("decode imported password hash: %w", err)
	}
	return digest.MatchAdvanced(password)
}

// Import creates an account of another mail server, or updates one that it has created
// earlier. idleTime has passed since its last login. A password that
// has been used on this relay stays.
func (s *Service) Import(tx *store.Tx, owner address.Address, hash ForeignHash, idleTime time.Duration) error {
	if owner.Domain() != s.domain || IsReserved(owner.Local()) {
		return s.CheckNewAddress(owner)
	}
	_, found, err := s.Get(tx.BypassCache(), owner)
	if err != nil {
		return err
	}
	lastLogin, imported := s.clock.Now().Add(-max(idleTime, 0)), verifier{scheme: schemeCrypt, digest: []byte(hash.encoded)}
	if !found {
		// Two days of history make the account an established one.
		return s.insertAccount(tx, Account{
			Address: owner, Nonce: rand.Uint32(), LastLogin: lastLogin, ActiveSince: lastLogin.Add(-2 * LoginResolution), verifier: imported,
		})
	}
	return s.modifyAccount(tx, owner, func(stored *Account) {
		if stored.verifier.scheme == schemeCrypt {
			stored.verifier = imported
		}
		if lastLogin.After(stored.LastLogin) {
			stored.LastLogin = lastLogin
		}
	})
}

// GetForeignHash returns the hash of an imported account until its first login, and otherwise the zero value.
func (a Account) GetForeignHash() ForeignHash {
	if a.verifier.scheme != schemeCrypt {
		return ForeignHash{}
	}
	return ForeignHash{string(a.verifier.digest)}
}

// UndoImport removes an account that nobody has used on this relay. Unlike after Delete,
// a login can create it again.
func (s *Service) UndoImport(tx *store.Tx, owner address.Address) error {
	existing, found, err := s.Get(tx, owner)
	if !found {
		return err
	}
	tx.Delete(buildKey(owner))
	tx.OnCommit(func() { s.logins.remove(owner) })
	return tx.AddUint(buildCountKey(existing.State), -1)
}

// CopyRetired adds an account of another store of this relay, as retired unless it is
// deleted. Its last login was idleTime ago.
func (s *Service) CopyRetired(tx *store.Tx, account Account, idleTime time.Duration) error {
	if account.State != Deleted {
		now := s.clock.Now()
		account.State, account.RetiredAt, account.LastLogin, account.ActiveSince = Retired, now, now.Add(-idleTime), now
	}
	return s.insertAccount(tx, account)
}

// RetireUnknownAddresses makes logins treat an address without an account as deleted, for
// as long as the relay has advice for retired addresses.
func RetireUnknownAddresses(tx *store.Tx) { tx.SetUint(store.NewKey(tableAllRetired), 1) }

// IsMinimal reports whether RetireUnknownAddresses was called on the store.
func IsMinimal(reader store.Reader) (bool, error) {
	_, found, err := reader.Get(store.NewKey(tableAllRetired))
	return found, err
}

// errMinimal refuses whatever would give a minimal relay an active address.
var errMinimal = fmt.Errorf("%w, since this minimal relay accepts no mail", ErrRetired)

func checkNotMinimal(reader store.Reader) error {
	isMinimal, err := IsMinimal(reader)
	if isMinimal {
		return errMinimal
	}
	return err
}

// checkUnknownAddress returns ErrRetired with the advice if RetireUnknownAddresses applies.
func (s *Service) checkUnknownAddress(reader store.Reader) error {
	isMinimal, err := IsMinimal(reader)
	if !isMinimal || s.formatAdvice == nil {
		return err
	}
	advice, err := s.formatAdvice(reader)
	if advice == "" {
		return err
	}
	return fmt.Errorf("%w; %s", ErrRetired, advice)
}
