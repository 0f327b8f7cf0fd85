package api

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// PathFetchedIDs is the account's own fetched index. GET returns a [FetchedPage], and takes
// QueryMaxAge and QueryCursor. PUT adds the IDs of a [FetchedUpload], and returns a [FetchedReceipt].
const PathFetchedIDs = PathPrefix + "/fetched-ids"

// The query parameters of GET PathFetchedIDs.
const (
	// QueryMaxAge limits the age of the weeks.
	QueryMaxAge = "max_age"
	// QueryCursor is the Cursor of the previous page.
	QueryCursor = "cursor"
)

const (
	// MaxFetchedPageIDs bounds the IDs of one request or response.
	MaxFetchedPageIDs = 1 << 14
	// MaxFetchedIndexIDs is the size beyond which an index takes no upload.
	MaxFetchedIndexIDs = 1 << 21
)

// Week is the unit of time of a fetched index.
const Week = 7 * 24 * time.Hour

// FetchedIndexWeeks is the greatest age that a fetched index keeps. It covers the 3 years for which a sender's devices may be off.
const FetchedIndexWeeks = 157

// FetchedWeek is IDs that all devices of an account had fetched in one week.
type FetchedWeek struct {
	// Age is the number of weeks before the current one.
	Age int            `json:"age"`
	IDs DeliveryIDList `json:"ids"`
}

// FetchedPage is a part of a fetched index.
type FetchedPage struct {
	// Weeks is oldest first, and has each age once.
	Weeks []FetchedWeek `json:"weeks,omitempty"`
	// UID is the UID up to which the acknowledgements of all devices have reached the index.
	UID uint32 `json:"uid"`
	// Cursor is empty in the last page.
	Cursor string `json:"cursor,omitempty"`
}

// FetchedUpload has IDs from the fetched index of another of the user's mailboxes.
type FetchedUpload struct {
	Weeks []FetchedWeek `json:"weeks"`
}

// FetchedReceipt confirms a FetchedUpload, for as long as the relay's lineage contains Position.
type FetchedReceipt struct {
	Position Position `json:"position"`
}

// ValidateFetchedWeeks checks the ages and the size of one page or upload.
func ValidateFetchedWeeks(weeks []FetchedWeek) error {
	idCount := 0
	for index, week := range weeks {
		if week.Age < 0 || week.Age > FetchedIndexWeeks {
			return fmt.Errorf("weeks[%d].age is %d, expected 0 to %d", index, week.Age, FetchedIndexWeeks)
		}
		idCount += len(week.IDs)
	}
	if idCount > MaxFetchedPageIDs {
		return fmt.Errorf("weeks has %d IDs, the limit is %d", idCount, MaxFetchedPageIDs)
	}
	return nil
}

// GetFetchedIDs returns the page of the fetched index of login that follows cursor, which is empty
// for the first. It omits the weeks that are older than maxAge.
func (c *Client) GetFetchedIDs(ctx context.Context, login Credentials, maxAge int, cursor string) (page FetchedPage, err error) {
	query := url.Values{QueryMaxAge: {strconv.Itoa(maxAge)}, QueryCursor: {cursor}}
	if err := c.send(ctx, newRequest(login, http.MethodGet, PathFetchedIDs+"?"+query.Encode(), nil), &page); err != nil {
		return FetchedPage{}, err
	}
	return page, ValidateFetchedWeeks(page.Weeks)
}

// PutFetchedIDs adds weeks to the fetched index of login. It returns CodeTooLarge if that is full.
func (c *Client) PutFetchedIDs(ctx context.Context, login Credentials, weeks []FetchedWeek) (receipt FetchedReceipt, err error) {
	err = c.send(ctx, newRequest(login, http.MethodPut, PathFetchedIDs, FetchedUpload{weeks}), &receipt)
	return receipt, err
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
