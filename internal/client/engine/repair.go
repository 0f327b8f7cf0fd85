package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/pgpmime"
)

const (
	repairStateName = "repairs"
	// stockRetention is how long a stock relay keeps an update that nobody fetches.
	stockRetention = 20 * 24 * time.Hour
)

// repairState follows the contacts who still wrote to an old address after a
// stock relay would have deleted their update. Each gets one more.
type repairState struct {
	// Announcement is the one that the other fields are about.
	Announcement api.ID                `json:"announcement"`
	Pending      []profile.Fingerprint `json:"pending,omitempty"`
	Repaired     []profile.Fingerprint `json:"repaired,omitempty"`
}

// loadRepairs returns the empty state if the stored one is about another
// announcement than carrier.
func loadRepairs(tx *store.Tx, carrier account.Announcement) (repairState, error) {
	state, err := profile.LoadJSONState[repairState](tx, repairStateName)
	if state.Announcement != carrier.ID {
		state = repairState{Announcement: carrier.ID}
	}
	return state, err
}

// PlanRepair notes that contact needs a repair if its new message shows that.
// contact is the row from before the message.
func (c *Client) PlanRepair(tx *store.Tx, contact store.Contact, message *pgpmime.Received) error {
	mailboxes, err := tx.ListMailboxes()
	isCurrent := func(mailbox store.Mailbox) bool {
		return !mailbox.Draining && slices.Contains(message.To, mailbox.Address)
	}
	if err != nil || slices.ContainsFunc(mailboxes, isCurrent) {
		return err
	}
	a, err := records.LoadAccount(tx)
	if err != nil {
		return err
	}
	stage, carrier := announce.FindCarrier(a.State)
	isRemoved := func(removed profile.Address) bool { return slices.Contains(message.To, removed) }
	if stage != announce.StageReleased && stage != announce.StageServed || !slices.ContainsFunc(a.State.ListRemovedAddresses(), isRemoved) {
		return nil
	}
	releasedAt := records.ConvertToDeviceTime(&a.Account, announce.EstimateRelease(a.State, carrier, c.GetTimers()))
	expiredAt := releasedAt.Add(stockRetention)
	// Writing to an old address must not be a way to learn the new one, so the
	// contact has to be known from before: from before the release if the user
	// has hidden from everyone who got no update.
	knownBy := expiredAt
	if a.State.LocatorEpoch() != "" {
		knownBy = releasedAt
	}
	wasKnown := contact.LastSeen.Before(knownBy) && releasedAt.Sub(contact.LastSeen) <= keyupdate.MaxContactAge
	if !wasKnown || message.Date.Before(expiredAt) || c.Clock.Now().Before(expiredAt) {
		return nil
	}
	state, err := loadRepairs(tx, carrier)
	if err != nil || slices.Contains(state.Pending, contact.Fingerprint) || slices.Contains(state.Repaired, contact.Fingerprint) {
		return err
	}
	state.Pending = append(state.Pending, contact.Fingerprint)
	tx.NotifyWatcher()
	return profile.SaveJSONState(tx, repairStateName, state)
}

// reconcileRepairs sends the pending repairs. A repetition, by any device, has
// no effect.
func (c *Client) reconcileRepairs(ctx context.Context) (time.Time, error) {
	state, err := profile.Read(c.Profile, func(tx *store.Tx) (repairState, error) {
		return profile.LoadJSONState[repairState](tx, repairStateName)
	})
	if err != nil || len(state.Pending) == 0 {
		return time.Time{}, err
	}
	a, err := c.Records.ReadAccount()
	if err != nil {
		return time.Time{}, err
	}
	// A newer change reaches these contacts by itself.
	_, carrier := announce.FindCarrier(a.State)
	if carrier.ID != state.Announcement {
		return time.Time{}, c.finishRepair(ctx, carrier, "", false)
	}
	for _, fingerprint := range state.Pending {
		wasSent, err := c.sendRepair(ctx, a, carrier, fingerprint)
		if err == nil {
			err = c.finishRepair(ctx, carrier, fingerprint, wasSent)
		}
		if err != nil {
			return time.Time{}, err
		}
	}
	return time.Time{}, nil
}

func (c *Client) finishRepair(ctx context.Context, carrier account.Announcement, fingerprint profile.Fingerprint, wasSent bool) error {
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		state, err := loadRepairs(tx, carrier)
		if err != nil {
			return err
		}
		if index := slices.Index(state.Pending, fingerprint); index >= 0 {
			state.Pending = slices.Delete(state.Pending, index, index+1)
			if wasSent {
				state.Repaired = append(state.Repaired, fingerprint)
			}
		}
		return profile.SaveJSONState(tx, repairStateName, state)
	})
}

// sendRepair sends nothing to a contact whose update is still waiting on a
// Vostok relay, nor if the user has only stock relays, which have no outbox.
func (c *Client) sendRepair(ctx context.Context, a *announce.Account, carrier account.Announcement, fingerprint profile.Fingerprint) (wasSent bool, err error) {
	contacts, err := c.readContacts([]profile.Fingerprint{fingerprint})
	if err != nil || len(contacts) == 0 || contacts[0].Blocked || len(contacts[0].Addresses) == 0 || c.hasVostokAddress(ctx, a, contacts[0]) {
		return false, err
	}
	var failures []error
	for _, mailbox := range listRedirectMailboxes(a, carrier) {
		content, err := c.buildRedirectContent(a, carrier, mailbox.Address)
		if err != nil {
			return false, err
		}
		if err = c.uploadRedirect(ctx, "repair", carrier, mailbox.Credentials, content, contacts[0]); err == nil {
			return true, nil
		}
		if !errors.Is(err, api.ErrUnsupported) {
			failures = append(failures, err)
		}
	}
	return false, errors.Join(failures...)
}

// hasVostokAddress reads an arbitrary record from each relay of contact. That
// goes through the user's own relay, so the contact's relays see no IP address.
func (c *Client) hasVostokAddress(ctx context.Context, a *announce.Account, contact store.Contact) bool {
	var operations []api.RecordOperation
	for _, domain := range listDomains(contact.Addresses) {
		operations = append(operations, api.RecordOperation{Relay: domain})
	}
	results, err := c.Records.NewRecordProxy().Exchange(ctx, a, operations)
	return err == nil && slices.ContainsFunc(results, func(result api.RecordResult) bool { return result.Error == nil })
}
