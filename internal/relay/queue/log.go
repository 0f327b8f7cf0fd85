package queue

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/relay/store"
)

// maxInlineEntryBytes is the size of the largest contents in a row of tableLog. Larger ones are
// a blob, which the store writes once and never copies. If the blob is a StoredUpdate, the row
// ends with its Selection.
// Updates come in floods, which outlast a memtable, so their limit is maxInlineUpdateBytes.
const maxInlineEntryBytes, maxInlineUpdateBytes = 8 << 10, 2 << 10

// A start decodes maxLoadedRows of tableLog at a time, on maxConcurrentLoads goroutines.
const maxLoadedRows, maxConcurrentLoads = 64, 16

func buildLogKey(sequence uint64) store.Key { return store.NewKey(tableLog).AppendUint64(sequence) }

// appendToLog stores a copy of e, which must have the newest ticket that has no entry yet.
func (q *Queue) appendToLog(tx *store.Tx, e *entry) (err error) {
	var blob store.BlobID
	var value, contents []byte
	maxInlineBytes := maxInlineEntryBytes
	if e.getStream() == StreamUpdate {
		maxInlineBytes = maxInlineUpdateBytes
	}
	if byteCount := e.countContentBytes(); byteCount <= maxInlineBytes || tx.CheckSpace() != nil {
		value = e.encode()
	} else {
		contents = e.encodeContents(store.NewEncoder(rowVersion).Grow(byteCount)).Bytes()
		if blob, err = tx.PutBlob(contents, 1); err != nil {
			return err
		}
		value = e.encodeHeader(blob, 0).Bytes()
	}
	stored, _, err := q.decodeLogRow(value, func(store.BlobID) ([]byte, error) { return contents, nil })
	if err == nil {
		q.writeLogRow(tx, stored, blob, value)
	}
	return err
}

// writeLogRow stores value, and adds e to its window after the commit.
func (q *Queue) writeLogRow(tx *store.Tx, e *entry, blob store.BlobID, value []byte) {
	tx.Set(buildLogKey(e.Ticket.Sequence), value)
	uncommittedBytes, byteCount := &q.windows[e.getStream()].uncommittedBytes, e.memoryBytes
	uncommittedBytes.Add(byteCount)
	tx.OnRollback(func() { uncommittedBytes.Add(-byteCount) })
	tx.OnCommit(func() {
		defer uncommittedBytes.Add(-byteCount)
		now := q.options.ExpiryClock.Now()
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.epochEnds[q.epoch], q.lastSequence = e.Ticket.Sequence, e.Ticket.Sequence
		q.addToWindow(e, blob, now)
	})
}

// decodeLogRow returns an entry that refers to value. If getBlob fails, it has only its header.
func (q *Queue) decodeLogRow(value []byte, getBlob func(store.BlobID) ([]byte, error)) (*entry, store.BlobID, error) {
	if len(value) > 0 && value[0] == version1Reference {
		return decodeVersion1Reference(value, getBlob)
	}
	e, blob, selected, err := decodeRow(value)
	if blob == 0 {
		return e, 0, err
	}
	stored := StoredUpdate{Selected: selected}
	if stored.Contents, err = getBlob(blob); err != nil {
		return e, blob, err
	} else if len(stored.Selected) == 0 {
		return e, blob, e.decodeContents(store.NewDecoder(stored.Contents, rowVersion), cap(stored.Contents))
	}
	err = e.selectContents(stored)
	e.takeLocalRecipients(q.options.Domain) // AppendStored has delivered them.
	return e, blob, err
}

func deleteLogRow(tx *store.Tx, item *logItem) error {
	tx.Delete(buildLogKey(item.sequence))
	return errors.Join(releaseBlob(tx, item.blob), releaseBlob(tx, item.body))
}

// loadedRow is a row of tableLog with the results of decodeLogRow.
type loadedRow struct {
	sequence uint64
	value    []byte
	entry    *entry
	blob     store.BlobID
	err      error
}

// loadLog fills the windows. It returns the entries whose contents no node can repair.
func (q *Queue) loadLog(reader store.Reader, now time.Time) (damaged []*entry, err error) {
	var page []loadedRow
	addPage := func() error {
		q.decodeLogRows(reader, page)
		for _, row := range page {
			if err := row.err; errors.Is(err, store.ErrBlobLost) || errors.Is(err, store.ErrBlobNotFound) || q.options.DropsUnreadable && errors.Is(err, store.ErrUnreadable) {
				row.entry.Ticket.Sequence = row.sequence
				row.entry.item, damaged = newLogItem(row.entry, row.blob), append(damaged, row.entry)
			} else if err != nil {
				return err
			} else {
				q.addToWindow(row.entry, row.blob, now)
			}
		}
		page = page[:0]
		return nil
	}
	err = scanTable(reader, tableLog, func(key *store.KeyDecoder, value []byte) error {
		if page = append(page, loadedRow{sequence: key.ReadUint64(), value: slices.Clone(value)}); len(page) < maxLoadedRows {
			return nil
		}
		return addPage()
	})
	if err == nil {
		err = addPage()
	}
	return damaged, err
}

// decodeLogRows reads the blobs of rows concurrently. A new leader serves nothing until it has thousands
// of them, which may be on disk.
func (q *Queue) decodeLogRows(reader store.Reader, rows []loadedRow) {
	var readers sync.WaitGroup
	for first := range min(maxConcurrentLoads, len(rows)) {
		readers.Go(func() {
			for index := first; index < len(rows); index += maxConcurrentLoads {
				row := &rows[index]
				row.entry, row.blob, row.err = q.decodeLogRow(row.value, reader.GetBlob)
			}
		})
	}
	readers.Wait()
}

func isDamage(err error) bool {
	return errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrBlobNotFound)
}

// dropDamaged removes entries from the log, with their receipts. A holder then gets ErrUnknownTicket,
// and sends again. All other entries are quarantined.
func (q *Queue) dropDamaged(ctx context.Context, entries []*entry) error {
	q.options.Logger.Error("queued messages are damaged on disk", "count", len(entries))
	return q.options.Store.Update(ctx, func(tx *store.Tx) (err error) {
		for _, e := range entries {
			tx.Delete(buildReceiptKey(e.terms.Owner, e.FirstTicket.Sequence))
			if isHeld := e.terms.IsTracked && e.terms.Origin.Kind != KindSubmission; isHeld {
				err = errors.Join(err, deleteLogRow(tx, e.item))
			} else {
				err = errors.Join(err, q.quarantineLogRow(tx, e))
			}
		}
		return err
	})
}
