package fetchedids

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// The state is small and read often. The IDs of each mailbox have a name of their own.
const stateName, batchesNamePrefix = "fetched_ids", "fetched_ids/"

// maxIDAge is the time after which the device drops its copy of an ID.
const maxIDAge = (api.FetchedIndexWeeks + 1) * api.Week

// state has the user's present and former mailboxes whose relays keep a fetched index.
type state map[address.Address]*mailboxState

type mailboxState struct {
	// DownloadedAt is the time of the last download or, while HasDownloaded is false, of the first login.
	DownloadedAt  time.Time `json:"downloaded_at"`
	HasDownloaded bool      `json:"has_downloaded,omitempty"`
	// UID is the api.FetchedPage.UID of the last download.
	UID uint32 `json:"uid,omitempty"`
	// AcknowledgedUID is what this device had acknowledged before the last download.
	AcknowledgedUID uint32 `json:"acknowledged_uid,omitempty"`
	// IsFinal is set by a download after the address has left the list. A relay that the user hides from gets
	// no later one, so it cannot close the deliveries that it has accepted since.
	IsFinal bool `json:"is_final,omitempty"`
	// Revision is that of the newest batch, or 0.
	Revision int `json:"revision,omitempty"`

	// Uploads has, by source, the Revision up to which this mailbox has got its IDs.
	Uploads map[address.Address]int `json:"uploads,omitempty"`
	// Receipt covers all Uploads.
	Receipt api.Position `json:"receipt,omitzero"`
}

// batch is the new IDs of one week in one download.
type batch struct {
	Revision int `json:"revision"`
	// FetchedAt is the time of the download, less the age of the week.
	FetchedAt time.Time          `json:"fetched_at"`
	IDs       api.DeliveryIDList `json:"ids"`
}

func loadState(tx *store.Tx) (state, error) {
	loaded, err := profile.LoadJSONState[state](tx, stateName)
	if loaded == nil {
		loaded = state{}
	}
	return loaded, err
}

// loadSharedState returns a state, or nil, which the caller must not modify.
func loadSharedState(tx *store.Tx) (state, error) {
	return profile.LoadSharedJSONState[state](tx, stateName)
}

func (s state) save(tx *store.Tx) error { return profile.SaveJSONState(tx, stateName, s) }

// getOrAdd returns the element for owner.
func (s state) getOrAdd(owner address.Address, now time.Time) *mailboxState {
	if s[owner] == nil {
		s[owner] = &mailboxState{DownloadedAt: now}
	}
	return s[owner]
}

// loadBatches omits those that have expired at the time now.
func loadBatches(tx *store.Tx, source address.Address, now time.Time) ([]batch, error) {
	batches, err := profile.LoadJSONState[[]batch](tx, batchesNamePrefix+source.String())
	return slices.DeleteFunc(batches, func(each batch) bool { return now.Sub(each.FetchedAt) >= maxIDAge }), err
}

// appendWeeks appends the IDs of weeks that batches lacks, up to api.MaxFetchedIndexIDs in all.
func appendWeeks(batches []batch, weeks []api.FetchedWeek, revision int, now time.Time) []batch {
	isKnown := map[api.DeliveryID]bool{}
	for _, each := range batches {
		for _, id := range each.IDs {
			isKnown[id] = true
		}
	}
	for _, week := range weeks {
		added := batch{Revision: revision, FetchedAt: now.Add(-time.Duration(week.Age) * api.Week)}
		for _, id := range week.IDs {
			if !isKnown[id] && len(isKnown) < api.MaxFetchedIndexIDs {
				added.IDs, isKnown[id] = append(added.IDs, id), true
			}
		}
		if len(added.IDs) > 0 {
			batches = append(batches, added)
		}
	}
	return batches
}

// buildPages returns the IDs of batches, each once, and the newest first: their senders still ask for those.
func buildPages(batches []batch, now time.Time) (pages [][]api.FetchedWeek) {
	ages := map[api.DeliveryID]int{}
	for _, each := range batches {
		for _, id := range each.IDs {
			ages[id] = max(ages[id], countWeeks(now.Sub(each.FetchedAt)))
		}
	}
	var idsByAge [api.FetchedIndexWeeks + 1][]api.DeliveryID
	for id, age := range ages {
		idsByAge[age] = append(idsByAge[age], id)
	}
	freeCount := 0
	for age, ids := range idsByAge {
		for ids = api.SortDeliveryIDs(ids); len(ids) > 0; {
			if freeCount == 0 {
				pages = append(pages, nil)
			}
			freeCount = cmp.Or(freeCount, api.MaxFetchedPageIDs)
			count := min(len(ids), freeCount)
			pages[len(pages)-1] = append(pages[len(pages)-1], api.FetchedWeek{Age: age, IDs: ids[:count]})
			ids, freeCount = ids[count:], freeCount-count
		}
	}
	return pages
}

// countWeeks returns an age that an index accepts.
func countWeeks(elapsed time.Duration) int {
	return min(max(int(elapsed/api.Week), 0), api.FetchedIndexWeeks)
}
