package devices

import (
	"errors"
	"slices"
	"strings"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/siblings"
	"example.org/vostok/internal/client/store"
)

// Copies of a profile directory share a device ID, so each acknowledges mail for all. The copy that
// notices cannot tell whether another one still exists, or whether its directory was rolled back.
// It takes a successor ID, which ends the link of the shared one until that shows a sign of life.

// maxDeviceEntryCount bounds the entries, unlinked ones included, that false cursors of a relay can
// add to the account state.
const maxDeviceEntryCount = 16 * MaxDevices

// restoreRelinkIncrement is added to the RelinkCount of the device that a restore removes. The removal
// then outranks the relinks since the backup, and the remainder is the count at the backup.
const restoreRelinkIncrement = 1 << 16

// removalRelinkIncrement is the same for RemoveDevice.
const removalRelinkIncrement = 2 * restoreRelinkIncrement

func wasRemoved(device account.Device) bool { return device.RelinkCount >= restoreRelinkIncrement }

// listUnseenSuccessors returns the successors of a removed device that its remover did not know.
func listUnseenSuccessors(state *account.State, removed account.Device) (successors []account.Device) {
	if !removed.Unlinked || !wasRemoved(removed) {
		return nil
	}
	// Each relink has followed the addition of an entry.
	for offset := range state.Devices {
		prefix := account.Device{ID: removed.ID, RelinkCount: removed.RelinkCount%restoreRelinkIncrement + offset}.ComputeSuccessorPrefix()
		for _, device := range state.Devices {
			if strings.HasPrefix(string(device.ID), prefix) {
				successors = append(successors, device)
			}
		}
	}
	return successors
}

// hasSplitSinceBackup reports whether a restore has removed device after it became two. Either may
// have written the backup, and the other has the later messages.
func hasSplitSinceBackup(state *account.State, device account.Device) bool {
	return device.RelinkCount < removalRelinkIncrement && slices.ContainsFunc(listUnseenSuccessors(state, device), func(successor account.Device) bool {
		return successor.IsSeparate
	})
}

// listReplacedSuccessors returns the removals that follow from a restore or another removal, and that state lacks.
func listReplacedSuccessors(state *account.State) (removals []account.Device) {
	for _, original := range state.Devices {
		for _, device := range listUnseenSuccessors(state, original) {
			if !wasRemoved(device) && !hasSplitSinceBackup(state, original) {
				device.Unlinked, device.RelinkCount = true, original.RelinkCount-original.RelinkCount%restoreRelinkIncrement
				removals = append(removals, device)
			}
		}
	}
	return removals
}

// ReplaceSharedID replaces sharedID with a successor in the profile and in state. It does nothing if
// sharedID is replaced or unlinked already, or if the account has no room.
func (c *Service) ReplaceSharedID(tx *store.Tx, state *account.State, sharedID profile.DeviceID, cursor account.SharedCursor) (isReplaced bool, err error) {
	if currentID, err := c.ReloadDeviceID(tx); err != nil || currentID != sharedID || !slices.Contains(state.ListLinkedDevices(), sharedID) {
		return false, err
	}
	return c.succeedDevice(tx, state, findDevice(state, sharedID), cursor)
}

// ReplaceOutdatedID is for a profile that lacks the mail which made an earlier copy of it take a successor
// ID. Its directory was probably rolled back again, so it succeeds the last of those copies.
func (c *Service) ReplaceOutdatedID(tx *store.Tx, state *account.State) (isReplaced bool, err error) {
	id, err := c.ReloadDeviceID(tx)
	last, found := state.FindSuccessor(findDevice(state, id))
	if err != nil || !found {
		return false, err
	}
	progress, _, err := tx.GetMailboxProgress(last.SharedCursor.Mailbox)
	if err != nil || progress.Stored.UID >= last.SharedCursor.UID {
		return false, err
	}
	for range state.Devices {
		if next, found := state.FindSuccessor(last); found {
			last = next
		}
	}
	if last.Unlinked {
		return false, nil
	}
	return c.succeedDevice(tx, state, last, account.SharedCursor{})
}

// succeedDevice gives the profile an ID that succeeds predecessor, unless the account has no room.
func (c *Service) succeedDevice(tx *store.Tx, state *account.State, predecessor account.Device, cursor account.SharedCursor) (bool, error) {
	if len(state.ListLinkedDevices()) >= MaxDevices || len(state.Devices) >= maxDeviceEntryCount {
		return false, nil
	}
	prefix := predecessor.ComputeSuccessorPrefix()
	id := profile.DeviceID(prefix) + profile.GenerateDeviceID()[len(prefix):]
	state.PutDevice(account.Device{ID: id, LinkedAt: account.NewTimestamp(c.Clock.Now()), Name: predecessor.Name, SharedCursor: cursor})
	return true, errors.Join(chat.TransferInvitations(tx, c.GetDeviceID(), id), c.ReplaceDeviceID(tx, id), requestLinkPublication(tx))
}

// ListReturnedDevices returns the devices that have acknowledged mail to a relay since it confirmed their
// unlink. progress must have been read before getCursor's values.
func ListReturnedDevices(progress store.MailboxProgress, getCursor func(deviceID string) uint32) (returned []profile.DeviceID) {
	for _, entry := range progress.DeviceLinks {
		if id, isUnlink := strings.CutPrefix(entry, unlinkPrefix); isUnlink && getCursor(id) > 0 {
			returned = append(returned, profile.DeviceID(id))
		}
	}
	return returned
}

// RelinkSucceededDevice links the device id again if it has a successor. An earlier release cannot do that itself.
func (c *Service) RelinkSucceededDevice(tx *store.Tx, state *account.State, id profile.DeviceID) error {
	if device := findDevice(state, id); !device.Unlinked && !state.IsLinked(device) {
		return c.relinkCopy(tx, state, device)
	}
	return nil
}

// relinkCopy makes device a sibling of its successor.
func (c *Service) relinkCopy(tx *store.Tx, state *account.State, device account.Device) error {
	c.Logger.Warn("a copy of this profile is now a separate device; if it is not in use, remove it with 'vostok device remove'")
	if successor, found := state.FindSuccessor(device); found {
		successor.IsSeparate = true
		state.PutDevice(successor)
	}
	raiseRelinkCount(state, device)
	return errors.Join(requestLinkPublication(tx), siblings.ScheduleComparison(tx))
}

func raiseRelinkCount(state *account.State, device account.Device) {
	device.Unlinked, device.RelinkCount = false, device.RelinkCount+1
	state.PutDevice(device)
}

// requestLinkPublication makes Sync or Run report the link of this device to the relays, and to a
// running device that knows of no sibling.
func requestLinkPublication(tx *store.Tx) error {
	tx.NotifyWatcher()
	mailboxes, err := tx.ListMailboxes()
	for _, mailbox := range mailboxes {
		err = errors.Join(err, tx.SetDeviceLinks(mailbox.Address, nil))
	}
	return errors.Join(err, tx.ResetAcknowledgements(), move.RequestStateMail(tx))
}
