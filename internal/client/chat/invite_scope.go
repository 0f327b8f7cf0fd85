package chat

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/vostok/internal/client/account"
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
	return fmt.Sprintf("%s %s %d", c.GetDeviceID(), state.LocatorEpoch(), state.InviteRevisions[groupID])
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
		return !isLegacy && entry.Scope != c.formatInvitationScope(stored.State, entry.Group)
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
