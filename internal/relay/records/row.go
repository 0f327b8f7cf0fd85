package records

import (
	"time"

	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/store"
)

// The first two versions of a row have the same fields. The third is unverified too, and ends with its fallback.
const rowVersion, unverifiedRowVersion, fallbackRowVersion = 1, 2, 3

// row is a stored record. The zero value stands for none.
type row struct {
	record.Record
	// authenticatingRelay is charged for the record. It is the one of the last write.
	authenticatingRelay string
	writtenAt           time.Time
	// isUnverified means that only the authenticating relay has verified the signature, or says so.
	isUnverified bool
	// fallback, unless its Sequence is 0, is the record that an unverified one has replaced. It may be unverified too.
	fallback record.Record
}

func (r row) getRecord() *record.Record {
	if r.Sequence == 0 {
		return nil
	}
	return &r.Record
}

func countChargedBytes(stored record.Record) int { return len(stored.Ciphertext) + overheadBytes }

// countUsedBytes returns what the row takes of its authenticating relay's quota.
func (r row) countUsedBytes() int64 {
	return int64(countChargedBytes(r.Record) + len(r.fallback.Ciphertext) + len(r.fallback.Signature))
}

func buildKey(key record.Key) store.Key { return store.NewKey(tableRecords).AppendBytes(key[:]) }

func buildUsageKey(authenticatingRelay string) store.Key {
	return store.NewKey(tableUsage).AppendString(authenticatingRelay)
}

func loadRow(reader store.Reader, key record.Key) (row, error) {
	value, found, err := reader.Get(buildKey(key))
	if err != nil || !found {
		return row{}, err
	}
	version := store.SelectVersion(value, rowVersion, fallbackRowVersion)
	decoder := store.NewDecoder(value, version)
	stored := row{Record: decodeRecord(decoder), authenticatingRelay: decoder.ReadString(), writtenAt: decoder.ReadTime(), isUnverified: version != rowVersion}
	if version == fallbackRowVersion {
		stored.fallback = decodeRecord(decoder)
	}
	return stored, decoder.Finish()
}

func saveRow(tx *store.Tx, key record.Key, saved row) {
	version := byte(rowVersion)
	if saved.fallback.Sequence != 0 {
		version = fallbackRowVersion
	} else if saved.isUnverified {
		version = unverifiedRowVersion
	}
	encoder := store.NewEncoder(version).Grow(int(saved.countUsedBytes()))
	putRecord(encoder, &saved.Record)
	if encoder.PutString(saved.authenticatingRelay).PutTime(saved.writtenAt); version == fallbackRowVersion {
		putRecord(encoder, &saved.fallback)
	}
	tx.Set(buildKey(key), encoder.Bytes())
}
