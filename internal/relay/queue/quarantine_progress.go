package queue

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/relay/store"
)

// A purge must not refuse the recipients whom a quarantined entry had reached. Cursors and marks pass that
// entry with the next mail, so each stream records once, before it sends, whether it had passed it already.

func buildProgressPrefix(sequence uint64) store.Key {
	return store.NewKey(tableQuarantineProgress).AppendUint64(sequence)
}

func buildProgressKey(sequence uint64, domain string, kind Stream) store.Key {
	return buildProgressPrefix(sequence).AppendString(domain).AppendUint32(uint32(kind))
}

// The values of tableQuarantineProgress.
const progressPending, progressSettled = 1, 2

// recordStoredCursors must precede any concurrent use of q.
func (q *Queue) recordStoredCursors(tx *store.Tx, sequence uint64) {
	for domain, d := range q.destinations {
		for kind := range StreamCount {
			if d.streams[kind].cursor >= sequence {
				tx.SetUint(buildProgressKey(sequence, domain, kind), progressSettled)
			}
		}
	}
}

// recordRemoteMark reads the mark of a stream, which is ahead of the stored cursor after a crash. The first record stays.
func (q *Queue) recordRemoteMark(ctx context.Context, domain string, kind Stream) error {
	reply, err := q.options.Transport.Deliver(ctx, Batch{Domain: domain, Stream: kind, SenderEpoch: q.options.Store.GetLineage().GetEpoch()})
	if err != nil {
		return destinationError{err}
	}
	q.mutex.Lock()
	end, hasEpoch := q.epochEnds[reply.Mark.Epoch]
	q.mutex.Unlock()
	isOwn := reply.HasMark && hasEpoch && reply.Mark.Sequence <= end
	return q.options.Store.Update(ctx, func(tx *store.Tx) error {
		sequences, err := listQuarantined(tx)
		for _, sequence := range sequences {
			key, progress := buildProgressKey(sequence, domain, kind), uint64(progressPending)
			if isOwn && reply.Mark.Sequence >= sequence && !slices.ContainsFunc(reply.Exceptions, func(each Exception) bool { return each.Sequence == sequence }) {
				progress = progressSettled
			}
			stored, readErr := store.GetUint(tx, key)
			if err = errors.Join(err, readErr); stored == 0 {
				tx.SetUint(key, progress)
			}
		}
		return err
	})
}

// dropSettledSections removes the sections for purgedDomains that had their results before the quarantine.
func dropSettledSections(reader store.Reader, e *entry, sequence uint64, purgedDomains []string) (err error) {
	e.sections = slices.DeleteFunc(e.sections, func(each section) bool {
		progress, readErr := store.GetUint(reader, buildProgressKey(sequence, string(each.domain), e.getStream()))
		err = errors.Join(err, readErr)
		return progress == progressSettled && slices.Contains(purgedDomains, string(each.domain))
	})
	return err
}

func deleteProgress(tx *store.Tx, sequence uint64) error {
	var keys []store.Key
	prefix := buildProgressPrefix(sequence)
	err := tx.Scan(prefix, prefix.End(), func(key, _ []byte) (bool, error) {
		keys = append(keys, slices.Clone(key))
		return true, nil
	})
	for _, key := range keys {
		tx.Delete(key)
	}
	return err
}
