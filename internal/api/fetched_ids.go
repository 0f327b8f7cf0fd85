package api

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"time"
)

// Week is the unit of time of a fetched index.
const Week = 7 * 24 * time.Hour

// FetchedIndexWeeks is the greatest age that a fetched index keeps.
const FetchedIndexWeeks = 26

// FetchedWeek is IDs that all devices of an account had fetched in one week.
type FetchedWeek struct {
	// Age is the number of weeks before the current one.
	Age int            `json:"age"`
	IDs DeliveryIDList `json:"ids"`
}

// DeliveryIDList is encoded as the base64 of the concatenated IDs.
type DeliveryIDList []DeliveryID

// MarshalText implements encoding.TextMarshaler.
func (l DeliveryIDList) MarshalText() ([]byte, error) {
	packed := make([]byte, 0, len(l)*DeliveryIDSize)
	for _, id := range l {
		packed = append(packed, id[:]...)
	}
	return base64.StdEncoding.AppendEncode(nil, packed), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *DeliveryIDList) UnmarshalText(text []byte) error {
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("list of delivery IDs is not base64: %w", err)
	}
	if len(packed)%DeliveryIDSize != 0 {
		return fmt.Errorf("list of delivery IDs has %d bytes, expected a multiple of %d", len(packed), DeliveryIDSize)
	}
	*l = make(DeliveryIDList, 0, len(packed)/DeliveryIDSize)
	for id := range slices.Chunk(packed, DeliveryIDSize) {
		*l = append(*l, DeliveryID(id))
	}
	return nil
}

// SortDeliveryIDs sorts ids in place, and returns them without duplicates.
func SortDeliveryIDs(ids []DeliveryID) []DeliveryID {
	slices.SortFunc(ids, func(first, second DeliveryID) int { return bytes.Compare(first[:], second[:]) })
	return slices.Compact(ids)
}
