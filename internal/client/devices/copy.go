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

// removalRelinkIncrement is added to the RelinkCount of the device that RemoveDevice removes. The removal
// then outranks the splits that its author did not know, and the remainder counts the known relinks.
const removalRelinkIncrement = 1 << 16

// restoreRelinkIncrement is the same for a restore, which also outranks the relink after a mutual removal.
const restoreRelinkIncrement = removalRelinkIncrement << 8

// listUnseenSuccessors returns the successors of a removed device that its remover did not know.
func listUnseenSuccessors(state *account.State, removed account.Device) (successors []account.Device) {
	if !removed.Unlinked || removed.RelinkCount < removalRelinkIncrement {
		return nil
	}
	// The device may have survived the known mutual removals, and one since a backup.
	maxCount := removed.RelinkCount%restoreRelinkIncrement + removalRelinkIncrement
	for count := removed.RelinkCount % removalRelinkIncrement; count <= maxCount; count += removalRelinkIncrement {
		// Each relink has followed the addition of an entry.
		for offset := range state.Devices {
			prefix := account.Device{ID: removed.ID, RelinkCount: count + offset}.ComputeSuccessorPrefix()
			for _, device := range state.Devices {
				if strings.HasPrefix(string(device.ID), prefix) {
					successors = append(successors, device)
				}
			}
		}
	}
	return successors
}

// listReplacedSuccessors returns the removals that follow from a restore or another removal, and that state
// lacks. Nothing shows which copy of a profile the user meant, so a removal extends to all.
func listReplacedSuccessors(state *account.State) (removals []account.Device) {
	for _, original := range state.Devices {
		relinkCount := original.RelinkCount - original.RelinkCount%removalRelinkIncrement
		for _, device := range listUnseenSuccessors(state, original) {
			if device.RelinkCount < relinkCount {
				device.Unlinked, device.RelinkCount = true, relinkCount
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

// relinkCopy makes device a sibling of its successor.
func (c *Service) relinkCopy(tx *store.Tx, state *account.State, device account.Device) error {
	c.Logger.Warn("a copy of this profile is now a separate device; if it is not in use, remove it with 'vostok device remove'")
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
