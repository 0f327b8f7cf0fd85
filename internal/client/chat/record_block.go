package chat

import (
	"slices"
	"time"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
)

// The address book adopts the blocks of the account record only after a fetch.

// findUnadoptedBlock returns the edit of state that replaces the block of contact.
func findUnadoptedBlock(state *account.State, contact store.Contact) (block account.Block, found bool) {
	for _, block := range state.Blocks {
		if block.Contact == contact.Fingerprint && block.Overrides(contact.BlockRevision) {
			return block, true
		}
	}
	return account.Block{}, false
}

// loadBlockPredicate returns a function that reports whether the address book or the account record
// blocks a contact. It decides what the device reveals.
func loadBlockPredicate(tx *store.Tx) (func(store.Contact) bool, error) {
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return nil, err
	}
	return func(contact store.Contact) bool {
		block, _ := findUnadoptedBlock(stored.State, contact)
		return contact.Blocked || block.IsBlocked
	}, nil
}

// isSenderBlocked reports whether to discard incoming. The block in a backup does not apply to mail that
// the original device would have read after unblocking sender.
func (c *Service) isSenderBlocked(tx *store.Tx, sender store.Contact, incoming *IncomingMail) (bool, error) {
	if !sender.Blocked {
		return c.followsRecordedBlock(tx, sender, incoming)
	}
	if isEarlier, err := precedesBlock(tx, sender, incoming); err != nil || isEarlier {
		return false, err
	}
	if restored, err := profile.LoadJSONState[string](tx, restoredDeviceStateName); err != nil || restored != string(c.GetDeviceID()) {
		return true, err
	}
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return true, err
	}
	edit, found := findUnadoptedBlock(stored.State, sender)
	precedesRestore := slices.ContainsFunc(stored.State.Devices, func(device account.Device) bool {
		return device.ID == c.GetDeviceID() && edit.Revision <= int64(device.LinkedAt)
	})
	wasDiscarded := !incoming.IsUnacknowledged && incoming.ArrivedAt.Before(time.UnixMilli(edit.Revision).Truncate(time.Second))
	return !found || edit.IsBlocked || !precedesRestore || wasDiscarded, nil
}

// followsRecordedBlock reports whether incoming has arrived after a block that the address book has yet to adopt.
func (c *Service) followsRecordedBlock(tx *store.Tx, sender store.Contact, incoming *IncomingMail) (bool, error) {
	// Any other device learns of a block from a mail that precedes the contact's later ones.
	if restored, err := profile.LoadJSONState[string](tx, restoredDeviceStateName); err != nil || restored != string(c.GetDeviceID()) {
		return false, err
	}
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return false, err
	}
	sender.Fingerprint = incoming.Received.Sender.Fingerprint()
	block, _ := findUnadoptedBlock(stored.State, sender)
	return block.IsBlocked && !hasArrivedBefore(incoming, time.UnixMilli(block.Revision)), nil
}
