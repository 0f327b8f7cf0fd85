package records

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/locator"
	"example.org/vostok/internal/format/record"
)

// FormatInvitationScope returns the state in which a new link to groupID is valid. Only the device
// that made it answers, so that a joiner is admitted once. Retiring the locator withdraws all
// links, since each would hand out the new addresses.
func (c *Service) FormatInvitationScope(state *account.State, groupID string) string {
	return formatScope(state, c.GetDeviceID(), groupID)
}

func formatScope(state *account.State, id profile.DeviceID, groupID string) string {
	return fmt.Sprintf("%s ended %d", formatDeviceScope(state, id, groupID), state.GetInviteEndCount(groupID))
}

// listScopes returns the scopes of the links that state does not show to have ended. The last is that of a backup's link.
func listScopes(state *account.State, id profile.DeviceID, groupID string) []string {
	return []string{formatScope(state, id, groupID), formatDeviceScope(state, id, groupID), formatRestoredScope(state, id, groupID)}
}

// formatDeviceScope returns the whole scope of a link from schema version 4 or 5.
func formatDeviceScope(state *account.State, id profile.DeviceID, groupID string) string {
	return fmt.Sprintf("%s %s %d", id, state.GetLocatorRotationID(), state.InviteRevisions[groupID])
}

// formatRestoredScope is formatScope for a link from a backup, which the original may have ended since.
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
		isValid := slices.Contains(listScopes(state, originalID, entry.Group), entry.Scope)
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

// EndInvitation ends the links to groupID after a member's removal with the timestamp removedAt. That
// includes those of the account's other devices and of their backups. isOwnRemoval is false for a removal that this
// device has received, after which a sibling may have made a link already.
func (c *Service) EndInvitation(tx *store.Tx, groupID string, removedAt int64, isOwnRemoval bool) error {
	invitations, listErr := tx.ListInvitations()
	stored, err := LoadAccount(tx)
	if err := errors.Join(listErr, err); err != nil {
		return err
	}
	index := slices.IndexFunc(invitations, func(entry store.Invitation) bool { return entry.Group == groupID })
	if index < 0 && len(stored.State.Devices) <= 1 {
		return nil
	}
	if index >= 0 && !stored.State.HasSiblings() || isOwnRemoval {
		removedAt = max(removedAt, stored.State.GetInviteEndCount(groupID)+1)
	}
	if stored.State.RecordInviteEnd(groupID, removedAt) {
		tx.NotifyWatcher()
		err = c.SaveAccount(tx, stored)
	}
	return errors.Join(err, tx.DeleteInvitation(groupID))
}

// ListUnverifiedInvitations returns the links of a backup that are valid unless the account record, which this device has
// yet to read, shows their end.
func (c *Service) ListUnverifiedInvitations(tx *store.Tx) ([]store.Invitation, error) {
	invitations, err := tx.ListInvitations()
	if err != nil || len(invitations) == 0 {
		return nil, err
	}
	stored, err := LoadAccount(tx)
	if err != nil || hasReadAccountRecord(&stored.Account) {
		return nil, err
	}
	return slices.DeleteFunc(invitations, func(entry store.Invitation) bool {
		return entry.Scope != formatRestoredScope(stored.State, c.GetDeviceID(), entry.Group)
	}), nil
}

// ListValidInvitations returns the valid links of this device.
func (c *Service) ListValidInvitations(tx *store.Tx) ([]store.Invitation, error) {
	invitations, err := tx.ListInvitations()
	if err != nil || len(invitations) == 0 {
		return nil, err
	}
	stored, accountErr := LoadAccount(tx)
	own, err := profile.GetOwnCertificate(tx)
	if err := errors.Join(accountErr, err); err != nil {
		return nil, err
	}
	// Schema version 3 named the locator's key, which is zero until the account has a record relay.
	current, _ := locator.Parse(own.Locator())
	var legacyScopes []string
	for _, key := range []record.Key{current.Key, {}} {
		if key != (record.Key{}) || stored.State.GetLocatorRotationID() == "" {
			legacyScopes = append(legacyScopes, fmt.Sprint(c.GetDeviceID(), key))
		}
	}
	return slices.DeleteFunc(invitations, func(entry store.Invitation) bool {
		isLegacy := stored.State.InviteRevisions[entry.Group] == 0 && slices.Contains(legacyScopes, entry.Scope)
		if entry.Scope == formatRestoredScope(stored.State, c.GetDeviceID(), entry.Group) {
			return !hasReadAccountRecord(&stored.Account)
		}
		return !isLegacy && !slices.Contains(listScopes(stored.State, c.GetDeviceID(), entry.Group), entry.Scope)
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

// WithdrawInvitations withdraws the links to groupID on all devices.
func (c *Service) WithdrawInvitations(tx *store.Tx, groupID string, minRevision int64) error {
	stored, err := LoadAccount(tx)
	if err != nil {
		return err
	}
	stored.State.RaiseInviteRevision(groupID, minRevision)
	tx.NotifyWatcher()
	return errors.Join(tx.DeleteInvitation(groupID), c.SaveAccount(tx, stored))
}

// DeriveInvitationLocator returns the record in which the holders of the link with token find the
// user's addresses. It is not the certificate's locator, which would outlast the link's withdrawal.
func (c *Service) DeriveInvitationLocator(state *account.State, token string) locator.Owner {
	return locator.Derive(c.Identity, "invitation "+token, state.ListRecordRelays())
}

// listInvitationWrites returns the writes to hosts that keep this device's valid links usable. Until
// an address is removed, each link has one that works.
func (c *Service) listInvitationWrites(a *announce.Account, hosts []string) (operations []api.RecordOperation, err error) {
	if len(a.State.ListRemovedAddresses()) == 0 {
		return nil, nil
	}
	invitations, err := profile.Read(c.Profile, c.ListValidInvitations)
	if err != nil {
		return nil, err
	}
	for _, entry := range invitations {
		owner := c.DeriveInvitationLocator(a.State, entry.Token)
		sealed, err := owner.SealAddresses(a.State.ListAddresses(), a.State.Version(), c.GetCorrectedTime(a))
		if err != nil {
			return nil, err
		}
		operations = append(operations, listWrites(hosts, owner.Key, sealed)...)
	}
	return operations, nil
}

// LookUpInviter returns the newest addresses in the record of an invite link, or none if the
// inviter has not written it.
func (c *Service) LookUpInviter(ctx context.Context, link locator.Locator) (addresses []profile.Address, err error) {
	a, err := c.ReadAccount()
	if err != nil || len(link.Relays) == 0 {
		return nil, err
	}
	var operations []api.RecordOperation
	for _, host := range link.Relays {
		operations = append(operations, api.RecordOperation{Relay: host, Key: link.Key, IsLookup: true})
	}
	results, err := c.NewRecordProxy().Exchange(ctx, a, operations)
	var newest uint64
	for _, result := range results {
		if sealed := result.Record; sealed != nil && sealed.Sequence > newest {
			if opened, err := link.OpenAddresses(*sealed); err == nil {
				newest, addresses = sealed.Sequence, opened
			}
		}
	}
	return addresses, err
}
