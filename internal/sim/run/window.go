package run

import (
	"context"
	"fmt"
	"math"
	"math/bits"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/report"
)

const (
	// The schedule starts after the online devices have had this long to connect.
	baseConnectTime, connectTimePerDevice = 300 * time.Millisecond, 5 * time.Millisecond
	// finishTimeout is the real time in which the online devices must catch up
	// once the relays have settled.
	finishTimeout = 10 * time.Minute
)

// window is the start of the measured window.
type window struct {
	start time.Time
	usage localnet.Usage
}

// chooseStart sets the origin of the schedule, once every host is ready.
func (r *runner) chooseStart(ctx context.Context) (err error) {
	if err := r.waitForPeers(ctx); err != nil {
		return err
	}
	onlineCount, _ := r.countDevices()
	delay := baseConnectTime + time.Duration(onlineCount)*connectTimePerDevice
	if !r.options.StartAt.IsZero() {
		delay = max(delay, time.Until(r.options.StartAt))
	}
	r.start, err = r.agreeOnTime(ctx, r.clock.Now().Add(time.Duration(float64(delay)*r.clock.Scale())))
	return err
}

// runWindow runs the schedule, and measures the relays from the start of the
// first wave until the online devices have caught up and the relays are idle.
func (r *runner) runWindow(ctx context.Context) error {
	settings := r.settings.Scenario
	limit := r.start.Add(settings.GetEnd() + settings.SettleTimeout.Duration - settings.SumCalendarJumps())
	deadline := time.Now().Add(r.clock.ToRealDuration(limit.Sub(r.clock.Now())))

	r.progress.enterPhase(PhaseSchedule)
	defer r.startSampling(ctx)()
	var measured window
	err := r.runBesidePeers(ctx, func() (err error) {
		if measured, err = r.runSchedule(ctx, deadline); measured.usage.Nodes == nil && err != nil {
			return err
		}
		r.progress.enterPhase(PhaseSettle)
		return r.tolerateFailure(ctx, "finish the schedule", err)
	})
	if err != nil {
		return err
	}
	// After a timeout the run continues, and the audit shows what is missing.
	isSettled, err := r.waitUntilSettled(ctx, deadline)
	if err != nil {
		return err
	}
	finishContext, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	err = r.runBesidePeers(ctx, func() error {
		return r.recordFailure(ctx, "finish the online devices", r.callProcesses(finishContext, (*host.Process).Finish))
	})
	if err != nil {
		return err
	}
	if isSettled {
		// The devices' acknowledgements start deletions and compactions.
		if _, err := r.waitUntilSettled(ctx, time.Now().Add(finishTimeout)); err != nil {
			return err
		}
	}
	return r.tolerateFailure(ctx, "close the window", r.closeWindow(ctx, measured))
}

// runSchedule returns when this host's part of the schedule is complete.
func (r *runner) runSchedule(ctx context.Context, deadline time.Time) (measured window, err error) {
	settings := r.settings.Scenario
	ctx, cancel := context.WithDeadlineCause(ctx, deadline,
		fmt.Errorf("scheduled actions were unfinished %v after the last was due (settle_timeout)", settings.SettleTimeout))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	scheduleStep := func(at time.Duration, step func() error) {
		group.Go(func() error {
			if err := r.clock.WaitUntil(ctx, r.start.Add(at), nil); err != nil {
				return err
			}
			return step()
		})
	}
	group.Go(func() error {
		err := r.callProcesses(ctx, func(process *host.Process, ctx context.Context) error {
			return process.RunSchedule(ctx, r.start)
		})
		if ctx.Err() != nil {
			return err
		}
		return r.recordFailure(ctx, "run the schedule", err)
	})
	scheduleStep(settings.Waves[0].Start.Duration, func() (err error) {
		measured, err = r.openWindow(ctx)
		return err
	})
	for _, wave := range settings.Waves {
		if domain := population.FormatRelayDomain(wave.Relay); wave.StopAt.Duration > 0 && r.relays.HasRelay(domain) {
			scheduleStep(wave.StopAt.Duration, func() error {
				r.progress.addStoppedRelay(domain)
				return r.relays.Kill(domain)
			})
		}
	}
	// The devices stay online to the end of the chat, even if none has a message left.
	scheduleStep(settings.Chat.Start.Duration+settings.Chat.Duration.Duration, func() error { return nil })
	group.Go(func() error { return r.tolerateFailure(ctx, "run the faults", r.runFaults(ctx)) })
	err = group.Wait()
	return measured, err
}

func (r *runner) openWindow(ctx context.Context) (measured window, err error) {
	if err := r.relays.LimitCores(r.settings.Scenario.Hosts.RelayCores); err != nil {
		return measured, err
	}
	measured.start = time.Now()
	if measured.usage, err = r.relays.MeasureUsage(); err != nil || r.options.CPUProfileDirectory == "" {
		return measured, err
	}
	return measured, r.relays.StartCPUProfiles(ctx)
}

func (r *runner) closeWindow(ctx context.Context, measured window) error {
	before := measured.usage
	after, err := r.relays.MeasureUsage()
	if err != nil {
		return err
	}
	r.result.Usage = report.Usage{
		WindowSeconds:        time.Since(measured.start).Seconds(),
		RelayCPUSeconds:      after.CPUSeconds - before.CPUSeconds,
		RelayPeakMemoryBytes: after.PeakMemoryBytes,
		FederationBytes:      after.FederationBytes - before.FederationBytes,
		RelayStoredBytes:     after.StoredBytes - before.StoredBytes,
		RelayNodes:           r.sampleNodes(before.Nodes, after.Nodes),
	}
	if err := r.relays.LimitCores(0); err != nil || r.options.CPUProfileDirectory == "" {
		return err
	}
	return r.relays.SaveCPUProfiles(ctx, r.options.CPUProfileDirectory)
}

// sampleNodes describes the nodes of relays 1 to 4, 8, 16 and so on.
func (r *runner) sampleNodes(before, after []localnet.NodeUsage) (nodes []report.NodeUsage) {
	for number := 1; number <= r.settings.Scenario.Relays.Count; number++ {
		if number != 3 && bits.OnesCount(uint(number)) != 1 {
			continue
		}
		for index, node := range after {
			if node.Domain != population.FormatRelayDomain(number) {
				continue
			}
			sample := report.NodeUsage{
				Name: node.Name, CPUSeconds: math.Round(10*(node.CPUSeconds-before[index].CPUSeconds)) / 10,
				PeakMemoryBytes: node.PeakMemoryBytes, DiskBytes: node.StoredBytes,
			}
			for range r.users.ScanRelayAccounts(number) {
				sample.AccountCount++
			}
			nodes = append(nodes, sample)
		}
	}
	return nodes
}
