package account

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/drainorder"
	"example.org/vostok/internal/relay/store"
)

// Issued credentials prove their account after the relay has lost it, as in a restore.
// Both parts are a nonce with a MAC, in base32. The password's MAC shows that the relay
// has admitted the account. The local part's shows that no other password may have it.
const (
	localNonceLength, localMACLength       = 9, 5
	passwordNonceLength, passwordMACLength = 26, 13
)

// computeMAC returns length digits that depend on the issuer key, the domain and fields.
func (s *Service) computeMAC(length int, fields ...string) string {
	input := store.NewEncoder(1).PutString(s.domain)
	for _, field := range fields {
		input.PutString(field)
	}
	mac := hmac.New(sha256.New, s.issuerKey)
	mac.Write(input.Bytes())
	return base32.StdEncoding.EncodeToString(mac.Sum(nil))[:length]
}

func (s *Service) formatIssuedAddress(nonce string) address.Address {
	return address.Address(nonce + strings.ToLower(s.computeMAC(localMACLength, "address", nonce)) + "@" + s.domain)
}

func (s *Service) formatIssuedPassword(owner address.Address, nonce string) string {
	return nonce + s.computeMAC(passwordMACLength, "password", owner.String(), nonce)
}

// IsIssuedAddress reports whether the relay has chosen owner at a sign-up. That needs no store.
func (s *Service) IsIssuedAddress(owner address.Address) bool {
	local := owner.Local()
	return len(local) > localNonceLength && owner == s.formatIssuedAddress(local[:localNonceLength])
}

func (s *Service) isIssuedPassword(owner address.Address, password string) bool {
	return len(password) > passwordNonceLength && hmac.Equal([]byte(password), []byte(s.formatIssuedPassword(owner, password[:passwordNonceLength])))
}

// IssuePassword returns a new password with which owner can always be created again.
// Reveal it only once the account exists.
func (s *Service) IssuePassword(owner address.Address) string {
	return drainorder.DrawPassword(func(int) string { return s.formatIssuedPassword(owner, rand.Text()) })
}

// IssueAccount signs up under credentials that the relay chooses. They follow from seed,
// a secret of the client, so a repeated call logs in to the same account.
func (s *Service) IssueAccount(ctx context.Context, seed string) (account Account, password string, err error) {
	return s.IssueAccountIf(ctx, seed, func(context.Context) error { return nil })
}

// IssueAccountIf is IssueAccount with a check that follows the Gate's. An error from it is returned, and creates no account.
func (s *Service) IssueAccountIf(ctx context.Context, seed string, check func(context.Context) error) (account Account, password string, err error) {
	if err := checkPasswordLength(seed); err != nil {
		return Account{}, "", err
	}
	owner := s.formatIssuedAddress(strings.ToLower(s.computeMAC(localNonceLength, "address nonce", seed)))
	password = drainorder.DrawPassword(func(attempt int) string {
		return s.formatIssuedPassword(owner, s.computeMAC(passwordNonceLength, "password nonce"+strings.Repeat("+", attempt), seed))
	})
	admit := func(ctx context.Context) error {
		if err := s.gate.AdmitSignUp(ctx); err != nil {
			return err
		}
		return check(ctx)
	}
	if account, err = s.logIn(ctx, owner, password, true, admit); err != nil {
		return Account{}, "", err
	}
	return account, password, nil
}

// admitCreation decides whether a login may create the missing account of owner.
func (s *Service) admitCreation(ctx context.Context, owner address.Address, password string) error {
	switch {
	case s.isIssuedPassword(owner, password):
		return s.store.ViewLocal(ctx, s.checkUnknownAddress)
	case s.IsIssuedAddress(owner):
		s.gate.RecordWrongPassword(ctx)
		return ErrWrongPassword
	}
	return s.gate.AdmitSignUp(ctx)
}
