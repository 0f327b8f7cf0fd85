package chat

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/locator"
	"example.org/vostok/internal/format/record"
)

// formatInvitationScope returns the state in which a new link to groupID is valid. Only the device
// that made it answers, so that a joiner is admitted once. Retiring the locator withdraws all
// links, since each would hand out the new addresses.
func (c *Service) formatInvitationScope(state *account.State, groupID string) string {
	return formatDeviceScope(state, c.GetDeviceID(), groupID)
}

func formatDeviceScope(state *account.State, id profile.DeviceID, groupID string) string {
	return fmt.Sprintf("%s %s %d", id, state.LocatorEpoch(), state.InviteRevisions[groupID])
}

// formatRestoredScope is formatDeviceScope for a link from a backup, which the original may have ended since.
func formatRestoredScope(state *account.State, id profile.DeviceID, groupID string) string {
	return fmt.Sprintf("%s restored %d", formatDeviceScope(state, id, groupID), state.GetInviteEndCount(groupID))
}

// RestoreInvitations hands the links of a backup of the device originalID to newID. They are valid once
// that has read the account record, unless the record shows their end.
func RestoreInvitations(tx *store.Tx, state *account.State, originalID, newID profile.DeviceID, includesGroups bool) error {
	if len(state.ListRecordRelays()) == 0 {
		return nil // The original may have had nowhere to record a withdrawal.
	}
	invitations, err := tx.ListInvitations()
	for _, entry := range invitations {
		isValid := entry.Scope == formatDeviceScope(state, originalID, entry.Group) || entry.Scope == formatRestoredScope(state, originalID, entry.Group)
		if isValid && (includesGroups || entry.Group == "") {
			entry.Scope = formatRestoredScope(state, newID, entry.Group)
			err = errors.Join(err, tx.PutInvitation(entry))
		}
	}
	return err
}

// hasReadAccountRecord reports whether this device has seen the content of at least half of the copies of the record.
func hasReadAccountRecord(a *announce.Account) bool {
	readCount, hostCount := 0, 0
	for _, host := range a.ListRecordHosts() {
		if known := a.Progress.Copies[host]; known.Digest != "" {
			readCount, hostCount = readCount+1, hostCount+1
		} else if !known.IsUnsupported {
			hostCount++
		}
	}
	return readCount > 0 && 2*readCount >= hostCount
}

// endInvitation ends this device's link to groupID, if it has one.
func (c *Service) endInvitation(tx *store.Tx, groupID string) error {
	invitations, err := tx.ListInvitations()
	if err != nil || !slices.ContainsFunc(invitations, func(entry store.Invitation) bool { return entry.Group == groupID }) {
		return err
	}
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return err
	}
	stored.State.RecordInviteEnd(groupID)
	tx.NotifyWatcher()
	return errors.Join(tx.DeleteInvitation(groupID), c.Records.SaveAccount(tx, stored))
}

// listInvitations returns the valid links of this device.
func (c *Service) listInvitations(tx *store.Tx) ([]store.Invitation, error) {
	invitations, err := tx.ListInvitations()
	if err != nil || len(invitations) == 0 {
		return nil, err
	}
	stored, accountErr := records.LoadAccount(tx)
	own, err := profile.GetOwnCertificate(tx)
	if err := errors.Join(accountErr, err); err != nil {
		return nil, err
	}
	// Schema version 3 named the locator's key, which is zero until the account has a record relay.
	current, _ := locator.Parse(own.Locator())
	var legacyScopes []string
	for _, key := range []record.Key{current.Key, {}} {
		if key != (record.Key{}) || stored.State.LocatorEpoch() == "" {
			legacyScopes = append(legacyScopes, fmt.Sprint(c.GetDeviceID(), key))
		}
	}
	return slices.DeleteFunc(invitations, func(entry store.Invitation) bool {
		isLegacy := stored.State.InviteRevisions[entry.Group] == 0 && slices.Contains(legacyScopes, entry.Scope)
		isRestored := entry.Scope == formatRestoredScope(stored.State, c.GetDeviceID(), entry.Group) && hasReadAccountRecord(&stored.Account)
		return !isLegacy && !isRestored && entry.Scope != c.formatInvitationScope(stored.State, entry.Group)
	}), nil
}

// TransferInvitations keeps the links of a device valid when newID replaces its previousID.
func TransferInvitations(tx *store.Tx, previousID, newID profile.DeviceID) error {
	invitations, err := tx.ListInvitations()
	for _, entry := range invitations {
		if rest, found := strings.CutPrefix(entry.Scope, string(previousID)); found {
			entry.Scope = string(newID) + rest
			err = errors.Join(err, tx.PutInvitation(entry))
		}
	}
	return err
}

// withdrawInvitations withdraws the links to groupID on all devices.
func (c *Service) withdrawInvitations(tx *store.Tx, groupID string, minRevision int64) error {
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return err
	}
	stored.State.RaiseInviteRevision(groupID, minRevision)
	tx.NotifyWatcher()
	return errors.Join(tx.DeleteInvitation(groupID), c.Records.SaveAccount(tx, stored))
}
