package devices

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// Copies of a profile directory share a device ID, so each acknowledges mail for all. The copy that
// notices cannot tell whether another one still exists, or whether its directory was rolled back.
// It takes a successor ID and unlinks the shared one, which a copy that still exists links again.

// maxDeviceEntryCount bounds the entries, unlinked ones included, that false cursors of a relay can
// add to the account state.
const maxDeviceEntryCount = 16 * MaxDevices

// computeSuccessorPrefix returns the start of every ID that succeeds device. Unlike a new field of
// the account state, an ID survives a merge by an earlier release.
func computeSuccessorPrefix(device account.Device) string {
	return fmt.Sprintf("%.6x", sha256.Sum256(fmt.Appendf(nil, "%s %d", device.ID, device.RelinkCount)))
}

// hasSuccessor reports whether a copy of the profile has unlinked device, as opposed to the user.
func hasSuccessor(state *account.State, device account.Device) bool {
	prefix := computeSuccessorPrefix(device)
	return slices.ContainsFunc(state.Devices, func(other account.Device) bool { return strings.HasPrefix(string(other.ID), prefix) })
}

// restoreRelinkIncrement is added to the RelinkCount of the device that a restore removes. The removal
// then outranks the relinks since the backup, and the remainder is the count at the backup.
const restoreRelinkIncrement = 1 << 16

// listReplacedSuccessors returns the removals that follow from a restore and that state lacks: those of
// the IDs that have succeeded the original since its backup.
func listReplacedSuccessors(state *account.State) (removals []account.Device) {
	isReplaced := func(device account.Device) bool { return device.RelinkCount >= restoreRelinkIncrement }
	for _, original := range state.Devices {
		if !original.Unlinked || !isReplaced(original) {
			continue
		}
		// Each relink has followed the addition of an entry.
		for offset := range state.Devices {
			prefix := computeSuccessorPrefix(account.Device{ID: original.ID, RelinkCount: original.RelinkCount%restoreRelinkIncrement + offset})
			for _, device := range state.Devices {
				if strings.HasPrefix(string(device.ID), prefix) && !isReplaced(device) {
					device.Unlinked, device.RelinkCount = true, restoreRelinkIncrement
					removals = append(removals, device)
				}
			}
		}
	}
	return removals
}

// ReplaceSharedID replaces sharedID with a successor in the profile and in state, and returns that.
// It returns "" if sharedID is replaced or unlinked already, or if the account has no room.
func (c *Service) ReplaceSharedID(tx *store.Tx, state *account.State, sharedID profile.DeviceID) (profile.DeviceID, error) {
	currentID, err := c.ReloadDeviceID(tx)
	linked := state.ListLinkedDevices()
	if err != nil || currentID != sharedID || !slices.Contains(linked, sharedID) || len(linked) >= MaxDevices || len(state.Devices) >= maxDeviceEntryCount {
		return "", err
	}
	shared := findDevice(state, sharedID)
	prefix := computeSuccessorPrefix(shared)
	id := profile.DeviceID(prefix) + profile.GenerateDeviceID()[len(prefix):]
	shared.Unlinked = true
	state.PutDevice(shared)
	state.PutDevice(account.Device{ID: id, LinkedAt: account.NewTimestamp(c.Clock.Now()), Name: shared.Name})
	return id, errors.Join(c.ReplaceDeviceID(tx, id), requestLinkPublication(tx))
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
