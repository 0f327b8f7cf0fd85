package drain

import (
	"errors"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
)

// A restored store lacks the later states of its addresses, and their owners may be offline for weeks or
// use an app that never repeats one. So each state has a copy outside the store.

const stateCopyKind, restrictionCopyKind, copyVersion = "address", "restriction", 1

// overrideCopyVersion is that of the copy of an override, which ends with ownerPhase.
const overrideCopyVersion = 2

// unreadCopyDelay postpones a retirement while no witness has answered since a loss.
const unreadCopyDelay = time.Hour

// KeepCopies puts each later change of an address in copies. Call it before the first transaction.
func (s *Service) KeepCopies(copies *witness.Copies, wallClock *clock.Clock) {
	s.copies, s.wallClock = copies, wallClock
	// A lifted ban must precede the state.
	copies.RegisterAccountValue(restrictionCopyKind, s.applyRestriction)
	copies.RegisterAccountValue(stateCopyKind, s.applyCopy)
}

func (s *Service) putRestrictionCopy(tx *store.Tx, owner address.Address, restriction account.Restriction) error {
	return s.copies.Put(tx, witness.FormatName(restrictionCopyKind, owner), store.NewEncoder(copyVersion).PutUint(uint64(restriction)).Bytes())
}

// putCopy follows a change of current, which is now in the phase next. The caller saves current. The copy
// includes the account, because a user who has left does not log in to create it again.
func (s *Service) putCopy(tx *store.Tx, current *state, next phase) error {
	if s.copies == nil {
		return nil
	}
	holder, _, err := s.options.Accounts.Get(tx, current.owner)
	current.revision = max(current.revision+1, uint64(s.wallClock.Now().UnixMicro()))
	version := byte(copyVersion)
	if current.isOverride {
		version = overrideCopyVersion
	}
	row := store.NewEncoder(version).PutUint(uint64(next)).PutUint(uint64(current.version)).PutBool(current.stripsIDs).
		PutUint(current.revision).PutBool(current.isOverride).PutBytes(holder.EncodeCopy()).PutUint(uint64(len(current.targets)))
	for _, entry := range current.targets {
		row.PutString(entry.address.String())
	}
	if current.isOverride {
		row.PutUint(uint64(current.ownerPhase))
	}
	return errors.Join(err, s.copies.Put(tx, witness.FormatName(stateCopyKind, current.owner), row.Bytes()))
}

// applyRestriction gives the account of owner, if there is one, the restriction in value.
func (s *Service) applyRestriction(tx *store.Tx, owner address.Address, value []byte) (isApplied bool, _ error) {
	row := store.NewDecoder(value, copyVersion)
	restriction := account.Restriction(row.ReadUint())
	holder, found, err := s.options.Accounts.Get(tx, owner)
	if err != nil || !found || row.Finish() != nil || holder.State == account.Deleted || holder.Restriction == restriction {
		return found, err
	}
	return true, s.Restrict(tx, owner, restriction)
}

// applyCopy replaces the state of owner if value has a greater version, or an equal one and a greater revision.
func (s *Service) applyCopy(tx *store.Tx, owner address.Address, value []byte) (isApplied bool, _ error) {
	version := store.SelectVersion(value, copyVersion, overrideCopyVersion)
	row := store.NewDecoder(value, version)
	next := assertion{phase: phase(row.ReadUint()), DrainRequest: api.DrainRequest{Version: uint32(row.ReadUint()), StripsIDs: row.ReadBool()}}
	revision, isOverride, accountCopy := row.ReadUint(), row.ReadBool(), row.ReadBytes()
	for range row.ReadCount() {
		next.ForwardTo = append(next.ForwardTo, address.Address(row.ReadString()))
	}
	ownerPhase := phaseActive
	if version == overrideCopyVersion {
		ownerPhase = phase(row.ReadUint())
	}
	if isMinimal, err := account.IsMinimal(tx); err != nil || isMinimal || row.Finish() != nil {
		return false, err
	}
	if err := s.options.Accounts.InsertCopy(tx, owner, accountCopy); err != nil {
		return false, err
	}
	holder, _, accountErr := s.options.Accounts.Get(tx, owner)
	current, err := s.loadState(tx, owner)
	if err := errors.Join(accountErr, err); err != nil || holder.State == account.Deleted || holder.Restriction == account.Banned {
		return false, err
	}
	if next.Version < current.version || next.Version == current.version && revision <= current.revision {
		return true, nil
	}
	current.version, current.revision = next.Version, revision
	if holder.State == account.Retired {
		if next.phase == phaseRetired {
			return true, s.saveState(tx, current)
		}
		current.forwardedUID, err = 0, s.options.Accounts.Reactivate(tx, owner)
	}
	if current.isActive() && next.phase == phaseDraining { // The copy may be that of a later drain.
		s.startPeriod(tx, current)
	}
	if err := errors.Join(err, s.enterPhase(tx, current, next)); err != nil {
		return false, err
	}
	if current.isActive() {
		current.isOverride, current.ownerPhase = isOverride, ownerPhase
		s.scheduleBacklog(tx, current)
	}
	return true, s.saveState(tx, current)
}
