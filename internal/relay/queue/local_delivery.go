package queue

import (
	"time"

	"example.org/vostok/internal/relay/store"
)

func saveLocalDeliveryTime(tx *store.Tx, deliveredAt time.Time) {
	tx.Set(store.NewKey(tableLocalDeliveryTime), store.NewEncoder(rowVersion).PutTime(deliveredAt).Bytes())
}

// GetLocalDeliveryTime returns when a submission was last stored in a mailbox of the same
// relay, on the expiry clock, or zero.
func GetLocalDeliveryTime(reader store.Reader) (time.Time, error) {
	value, found, err := reader.Get(store.NewKey(tableLocalDeliveryTime))
	if err != nil || !found {
		return time.Time{}, err
	}
	row := store.NewDecoder(value, rowVersion)
	return row.ReadTime(), row.Finish()
}
