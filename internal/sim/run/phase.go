package run

import (
	"context"
	"time"

	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/sim/report"
)

// reading is the relays' usage at the start of a phase.
type reading struct {
	phase string
	at    time.Time
	usage localnet.Usage
}

func (r *runner) takeReading(ctx context.Context, phase string) (reading, error) {
	usage, err := r.relays.MeasureUsage()
	at := time.Now()
	usage.Operations = r.relays.CountOperations(ctx)
	return reading{phase, at, usage}, err
}

// startPhaseReadings takes a reading at the start of each phase after the first,
// until stop is called.
func (r *runner) startPhaseReadings(ctx context.Context) (stop func() []reading) {
	periods := r.getPeriods()
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan []reading, 1)
	go func() {
		var readings []reading
		defer func() { result <- readings }()
		for _, boundary := range []struct {
			phase string
			at    time.Duration
		}{{report.PhaseHold, r.getArrivalEnd()}, {report.PhaseRelease, periods.PeakStart}, {report.PhaseSettle, periods.PeakEnd + time.Minute}} {
			if boundary.phase == report.PhaseHold && boundary.at >= periods.PeakStart {
				continue
			}
			if r.clock.WaitUntil(ctx, r.start.Add(boundary.at), nil) != nil {
				return
			}
			if next, err := r.startPhase(context.WithoutCancel(ctx), boundary.phase); err == nil { // After a failure, the previous phase continues.
				readings = append(readings, next)
			}
		}
	}()
	return func() []reading {
		cancel()
		return <-result
	}
}

// startPhase takes the first reading of phase, and starts its CPU profiles if they are requested.
func (r *runner) startPhase(ctx context.Context, phase string) (reading, error) {
	first, err := r.takeReading(ctx, phase)
	if err != nil || r.options.CPUProfileDirectory == "" {
		return first, err
	}
	return first, r.relays.StartCPUProfiles(ctx, r.options.CPUProfileDirectory, phase)
}

// getArrivalEnd returns when the last mover makes a first change.
func (r *runner) getArrivalEnd() (end time.Duration) {
	for _, wave := range r.settings.Scenario.Waves {
		end = max(end, wave.Start.Duration+wave.Duration.Duration)
	}
	return end
}

// describePhase returns the usage between two readings.
func describePhase(start, end reading) report.Phase {
	phase := report.Phase{
		Name: start.phase, Seconds: end.at.Sub(start.at).Seconds(),
		RelayCPUSeconds: end.usage.CPUSeconds - start.usage.CPUSeconds, Operations: map[string]int64{},
	}
	for name, count := range end.usage.Operations {
		if phase.Operations[name] = count; !counter.IsMaximum(name) {
			phase.Operations[name] -= start.usage.Operations[name]
		}
	}
	return phase
}
