package run

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
	"example.org/vostok/internal/sim/timeline"
)

// defaultHold is the client's hold, for a scenario that sets none.
const defaultHold = 12 * time.Minute

// minStatusInterval limits the CPU time that relays spend on the plot of their backlog.
const minStatusInterval = 5 * time.Second

func (r *runner) getHold() time.Duration {
	return cmp.Or(r.settings.Scenario.Timers.Hold.Duration, defaultHold)
}

// listBusiestDomains returns the relays that are expected to have a backlog:
// the largest ones, and those that the waves name.
func (r *runner) listBusiestDomains() (domains []string) {
	var relays []int
	for _, wave := range r.settings.Scenario.Waves {
		relays = append(append(relays, wave.Relay), wave.PopularRelays...)
	}
	for relay := 1; relay <= timeline.MaxRelayCount; relay++ {
		relays = append(relays, relay)
	}
	for _, relay := range relays {
		domains = append(domains, population.FormatRelayDomain(relay))
	}
	return domains
}

// startSampling reads the relays' load once per interval of a new timeline, and
// adds it to the result when stop is called.
func (r *runner) startSampling(ctx context.Context) (stop func()) {
	var jumps []timeline.Jump
	for _, fault := range r.settings.Scenario.Faults {
		if fault.Kind.GetFailure() == scenario.CalendarJump {
			jumps = append(jumps, timeline.Jump{Start: fault.At.Duration, Length: fault.Offset.Duration})
		}
	}
	course := timeline.New(max(r.settings.Scenario.GetEnd(), r.getPeriods().PeakEnd), jumps...)
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan []timeline.Relay)
	go func() { result <- r.sampleRelays(ctx, course) }()
	reads := make(chan timeline.Series)
	go func() { reads <- r.sampleRecordReads(ctx, course) }()
	return func() {
		cancel()
		course.AddRelays(<-result...)
		course.RecordReads = <-reads
		r.result.Timeline = course
	}
}

func (r *runner) sampleRelays(ctx context.Context, course *timeline.Timeline) []timeline.Relay {
	relays, cpuTimes := map[string]timeline.Relay{}, map[string]time.Duration{}
	domains, interval := r.listBusiestDomains(), course.GetInterval()
	var previous, previousStatus time.Time
	for due := time.Duration(0); r.clock.WaitUntil(ctx, r.start.Add(due), nil) == nil; {
		now, index := time.Now(), course.FindIndex(due-interval)
		// A paused relay must not delay the next reading, and a failed reading
		// only leaves a gap in the plot.
		sampleContext, cancel := context.WithTimeout(ctx, r.clock.ToRealDuration(interval)/2)
		var polled []string
		if r.clock.Scale() > 1 || now.Sub(previousStatus) >= minStatusInterval {
			polled, previousStatus = domains, now
		}
		loads, _ := r.relays.SampleLoads(sampleContext, polled)
		cancel()
		for _, load := range loads {
			relay := relays[load.Name]
			if relay.Name = load.Name; due > 0 {
				relay.Millicores.Raise(index, int64(1000*(load.CPUTime-cpuTimes[load.Name])/now.Sub(previous)))
			}
			if load.Status != nil {
				relay.Backlog.Raise(index, int64(load.Status.QueuedDeliveries))
			} else if count := len(relay.Backlog); polled == nil && count > 0 {
				relay.Backlog.Raise(index, relay.Backlog[count-1])
			}
			relays[load.Name], cpuTimes[load.Name] = relay, load.CPUTime
		}
		// Half an interval is the shortest over which CPU use is averaged.
		previous, due = now, r.clock.Now().Sub(r.start).Round(interval)+interval
	}
	return slices.Collect(maps.Values(relays))
}

func (r *runner) getPeriods() timeline.Periods {
	waves := r.settings.Scenario.Waves
	periods := timeline.Periods{IsOnline: r.users.IsOnline, QuietEnd: waves[0].Start.Duration, PeakStart: waves[0].Start.Duration + r.getHold()}
	for _, wave := range waves {
		periods.PeakEnd = max(periods.PeakEnd, wave.GetEnd()+r.getHold())
	}
	periods.Domains = map[uint64]string{}
	for _, domain := range localnet.ListDomains(r.settings.Scenario.Relays.Count) {
		periods.Domains[history.Digest(domain)] = domain
	}
	return periods
}
