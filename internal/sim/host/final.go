package host

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/sim/population"
)

// auditAllDevices syncs every surviving device of this process's users once, and records
// its state before the final phase. start is the origin of the schedule.
func (h *Host) auditAllDevices(ctx context.Context, start time.Time) error {
	users := slices.DeleteFunc(h.startAudit(start), h.hasUsedLostRelay)
	return processConcurrently(ctx, slices.Values(users), maxConcurrentSyncs, func(ctx context.Context, user int) error {
		ctx, cancel := context.WithTimeout(ctx, userAuditTimeout)
		defer cancel()
		return h.auditDevices(ctx, user, h.listDevices(user))
	})
}

// runFinalPhase runs every surviving device of this process's users for the scenario's
// audit.final_phase, and then records its state. start is the origin of the schedule.
func (h *Host) runFinalPhase(ctx context.Context, start time.Time) (err error) {
	h.isInFinalPhase = true
	var ids []DeviceID
	for _, user := range h.startAudit(start) {
		for index := range h.users.GetDeviceCount(user) {
			if id := (DeviceID{user, index}); !h.hasUsedLostRelay(user) && (!h.users.IsActive(user, index) || !h.isLost(id)) {
				ids = append(ids, id)
			}
		}
	}
	var mutex sync.Mutex
	var devices []*device
	defer func() {
		for _, d := range devices {
			err = errors.Join(err, describeDeviceError(d.id, d.close()))
		}
	}()
	err = processConcurrently(ctx, slices.Values(ids), CoresPerProcess, func(_ context.Context, id DeviceID) error {
		d, err := h.newDevice(id, true, h.openProfile)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			devices = append(devices, d)
		}
		return describeDeviceError(id, err)
	})
	if err != nil {
		return err
	}
	// On a fast clock, the CPU time of simultaneous starts would use up their deadlines.
	duration := h.settings.Scenario.Audit.FinalPhase.Duration
	for _, d := range devices {
		d.startRunning(ctx)
		if err := h.network.Clock().Sleep(ctx, duration/time.Duration(2*len(devices))); err != nil {
			return err
		}
	}
	if err := h.network.Clock().Sleep(ctx, duration); err != nil {
		return err
	}
	for _, step := range []func(*device, context.Context) error{
		func(d *device, ctx context.Context) error { return errors.Join(d.goOffline(ctx), d.stopRunning()) },
		(*device).recordStatus,
		func(d *device, _ context.Context) error {
			return d.recorder.RecordFinalState(d.client, population.InitialVersion)
		},
	} {
		err := processConcurrently(ctx, slices.Values(devices), maxConcurrentSyncs, func(ctx context.Context, d *device) error {
			return describeDeviceError(d.id, step(d, ctx))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
