package run

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/sim/report"
)

// finishTimeout is the real time in which the online devices must catch up
// once the relays have settled.
const finishTimeout = 10 * time.Minute

// runWindow runs the schedule, and measures the relays from the start of the
// first wave until the online devices have caught up and the relays are idle.
func (r *runner) runWindow(ctx context.Context) error {
	settings := r.settings.Scenario
	connectTime := baseConnectTime + time.Duration(r.countOnlineUsers())*connectTimePerDevice
	r.start = r.clock.Now().Add(time.Duration(float64(connectTime) * r.clock.Scale()))
	limit := settings.GetEnd() + settings.SettleTimeout.Duration
	settleContext, cancel := context.WithTimeoutCause(ctx, connectTime+r.clock.ToRealDuration(limit),
		fmt.Errorf("the run had not settled %v after its last scheduled action (settle_timeout)", settings.SettleTimeout))
	defer cancel()

	r.progress.enterPhase(PhaseSchedule)
	var before localnet.Usage
	var windowStart time.Time
	group, groupContext := errgroup.WithContext(settleContext)
	group.Go(func() error {
		return r.callProcesses(groupContext, func(process *host.Process, ctx context.Context) error {
			return process.RunSchedule(ctx, r.start)
		})
	})
	group.Go(func() (err error) {
		if err := r.clock.WaitUntil(groupContext, r.start.Add(settings.Waves[0].Start.Duration), nil); err != nil {
			return err
		}
		windowStart = time.Now()
		before, err = r.relays.MeasureUsage()
		return err
	})
	for domain, stopTime := range r.users.GetStopTimes() {
		group.Go(func() error {
			if err := r.clock.WaitUntil(groupContext, r.start.Add(stopTime), nil); err != nil {
				return err
			}
			r.progress.addStoppedRelay(domain)
			return r.relays.Kill(domain)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}

	r.progress.enterPhase(PhaseSettle)
	settleErr := r.relays.WaitUntilSettled(settleContext)
	finishContext, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	if err := r.callProcesses(finishContext, (*host.Process).Finish); err != nil {
		return errors.Join(settleErr, fmt.Errorf("finish the online devices: %w", err))
	}
	if settleErr == nil {
		// The devices' acknowledgements start deletions and compactions.
		settleErr = r.relays.WaitUntilSettled(finishContext)
	}
	if settleErr != nil {
		// The audit still runs, and shows what is missing.
		r.result.Errors = append(r.result.Errors, errors.Join(context.Cause(settleContext), settleErr).Error())
	}
	after, err := r.relays.MeasureUsage()
	r.result.Usage = report.Usage{
		WindowSeconds:        time.Since(windowStart).Seconds(),
		RelayCPUSeconds:      after.CPUSeconds - before.CPUSeconds,
		RelayPeakMemoryBytes: after.PeakMemoryBytes,
		FederationBytes:      after.FederationBytes - before.FederationBytes,
		RelayStoredBytes:     after.StoredBytes - before.StoredBytes,
	}
	return err
}
