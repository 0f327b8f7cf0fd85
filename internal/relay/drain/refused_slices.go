package drain

import (
	"context"
	"maps"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// tableSliceRefusals has a sliceRefusal by target, until a scan has passed it to the drains with
// that target. Slices of many drains share an entry of the queue, which names none of them.
const tableSliceRefusals = store.TableDrain + 15

// sliceRefusal is the latest refusal of an untracked slice by one target.
type sliceRefusal struct {
	sequence uint64
	problem  string
}

var sliceOrigin = queue.Origin{Kind: queue.KindForwardedSlices}

func buildRefusalKey(target address.Address) store.Key {
	return store.NewKey(tableSliceRefusals).AppendString(target.String())
}

// recordSliceOutcomes is the queue's result handler for untracked slices.
func (s *Service) recordSliceOutcomes(tx *store.Tx, _ []byte, outcomes []queue.Outcome) error {
	for _, outcome := range outcomes {
		if outcome.Result.Status == envelope.Refused {
			tx.Set(buildRefusalKey(outcome.Recipient), store.NewEncoder(1).PutUint(outcome.Sequence).PutString(formatProblem(outcome.Result)).Bytes())
			tx.OnCommit(s.NoteLoss)
		}
	}
	return nil
}

func decodeSliceRefusal(value []byte) (sliceRefusal, error) {
	row := store.NewDecoder(value, 1)
	return sliceRefusal{row.ReadUint(), row.ReadString()}, row.Finish()
}

// loadSliceRefusal returns the zero value if target has none.
func loadSliceRefusal(reader store.Reader, target address.Address) (sliceRefusal, error) {
	value, found, err := reader.Get(buildRefusalKey(target))
	if err != nil || !found {
		return sliceRefusal{}, err
	}
	return decodeSliceRefusal(value)
}

func (s *Service) listSliceRefusals(ctx context.Context) (map[address.Address]sliceRefusal, error) {
	refusals, table := map[address.Address]sliceRefusal{}, store.NewKey(tableSliceRefusals)
	return refusals, s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		return reader.Scan(table, table.End(), func(key, value []byte) (_ bool, err error) {
			refusals[address.Address(store.NewKeyDecoder(key).ReadString())], err = decodeSliceRefusal(value)
			return true, err
		})
	})
}

// applySliceRefusals passes each refusal to a target of current once. The caller saves current.
func applySliceRefusals(reader store.Reader, current *state) error {
	for index := range current.targets {
		entry := &current.targets[index]
		refusal, err := loadSliceRefusal(reader, entry.address)
		if err != nil {
			return err
		}
		if refusal.sequence > entry.refusalSequence {
			entry.hasRefusedSlice, entry.refusalSequence, entry.problem = true, refusal.sequence, refusal.problem
		}
	}
	return nil
}

// deleteSliceRefusals keeps the rows that have changed since applied was read.
func (s *Service) deleteSliceRefusals(ctx context.Context, applied map[address.Address]sliceRefusal) error {
	return s.updateInPages(ctx, slices.Collect(maps.Keys(applied)), func(tx *store.Tx, target address.Address) error {
		stored, err := loadSliceRefusal(tx, target)
		if stored == applied[target] {
			tx.Delete(buildRefusalKey(target))
		}
		return err
	})
}
