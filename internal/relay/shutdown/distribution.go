package shutdown

import (
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// The distribution of a notice is its AnnouncedAt and Weights, from which devices derive the time
// and the target of an automatic move. A notice of an earlier release has none.

func buildDistributionKey() store.Key { return store.NewKey(tableState).AppendString("distribution") }

func saveDistribution(tx *store.Tx, notice *api.ShutdownNotice) {
	if notice == nil {
		tx.Delete(buildDistributionKey())
		return
	}
	row := store.NewEncoder(1).PutTime(notice.AnnouncedAt)
	for _, domain := range notice.SuggestedRelays {
		row.PutUint(notice.Weights[domain])
	}
	tx.Set(buildDistributionKey(), row.Bytes())
}

func loadDistribution(reader store.Reader, notice *api.ShutdownNotice) error {
	value, found, err := reader.Get(buildDistributionKey())
	if err != nil || !found {
		return err
	}
	row := store.NewDecoder(value, 1)
	notice.AnnouncedAt = row.ReadTime()
	for _, domain := range notice.SuggestedRelays {
		if weight := row.ReadUint(); weight > 0 {
			if notice.Weights == nil {
				notice.Weights = map[string]uint64{}
			}
			notice.Weights[domain] = weight
		}
	}
	return row.Finish()
}
