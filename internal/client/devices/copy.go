package devices

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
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

// computeLocation returns the location of the profile of tx.
func (c *Service) computeLocation(tx *store.Tx) account.Location {
	hostName, _ := os.Hostname() // Without it, more copies look alike, and a removal extends to them.
	directory, _ := filepath.EvalSymlinks(tx.GetDirectory())
	location := cmp.Or(c.Options.Location, hostName+"\x00"+cmp.Or(directory, tx.GetDirectory()))
	return account.Location(fmt.Sprintf("%.8x", sha256.Sum256([]byte(location))))
}

// listSuccessors returns the successors of the device id for the values of RelinkCount from minCount to maxCount.
func listSuccessors(state *account.State, id profile.DeviceID, minCount, maxCount int) (successors []account.Device) {
	for count := minCount; count <= maxCount; count += removalRelinkIncrement {
		// Each relink has followed the addition of an entry.
		for offset := range state.Devices {
			prefix := account.Device{ID: id, RelinkCount: count + offset}.ComputeSuccessorPrefix()
			for _, device := range state.Devices {
				if strings.HasPrefix(string(device.ID), prefix) {
					successors = append(successors, device)
				}
			}
		}
	}
	return successors
}

// listUnseenSuccessors returns the successors of a removed device that its remover did not know.
func listUnseenSuccessors(state *account.State, removed account.Device) []account.Device {
	if !removed.Unlinked || removed.RelinkCount < removalRelinkIncrement {
		return nil
	}
	// The device may have survived the known mutual removals, and one since a backup.
	return listSuccessors(state, removed.ID, removed.RelinkCount%removalRelinkIncrement, removed.RelinkCount%restoreRelinkIncrement+removalRelinkIncrement)
}

// listReplacedSuccessors returns the removals that follow from a restore or another removal, and that state
// lacks. A removal extends to each successor, unless it names the location of the copy from which that has split.
func listReplacedSuccessors(state *account.State) (removals []account.Device) {
	for _, original := range state.Devices {
		relinkCount := original.RelinkCount - original.RelinkCount%removalRelinkIncrement
		for _, device := range listUnseenSuccessors(state, original) {
			isNamed := original.Location.Matches(device.Location)
			if device.RelinkCount >= relinkCount || !isNamed && original.Location.Matches(device.Split.Location) {
				continue
			}
			if device.Unlinked, device.RelinkCount = true, relinkCount; !isNamed {
				device.Location = account.AmbiguousLocation
			}
			removals = append(removals, device)
		}
	}
	return removals
}

// isRemovalOfOtherCopy reports whether the removal of self, whose profile is at location, names a copy
// that has since taken a successor ID.
func isRemovalOfOtherCopy(state *account.State, self account.Device, location account.Location) bool {
	return location != self.Location && slices.ContainsFunc(listUnseenSuccessors(state, self), func(successor account.Device) bool {
		return successor.Location.Matches(self.Location) && successor.Split == account.Split{Location: location}
	})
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
	state.PutDevice(account.Device{ID: id, LinkedAt: account.NewTimestamp(c.Clock.Now()), Name: predecessor.Name, SharedCursor: cursor, Location: c.computeLocation(tx)})
	return true, errors.Join(records.TransferInvitations(tx, c.GetDeviceID(), id), c.ReplaceDeviceID(tx, id), requestLinkPublication(tx))
}

// relinkCopy makes device a sibling of its successor.
func (c *Service) relinkCopy(tx *store.Tx, state *account.State, device account.Device) error {
	c.Logger.Warn("a copy of this profile is now a separate device; if it is not in use, remove it with 'vostok device remove'")
	successor, _ := state.FindSuccessor(device)
	device.Location = c.computeLocation(tx)
	successor.Split.Location = device.Location
	state.PutDevice(successor)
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
