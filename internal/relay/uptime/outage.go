package uptime

import (
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// maxOutages bounds the stored outages. The oldest are dropped.
const maxOutages = 64

// outage is the time that the expiry clock has not counted before its reading resumedAt.
type outage struct {
	resumedAt time.Time
	uncounted time.Duration
}

// buildOutagesKey names a row that earlier releases neither read nor update.
func buildOutagesKey() store.Key { return store.NewKey(tableReading).AppendByte(2) }

func loadOutages(reader store.Reader) (outages []outage, _ error) {
	value, found, err := reader.Get(buildOutagesKey())
	if err != nil || !found {
		return nil, err
	}
	row := store.NewDecoder(value, 1)
	for range row.ReadCount() {
		outages = append(outages, outage{row.ReadTime(), time.Duration(row.ReadUint())})
	}
	return outages, row.Finish()
}

func saveOutages(tx *store.Tx, outages []outage) {
	if len(outages) == 0 {
		return
	}
	row := store.NewEncoder(1).PutUint(uint64(len(outages)))
	for _, each := range outages {
		row.PutTime(each.resumedAt).PutUint(uint64(each.uncounted))
	}
	tx.Set(buildOutagesKey(), row.Bytes())
}

// ConvertAge adds the uncounted outages to an age that was measured on the expiry clock.
func (h *History) ConvertAge(age api.Duration) api.Duration {
	instant := h.ExpiryClock.Now().Add(-time.Duration(age))
	for _, each := range h.outages {
		if each.resumedAt.After(instant) {
			age += api.Duration(each.uncounted)
		}
	}
	return age
}
