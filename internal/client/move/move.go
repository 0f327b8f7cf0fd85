package move

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
)

// Options modify Move.
type Options struct {
	// Now releases the updates at once instead of after the hold. A further
	// change then costs another set of updates.
	Now bool
	// NoForward keeps the new address from the old relays. They forward nothing,
	// so their mail arrives only while a device can fetch it there.
	NoForward bool
	// RetireLocator keeps everyone who does not get the update from looking up
	// the new address, such as a blocked contact. The cost: a contact who loses
	// their relay before the update arrives can no longer find the user, and
	// has to wait until the user finds them.
	RetireLocator bool
}

// ChangeResult describes a saved change of the relay list.
type ChangeResult struct {
	// Address is the address that was added, or else the one that was removed.
	Address address.Address `json:"address"`
	// Addresses and Version are the relay list after the change.
	Addresses []address.Address `json:"addresses"`
	Version   uint32            `json:"version"`
	// State is ChangeStateQueued once a relay has the updates, even if it has
	// released them already, and otherwise ChangeStateSaved. It is
	// ChangeStateUnchanged after a Move to the relay of a profile's first address.
	State records.ChangeState `json:"state"`
	// Problem says why the state is ChangeStateSaved.
	Problem string `json:"problem,omitempty"`
}

// ChangeSaved is the event for a change of the relay list made on this device.
type ChangeSaved struct {
	// Addresses and Version are the relay list after the change.
	Addresses []address.Address
	Version   uint32
}

// IsEvent marks the type as an Event.
func (ChangeSaved) IsEvent() {}

// Move replaces the current addresses with one on relay, which is a domain, a
// URL or a dcaccount: link. The old addresses drain, and every eligible contact
// gets an update. If a current address is on relay already, Move keeps it, so
// it is safe to repeat.
//
// An error means that nothing changed. Once the change is saved, a failure to
// queue it is reported in the result, and Sync or Run finishes the work.
func (c *Service) Move(ctx context.Context, relay string, options Options) (ChangeResult, error) {
	domain, err := address.ParseRelay(relay)
	if err != nil {
		return ChangeResult{}, err
	}
	return c.changeList(ctx, options, func(current []address.Address) listEdit {
		index := slices.IndexFunc(current, func(entry address.Address) bool { return entry.Domain() == domain })
		if index < 0 {
			return listEdit{addedDomain: domain, removed: current}
		}
		return listEdit{subject: current[index], removed: slices.Delete(slices.Clone(current), index, index+1)}
	})
}

// AddAddress adds a new address on relay to the relay list. Errors and the
// result are as for Move.
func (c *Service) AddAddress(ctx context.Context, relay string) (ChangeResult, error) {
	domain, err := address.ParseRelay(relay)
	if err != nil {
		return ChangeResult{}, err
	}
	return c.changeList(ctx, Options{}, func([]address.Address) listEdit { return listEdit{addedDomain: domain} })
}

// RemoveAddress removes one of at least two current addresses and starts its
// drain. Errors and the result are as for Move.
func (c *Service) RemoveAddress(ctx context.Context, text string) (ChangeResult, error) {
	removed, err := address.Parse(text)
	if err != nil {
		return ChangeResult{}, err
	}
	return c.changeList(ctx, Options{}, func([]address.Address) listEdit {
		return listEdit{subject: removed, removed: []address.Address{removed}}
	})
}

// listEdit is a change before its address exists.
type listEdit struct {
	// addedDomain is the relay of the address to create, or empty.
	addedDomain string
	removed     []address.Address
	// subject becomes ChangeResult.Address if no address is created.
	subject address.Address
}

// changeList saves the edit that plan returns for the current list, then queues it.
func (c *Service) changeList(ctx context.Context, options Options, plan func(current []address.Address) listEdit) (ChangeResult, error) {
	if err := c.GetTimers().Validate(); err != nil {
		return ChangeResult{}, err
	}
	unlock, err := c.Store.Lock(ctx, announcementLockName)
	if err != nil {
		return ChangeResult{}, err
	}
	unlock = sync.OnceFunc(unlock)
	defer unlock()

	pass, measured := c.newPass(true), c.Clock.Mark()
	if options.Now {
		pass.ReleaseNow()
	}
	result, err := c.saveChange(ctx, pass, options, plan)
	if err != nil {
		return ChangeResult{}, err
	}
	reconcileErr := c.Hooks.ReconcileChange(ctx, false, func() error {
		defer unlock()
		_, err := c.runPass(ctx, pass, false, measured)
		return err
	})

	result.State = records.ChangeStateSaved
	a, err := c.Records.ReadAccount()
	if err != nil {
		result.Problem = err.Error()
		return result, nil
	}
	switch stage, _ := announce.FindCarrier(a.State); {
	case stage == announce.StageUnchanged:
		result.State = records.ChangeStateUnchanged
	case NeedsDevice(a.State):
		result.Problem = describeDeviceHold(a)
	case stage != announce.StageSaved:
		result.State = records.ChangeStateQueued
	case reconcileErr != nil:
		result.Problem = reconcileErr.Error()
	default:
		result.Problem = DescribeProblem(a)
	}
	return result, nil
}

