package queue

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxInlineEntryBytes is the size of the largest entry that is a row of tableLog. A
	// larger one is a blob, which the store writes once and never copies.
	maxInlineEntryBytes = 8 << 10
	// referenceVersion starts a row that names such a blob.
	referenceVersion = 0x81
)

func buildLogKey(e *entry) store.Key { return store.NewKey(tableLog).AppendUint64(e.Ticket.Sequence) }

// writeLogRow stores value, from which e was decoded.
func writeLogRow(tx *store.Tx, e *entry, value []byte) (err error) {
	if len(value) > maxInlineEntryBytes && tx.CheckSpace() == nil {
		e.blob, err = tx.PutBlob(value, 1)
		value = store.NewEncoder(referenceVersion).PutUint(uint64(e.blob)).PutUint(uint64(e.Envelope.Body.ID)).
			PutString(e.terms.Owner.String()).PutUint(e.FirstTicket.Sequence).Bytes()
	}
	tx.Set(buildLogKey(e), value)
	return err
}

func deleteLogRow(tx *store.Tx, e *entry) error {
	if tx.Delete(buildLogKey(e)); e.blob == 0 {
		return nil
	}
	return tx.ReleaseBlob(e.blob, 1)
}

// scanLog passes each entry to visit, or what its row says about a damaged one to visitDamaged.
func scanLog(reader store.Reader, visit, visitDamaged func(*entry)) error {
	return scanTable(reader, tableLog, func(key *store.KeyDecoder, value []byte) (err error) {
		var reference entry
		if value = slices.Clone(value); len(value) > 0 && value[0] == referenceVersion {
			row := store.NewDecoder(value, referenceVersion)
			reference.blob, reference.Envelope.Body.ID = store.BlobID(row.ReadUint()), store.BlobID(row.ReadUint())
			reference.terms.Owner, reference.FirstTicket.Sequence, reference.Ticket.Sequence = address.Address(row.ReadString()), row.ReadUint(), key.ReadUint64()
			if err := row.Finish(); err != nil {
				return fmt.Errorf("decode log row: %w", err)
			}
			if value, err = reader.GetBlob(reference.blob); isDamage(err) {
				visitDamaged(&reference)
				return nil
			} else if err != nil {
				return err
			}
		}
		e, err := decodeEntry(value)
		if err == nil {
			e.blob = reference.blob
			visit(e)
		}
		return err
	})
}

func isDamage(err error) bool {
	return errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrBlobNotFound)
}

// dropDamaged deletes entries with their receipts. Their owners then get ErrUnknownTicket,
// and send again.
func (q *Queue) dropDamaged(ctx context.Context, entries []*entry) error {
	q.options.Logger.Error("queued messages are damaged on disk", "count", len(entries))
	if q.options.IsReplicated {
		return fmt.Errorf("%d queued messages: %w", len(entries), store.ErrCorrupt)
	}
	return q.options.Store.Update(ctx, func(tx *store.Tx) (err error) {
		for _, e := range entries {
			tx.Delete(buildReceiptKey(e.terms.Owner, e.FirstTicket.Sequence))
			err = errors.Join(err, deleteLogRow(tx, e), e.releaseBody(tx))
		}
		return err
	})
}
