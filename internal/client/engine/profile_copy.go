package engine

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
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
// has never stored. It precedes the fetch, which would hide that.
func (c *Client) detectProfileCopy(ctx context.Context, reader *mailboxReader) error {
	sharedID := c.GetDeviceID()
	relayUID, isUnlinked := reader.GetDeviceCursor(string(sharedID)), reader.LacksDevice(string(sharedID))
	if relayUID <= reader.lastUID && !isUnlinked {
		return nil
	}
	// Another process may have stored and acknowledged mail during the login.
	storedUID, err := profile.Read(c.Profile, func(tx *store.Tx) (uint32, error) { return getHighestStoredUID(tx, reader.owner) })
	if err != nil || relayUID <= storedUID && !isUnlinked {
		return err
	}
	c.readAccountRecord(ctx) // A removed device must stay removed.
	return c.Records.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, _ time.Time) error {
		isReplaced, err := c.Devices.ReplaceOutdatedID(tx, a.State)
		if err == nil && !isReplaced && !isUnlinked {
			isReplaced, err = c.Devices.ReplaceSharedID(tx, a.State, sharedID, account.SharedCursor{Mailbox: reader.owner, UID: relayUID})
		}
		if err != nil || !isReplaced {
			return err
		}
		// The copy may be a file backup, which a script takes for the original.
		return errors.Join(tx.SkipMessageIDs(a.State.Changes[0].Time.Time(), c.Clock.Now()), c.warnOfCopy(tx, storedUID))
	})
}

// warnOfCopy is silent if a profile that has received mail has an empty cursor, which an earlier release
// may have reset. A copy that does exist causes a warning when it is linked again.
func (c *Client) warnOfCopy(tx *store.Tx, storedUID uint32) error {
	mayBeReset := false
	err := tx.ScanMessages(store.MessageFilter{IncomingOnly: true, Limit: 1}, func(store.Message) error {
		mayBeReset = storedUID == 0
		return nil
	})
	if !mayBeReset {
		tx.OnCommit(func() {
			c.Logger.Warn("another copy of this profile has fetched mail, so this one is now a separate device; it gets that mail once both have synced")
		})
	}
	return err
}
