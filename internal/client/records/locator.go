package records

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/locator"
	"example.org/vostok/internal/format/record"
)

const locatorLockName = "locator"

func (c *Service) deriveLocator(state *account.State) locator.Owner {
	return locator.Derive(c.Identity, state.GetLocatorRotationID(), state.ListRecordRelays())
}

// ReconcileLocator keeps the current certificate on the record relays and
// replaces the dead ones. It returns when the next step is due, or zero.
func (c *Service) ReconcileLocator(ctx context.Context, force bool) (next time.Time, err error) {
	unlock, err := c.Store.Lock(ctx, locatorLockName)
	if err != nil {
		return time.Time{}, err
	}
	defer unlock()
	// One round each to write, to replace, and to write to the replacements.
	for range 3 {
		a, err := c.ReadAccount()
		if err != nil {
			return time.Time{}, err
		}
		now := c.GetCorrectedTime(a)
		hosts, nextWrite := announce.PlanLocatorWrites(a, c.GetTimers(), force, now)
		switch replaceAt := announce.ComputeReplacementTime(a, c.GetTimers(), now); {
		case len(hosts) > 0:
			if mayPublish, err := c.MayPublishChange(ctx); !mayPublish {
				return time.Time{}, err
			}
			err = c.writeLocator(ctx, a, hosts)
		case !replaceAt.IsZero() && !now.Before(replaceAt):
			err = c.replaceRecordRelays(ctx, a)
		default:
			return ConvertToDeviceTime(a, clock.Earliest(nextWrite, replaceAt)), nil
		}
		if err != nil {
			return time.Time{}, err
		}
		force = false
	}
	return c.Clock.Now(), nil
}

// SealLocator returns the locator record of the account's current certificate.
func (c *Service) SealLocator(a *announce.Account) (record.Key, record.Record, error) {
	certificate, err := c.Certify(a.State)
	if err != nil {
		return record.Key{}, record.Record{}, err
	}
	owner := c.deriveLocator(a.State)
	sealed, err := owner.Seal(certificate, c.GetCorrectedTime(a))
	return owner.Key, sealed, err
}

func (c *Service) writeLocator(ctx context.Context, a *announce.Account, hosts []string) error {
	key, sealed, err := c.SealLocator(a)
	if err != nil {
		return err
	}
	invitationWrites, err := c.listInvitationWrites(a, hosts)
	if err != nil {
		return err
	}
	crashpoint.Reach("client.locator.before-write")
	proxy, failures := c.NewRecordProxy(), make(map[string]error)
	for batch := range slices.Chunk(append(listWrites(hosts, key, sealed), invitationWrites...), api.MaxRecordOperations) {
		results, err := proxy.Exchange(ctx, a, batch)
		if err != nil {
			return profile.RelayFailure{Err: fmt.Errorf("write locator record: %w", err)}
		}
		for index, result := range results {
			switch write := batch[index]; {
			case result.Error == nil || failures[write.Relay] != nil:
			case result.Error.Code == api.CodeConflict: // A sibling has written this list or a newer one.
			case result.Error.Code == api.CodeForbidden && write.Key != key: // A full store still keeps the locator.
			default:
				failures[write.Relay] = result.Error
			}
		}
	}
	return c.UpdateAccount(ctx, func(_ *store.Tx, stored *announce.Account, now time.Time) error {
		for _, host := range hosts {
			announce.ApplyLocatorWrite(stored, host, a.State.Version(), failures[host], now)
		}
		return nil
	})
}

// NewCandidates returns the account's Candidates without any relays.
func (c *Service) NewCandidates() announce.Candidates {
	return announce.Candidates{Secret: c.Identity.DeriveSecret("record relay order")}
}

func (c *Service) replaceRecordRelays(ctx context.Context, a *announce.Account) error {
	candidates := c.NewCandidates()
	for _, mailbox := range a.State.ListAddresses() {
		requestCtx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
		info, err := c.API.GetInfo(requestCtx, mailbox.Domain())
		cancel()
		if err == nil {
			candidates.Suggested, candidates.Own = append(candidates.Suggested, info.RecordRelays...), append(candidates.Own, mailbox.Domain())
		}
	}
	id, err := account.NewID(rand.Reader)
	if err != nil {
		return err
	}
	// The change's time becomes a version, so a wrong clock must not set it.
	offset := a.Progress.ClockOffset
	isAvailable := announce.SelectRecordRelays(a, candidates, false) != nil
	if isAvailable {
		offset = c.SelectClockOffset(ctx, a, make(map[string]time.Duration))
	}
	// A replacement that is concurrent with a sibling's move would be announced,
	// so the siblings' changes are merged first.
	if a.State.HasSiblings() && isAvailable {
		if _, err := c.NewRecordProxy().MergeAccountRecord(ctx, announce.ReadAll); err != nil {
			return err
		}
	}
	return c.UpdateAccount(ctx, func(tx *store.Tx, stored *announce.Account, _ time.Time) error {
		isClockStable := (offset - stored.Progress.ClockOffset).Abs() < clockTolerance
		if stored.Progress.SetClockOffset(offset); !isClockStable {
			return nil // The length of the outage was measured across a step.
		}
		now := c.GetCorrectedTime(stored)
		if due := announce.ComputeReplacementTime(stored, c.GetTimers(), now); due.IsZero() || now.Before(due) {
			return nil // A sibling has started a burst.
		}
		stored.Progress.RecordRelaysCheckedAt = now
		state, relays := stored.State, announce.SelectRecordRelays(stored, candidates, false)
		if relays == nil || !state.CanReplaceRecordRelays() {
			return nil
		}
		if err := state.ReplaceRecordRelays(id, account.NewTimestamp(now), relays); err != nil {
			return err
		}
		tx.NotifyWatcher()
		c.EmitOnCommit(tx, types.RecordRelaysReplaced{Addresses: state.ListAddresses(), Version: state.Version(), RecordRelays: relays})
		return nil
	})
}