// saveChange creates the new address, if any, and commits the change.
func (c *Service) saveChange(ctx context.Context, pass *announce.Pass, options Options, plan func([]address.Address) listEdit) (ChangeResult, error) {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return ChangeResult{}, err
	}
	current := a.State.ListAddresses()
	edit := plan(current)
	if edit.addedDomain == "" && len(edit.removed) == 0 {
		if options.RetireLocator && !a.State.Changes[len(a.State.Changes)-1].RetiresLocator {
			return ChangeResult{}, fmt.Errorf("the locator is retired only by a move to another relay; the address is already %s", edit.subject)
		}
		return ChangeResult{Address: edit.subject, Addresses: current, Version: a.State.Version()}, nil
	}
	addedCount := 0
	if edit.addedDomain != "" {
		addedCount = 1
	}
	if err := a.State.CheckEdit(addedCount, edit.removed); err != nil {
		return ChangeResult{}, err
	}

	change := account.Change{Removed: edit.removed, Immediate: options.Now, Unforwarded: options.NoForward, RetiresLocator: options.RetireLocator}
	if change.ID, err = account.NewID(rand.Reader); err != nil {
		return ChangeResult{}, err
	}
	result := ChangeResult{Address: edit.subject}
	offsets, measured := make(map[string]time.Duration), c.Clock.Mark()
	var signUpTime time.Time
	var signUpMark clock.Mark
	if edit.addedDomain != "" {
		// The address must exist before any contact can learn it.
		login := profile.GenerateCredentials(edit.addedDomain)
		offset, err := c.Records.MeasureClockOffset(ctx, profile.AccountRequestTimeout, func(ctx context.Context) (api.Info, error) {
			info, isStock, err := c.EnsureAccount(ctx, login, a.State.ListLinkedDevices()...)
			signUpTime, signUpMark = info.Time, c.Clock.Mark()
			if err == nil && !isStock {
				pass.AssumeReachable(login.Address)
			}
			change.RecordRelays = announce.SelectRecordRelays(a, info.RecordRelays, edit.addedDomain)
			return info, err
		})
		if err != nil {
			return ChangeResult{}, fmt.Errorf("create an address on %s: %w", edit.addedDomain, err)
		}
		crashpoint.Reach("client.move.after-sign-up")
		change.Added, result.Address, offsets[edit.addedDomain] = []api.Credentials{login}, login.Address, offset
	}
	offset := c.Records.SelectClockOffset(ctx, a, offsets)
	for c.Records.HasClockStepped(&measured) {
		// The new relay's answer stays usable even if no relay answers now.
		if clear(offsets); !signUpTime.IsZero() {
			offsets[edit.addedDomain] = c.Records.ComputeOffsetSince(signUpTime, signUpMark)
		}
		offset = c.Records.SelectClockOffset(ctx, a, offsets)
	}
	if len(offsets) == 0 {
		if err := c.Records.CheckUnconfirmedClock(a, offset); err != nil {
			return ChangeResult{}, err
		}
	}

	saved, err := c.CommitChange(ctx, change, offset, measured)
	if err != nil {
		return ChangeResult{}, fmt.Errorf("save change: %w", err)
	}
	crashpoint.Reach("client.move.after-save")
	result.Addresses, result.Version = saved.Addresses, saved.Version
	return result, nil
}

// CommitChange dates change and stores it. offset is the clock correction that
// was valid at measured.
func (c *Service) CommitChange(ctx context.Context, change account.Change, offset time.Duration, measured clock.Mark) (saved ChangeSaved, err error) {
	err = c.Records.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, _ time.Time) error {
		// The clock can also be set while the transaction waits for its lock.
		a.Progress.SetClockOffset(c.Records.AdjustOffsetForStep(offset, measured))
		change.Time = account.NewTimestamp(c.Records.GetCorrectedTime(a))
		if err := a.State.AddChange(change); err != nil {
			return err
		}
		saved = ChangeSaved{Addresses: a.State.ListAddresses(), Version: a.State.Version()}
		c.EmitOnCommit(tx, ChangeSaved{Addresses: slices.Clone(saved.Addresses), Version: saved.Version})
		return nil
	})
	return saved, err
}

// DescribeProblem returns the recorded failure that holds up the newest change.
func DescribeProblem(a *announce.Account) string {
	_, carrier := announce.FindCarrier(a.State)
	return cmp.Or(a.Progress.Failures[carrier.ID].Reason, a.Progress.NoOutbox.Reason)
}
