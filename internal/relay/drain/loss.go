package drain

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// NoteLoss says that a relay has lost mail, which the drains then forward again. It does not block.
func (s *Service) NoteLoss() {
	select {
	case s.wakeLossScan <- struct{}{}:
	default:
	}
}

// runLossScans checks all drains after each call of NoteLoss, until ctx ends.
func (s *Service) runLossScans(ctx context.Context) {
	for {
		select {
		case <-s.wakeLossScan:
		case <-ctx.Done():
			return
		}
		if err := errors.Join(s.applyBounces(ctx), s.scanForLosses(ctx)); err != nil {
			if s.NoteLoss(); ctx.Err() == nil && !errors.Is(err, store.ErrClosed) {
				s.options.Logger.Warn("cannot check the drains for lost forwards", "error", err)
			}
		}
		// A peer can show any number of losses.
		if s.options.Clock.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

func (s *Service) scanForLosses(ctx context.Context) error {
	refusals, err := s.listSliceRefusals(ctx)
	if err != nil {
		return err
	}
	hasNews := func(entry target) bool {
		return s.hasLostChat(entry) || refusals[entry.address].sequence > entry.refusalSequence
	}
	var owners []address.Address
	err = s.scanActiveStates(ctx, func(current *state) {
		if slices.ContainsFunc(current.targets, hasNews) {
			owners = append(owners, current.owner)
		}
	}, func() (bool, error) { return true, nil })
	if err == nil {
		err = s.updateInPages(ctx, owners, s.requestLostChat)
	}
	if err != nil {
		return err
	}
	return s.deleteSliceRefusals(ctx, refusals)
}

// updateInPages calls update for each of addresses, timerBatchSize in one transaction.
func (s *Service) updateInPages(ctx context.Context, addresses []address.Address, update func(*store.Tx, address.Address) error) error {
	for page := range slices.Chunk(addresses, timerBatchSize) {
		if err := s.options.Store.Update(ctx, func(tx *store.Tx) (err error) {
			for index := 0; index < len(page) && err == nil; index++ {
				err = update(tx, page[index])
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) hasLostChat(entry target) bool {
	return entry.lastSequence > 0 && s.options.Queue.HasLost(entry.address.Domain(), entry.firstSequence, entry.lastSequence)
}

// requestLostChat requests a retry of all chat for each target that has lost any. The target drops the repeats.
func (s *Service) requestLostChat(tx *store.Tx, owner address.Address) error {
	return s.modifyState(tx, owner, func(current *state) error {
		for index := range current.targets {
			if entry := &current.targets[index]; s.hasLostChat(*entry) {
				entry.missingChat, entry.isRetryRequested, entry.firstSequence, entry.lastSequence = uidRanges{allUIDs}, true, 0, 0
				s.scheduleBacklog(tx, current)
			}
		}
		return applySliceRefusals(tx, current)
	})
}
