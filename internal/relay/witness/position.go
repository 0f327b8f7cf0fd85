package witness

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// A snapshot of a running relay has the generation of the store that replaces it. So each write of copies
// includes the store's commit position, in one record per epoch, which no later run overwrites.

// maxCheckedEpochs covers the restarts between a rollback and the first answer of a witness.
const maxCheckedEpochs = 8

// positionInterval separates the writes of PublishPositions.
const positionInterval = 5 * time.Second

const positionVersion = 1

func formatPositionName(epoch api.Epoch) string {
	return "epoch " + strconv.FormatUint(uint64(epoch), 16)
}

func (o Options) buildPositionCopy(position api.Position) namedCopy {
	return namedCopy{formatPositionName(position.Epoch), store.NewEncoder(positionVersion).PutUint(o.UIDSkip).Bytes(), position.Sequence}
}

// PublishPositions also writes the position after commits without a copy, until ctx ends. It then returns nil. It
// is for three nodes, which skip no UIDs after a crash.
func (c *Copies) PublishPositions(ctx context.Context) error {
	var published api.Position
	for c.options.Clock.Sleep(ctx, positionInterval) == nil {
		if position := c.options.Store.GetPosition(); position != published {
			local, _ := readState(ctx, c.options.Store) // The next commit repeats a failed write.
			var writes sync.WaitGroup
			for _, domain := range local.witnesses {
				writes.Go(func() { c.writeCopies(ctx, domain, position, nil) })
			}
			writes.Wait()
			published = position
		}
	}
	return nil
}

// checkPosition returns an OutdatedError if witnessed lies beyond end, the store's last position in the same epoch.
func checkPosition(end api.Position, witnessed namedCopy) error {
	if witnessed.revision <= end.Sequence {
		return nil
	}
	return &OutdatedError{statement{uidSkip: store.NewDecoder(witnessed.value, positionVersion).ReadUint()}}
}

// checkLastPosition is the part of Check that asks the witness at domain about the epoch that ends at end.
func (o Options) checkLastPosition(ctx context.Context, getRecord GetRecordFunc, domain string, end api.Position) error {
	key := o.newCopySigner(formatPositionName(end.Epoch)).Key()
	sealed, err := getRecord(ctx, domain, key)
	if err != nil || sealed == nil {
		return err
	}
	value, err := sealed.Open(key, o.deriveKey("encryption"))
	if err != nil {
		return err
	}
	return checkPosition(end, namedCopy{value: value, revision: sealed.Sequence})
}

// CheckPositions asks each witness until it answers, and returns an OutdatedError if it has seen a commit
// that the store lacks. Otherwise it returns nil, also when ctx ends.
func (c *Copies) CheckPositions(ctx context.Context) error {
	var local state
	var lost loss
	err := c.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		var stateErr error
		local, stateErr = loadState(reader)
		lost, err = loadLoss(reader)
		return errors.Join(stateErr, err)
	})
	lineage := c.options.Store.GetLineage()
	if err != nil && ctx.Err() == nil {
		c.options.Logger.Warn("cannot compare the store's position with that on the witnesses", "error", err)
	}
	if err != nil || len(lineage) == 0 {
		return nil
	}
	var names []string
	var ends []api.Position
	for _, end := range lineage[1:min(len(lineage), 1+maxCheckedEpochs)] {
		// The elements with times have even numbers.
		if end.Epoch == lost.epoch || end.Epoch%2 == 0 {
			break
		}
		names, ends = append(names, formatPositionName(end.Epoch)), append(ends, end)
	}
	silent := slices.Clone(local.witnesses)
	for failureCount := 0; len(names) > 0 && len(silent) > 0; failureCount++ {
		if failureCount > 0 && c.options.Clock.Sleep(ctx, retryBackoff.Delay(failureCount-1)) != nil {
			break
		}
		var witnessed []namedCopy
		witnessed, silent = c.readCopies(ctx, silent, names)
		for index, end := range ends {
			if err := checkPosition(end, witnessed[index]); err != nil {
				return err
			}
		}
	}
	return nil
}
