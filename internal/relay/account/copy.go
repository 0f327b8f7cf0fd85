package account

import (
	"context"
	"errors"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// A name that an app or the operator has chosen proves nothing about its password. After a restore, only
// a copy of the password's hash outside the store tells its owner from a stranger.

// Copies keeps values outside the store.
type Copies interface {
	Put(name string, value []byte)
	Get(ctx context.Context, names ...string) ([][]byte, error)
}

// copyVersion is that of the value that formatCopyName names.
const copyVersion = 1

func formatCopyName(owner address.Address) string { return "account " + owner.Local() }

// EncodeCopy returns what InsertCopy needs to create the account again. It includes the password's hash.
func (a Account) EncodeCopy() []byte {
	return store.NewEncoder(copyVersion).PutUint(uint64(a.verifier.scheme)).PutBytes(a.verifier.salt).PutBytes(a.verifier.digest).PutBytes(a.drainOrderKey).Bytes()
}

// KeepCopies puts each new account with a chosen name in copies. While mayHaveLostAccounts is true,
// a login looks a missing account up there. Call it before the first transaction.
func (s *Service) KeepCopies(copies Copies, mayHaveLostAccounts func() bool) {
	s.OnCreate(func(tx *store.Tx, created *Account) error {
		if !s.IsIssuedAddress(created.Address) {
			name, value := formatCopyName(created.Address), created.EncodeCopy()
			tx.OnCommit(func() { copies.Put(name, value) })
		}
		return nil
	})
	s.findCopy = func(ctx context.Context, owner address.Address) []byte {
		if !mayHaveLostAccounts() {
			return nil
		}
		values, _ := copies.Get(ctx, formatCopyName(owner)) // Sign-up must not depend on other relays.
		return values[0]
	}
}

// restoreAccount creates the account of owner from its copy, and reports whether there is one.
func (s *Service) restoreAccount(ctx context.Context, owner address.Address) (isRestored bool, _ error) {
	if s.findCopy == nil {
		return false, nil
	}
	value := s.findCopy(ctx, owner)
	if value == nil {
		return false, nil
	}
	return true, s.store.Update(ctx, func(tx *store.Tx) error { return s.InsertCopy(tx, owner, value) })
}

// InsertCopy creates the account of owner from a result of EncodeCopy, unless it exists.
func (s *Service) InsertCopy(tx *store.Tx, owner address.Address, value []byte) error {
	row, now := store.NewDecoder(value, copyVersion), s.clock.Now()
	restored := Account{
		Address: owner, LastLogin: now, ActiveSince: now,
		verifier: verifier{scheme: scheme(row.ReadUint()), salt: row.ReadBytes(), digest: row.ReadBytes()}, drainOrderKey: row.ReadBytes(),
	}
	if err := errors.Join(row.Finish(), s.checkUnknownAddress(tx)); err != nil {
		return err
	}
	if err := s.insertAccount(tx, restored); !errors.Is(err, ErrExists) {
		return err
	}
	return nil
}
