package drain

import (
	"context"
	"errors"
	"maps"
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
	// maxFailedLookups bounds the memory while a witness does not answer.
	maxFailedLookups = 1 << 16
)

// lookupBackoff spaces the repeats of the lookups of RecoverLostAccounts.
var lookupBackoff = clock.Backoff{Initial: 10 * time.Second, Max: time.Hour}

func formatCopyName(owner address.Address) string { return "address " + owner.Local() }

func formatRestrictionName(owner address.Address) string { return "restriction " + owner.Local() }

// KeepCopies puts each later change of an address in copies. Call it before the first transaction.
func (s *Service) KeepCopies(copies account.Copies, wallClock *clock.Clock) {
	s.copies, s.wallClock, s.lostAccounts = copies, wallClock, make(chan address.Address, copyPageSize)
	s.hasLostAccounts = make(chan struct{}, 1)
	s.options.Mailboxes.OnPossiblyLostAccount(func(owner address.Address) {
		select {
		case s.lostAccounts <- owner:
		default: // The next deferred mail for owner reports it again.
		}
		select {
		case s.hasLostAccounts <- struct{}{}:
		default:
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
	// A login reports its account only once, so a failed lookup is repeated.
	failed := map[address.Address]bool{}
	var retryAt time.Time
	for failureCount := 0; s.wallClock.WaitUntil(ctx, retryAt, s.hasLostAccounts) == nil; {
		owners := map[address.Address]bool{}
		for range len(s.lostAccounts) {
			owners[<-s.lostAccounts] = true
		}
		if !retryAt.IsZero() && !retryAt.After(s.wallClock.Now()) {
			maps.Copy(owners, failed)
			failed, retryAt = map[address.Address]bool{}, time.Time{}
		}
		for page := range slices.Chunk(slices.Sorted(maps.Keys(owners)), copyPageSize) {
			if err := s.applyCopiesOf(ctx, page); err != nil && len(failed) < maxFailedLookups {
				s.options.Logger.Debug("cannot recover the drains of lost accounts", "error", err)
				for _, owner := range page {
					failed[owner] = true
				}
			}
			_ = s.wallClock.Sleep(ctx, lostAccountInterval) // The loop condition checks ctx.
		}
		if len(failed) == 0 || !s.options.Mailboxes.IsRecovering() {
			failed, retryAt, failureCount = map[address.Address]bool{}, time.Time{}, 0
		} else if retryAt.IsZero() {
			retryAt, failureCount = s.wallClock.Now().Add(lookupBackoff.Delay(failureCount)), failureCount+1
		}
	}
}

// applyCopiesOf applies the copies that it gets, also if a witness has not answered.
func (s *Service) applyCopiesOf(ctx context.Context, owners []address.Address) error {
	var stateNames, restrictionNames []string
	for _, owner := range owners {
		stateNames, restrictionNames = append(stateNames, formatCopyName(owner)), append(restrictionNames, formatRestrictionName(owner))
	}
	states, stateErr := s.copies.Get(ctx, stateNames...)
	restrictions, err := s.copies.Get(ctx, restrictionNames...)
	if err = errors.Join(stateErr, err); !slices.ContainsFunc(slices.Concat(states, restrictions), func(value []byte) bool { return value != nil }) {
		return err
	}
	return errors.Join(err, s.options.Store.Update(ctx, func(tx *store.Tx) error {
		isMinimal, err := account.IsMinimal(tx)
		for index := 0; index < len(owners) && err == nil && !isMinimal; index++ {
			// A lifted ban must precede the state, and the state may create the account.
			owner, restriction := owners[index], restrictions[index]
			err = errors.Join(s.applyRestriction(tx, owner, restriction), s.applyCopy(tx, owner, states[index]), s.applyRestriction(tx, owner, restriction))
		}
		return err
	}))
}

// applyRestriction gives the account of owner, if there is one, the restriction in value.
func (s *Service) applyRestriction(tx *store.Tx, owner address.Address, value []byte) error {
	row := store.NewDecoder(value, copyVersion)
	restriction := account.Restriction(row.ReadUint())
	holder, found, err := s.options.Accounts.Get(tx, owner)
	if err != nil || !found || row.Finish() != nil || holder.State == account.Deleted || holder.Restriction == restriction {
		return err
	}
	return s.Restrict(tx, owner, restriction)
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
