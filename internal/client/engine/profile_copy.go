package engine

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// resetCursorsStateName holds, by address, the greatest UID that a cursor had before a reset.
const resetCursorsStateName = "reset_cursors"

// getHighestStoredUID returns an upper bound of what this profile has acknowledged to the relay of owner.
func getHighestStoredUID(tx *store.Tx, owner profile.Address) (uint32, error) {
	progress, _, progressErr := tx.GetMailboxProgress(owner)
	resetUIDs, err := profile.LoadJSONState[map[profile.Address]uint32](tx, resetCursorsStateName)
	return max(progress.Stored.UID, resetUIDs[owner]), errors.Join(progressErr, err)
}

// resetMailboxProgress is the method of store.Tx, but keeps the result of getHighestStoredUID.
func resetMailboxProgress(tx *store.Tx, owner profile.Address) error {
	uid, uidErr := getHighestStoredUID(tx, owner)
	resetUIDs, err := profile.LoadJSONState[map[profile.Address]uint32](tx, resetCursorsStateName)
	if resetUIDs == nil {
		resetUIDs = make(map[profile.Address]uint32)
	}
	resetUIDs[owner] = uid
	return errors.Join(uidErr, err, profile.SaveJSONState(tx, resetCursorsStateName, resetUIDs), tx.ResetMailboxProgress(owner))
}

// detectProfileCopy makes this profile a separate device if its ID has acknowledged mail that it
// has never stored.
func (c *Client) detectProfileCopy(ctx context.Context, reader *mailboxReader) error {
	sharedID := c.GetDeviceID()
	relayUID := reader.GetDeviceCursor(string(sharedID))
	if relayUID <= reader.lastUID {
		return nil
	}
	// Another process may have stored and acknowledged mail during the login.
	storedUID, err := profile.Read(c.Profile, func(tx *store.Tx) (uint32, error) { return getHighestStoredUID(tx, reader.owner) })
	if err != nil || relayUID <= storedUID {
		return err
	}
	c.readAccountRecord(ctx) // A removed device must stay removed.
	return c.Records.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, _ time.Time) error {
		id, err := c.Devices.ReplaceSharedID(tx, a.State, sharedID)
		if err != nil || id == "" {
			return err
		}
		tx.OnCommit(func() {
			c.Logger.Warn("another copy of this profile has fetched mail, so this one is now a separate device; it gets that mail once both have synced")
		})
		return chat.TransferInvitations(tx, sharedID, id)
	})
}
