package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/internal/sim/scenario"
	"example.org/vostok/relay"
)

const (
	// The schedule starts after the online devices have had this long to connect.
	baseConnectTime, connectTimePerDevice = 300 * time.Millisecond, 5 * time.Millisecond
	// finishTimeout is the real time in which the online devices must catch up
	// once the relays have settled.
	finishTimeout = 10 * time.Minute
)

// chooseStart sets the origin of the schedule, once every host is ready.
func (r *runner) chooseStart(ctx context.Context) (err error) {
	if err := r.waitForPeers(ctx); err != nil {
		return err
	}
	if err := r.readAdvertisedCapacities(ctx); err != nil {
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
	end := time.Now().Add(r.clock.ToRealDuration(r.start.Add(settings.GetEnd() - settings.SumCalendarJumps()).Sub(r.clock.Now())))
	if stop := r.options.StopAuditAt; !stop.IsZero() && !stop.After(end) {
		return fmt.Errorf("the audit is to stop at %s, but the schedule lasts until %s", stop.UTC().Format(time.RFC3339), end.UTC().Format(time.RFC3339))
	}
	deadline := r.limitDeadline(end, end.Add(r.clock.ToRealDuration(settings.SettleTimeout.Duration)))

	r.progress.enterPhase(PhaseSchedule)
	defer r.startSampling(ctx)()
	stopReadings := sync.OnceValue(r.startPhaseReadings(ctx))
	defer stopReadings()
	var measured reading
	err := r.runBesidePeers(ctx, func() (err error) {
		if measured, err = r.runSchedule(ctx, deadline); measured.usage.Nodes == nil && err != nil {
			return err
		}
		r.progress.enterPhase(PhaseSettle)
		r.extendSettleSpan()
		return r.tolerateFailure(ctx, "finish the schedule", err)
	})
	if err != nil {
		return err
	}
	// The last action may have run late, and its hold must end before the audit.
	// After a timeout the run continues, and the audit shows what is missing.
	isSettled, err := r.waitUntilSettled(ctx, time.Now().Add(max(time.Until(deadline), r.clock.ToRealDuration(settings.SettleTimeout.Duration))))
	if err != nil {
		return err
	}
	finishContext, cancel := context.WithDeadline(ctx, r.limitDeadline(time.Now(), time.Now().Add(finishTimeout)))
	defer cancel()
	err = r.runBesidePeers(ctx, func() error {
		if !r.result.HasOnlyRelays {
			defer r.extendSettleSpan()
		}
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
	return r.tolerateFailure(ctx, "close the window", r.closeWindow(ctx, append([]reading{measured}, stopReadings()...)))
}

// runSchedule returns when this host's part of the schedule is complete.
func (r *runner) runSchedule(ctx context.Context, deadline time.Time) (measured reading, err error) {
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
		if wave.NoticeAt.Duration > 0 {
			scheduleStep(wave.NoticeAt.Duration, func() error { return r.publishNotice(ctx, wave) })
		}
		if domain := population.FormatRelayDomain(wave.Relay); wave.StopAt.Duration > 0 && r.relays.HasRelay(domain) {
			scheduleStep(wave.StopAt.Duration, func() error {
				r.progress.addStoppedRelay(domain)
				return errors.Join(r.relays.Kill(domain), r.recordShutdown(domain, wave.StopAt.Duration))
			})
		}
	}
	// The devices stay online to the end of the chat, even if none has a message left.
	scheduleStep(settings.Chat.Start.Duration+settings.Chat.Duration.Duration, func() error { return nil })
	group.Go(func() error { return r.tolerateFailure(ctx, "run the faults", r.runFaults(ctx)) })
	err = group.Wait()
	return measured, err
}

// publishNotice announces the shutdown of the wave's relay, if this host has its leader.
func (r *runner) publishNotice(ctx context.Context, wave scenario.Wave) error {
	notice := &relay.ShutdownNotice{Date: r.start.Add(cmp.Or(wave.StopAt.Duration, wave.NoticeAt.Duration+30*24*time.Hour))}
	for _, relay := range wave.PopularRelays {
		notice.SuggestedRelays = append(notice.SuggestedRelays, population.FormatRelayDomain(relay))
	}
	for _, node := range r.relays.ListNodes(population.FormatRelayDomain(wave.Relay)) {
		if !r.settings.Scenario.Relays.IsReplicated(wave.Relay) || node.FindLeader(ctx) == node.Number() {
			_, err := relay.SetShutdown(ctx, node.Directory(), notice)
			return err
		}
	}
	return nil
}

// recordShutdown tells the checker that a relay has stopped permanently.
func (r *runner) recordShutdown(domain string, at time.Duration) error {
	return r.recordEvents(history.Event{
		Kind: history.FaultFired, Text: "relay_shutdown", Mailbox: history.Digest(domain), Reference: at, At: at,
		Flags: history.Outage | history.LosesData | history.Permanent,
	})
}

func (r *runner) recordEvents(events ...history.Event) error {
	writer, err := history.Create(r.settings.GetHistoryDirectory())
	if err != nil {
		return err
	}
	writer.Append(events...)
	return writer.Close()
}

func (r *runner) openWindow(ctx context.Context) (measured reading, err error) {
	if err := r.relays.LimitCores(r.settings.Scenario.Hosts.RelayCores); err != nil {
		return measured, err
	}
	return r.startPhase(ctx, report.PhaseArrival)
}

func (r *runner) closeWindow(ctx context.Context, readings []reading) error {
	last, err := r.takeReading(ctx, "")
	if err != nil {
		return err
	}
	before, after := readings[0].usage, last.usage
	r.result.Usage = report.Usage{
		WindowSeconds:        last.at.Sub(readings[0].at).Seconds(),
		Operations:           describePhase(readings[0], last).Operations,
		RelayCPUSeconds:      after.CPUSeconds - before.CPUSeconds,
		RelayPeakMemoryBytes: after.PeakMemoryBytes,
		FederationBytes:      after.FederationBytes - before.FederationBytes,
		RelayStoredBytes:     after.StoredBytes - before.StoredBytes,
		RelayNodes:           r.sampleNodes(before.Nodes, after.Nodes),
	}
	for index, next := range append(readings[1:], last) {
		r.result.Usage.Phases = append(r.result.Usage.Phases, describePhase(readings[index], next))
	}
	return errors.Join(r.relays.LimitCores(0), r.relays.SaveCPUProfiles(ctx))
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
