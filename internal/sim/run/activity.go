package run

import (
	"context"
	"fmt"
	"time"

	"example.org/vostok/internal/sim/report"
)

// readRelayCPUTime returns 0 after a failure, which the recorder takes for no change.
func (r *runner) readRelayCPUTime() (total time.Duration) {
	loads, _ := r.relays.SampleLoads(context.Background(), nil)
	for _, load := range loads {
		total += load.CPUTime
	}
	return total
}

// extendSettleSpan records that this host had work until now.
func (r *runner) extendSettleSpan() {
	settings := r.settings.Scenario
	scheduleEnd := r.realStart.Add(r.clock.ToRealDuration(settings.GetEnd() - settings.SumCalendarJumps()))
	r.activity.AddSpan(report.PhaseSettle, scheduleEnd, scheduleEnd.Add(max(time.Since(scheduleEnd), 0)), 0)
}

// toRealTime converts a time of the schedule.
func (r *runner) toRealTime(at time.Duration) time.Time {
	return r.realStart.Add(r.clock.ToRealDuration(r.result.Timeline.RemoveJumps(at)))
}

// finishActivityLog adds the phases whose ends only the history shows.
func (r *runner) finishActivityLog() {
	periods, work := r.getPeriods(), r.result.Timeline.Work
	if work.MoverCount > 0 {
		r.activity.AddSpan(report.PhaseArrival, r.toRealTime(periods.QuietEnd), r.toRealTime(work.LastArrival), work.MoverCount)
	}
	if arrivalEnd := r.getArrivalEnd(); arrivalEnd < periods.PeakStart {
		r.activity.AddSpan(report.PhaseHold, r.toRealTime(arrivalEnd), r.toRealTime(periods.PeakStart), 0)
	}
	if work.LastUpdate > periods.PeakStart {
		r.activity.AddSpan(report.PhaseRelease, r.toRealTime(periods.PeakStart), r.toRealTime(work.LastUpdate), work.UpdateCount)
	}
	role, name := "all", fmt.Sprint("host ", r.options.HostIndex)
	if len(r.options.Hosts) > 0 {
		switch address := r.options.Hosts[r.options.HostIndex]; {
		case address.Relay != 0:
			role = "large relays"
		case address.Role != "":
			role = string(address.Role)
		}
	}
	if nodes := r.relays.ListNodeNames(); len(nodes) == 1 {
		name += " (" + nodes[0] + ")"
	}
	r.result.Activity = r.activity.Finish(role, name, r.realStart)
}
