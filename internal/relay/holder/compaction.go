package holder

import (
	"bytes"
	"context"
	"time"

	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store"
)

// A recipient on a dead relay keeps the whole blob of its group for up to 30 days. Once a group has only
// such recipients left, and they are few enough, they move to a blob of their own.

const (
	// A compaction must free half of the recipients of a group, and at least minCompactedRecipients.
	minCompactedRecipients = 32
	// stalledRetryDelay is the time until a retry from which a destination counts as stalled.
	stalledRetryDelay = 5 * time.Minute
)

var compactedCount = counter.New("compacted_groups", "Groups of uploads that were rewritten without the recipients that need them no longer.")

func (g *group) isSparse() bool {
	heldCount := 0
	for index := range g.destinations {
		heldCount += len(g.destinations[index].recipients)
	}
	return heldCount > 0 && g.recipientCount-heldCount >= max(heldCount, minCompactedRecipients)
}

// computeCompactionTime returns now if entry is worth a compaction, a later time if it will be unless a
// domain returns, and otherwise zero.
func (t *task) computeCompactionTime(entry *group, now time.Time) time.Time {
	if !entry.isSparse() || t.upload.isSending(t.hasLongOutage, now) {
		return time.Time{}
	}
	compactAt := now
	for _, target := range entry.destinations {
		if state := t.destinations.getState(target.domain); state.hasLongOutage || target.retryAt.Sub(now) >= stalledRetryDelay {
			continue
		} else if state.isOpen {
			return time.Time{}
		}
		compactAt = roundUp(now.Add(shortOutage+t.timers.lease), t.timers.round)
	}
	return compactAt
}

// listCompactableGroups returns indexes into the groups of t.upload.
func (t *task) listCompactableGroups(now time.Time) (indexes []int) {
	for index := range t.upload.groups {
		if t.computeCompactionTime(&t.upload.groups[index], now).Equal(now) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// compactGroups follows the commit of t. After a failure the upload keeps its blobs, and the next round tries again.
func (s *Service) compactGroups(ctx context.Context, t *task) {
	for _, index := range t.listCompactableGroups(s.clock.Now()) {
		if s.compactGroup(ctx, t, index) != nil {
			return
		}
	}
}

func (s *Service) compactGroup(ctx context.Context, t *task, index int) error {
	u, sparse := t.upload, t.upload.groups[index]
	byteCount := min(int64(sparse.indexOffset+sparse.indexLength), maxLoadedBytes)
	if err := s.blobMemory.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer s.blobMemory.Release(byteCount)
	var packed preparedGroup
	if err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		held, err := loadHeldGroup(reader, sparse)
		if err == nil {
			packed = packGroup(held)
		}
		return err
	}); err != nil {
		return err
	}
	defer blobPool.Put(packed.encoded)
	for position, target := range sparse.destinations {
		packed.destinations[position].ticket, packed.destinations[position].retryAt = target.ticket, target.retryAt
	}
	return s.options.Store.UpdateWithin(store.WithOwner(ctx, t.entry.chargedTo), commitDelay, func(tx *store.Tx) error {
		row, _, err := tx.Get(u.buildKey(tableUploads))
		if err != nil || !bytes.Equal(row, t.row) { // The request that has changed the upload causes another round.
			return err
		}
		if packed.blob, err = tx.PutBlob(packed.encoded, 1); err != nil {
			return err
		}
		u.groups[index] = packed.group
		t.row = encodeUpload(u)
		tx.Set(u.buildKey(tableUploads), t.row)
		tx.OnCommit(func() { compactedCount.Add(1) })
		return tx.ReleaseBlob(sparse.blob, 1)
	})
}
