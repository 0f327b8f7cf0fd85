package siblings

import (
	"time"

	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// deliverySize is about what a historyDelivery takes in bytes, beside rowSize for each of its targets.
const deliverySize = 64

// historyDelivery is a delivery that has not closed. A sibling takes the others of its message for closed.
type historyDelivery struct {
	Contact profile.Fingerprint `json:"contact"`
	ledger.Delivery
}

// exportDeliveries returns what a sibling needs to finish the deliveries of row, and about its size in bytes.
func exportDeliveries(tx *store.Tx, row store.Message, now time.Time) (exported []historyDelivery, size int, err error) {
	if !row.Outgoing || row.From == "" || row.IsDeleted(now) {
		return nil, 0, nil
	}
	deliveries, err := tx.ListDeliveries(row.ID, false)
	for _, delivery := range deliveries {
		if delivery.State != ledger.StateClosed && delivery.Contact != store.Siblings {
			copied := delivery.CopyForSibling(time.Time{})
			exported, size = append(exported, historyDelivery{delivery.Contact, copied}), size+deliverySize+rowSize*len(copied.Targets)
		}
	}
	return exported, size, err
}

func adoptDeliveries(tx *store.Tx, message int64, deliveries []historyDelivery, now time.Time) error {
	for _, delivery := range deliveries {
		adopted := store.Delivery{DeliveryKey: store.DeliveryKey{Message: message, Contact: delivery.Contact}, Delivery: delivery.CopyForSibling(now)}
		if err := tx.PutDelivery(adopted); err != nil {
			return err
		}
	}
	return nil
}
