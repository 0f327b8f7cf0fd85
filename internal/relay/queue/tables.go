package queue

import (
	"cmp"
	"fmt"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

const (
	// tableFormat2Ready and tableFormat2Retry are emptied by Migration.
	tableFormat2Ready = store.TableQueue + iota
	tableFormat2Retry
	// tableLog has the recent entries, by sequence.
	tableLog
	// tableBacklog has the sections that have left the log unsent, by domain, stream
	// and sequence.
	tableBacklog
	// tableRetry has the deferred recipients, by retry time and ID, and then the forwards that wait for room; see buildWaitingPrefix.
	tableRetry
	// tableStreams has a streamRow by domain and stream.
	tableStreams
	// tableReceipts has a receipt by sequence and owner, and its exceptions by
	// those, the domain and the sequence of the section.
	tableReceipts
	// tableUsage has the charge for tableBacklog and tableRetry, by owner and stream.
	tableUsage
	// tableHead has the last ticket, and tableSettleVersion the last settle version.
	tableHead
	tableSettleVersion
	// tableEpochs has the last ticket of each earlier epoch as a key.
	tableEpochs
	// tableBlocked has each blocked domain as a key.
	tableBlocked
	// tableBanned has each banned owner as a key.
	tableBanned
	// tableFormat4Claims and tableFormat4LocalDelivery are emptied by ListMigrations.
	tableFormat4Claims
	tableFormat4LocalDelivery
	// tableQuarantine has the rows of tableLog whose blobs a start could not read, by sequence.
	tableQuarantine
)

const (
	// tableOutages has the start of each long outage, by domain.
	tableOutages = store.TableQueueExtension + iota
	// tableQuarantinePurges has as keys the sequence of a row of tableQuarantine and each domain purged since.
	tableQuarantinePurges
	// tableDeliveries has a deliveryRow by deliveryKey.
	tableDeliveries
	// tableUpdateOwners has an UpdateOwner by FormatPayloadDigest.
	tableUpdateOwners
	// tableQuarantineProgress says, by the sequence of a row of tableQuarantine, domain and stream, whether that had settled it.
	tableQuarantineProgress
	// tableCancelledForwards has the last cancelled sequence, by owner and domain.
	tableCancelledForwards
)

// entryVersion is that of entries and receipts, streamVersion that of a streamRow, and rowVersion
// that of the other rows and of blobs.
const rowVersion, entryVersion, streamVersion = 1, 2, 2

func scanTable(reader store.Reader, table store.Table, visit func(key *store.KeyDecoder, value []byte) error) error {
	prefix := store.NewKey(table)
	return reader.Scan(prefix, prefix.End(), func(key, value []byte) (bool, error) {
		return true, visit(store.NewKeyDecoder(key), value)
	})
}

func loadHead(reader store.Reader) (Ticket, error) {
	value, found, err := reader.Get(store.NewKey(tableHead))
	if err != nil || !found {
		return Ticket{}, err
	}
	row := store.NewDecoder(value, rowVersion)
	return Ticket{row.ReadUint(), row.ReadUint()}, row.Finish()
}

// allocateTickets returns the first of count consecutive tickets.
func (q *Queue) allocateTickets(tx *store.Tx, count int) (Ticket, error) {
	head, err := loadHead(tx)
	if err != nil {
		return Ticket{}, err
	}
	if head.Epoch != q.epoch && !head.IsZero() {
		tx.Set(store.NewKey(tableEpochs).AppendUint64(head.Epoch).AppendUint64(head.Sequence), []byte{rowVersion})
	}
	tx.Set(store.NewKey(tableHead), store.NewEncoder(rowVersion).PutUint(q.epoch).PutUint(head.Sequence+uint64(count)).Bytes())
	return Ticket{q.epoch, head.Sequence + 1}, nil
}

// account is what a quota applies to. Large mail that waits blocks no small mail.
type account struct {
	owner address.Address
	kind  Stream
}

func (a account) buildKey() store.Key {
	return store.NewKey(tableUsage).AppendString(a.owner.String()).AppendByte(byte(a.kind))
}

// addUsage charges an owner for rows, or refunds them.
func addUsage(tx *store.Tx, charged account, byteCount int64) error {
	if charged.owner == "" {
		return nil
	}
	return tx.AddUint(charged.buildKey(), byteCount)
}

// position is how far a stream has come.
type position struct {
	// cursor is the sequence through which every section has its result.
	cursor uint64
	// mark is what the destination last showed, and markSequence the last section
	// of this disk's history that it has confirmed under a mark.
	mark         Ticket
	markSequence uint64
	// settleVersion is that of the last transaction that recorded results.
	settleVersion uint64
	// deliveredAt is when the destination last confirmed mail, on the expiry clock.
	deliveredAt time.Time
	// losses is never modified in place.
	losses        []loss
	confirmations confirmations
}

// loss says that a destination no longer has the sequences in (after, through].
type loss struct {
	after, through uint64
	detectedAt     time.Time
}

// rowSummary describes the rows of a stream. Only transactions change it.
type rowSummary struct {
	// backlogCount and deferredCount are the recipients in tableBacklog and tableRetry.
	backlogCount, deferredCount int
	// These describe the first and the last row in tableBacklog, if there is one.
	firstSequence, lastSequence uint64
	firstQueuedAt               time.Time
}

// streamRow is the durable state of a stream.
type streamRow struct {
	position
	rows rowSummary
}

func buildStreamKey(table store.Table, domain string, kind Stream) store.Key {
	return store.NewKey(table).AppendString(domain).AppendByte(byte(kind))
}

func (r *streamRow) encode() []byte {
	row := store.NewEncoder(streamVersion).PutUint(r.cursor).PutUint(r.mark.Epoch).PutUint(r.mark.Sequence).PutUint(r.markSequence).
		PutUint(r.settleVersion).PutTime(r.deliveredAt).PutUint(uint64(len(r.losses)))
	for _, each := range r.losses {
		row.PutUint(each.after).PutUint(each.through).PutTime(each.detectedAt)
	}
	row.PutInt(int64(r.rows.backlogCount)).PutInt(int64(r.rows.deferredCount))
	return r.confirmations.encode(row.PutUint(r.rows.firstSequence).PutUint(r.rows.lastSequence).PutTime(r.rows.firstQueuedAt)).Bytes()
}

func decodeStreamRow(value []byte) (r streamRow, err error) {
	version := store.SelectVersion(value, version1, streamVersion)
	row := store.NewDecoder(value, version)
	r.position = position{
		cursor: row.ReadUint(), mark: Ticket{row.ReadUint(), row.ReadUint()}, markSequence: row.ReadUint(),
		settleVersion: row.ReadUint(), deliveredAt: row.ReadTime(),
	}
	if version == version1 {
		_, _ = row.ReadUint(), row.ReadTime() // What a closing relay had forwarded, and when.
	}
	for range row.ReadCount() {
		r.losses = append(r.losses, loss{row.ReadUint(), row.ReadUint(), row.ReadTime()})
	}
	readCount := func() int {
		count := row.ReadInt()
		if version == version1 {
			row.ReadInt() // The forwards among them.
		}
		return int(count)
	}
	r.rows = rowSummary{readCount(), readCount(), row.ReadUint(), row.ReadUint(), row.ReadTime()}
	if version != version1 {
		r.confirmations = readConfirmations(row)
	}
	if err := row.Finish(); err != nil {
		return r, fmt.Errorf("decode stream: %w", err)
	}
	return r, nil
}

func loadStreamRow(reader store.Reader, domain string, kind Stream) (streamRow, error) {
	value, found, err := reader.Get(buildStreamKey(tableStreams, domain, kind))
	if err != nil || !found {
		return streamRow{}, err
	}
	return decodeStreamRow(value)
}

// updateStreamRow applies modify, which must not call it again, and returns the result.
func updateStreamRow(tx *store.Tx, domain string, kind Stream, modify func(*streamRow) error) (streamRow, error) {
	row, err := loadStreamRow(tx, domain, kind)
	if err = cmp.Or(err, modify(&row)); err == nil {
		tx.Set(buildStreamKey(tableStreams, domain, kind), row.encode())
	}
	return row, err
}
