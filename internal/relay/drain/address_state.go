package drain

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/drainorder"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// maxInlineBacklog is the most messages that are forwarded with a mailed order itself.
const maxInlineBacklog = 16

// phase is what an address does with mail.
type phase int

const (
	phaseActive phase = iota
	phaseDraining
	phaseRetired
)

// assertion is the state that the owner of an address has stated for it.
type assertion struct {
	phase phase
	api.DrainRequest
	// isReplayable is true for a signed order, which others can send again.
	isReplayable bool
}

// overrules reports whether next replaces current. The greater version wins. An equal one only repeats
// the owner's request, so it must come with a login. A repeated stop leaves an operator's forward alone.
func (next assertion) overrules(current *state) bool {
	if next.Version != current.version {
		return next.Version > current.version
	}
	return !next.isReplayable && (next.phase != phaseActive || !current.isOverride || next.Version == 0)
}

// applyAssertion brings the address of current into the state next, if that overrules the stored one. It
// leaves the backlog to the caller, who saves current.
func (s *Service) applyAssertion(tx *store.Tx, current *state, next assertion) (isApplied bool, _ error) {
	if err := s.checkNotRetired(tx, current.owner); api.HasCode(err, api.CodeRetired) {
		return false, s.assertOnRetired(tx, current, next, err)
	} else if err != nil || !next.overrules(current) {
		return false, err
	}
	isRepeat := next.isRepeatOf(current)
	if err := s.enterPhase(tx, current, next); err != nil || isRepeat {
		return true, err
	}
	return true, s.putCopy(tx, current, next.phase)
}

// isRepeatOf reports whether current, of an address that is not retired, is in the state next.
func (next assertion) isRepeatOf(current *state) bool {
	if next.Version != current.version || current.isOverride || next.phase == phaseRetired || current.isActive() != (next.phase == phaseDraining) {
		return false
	}
	return !current.isActive() || next.StripsIDs == current.stripsIDs && slices.Equal(next.ForwardTo, current.listTargets())
}

// enterPhase brings an address that is not retired into the state next.
func (s *Service) enterPhase(tx *store.Tx, current *state, next assertion) error {
	current.version = next.Version
	switch next.phase {
	case phaseDraining:
		current.isOverride, current.stripsIDs = false, next.StripsIDs
		return s.setForwarding(tx, current, next.ForwardTo)
	case phaseRetired:
		current.forwardedUID = 0
		return errors.Join(s.stopForwarding(tx, current), s.options.Accounts.Retire(tx, current.owner))
	default:
		return s.stopForwarding(tx, current)
	}
}

// assertOnRetired returns refusal unless next retires the address too, or is a newer list that has it. That
// list means that the relay has lost the end of a drain, which has then run its course. A newer drain does
// not reopen the address, or each later move would.
func (s *Service) assertOnRetired(tx *store.Tx, current *state, next assertion, refusal error) error {
	holder, _, accountErr := s.options.Accounts.Get(tx, current.owner)
	isMinimal, err := account.IsMinimal(tx)
	switch err = errors.Join(accountErr, err); {
	case err != nil:
		return err
	case next.phase == phaseRetired:
		current.version = max(current.version, next.Version)
		return nil
	case next.phase == phaseDraining || next.Version <= current.version || isMinimal || holder.State != account.Retired:
		return refusal
	}
	current.version, current.forwardedUID = next.Version, 0
	return errors.Join(s.options.Accounts.Reactivate(tx, current.owner), s.putCopy(tx, current, phaseActive))
}

