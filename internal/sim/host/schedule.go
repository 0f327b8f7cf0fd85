package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.org/vostok/client"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
)

// A process may have 20,000 descriptors, and an open device needs up to 12.
const (
	// MaxOnlineDevices is the number of online devices that one process can run.
	MaxOnlineDevices = 800
	// maxVisitingDevices limits the offline users' devices that are open at once.
	maxVisitingDevices = 500
	// maxConcurrentSyncs limits the devices that catch up at once after the run.
	maxConcurrentSyncs = 64
)

// syncBackoff spaces the attempts of a device that has unfinished work.
var syncBackoff = clock.Backoff{Initial: time.Second, Max: 30 * time.Second}

// action is one entry of a device's schedule.
type action struct {
	at time.Duration
	// stayOnline is how long an offline user's device runs afterwards.
	stayOnline time.Duration
	perform    func(*device, context.Context) error
}

func (h *Host) listActions(user int) []action {
	var actions []action
	for _, change := range h.users.ListChanges(user) {
		actions = append(actions, action{change.At, change.StayOnline, func(d *device, ctx context.Context) error {
			return d.performChange(ctx, change)
		}})
	}
	for _, message := range h.users.ListSentMessages(user) {
		actions = append(actions, action{message.At, 0, func(d *device, ctx context.Context) error {
			return d.sendMessage(ctx, message)
		}})
	}
	slices.SortStableFunc(actions, func(a, b action) int { return cmp.Compare(a.at, b.at) })
	return actions
}

// runSchedule returns when every action is complete. The online devices run
// until finishDevices, or until ctx ends.
func (h *Host) runSchedule(ctx context.Context, start time.Time) error {
	h.start = start
	group, groupContext := errgroup.WithContext(ctx)
	visitors := semaphore.NewWeighted(maxVisitingDevices)
	for user := range h.settings.Partition.ScanUsers(h.users) {
		actions := h.listActions(user)
		if h.users.IsOnline(user) {
			d, err := h.openDevice(user, true)
			if err != nil {
				return describeUserError(user, err)
			}
			d.startRunning(ctx)
			h.onlineDevices = append(h.onlineDevices, d)
			group.Go(func() error { return describeUserError(user, d.performActions(groupContext, actions)) })
		} else if len(actions) > 0 {
			group.Go(func() error { return describeUserError(user, h.runOfflineUser(groupContext, user, actions, visitors)) })
		}
	}
	return group.Wait()
}

func describeUserError(user int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("user %d: %w", user, err)
}

func (d *device) performActions(ctx context.Context, actions []action) error {
	for _, next := range actions {
		if err := d.host.waitUntil(ctx, next.at); err != nil {
			return err
		}
		if err := next.perform(d, ctx); err != nil {
			return err
		}
	}
	return nil
}

// runOfflineUser opens the user's device only for its actions.
func (h *Host) runOfflineUser(ctx context.Context, user int, actions []action, visitors *semaphore.Weighted) error {
	for len(actions) > 0 {
		// One visit covers the actions that are due before the device goes offline.
		count := 1
		for count < len(actions) && actions[count].at <= actions[count-1].at+actions[count-1].stayOnline {
			count++
		}
		if err := h.waitUntil(ctx, actions[0].at); err != nil {
			return err
		}
		if err := visitors.Acquire(ctx, 1); err != nil {
			return err
		}
		err := h.runVisit(ctx, user, actions[:count])
		visitors.Release(1)
		if err != nil {
			return err
		}
		actions = actions[count:]
	}
	return nil
}

func (h *Host) runVisit(ctx context.Context, user int, actions []action) (err error) {
	d, err := h.openDevice(user, true)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.close()) }()
	if actions[0].stayOnline > 0 {
		d.startRunning(ctx)
		defer d.record(history.Event{Kind: history.DeviceOffline})
	}
	if err := d.performActions(ctx, actions); err != nil {
		return err
	}
	return h.network.Clock().Sleep(ctx, actions[len(actions)-1].stayOnline)
}

// performChange returns once the relay has queued the announcement.
func (d *device) performChange(ctx context.Context, change population.Change) error {
	previous := d.getOwnList()
	d.record(newListEvent(history.ChangeRequested, 0, previous))
	domain := population.FormatRelayDomain(change.Relay)
	var result client.ChangeResult
	var err error
	switch change.Action {
	case scenario.ActionMove:
		result, err = d.client.Move(ctx, domain, client.MoveOptions{Now: change.Now})
	case scenario.ActionAdd:
		result, err = d.client.AddAddress(ctx, domain)
	case scenario.ActionRemove:
		removed, _ := findAddress(previous.Addresses, change.Relay)
		result, err = d.client.RemoveAddress(ctx, removed.String())
	}
	if err == nil && result.State == client.ChangeStateSaved {
		err = d.syncUntilComplete(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s on %s: %w", change.Action, domain, err)
	}
	if current := d.getOwnList().Addresses; !isListOnRelays(current, change.Relays) {
		return fmt.Errorf("%s on %s gave the addresses %v, expected one on each of the relays %v", change.Action, domain, current, change.Relays)
	}
	d.host.addCounts(Counts{Changes: 1})
	return nil
}

// sendMessage sends without fetching first, so an offline user writes to the
// addresses that the device knew at the start of the run.
func (d *device) sendMessage(ctx context.Context, message population.Message) error {
	fingerprint, err := d.host.keyring.getFingerprint(message.Recipient)
	if err != nil {
		return err
	}
	contact, err := d.client.GetContact(fingerprint)
	if err != nil {
		return err
	}
	sent, err := d.client.Send(ctx, fingerprint, formatChatText(message, contact.Addresses[0]))
	if err == nil && sent.State == client.MessageStateQueued && !d.host.users.IsOnline(d.user) {
		err = d.syncUntilComplete(ctx)
	}
	if err != nil {
		return fmt.Errorf("send to user %d: %w", message.Recipient, err)
	}
	d.host.addCounts(Counts{SentMessages: 1})
	return nil
}

// syncUntilComplete repeats Sync until it succeeds or ctx ends. A user who keeps
// an address on a stopped relay cannot succeed, and gets one attempt.
func (d *device) syncUntilComplete(ctx context.Context) error {
	isStopped := func(own client.Address) bool { return d.host.users.IsStopped(own.Domain()) }
	for attempt := 0; ; attempt++ {
		err := d.client.Sync(ctx)
		if err == nil || slices.ContainsFunc(d.getOwnList().Addresses, isStopped) {
			return nil
		}
		d.host.logger.Warn("sync failed and will be retried", "user", d.user, "error", err)
		if d.host.network.Clock().Sleep(ctx, syncBackoff.Delay(attempt)) != nil {
			return err
		}
	}
}

// finishDevices closes each online device after it has fetched all its mail.
func (h *Host) finishDevices(ctx context.Context) error {
	return processConcurrently(ctx, slices.Values(h.onlineDevices), maxConcurrentSyncs, func(ctx context.Context, d *device) error {
		stopErr := d.stopRunning()
		d.stopRunning = nil
		return describeUserError(d.user, errors.Join(stopErr, d.syncUntilComplete(ctx), d.close()))
	})
}
