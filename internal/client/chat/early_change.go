package chat

import (
	"errors"
	"slices"

	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

const (
	// earlyChangesStatePrefix and a group's ID name the changes whose senders were not members at their arrival.
	earlyChangesStatePrefix = "early_group_changes "
	// maxEarlyChangeCount bounds what those who know a group's ID can make the device store.
	maxEarlyChangeCount = 8
)

// keepEarlyChange keeps the view of a non-member for applyEarlyChanges.
func keepEarlyChange(tx *store.Tx, view *group.View) error {
	// A departure has its own timestamp, which does not show that a former member had seen another addition.
	state, err := RequireGroup(tx, view.ID)
	if err != nil || !view.HasMember(view.Sender) && state.FindMember(view.Sender) != nil {
		return err
	}
	kept, err := profile.LoadJSONState[[]group.EarlyView](tx, earlyChangesStatePrefix+view.ID)
	kept = append(kept[max(len(kept)+1-maxEarlyChangeCount, 0):], group.NewEarlyView(view))
	return errors.Join(err, profile.SaveJSONState(tx, earlyChangesStatePrefix+view.ID, kept))
}

// applyEarlyChanges follows an addition to the group id.
func (c *Service) applyEarlyChanges(tx *store.Tx, id string) error {
	for {
		kept, err := profile.LoadJSONState[[]group.EarlyView](tx, earlyChangesStatePrefix+id)
		if err != nil || len(kept) == 0 {
			return err
		}
		state, err := RequireGroup(tx, id)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(kept, func(early group.EarlyView) bool { return state.HasMember(early.View.Sender) })
		if index < 0 || !state.HasMember(c.Fingerprint()) {
			return nil
		}
		view := kept[index].GetValidView(state)
		sender, _, err := tx.GetContact(kept[index].View.Sender)
		err = errors.Join(err, profile.SaveJSONState(tx, earlyChangesStatePrefix+id, slices.Delete(kept, index, index+1)))
		if err == nil && view != nil && !sender.Blocked {
			err = c.updateGroup(tx, id, view, func(state *group.Group) { state.Merge(view, c.Fingerprint(), c.Clock.Now(), true) })
		}
		if err != nil {
			return err
		}
	}
}
