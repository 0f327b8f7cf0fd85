package drain

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// A restored store lacks the later states of its addresses, and their owners may be offline for weeks or
// use an app that never repeats one. So each state has a copy outside the store.

const (
	copyVersion = 1
	// copyPageSize addresses are looked up together.
	copyPageSize = timerBatchSize
)

func formatCopyName(owner address.Address) string { return "address " + owner.Local() }

// KeepCopies puts each later change of an address in copies. Call it before the first transaction.
func (s *Service) KeepCopies(copies account.Copies) { s.copies = copies }

// putCopy follows a change of current, which is now in the phase next.
func (s *Service) putCopy(tx *store.Tx, current *state, next phase) {
	if s.copies == nil {
		return
	}
	row := store.NewEncoder(copyVersion).PutUint(uint64(next)).PutUint(uint64(current.version)).PutBool(current.stripsIDs).
		PutBool(current.isOverride).PutUint(uint64(len(current.targets)))
	for _, entry := range current.targets {
		row.PutString(entry.address.String())
	}
	name := formatCopyName(current.owner)
	tx.OnCommit(func() { s.copies.Put(name, row.Bytes()) })
}

// ApplyCopies brings every address into the state of its copy, if that is newer. After an error, call it again.
func (s *Service) ApplyCopies(ctx context.Context) (failure error) {
	for after := address.Address(""); ; {
		var owners []address.Address
		var names []string
		err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
			return s.options.Accounts.Scan(reader, after, func(holder account.Account) (bool, error) {
				owners, names = append(owners, holder.Address), append(names, formatCopyName(holder.Address))
				return len(owners) < copyPageSize, nil
			})
		})
		if err != nil || len(owners) == 0 {
			return errors.Join(failure, err)
		}
		values, err := s.copies.Get(ctx, names...)
		if after = owners[len(owners)-1]; err != nil {
			failure = err
		}
		if !slices.ContainsFunc(values, func(value []byte) bool { return value != nil }) {
			continue
		}
		err = s.options.Store.Update(ctx, func(tx *store.Tx) (err error) {
			for index := 0; index < len(values) && err == nil; index++ {
				err = s.applyCopy(tx, owners[index], values[index])
			}
			return err
		})
		if err != nil {
			return err
		}
	}
}

// applyCopy changes nothing for an outdated value. A forward without a version, as for Delta Chat, starts only at
// an address that has never had a drain, and is not redirected.
func (s *Service) applyCopy(tx *store.Tx, owner address.Address, value []byte) error {
	row := store.NewDecoder(value, copyVersion)
	next := assertion{phase(row.ReadUint()), api.DrainRequest{Version: uint32(row.ReadUint()), StripsIDs: row.ReadBool()}, true}
	isOverride := row.ReadBool()
	for range row.ReadCount() {
		next.ForwardTo = append(next.ForwardTo, address.Address(row.ReadString()))
	}
	if row.Finish() != nil {
		return nil
	}
	holder, _, accountErr := s.options.Accounts.Get(tx, owner)
	current, err := s.loadState(tx, owner)
	if err := errors.Join(accountErr, err); err != nil || holder.Restriction != account.Unrestricted {
		return err
	}
	switch {
	case isOverride && !current.isStored && holder.IsReceiving():
		current.version = next.Version
		return errors.Join(s.applyOverride(tx, current, next.ForwardTo), s.saveState(tx, current))
	case current.isOverride && next.phase == phaseActive && next.Version == current.version:
		return errors.Join(s.stopForwarding(tx, current), s.saveState(tx, current))
	case isOverride || next.Version <= current.version:
		return nil
	}
	_, err = s.applyAssertion(tx, current, next)
	if _, isRefusal := errors.AsType[*api.Error](err); isRefusal {
		return nil
	} else if err == nil && current.isActive() {
		s.scheduleBacklog(tx, current)
	}
	return errors.Join(err, s.saveState(tx, current))
}
