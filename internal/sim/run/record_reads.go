package run

import (
	"context"
	"time"

	"example.org/vostok/internal/sim/timeline"
)

// recordReadsInterval limits the CPU time that relays spend on the plot of record reads.
const recordReadsInterval = 15 * time.Second

// sampleRecordReads returns, when ctx ends, the record reads of this host's relays in each interval of course.
func (r *runner) sampleRecordReads(ctx context.Context, course *timeline.Timeline) (reads timeline.Series) {
	countReads := func() int64 { return r.relays.CountOperations(ctx)["record_reads"] }
	interval := course.GetInterval()
	step := max(interval, time.Duration(float64(recordReadsInterval)*r.clock.Scale()).Truncate(interval))
	previous, first := countReads(), 0
	for due := step; r.clock.WaitUntil(ctx, r.start.Add(due), nil) == nil; {
		total, elapsed := countReads(), r.clock.Now().Sub(r.start).Round(interval)
		end := max(course.FindIndex(elapsed), first+1)
		for index := first; index < end && ctx.Err() == nil; index++ {
			reads.Add(index, (total-previous)/int64(end-first))
		}
		previous, first, due = total, course.FindIndex(elapsed), elapsed+step
	}
	return reads
}
