package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.org/vostok/internal/api"
)

// These rows are replicated and backed up with the data that they describe, so every copy of a
// store names exactly the commits that it has.
var (
	// commitPositionKey has the position of the last commit that was made in an epoch.
	commitPositionKey = NewKey(tableLineage).AppendByte(1)
	// formerEpochsKey has the last position of each earlier epoch, newest first.
	formerEpochsKey = NewKey(tableLineage).AppendByte(2)
	// originKey has the result of api.Lineage.GetOrigin. If it is missing, the next epoch is the origin.
	originKey = NewKey(tableLineage).AppendByte(3)
	// crashedRunKey has the result of api.Lineage.GetCrashedRunStart.
	crashedRunKey = NewKey(tableLineage).AppendByte(4)
)

// minLineageDuration spaces the lineages that damage begins, each of which makes all senders query.
const minLineageDuration = time.Minute

const lineageRowVersion = 1

// history is the lineage of a Store, and the position of its last commit.
type history struct {
	lineage  api.Lineage
	position api.Position
}

// BeginEpoch ends the epoch in which the store was last written, and begins a random one. A relay
// calls it before it serves from a Store. The commits of a Store without an epoch have no position.
//
// If this Disk has given up damaged blobs since the last call, the earlier epochs are dropped,
// which invalidates every position that was reported in them.
func (s *Store) BeginEpoch(ctx context.Context) error { return s.beginEpoch(ctx, false) }

func (s *Store) beginEpoch(ctx context.Context, hasLostBlobs bool) error {
	return s.Update(ctx, func(tx *Tx) error {
		last, positionErr := ReadPosition(tx)
		formerEpochs, _, epochsErr := readPositions(tx, formerEpochsKey)
		_, hasAbandoned, abandonedErr := tx.Get(newAbandonmentKey)
		origin, originErr := GetUint(tx, originKey)
		crashedRunStart, crashErr := GetUint(tx, crashedRunKey)
		if err := errors.Join(positionErr, epochsErr, abandonedErr, originErr, crashErr); err != nil {
			return err
		}
		lineage := api.Lineage{{Epoch: api.Epoch(rand.Uint64() | 1)}}
		if hasAbandoned || hasLostBlobs {
			tx.Delete(newAbandonmentKey)
			origin = 0
		} else if last.Epoch != 0 {
			lineage = append(append(lineage, last), formerEpochs[:min(len(formerEpochs), api.MaxEpochCount-2)]...)
		}
		if origin == 0 {
			origin = uint64(max(s.disk.options.Clock.Now().Unix(), 0))
			tx.SetUint(originKey, origin)
		}
		if local := s.disk.runMarker.crashedRunStart; local != 0 && (crashedRunStart == 0 || local < crashedRunStart) {
			crashedRunStart = local
			tx.SetUint(crashedRunKey, local)
		}
		tx.Set(formerEpochsKey, encodePositions(lineage[1:]...))
		s.nextHistory = history{lineage.WithCrashedRunStart(crashedRunStart).WithOrigin(origin), lineage[0]}
		return nil
	})
}

// RunLineage begins a new lineage whenever a blob turns out to be beyond repair, so that its sender
// queries for it again. It returns nil once ctx is done.
func (s *Store) RunLineage(ctx context.Context) error {
	timeSource, lost := s.disk.options.Clock, s.disk.damage.lost
	for timeSource.WaitUntil(ctx, time.Time{}, lost) == nil {
		if err := s.beginEpoch(ctx, true); err != nil {
			lost.notify() // The next attempt may find room on the disk, or be that of the next leader.
		}
		_ = timeSource.Sleep(ctx, minLineageDuration) // The loop condition checks ctx.
	}
	return nil
}

// ResetOrigin records that the store may have lost commits, which makes the next epoch its origin.
func (tx *Tx) ResetOrigin() { tx.Delete(originKey) }

// ClearOrigin records that a store of an earlier format knows of no loss.
func (tx *Tx) ClearOrigin() { tx.SetUint(originKey, 1) }

// GetLineage returns the lineage without I/O, or nil before BeginEpoch. The Sequence of the
// running epoch is 0. The caller must not modify it.
func (s *Store) GetLineage() api.Lineage { return s.history.Load().lineage }

// GetPosition returns, without I/O, a committed position that covers every Update that has returned
// or whose OnCommit callbacks have started. It is zero before BeginEpoch. For what a View has
// read, use ReadPosition.
func (s *Store) GetPosition() api.Position { return s.history.Load().position }

// ReadPosition returns the position that covers all commits that the reader of a View sees.
func ReadPosition(reader Reader) (api.Position, error) {
	positions, found, err := readPositions(reader, commitPositionKey)
	if err != nil || !found {
		return api.Position{}, err
	}
	if len(positions) != 1 {
		return api.Position{}, errors.New("corrupt row: the commit position is not a single position")
	}
	return positions[0], nil
}

// advancePosition adds the position of the current group to its writes, if it has any. It returns
// the history as of that group.
func (s *Store) advancePosition() history {
	if s.nextHistory.lineage != nil && s.overlay.rows.Len() > 0 {
		s.nextHistory.position.Sequence++
		s.overlay.putRow(commitPositionKey, row{encodePositions(s.nextHistory.position), true})
	}
	return s.nextHistory
}

func encodePositions(positions ...api.Position) []byte {
	encoder := NewEncoder(lineageRowVersion).PutUint(uint64(len(positions)))
	for _, position := range positions {
		encoder.PutUint(uint64(position.Epoch)).PutUint(position.Sequence)
	}
	return encoder.Bytes()
}

func readPositions(reader rowReader, key Key) (positions []api.Position, found bool, _ error) {
	value, found, err := reader.Get(key)
	if err != nil || !found {
		return nil, false, err
	}
	decoder := NewDecoder(value, lineageRowVersion)
	for range decoder.ReadCount() {
		positions = append(positions, api.Position{Epoch: api.Epoch(decoder.ReadUint()), Sequence: decoder.ReadUint()})
	}
	return positions, true, decoder.Finish()
}
