package drain

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// A restored store lacks the later states of its addresses, and their owners may be offline for weeks or
// use an app that never repeats one. So each state has a copy outside the store.

const (
	copyVersion = 1
	// copyPageSize addresses are looked up together.
	copyPageSize = timerBatchSize
	// lostAccountInterval separates the pages of RecoverLostAccounts, which any sender can fill.
	lostAccountInterval = time.Second
)

func formatCopyName(owner address.Address) string { return "address " + owner.Local() }

// KeepCopies puts each later change of an address in copies. Call it before the first transaction.
func (s *Service) KeepCopies(copies account.Copies, wallClock *clock.Clock) {
	s.copies, s.wallClock, s.lostAccounts = copies, wallClock, make(chan address.Address, copyPageSize)
	s.options.Mailboxes.OnPossiblyLostAccount(func(owner address.Address) {
		select {
		case s.lostAccounts <- owner:
		default: // The next deferred mail for owner reports it again.
		}
	})
}

// putCopy follows a change of current, which is now in the phase next. The caller saves current. The copy
// includes the account, because a user who has left does not log in to create it again.
func (s *Service) putCopy(tx *store.Tx, current *state, next phase) error {
	if s.copies == nil {
		return nil
	}
	holder, _, err := s.options.Accounts.Get(tx, current.owner)
	current.revision = max(current.revision+1, uint64(s.wallClock.Now().UnixMicro()))
	row := store.NewEncoder(copyVersion).PutUint(uint64(next)).PutUint(uint64(current.version)).PutBool(current.stripsIDs).
		PutUint(current.revision).PutBool(current.isOverride).PutBytes(holder.EncodeCopy()).PutUint(uint64(len(current.targets)))
	for _, entry := range current.targets {
		row.PutString(entry.address.String())
	}
	name := formatCopyName(current.owner)
	tx.OnCommit(func() { s.copies.Put(name, row.Bytes()) })
	return err
}

// ApplyCopies brings every address into the state of its copy, if that is newer. After an error, call it again.
func (s *Service) ApplyCopies(ctx context.Context) (failure error) {
	for after := address.Address(""); ; {
		var owners []address.Address
		err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
			return s.options.Accounts.Scan(reader, after, func(holder account.Account) (bool, error) {
				owners = append(owners, holder.Address)
				return len(owners) < copyPageSize, nil
			})
		})
		if err != nil || len(owners) == 0 {
			return errors.Join(failure, err)
		}
		if after, err = owners[len(owners)-1], s.applyCopiesOf(ctx, owners); err != nil {
			failure = err
		}
	}
}

// RecoverLostAccounts applies, until ctx ends, the copies of the addresses that ApplyCopies cannot list
// because their accounts are newer than the store. It learns of them from their mail and logins.
func (s *Service) RecoverLostAccounts(ctx context.Context) {
	for {
		var owners []address.Address
		select {
		case <-ctx.Done():
			return
		case owner := <-s.lostAccounts:
			owners = append(owners, owner)
		}
		for range len(s.lostAccounts) {
			owners = append(owners, <-s.lostAccounts)
		}
		slices.Sort(owners)
		if err := s.applyCopiesOf(ctx, slices.Compact(owners)); err != nil {
			s.options.Logger.Debug("cannot recover the drains of lost accounts", "error", err)
		}
		_ = s.wallClock.Sleep(ctx, lostAccountInterval) // The select checks ctx.
	}
}

// applyCopiesOf applies the copies that it gets, also if a witness has not answered.
func (s *Service) applyCopiesOf(ctx context.Context, owners []address.Address) error {
	var names []string
	for _, owner := range owners {
		names = append(names, formatCopyName(owner))
	}
	values, err := s.copies.Get(ctx, names...)
	if !slices.ContainsFunc(values, func(value []byte) bool { return value != nil }) {
		return err
	}
	return errors.Join(err, s.options.Store.Update(ctx, func(tx *store.Tx) error {
		isMinimal, err := account.IsMinimal(tx)
		for index := 0; index < len(values) && err == nil && !isMinimal; index++ {
			err = s.applyCopy(tx, owners[index], values[index])
		}
		return err
	}))
}

// applyCopy replaces the state of owner if value has a greater version, or an equal one and a greater revision.
func (s *Service) applyCopy(tx *store.Tx, owner address.Address, value []byte) error {
	row := store.NewDecoder(value, copyVersion)
	next := assertion{phase: phase(row.ReadUint()), DrainRequest: api.DrainRequest{Version: uint32(row.ReadUint()), StripsIDs: row.ReadBool()}}
	revision, isOverride, accountCopy := row.ReadUint(), row.ReadBool(), row.ReadBytes()
	for range row.ReadCount() {
		next.ForwardTo = append(next.ForwardTo, address.Address(row.ReadString()))
	}
	if row.Finish() != nil {
		return nil
	}
	// An active address is left to its next login, since the operator may have deleted its account.
	if next.phase != phaseActive {
		if err := s.options.Accounts.InsertCopy(tx, owner, accountCopy); err != nil {
			return err
		}
	}
	holder, found, accountErr := s.options.Accounts.Get(tx, owner)
	current, err := s.loadState(tx, owner)
	if err := errors.Join(accountErr, err); err != nil || !found || holder.State == account.Deleted || holder.Restriction == account.Banned {
		return err
	}
	if next.Version < current.version || next.Version == current.version && revision <= current.revision {
		return nil
	}
	current.version, current.revision = next.Version, revision
	if holder.State == account.Retired {
		if next.phase == phaseRetired {
			return s.saveState(tx, current)
		}
		current.forwardedUID, err = 0, s.options.Accounts.Reactivate(tx, owner)
	}
	if err := errors.Join(err, s.enterPhase(tx, current, next)); err != nil {
		return err
	}
	if current.isActive() {
		current.isOverride = isOverride
		s.scheduleBacklog(tx, current)
	}
	return s.saveState(tx, current)
}
