package announce

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/release"
)

// Deliveries has the open delivery of each contact who has got the version once. The key is
// Target.getFirstTag of the receipt's address, or else of any address of the contact.
type Deliveries map[release.Tag]ledger.Delivery

// impliedAddress stands for the address whose tag is the key.
const impliedAddress address.Address = "="

// receipt is a delivery that only waits for its recheck. The contacts on one relay normally share
// it, so each takes five bytes.
type receipt struct {
	Position     api.Position `json:"position,omitzero"`
	SentAt       int64        `json:"sent_at,omitempty"`
	CheckedAt    int64        `json:"checked_at"`
	RecheckCount int          `json:"recheck_count,omitempty"`
}

type receiptGroup struct {
	receipt
	Tags release.TagSet `json:"tags"`
}

type encodedDeliveries struct {
	Receipts []receiptGroup                  `json:"receipts,omitempty"`
	Others   map[release.Tag]ledger.Delivery `json:"others,omitempty"`
}

// MarshalJSON gives equal bytes for equal deliveries.
func (d Deliveries) MarshalJSON() ([]byte, error) {
	encoded, groupIndexes := encodedDeliveries{Others: Deliveries{}}, map[receipt]int{}
	for _, tag := range slices.Sorted(maps.Keys(d)) {
		delivery := d[tag]
		if delivery.State != ledger.StateDelivered || len(delivery.Targets) > 0 || delivery.Query != (ledger.Query{}) {
			encoded.Others[tag] = delivery
			continue
		}
		shared := receipt{delivery.Receipt.Position, delivery.Receipt.SentAt, delivery.CheckedAt.Unix(), delivery.RecheckCount}
		index, found := groupIndexes[shared]
		if !found {
			index, encoded.Receipts = len(encoded.Receipts), append(encoded.Receipts, receiptGroup{receipt: shared})
			groupIndexes[shared] = index
		}
		encoded.Receipts[index].Tags = append(encoded.Receipts[index].Tags, tag)
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON reverses MarshalJSON.
func (d *Deliveries) UnmarshalJSON(data []byte) error {
	encoded := encodedDeliveries{Others: Deliveries{}}
	err := json.Unmarshal(data, &encoded)
	*d = encoded.Others
	for _, group := range encoded.Receipts {
		for _, tag := range group.Tags {
			(*d)[tag] = ledger.Delivery{
				State: ledger.StateDelivered, Receipt: ledger.Receipt{Address: impliedAddress, Position: group.Position, SentAt: group.SentAt},
				CheckedAt: time.Unix(group.CheckedAt, 0), RecheckCount: group.RecheckCount,
			}
		}
	}
	return err
}

func (d Deliveries) find(contact *taggedContact) (ledger.Delivery, bool) {
	for _, target := range contact.all {
		if delivery, found := d[target.getFirstTag()]; found {
			if delivery.Receipt.Address == impliedAddress {
				delivery.Receipt.Address = target.Address
			}
			return delivery, true
		}
	}
	return ledger.Delivery{}, false
}

func (d Deliveries) put(contact *taggedContact, delivery ledger.Delivery) {
	index := slices.IndexFunc(contact.all, func(target Target) bool { return target.Address == delivery.Receipt.Address })
	d[contact.all[max(index, 0)].getFirstTag()] = delivery
}
