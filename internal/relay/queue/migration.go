package queue

import (
	"errors"
	"fmt"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// Migration turns the queue of store format 2, with one row per message and domain, into
// retries that are due in the order of their creation. adopt, unless nil, returns the terms
// of a message without an origin.
func Migration(adopt func(*store.Tx, envelope.Envelope) (Terms, error)) store.Migration {
	return store.Migration{Format: 3, Name: "queue", Step: func(tx *store.Tx, cursor []byte) (next []byte, err error) {
		lower, rowCount := store.NewKey(tableFormat2Ready), 0
		if len(cursor) > 0 {
			lower = cursor
		}
		err = tx.Scan(lower, store.NewKey(tableFormat2Retry).End(), func(key, value []byte) (bool, error) {
			if rowCount++; rowCount > maxPageEntries {
				next = slices.Clone(key)
				return false, nil
			}
			row, err := decodeFormat2Entry(value)
			if err == nil && adopt != nil && row.terms.Origin.Kind == KindNone {
				row.terms, err = adopt(tx, row.sections[0].toMessage().Unpack(string(row.sections[0].domain)))
			}
			if err != nil {
				return false, err
			}
			tx.Delete(key)
			_, err = writeRetryRow(tx, row, row.createdAt)
			return true, err
		})
		return next, err
	}}
}

// reorderReceipts moves one page of the rows whose keys have the owner before the sequence.
func reorderReceipts(tx *store.Tx, cursor []byte) (next []byte, err error) {
	const pageLength = 1024
	table, rowCount := store.NewKey(tableReceipts), 0
	if len(cursor) == 0 {
		cursor = table.AppendString("").End()
	}
	err = tx.Scan(cursor, table.End(), func(key, value []byte) (bool, error) {
		if rowCount++; rowCount > pageLength {
			next = slices.Clone(key)
			return false, nil
		}
		fields := store.NewKeyDecoder(key)
		owner, sequence := fields.ReadString(), fields.ReadUint64()
		if err := fields.Err(); err != nil {
			return false, err
		}
		prefixLength := len(table.AppendString(owner).AppendUint64(sequence))
		tx.Set(append(buildReceiptKey(address.Address(owner), sequence), key[prefixLength:]...), value)
		tx.Delete(key)
		return true, nil
	})
	return next, err
}

// ListMigrations returns the steps to the store formats 5 and 6. Those to 5 delete what devices no longer read.
func ListMigrations() []store.Migration {
	return []store.Migration{
		{Format: 6, Name: "receipts by sequence", Step: reorderReceipts}, // The others read the new keys.
		store.NewRangeDeletion(5, "claims", store.NewKey(tableFormat4Claims), store.NewKey(tableFormat4LocalDelivery).End()),
		{Format: 5, Name: "receipts of submissions", Step: func(tx *store.Tx, cursor []byte) ([]byte, error) {
			if len(cursor) == 0 {
				cursor = store.NewKey(tableReceipts)
			}
			// In the other streams, a receipt may be a holder's. Those expire.
			selected, next, err := selectReceipts(tx, cursor, func(message *trackedMessage) bool { return message.kind == StreamChat || message.kind == StreamMedium })
			return next, errors.Join(err, deleteReceipts(tx, selected))
		}},
	}
}

// decodeFormat2Entry returns a row that takes over the reference to the data.
func decodeFormat2Entry(value []byte) (*entry, error) {
	const version = 2
	row, e := store.NewDecoder(value, version), &entry{}
	domain := row.ReadString()
	e.createdAt = row.ReadTime()
	message := envelope.Envelope{Body: store.Body{ID: store.BlobID(row.ReadUint()), Size: int64(row.ReadUint())}}
	e.terms.Origin = Origin{Kind(row.ReadUint()), row.ReadBytes()}
	row.ReadTime() // The retry time.
	e.retryCount, e.reported = int(row.ReadUint()), deferral(row.ReadUint())
	message.From, message.Class, message.IsForwarded = address.Address(row.ReadString()), envelope.Class(row.ReadUint()), row.ReadBool()
	message.SourceDomain, message.DeduplicationKey = row.ReadString(), row.ReadBytes()
	e.Envelope, e.Date, e.IsSliced = message, e.createdAt, row.ReadBool()
	// This identifies the data, and equals no ticket, since no epoch is zero.
	e.FirstTicket = Ticket{Sequence: uint64(message.Body.ID)}
	for range row.ReadCount() {
		if message.Recipients = append(message.Recipients, address.Address(row.ReadString())); e.IsSliced {
			message.KeyPackets = append(message.KeyPackets, row.ReadBytes())
		}
	}
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("decode queue entry of format 2: %w", err)
	}
	pending := section{entry: e, domain: []byte(domain), count: len(message.Recipients), packed: PackRecipients(nil, message, nil)}
	return pending.buildRow(e.Envelope, 1), nil
}