// Start starts the drain of owner, or replaces its targets. A new target gets
// all mail that the mailbox holds, and one that stays what it has refused. Devices
// repeat the request at each login, which costs no commit unless it changes anything.
func (s *Service) Start(ctx context.Context, owner address.Address, request api.DrainRequest) (status api.DrainStatus, err error) {
	if err := request.Validate(); err != nil {
		return status, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	var isRepeat bool
	checkRepeat := func(reader store.Reader) error {
		current, err := s.loadState(reader, owner)
		if err == nil {
			err = applySliceRefusals(reader, current)
		}
		if err == nil {
			status, err = s.describeState(reader, current)
			isRepeat = current.isActive() && !current.isOverride && current.version == request.Version && current.stripsIDs == request.StripsIDs &&
				slices.Equal(status.ForwardTo, request.ForwardTo) && status.Problem == ""
		}
		return err
	}
	if err = s.options.Store.ViewLocal(ctx, checkRepeat); err == nil && isRepeat {
		err = s.options.Store.View(ctx, checkRepeat)
	}
	if err == nil && !isRepeat {
		status, err = s.commitDrain(ctx, owner, request)
	}
	status.Position = s.options.Store.GetPosition()
	return status, err
}

func (s *Service) commitDrain(ctx context.Context, owner address.Address, request api.DrainRequest) (status api.DrainStatus, err error) {
	prefetched := s.prefetchBacklog(ctx, owner, request.ForwardTo)
	err = s.updateState(ctx, owner, func(tx *store.Tx, current *state) error {
		isApplied, err := s.applyAssertion(tx, current, assertion{phase: phaseDraining, DrainRequest: request})
		if err == nil && isApplied {
			err = s.forwardBacklog(tx, current, prefetched)
		}
		if err == nil {
			status, err = s.describeState(tx, current)
		}
		return err
	})
	crashpoint.Reach("relay.drain.after-start")
	return status, err
}

// Stop states that owner is in the relay list of version. It ends the drain, if there is one.
func (s *Service) Stop(ctx context.Context, owner address.Address, version uint32) error {
	return s.updateState(ctx, owner, func(tx *store.Tx, current *state) error {
		_, err := s.applyAssertion(tx, current, assertion{phase: phaseActive, DrainRequest: api.DrainRequest{Version: version}})
		return err
	})
}

func (s *Service) updateState(ctx context.Context, owner address.Address, modify func(*store.Tx, *state) error) error {
	return s.options.Accounts.UpdateForMove(ctx, func(tx *store.Tx) error {
		return s.modifyState(tx, owner, func(current *state) error { return modify(tx, current) })
	})
}

// ApplyOrder applies a signed state that has come without a login.
func (s *Service) ApplyOrder(ctx context.Context, signed []byte) (receipt api.DrainReceipt, _ error) {
	order, isValid := drainorder.Decode(signed)
	if !isValid {
		return receipt, api.Errorf(api.CodeInvalidRequest, "signed is not a drain order of a known version")
	}
	var isNew bool
	// Neither a forged order nor a replay takes a commit.
	err := s.options.Store.View(ctx, func(reader store.Reader) error {
		key, err := s.verifyOrder(reader, order)
		if err != nil {
			return err
		}
		current, err := s.loadState(reader, order.Address)
		isNew, receipt.Proof = err == nil && order.Version > current.version, drainorder.ComputeProof(key, signed)
		return err
	})
	if err == nil && isNew {
		err = s.options.Store.Update(ctx, func(tx *store.Tx) error { return s.applyVerifiedOrder(tx, order) })
	}
	receipt.Position = s.options.Store.GetPosition()
	return receipt, err
}

// verifyOrder returns the key that has signed order, or an [*api.Error] if it must not be applied.
func (s *Service) verifyOrder(reader store.Reader, order drainorder.Order) (key []byte, _ error) {
	holder, _, err := s.options.Accounts.Get(reader, order.Address)
	switch {
	case err != nil:
		return nil, err
	case !order.Verify(holder.GetDrainOrderKey()):
		return nil, api.Errorf(api.CodeNotFound, "no account of this relay has signed the order")
	case holder.Restriction != account.Unrestricted:
		return nil, api.Errorf(api.CodeForbidden, "%v", account.ErrRestricted)
	}
	return holder.GetDrainOrderKey(), nil
}

// applyMailedOrder is the mailbox's chat hook. It applies the order that a recipient has put in message.
func (s *Service) applyMailedOrder(tx *store.Tx, recipients []address.Address, message []byte) error {
	order, found := drainorder.Parse(message)
	if !found || !slices.Contains(recipients, order.Address) {
		return nil
	}
	_, err := s.verifyOrder(tx, order)
	if err == nil {
		err = s.applyVerifiedOrder(tx, order)
	}
	if _, isRefusal := errors.AsType[*api.Error](err); isRefusal {
		return nil // It stays an ordinary mail.
	}
	return err
}

// applyStoredOrders applies the orders in the mailbox of owner, newest first. Their devices may be offline, and rely on them.
func (s *Service) applyStoredOrders(tx *store.Tx, owner address.Address) error {
	var candidates []mailbox.Message
	err := s.options.Mailboxes.Scan(tx, owner, 0, func(message mailbox.Message) (bool, error) {
		if !message.IsSlice() && message.From == "" {
			candidates = append(candidates, message)
		}
		return true, nil
	})
	for _, message := range slices.Backward(candidates) {
		stored, readErr := s.options.Mailboxes.ReadEnvelope(tx, message)
		if readErr == nil && stored.HasBody() {
			stored.Data, readErr = tx.GetBlobRange(stored.Body.ID, 0, min(stored.Body.Size, store.ChunkBytes))
		}
		if readErr == nil && err == nil { // Damaged mail must not keep the account restricted.
			err = s.applyMailedOrder(tx, []address.Address{owner}, stored.Data)
		}
	}
	return err
}

func (s *Service) applyVerifiedOrder(tx *store.Tx, order drainorder.Order) error {
	next := assertion{phase: phaseDraining, DrainRequest: order.DrainRequest, isReplayable: true}
	if order.IsRetired {
		next.phase = phaseRetired
	}
	return s.modifyState(tx, order.Address, func(current *state) error {
		if isApplied, err := s.applyAssertion(tx, current, next); err != nil || !isApplied || order.IsRetired {
			return err
		}
		// A local target could run a chain of drains inside this transaction, and a
		// long backlog would delay the other mail of its batch.
		status, err := s.options.Mailboxes.GetStatus(tx, order.Address)
		if err != nil || current.isLocalMove || status.MessageCount > maxInlineBacklog {
			s.scheduleBacklog(tx, current)
			return err
		}
		return s.forwardBacklog(tx, current, nil)
	})
}
