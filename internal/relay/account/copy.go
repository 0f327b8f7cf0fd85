package account

import (
	"context"
	"errors"
	"fmt"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
)

// A name that an app or the operator has chosen proves nothing about its password. After a restore, only
// a copy of the password's hash outside the store tells its owner from a stranger.

const copyKind, copyVersion = "account", 1

// errUnverifiedName means that a missing account may be one that the relay has lost.
var errUnverifiedName = fmt.Errorf("this relay has lost data, and cannot check now whether the address is taken; %w", ErrLimited)

// EncodeCopy returns what InsertCopy needs to create the account again. It includes the password's hash.
func (a Account) EncodeCopy() []byte {
	return store.NewEncoder(copyVersion).PutUint(uint64(a.verifier.scheme)).PutBytes(a.verifier.salt).PutBytes(a.verifier.digest).PutBytes(a.drainOrderKey).Bytes()
}

// KeepCopies puts each new account with a chosen name in copies, and has every login and Recover
// apply the copies that the store has lost. Call it before the first transaction.
func (s *Service) KeepCopies(copies *witness.Copies) {
	s.copies = copies
	s.OnCreate(func(tx *store.Tx, created *Account) error {
		if s.IsIssuedAddress(created.Address) {
			return nil
		}
		return copies.Put(tx, witness.FormatName(copyKind, created.Address), created.EncodeCopy())
	})
	copies.RegisterAccountValue(copyKind, func(tx *store.Tx, owner address.Address, value []byte) (bool, error) {
		return true, s.InsertCopy(tx, owner, value)
	})
}

// ListAddresses returns up to limit of the addresses that follow after, in the order of Scan.
func (s *Service) ListAddresses(reader store.Reader, after address.Address, limit int) (owners []address.Address, _ error) {
	err := s.Scan(reader, after, func(holder Account) (bool, error) {
		owners = append(owners, holder.Address)
		return len(owners) < limit, nil
	})
	return owners, err
}

// InsertCopy creates the account of owner from a result of EncodeCopy, unless it exists or the relay is minimal.
func (s *Service) InsertCopy(tx *store.Tx, owner address.Address, value []byte) error {
	row, now := store.NewDecoder(value, copyVersion), s.clock.Now()
	restored := Account{
		Address: owner, LastLogin: now, ActiveSince: now,
		verifier: verifier{scheme: scheme(row.ReadUint()), salt: row.ReadBytes(), digest: row.ReadBytes()}, drainOrderKey: row.ReadBytes(),
	}
	err := errors.Join(row.Finish(), s.checkUnknownAddress(tx))
	if err == nil {
		err = s.insertAccount(tx, restored)
	}
	if errors.Is(err, ErrExists) || errors.Is(err, ErrRetired) {
		return nil
	}
	return err
}

// findRecoveredAccount is findAccount after the copies of owner have been applied. For an account that
// stays missing, the transaction that creates it must apply the Lookup.
func (s *Service) findRecoveredAccount(ctx context.Context, owner address.Address, found bool, stored Account) (Account, bool, witness.Lookup, error) {
	if !found && s.CheckNewAddress(owner) != nil {
		return stored, false, witness.Lookup{}, nil
	}
	lookup, err := s.copies.LookUpAccount(ctx, owner, !found)
	if err == nil && lookup.HasCopies() {
		if err = s.store.Update(ctx, lookup.Apply); err == nil {
			stored, found, err = s.findAccount(ctx, owner)
		}
	}
	return stored, found, lookup, err
}

// RecoverCopies brings back what the store has lost of the account of owner, and returns an error if a
// missing one may be on a witness that does not answer.
func (s *Service) RecoverCopies(ctx context.Context, owner address.Address) error {
	return s.recoverAccount(ctx, owner, false)
}

// Recover is RecoverCopies before an operator's change. It also creates the account of an issued address, which may have no copy.
func (s *Service) Recover(ctx context.Context, owner address.Address) error {
	return s.recoverAccount(ctx, owner, s.IsIssuedAddress(owner))
}

func (s *Service) recoverAccount(ctx context.Context, owner address.Address, createsIssued bool) error {
	stored, found, err := s.findAccount(ctx, owner)
	if err != nil {
		return err
	}
	_, found, lookup, err := s.findRecoveredAccount(ctx, owner, found, stored)
	switch {
	case err != nil || found:
		return err
	case createsIssued:
		return s.store.Update(ctx, func(tx *store.Tx) error {
			return errors.Join(s.InsertCopy(tx, owner, Account{verifier: verifier{scheme: schemeIssued}}.EncodeCopy()), lookup.Apply(tx))
		})
	case !lookup.IsComplete():
		return errUnverifiedName
	}
	return nil
}
