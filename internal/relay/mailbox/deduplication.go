package mailbox

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// deliveryRecord lists the recipients that already got one message. It commits
// with the delivery, so a retry after a lost reply or a crash finds it.
type deliveryRecord struct {
	key        store.Key // nil if the message has no deduplication key
	updated    time.Time
	recipients map[string]bool
}

func loadDeliveryRecord(reader store.Reader, message envelope.Envelope) (deliveryRecord, error) {
	if len(message.DeduplicationKey) == 0 {
		if message.IsSliced() {
			return deliveryRecord{}, nil // A repeated slice is harmless: merging is idempotent.
		}
		return deliveryRecord{recipients: map[string]bool{}}, nil
	}
	digest := sha256.Sum256(store.NewEncoder(1).PutString(message.SourceDomain).PutBytes(message.DeduplicationKey).Bytes())
	key := store.NewKey(tableDeduplication).AppendBytes(digest[:16])
	value, found, err := reader.Get(key)
	if err != nil || !found {
		return deliveryRecord{key: key, recipients: map[string]bool{}}, err
	}
	return decodeDeliveryRecord(key, value)
}

func decodeDeliveryRecord(key store.Key, value []byte) (deliveryRecord, error) {
	row := store.NewDecoder(value, 1)
	record := deliveryRecord{key: key, updated: row.ReadTime(), recipients: map[string]bool{}}
	for range row.ReadCount() {
		record.recipients[row.ReadString()] = true
	}
	if err := row.Finish(); err != nil {
		return deliveryRecord{}, fmt.Errorf("read delivery record: %w", err)
	}
	return record, nil
}

// formatRecipient identifies the recipient at index within its message.
func formatRecipient(message *envelope.Envelope, index int) string {
	if message.IsSliced() {
		return string(message.Recipients[index]) + " " + string(message.KeyPackets[index])
	}
	return string(message.Recipients[index])
}

func (r deliveryRecord) contains(message *envelope.Envelope, index int) bool {
	return r.recipients != nil && r.recipients[formatRecipient(message, index)]
}

func (r deliveryRecord) add(message *envelope.Envelope, index int) {
	if r.recipients != nil {
		r.recipients[formatRecipient(message, index)] = true
	}
}

func (r deliveryRecord) save(tx *store.Tx, now time.Time) {
	if r.key == nil {
		return
	}
	row := store.NewEncoder(1).PutTime(now).PutUint(uint64(len(r.recipients)))
	for _, recipient := range slices.Sorted(maps.Keys(r.recipients)) {
		row.PutString(recipient)
	}
	tx.Set(r.key, row.Bytes())
}
