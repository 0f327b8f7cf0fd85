package records

import (
	"time"

	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/store"
)

// Both versions of a row have the same fields.
const rowVersion, unverifiedRowVersion = 1, 2

// row is a stored record. The zero value stands for none.
type row struct {
	record.Record
	// authenticatingRelay is charged for the record. It is the one of the last write.
	authenticatingRelay string
	writtenAt           time.Time
	// isUnverified means that only the authenticating relay has verified the signature, or says so.
	isUnverified bool
}

func (r row) getRecord() *record.Record {
	if r.Sequence == 0 {
		return nil
	}
	return &r.Record
}

func countChargedBytes(stored record.Record) int { return len(stored.Ciphertext) + overheadBytes }

func buildKey(key record.Key) store.Key { return store.NewKey(tableRecords).AppendBytes(key[:]) }

func buildUsageKey(authenticatingRelay string) store.Key {
	return store.NewKey(tableUsage).AppendString(authenticatingRelay)
}

func loadRow(reader store.Reader, key record.Key) (row, error) {
	value, found, err := reader.Get(buildKey(key))
	if err != nil || !found {
		return row{}, err
	}
	version := store.SelectVersion(value, rowVersion, unverifiedRowVersion)
	decoder := store.NewDecoder(value, version)
	stored := row{
		Record:              record.Record{Sequence: decoder.ReadUint(), Ciphertext: decoder.ReadSharedBytes(), Signature: decoder.ReadSharedBytes()},
		authenticatingRelay: decoder.ReadString(), writtenAt: decoder.ReadTime(), isUnverified: version == unverifiedRowVersion,
	}
	return stored, decoder.Finish()
}

func saveRow(tx *store.Tx, key record.Key, saved row) {
	version := byte(rowVersion)
	if saved.isUnverified {
		version = unverifiedRowVersion
	}
	tx.Set(buildKey(key), store.NewEncoder(version).Grow(countChargedBytes(saved.Record)).
		PutUint(saved.Sequence).PutBytes(saved.Ciphertext).PutBytes(saved.Signature).PutString(saved.authenticatingRelay).PutTime(saved.writtenAt).Bytes())
}
