package profile

import "example.org/vostok/internal/client/store"

// GetDeviceID returns the current ID of the device. It differs from DeviceID after ReplaceDeviceID.
func (c *Profile) GetDeviceID() DeviceID {
	if id := c.currentDeviceID.Load(); id != nil {
		return *id
	}
	return c.DeviceID
}

// ReplaceDeviceID stores id as the ID of the device.
func (c *Profile) ReplaceDeviceID(tx *store.Tx, id DeviceID) error {
	state, err := LoadJSONState[profileState](tx, profileStateName)
	if err != nil {
		return err
	}
	state.DeviceID = id
	tx.OnCommit(func() { c.currentDeviceID.Store(&id) })
	return SaveJSONState(tx, profileStateName, state)
}

// ReloadDeviceID adopts the result of a ReplaceDeviceID in another process, and returns the current ID.
func (c *Profile) ReloadDeviceID(tx *store.Tx) (DeviceID, error) {
	state, err := LoadJSONState[profileState](tx, profileStateName)
	if err == nil {
		c.currentDeviceID.Store(&state.DeviceID)
	}
	return state.DeviceID, err
}
