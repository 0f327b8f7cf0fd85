package records

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
)

var errRemovedDevice = errors.New("this device was removed, so it publishes no change")

// IsDeviceRemoved reports whether state has this device as removed, and another as linked.
func (c *Service) IsDeviceRemoved(state *account.State) bool {
	return slices.ContainsFunc(state.Devices, func(device account.Device) bool { return device.ID == c.GetDeviceID() && device.Unlinked }) &&
		slices.ContainsFunc(state.Devices, func(device account.Device) bool { return state.IsLinked(device) && !device.Reserved })
}

// MayPublishChange precedes each request that shows the relay list to a relay or a contact. It is false if
// this device was removed. It first merges the account record if the device's own change may be in no copy yet.
func (c *Service) MayPublishChange(ctx context.Context) (bool, error) {
	a, err := c.ReadAccount()
	if err == nil && a.State.HasSiblings() && a.GetStage() == announce.StageSaved && a.State.GetLastListChange().ID == a.Progress.OwnChange && !a.HasSharedState() {
		proxy := c.NewRecordProxy()
		mergeCtx, cancel := context.WithTimeout(ctx, proxy.GetMergeTimeout())
		defer cancel()
		if _, err = proxy.MergeAccountRecord(mergeCtx, announce.ReadAll); err == nil {
			a, err = c.ReadAccount()
		}
	}
	return err == nil && !c.IsDeviceRemoved(a.State), err
}
