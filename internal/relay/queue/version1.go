package queue

import (
	"fmt"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// Entries and receipts of version 1 are read until they are delivered or expire.
const (
	version1 = 1
	// version1Reference starts a row of tableLog that names a blob with a whole entry.
	version1Reference = 0x81
)

// decodeVersion1Reference is decodeLogRow for such a row. The header of a damaged entry has only
// the fields that dropDamaged needs, except for its sequence.
func decodeVersion1Reference(value []byte, getBlob func(store.BlobID) ([]byte, error)) (*entry, store.BlobID, error) {
	row, e := store.NewDecoder(value, version1Reference), &entry{}
	blob := store.BlobID(row.ReadUint())
	e.Envelope.Body.ID, e.terms.Owner, e.FirstTicket.Sequence = store.BlobID(row.ReadUint()), address.Address(row.ReadString()), row.ReadUint()
	if err := row.Finish(); err != nil {
		return nil, 0, fmt.Errorf("decode log row: %w", err)
	}
	contents, err := getBlob(blob)
	if err == nil {
		e, err = decodeEntry(contents)
	}
	return e, blob, err
}

// readVersion1Receipt does not know whether exceptions follow.
func readVersion1Receipt(row *store.Decoder) receipt {
	return receipt{epoch: row.ReadUint(), createdAt: row.ReadTime(), kind: Stream(row.ReadUint()) % StreamCount, domains: row.ReadSharedBytes(), hasExceptions: true}
}
