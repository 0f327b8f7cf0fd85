package chat

import (
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
)

// A join can still be pending on one device, or in a backup, after the user has joined and left. The
// account record counts the departures, and a join ends once that count has risen.

// joinStatePrefix precedes a group ID in the name of the count at the latest join.
const joinStatePrefix = "departures_at_join "

func (c *Service) recordDeparture(tx *store.Tx, groupID string) error {
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return err
	}
	stored.State.RecordDeparture(groupID)
	tx.NotifyWatcher()
	return c.Records.SaveAccount(tx, stored)
}

func recordJoin(tx *store.Tx, groupID string) error {
	stored, err := records.LoadAccount(tx)
	if err != nil || stored.State.GetDepartureCount(groupID) == 0 {
		return err
	}
	return profile.SaveJSONState(tx, joinStatePrefix+groupID, stored.State.GetDepartureCount(groupID))
}

func hasLeftSinceJoin(tx *store.Tx, groupID string) (bool, error) {
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return false, err
	}
	count, err := profile.LoadJSONState[int64](tx, joinStatePrefix+groupID)
	return stored.State.GetDepartureCount(groupID) > count, err
}
