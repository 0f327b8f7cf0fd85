//go:build unix

package holder

import (
	"context"
	"runtime"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/testutil"
)

// BenchmarkRelease measures a large holder with its queue and store, from the end of the hold
// to the transport, at the rate of a leader in the surge. In "outage", 30 domains are down for
// the first minute. b.N is the number of uploads: run it with -benchtime 30000x.
func BenchmarkRelease(b *testing.B) {
	const recipientCount, uploadsPerSecond, hold = 400, 330, 4 * time.Minute
	for _, name := range []string{"healthy", "outage"} {
		b.Run(name, func(b *testing.B) {
			if b.N == 1 {
				return
			}
			f := newFixture(b, b.TempDir(), store.Options{})
			dueAt := f.clock.Now().Add(hold)
			var uploaders errgroup.Group
			uploaders.SetLimit(64)
			pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("phase", "upload")))
			for number := range b.N {
				uploaders.Go(func() error {
					owner := formatOwner(number)
					upload := f.buildUpload(number, recipientCount, dueAt.Sub(f.clock.Now())+time.Duration(number)*time.Second/uploadsPerSecond)
					_, err := f.holder.Put(store.WithOwner(b.Context(), store.Owner("account:"+owner)), owner, upload)
					return err
				})
			}
			require.NoError(f.t, uploaders.Wait())
			f.clock.Jump(dueAt.Sub(f.clock.Now()))
			if name == "outage" {
				f.setDown(func(domain string) bool {
					return strings.HasSuffix(domain, "7.test") && f.clock.Now().Sub(dueAt) < time.Minute
				})
			}

			var before, current runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&before)
			countsBefore, cpuBefore, peakHeap := counter.GetAll(), testutil.MeasureCPUTime(), uint64(0)
			for ; f.holder.GetStats() != (Stats{}); time.Sleep(time.Second) {
				runtime.ReadMemStats(&current)
				peakHeap = max(peakHeap, current.HeapAlloc)
			}
			if count := f.countDeliveries(); count != b.N*recipientCount {
				b.Fatalf("%d deliveries, expected %d", count, b.N*recipientCount)
			}
			uploadCount := float64(b.N)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64((testutil.MeasureCPUTime()-cpuBefore).Microseconds())/uploadCount/recipientCount, "CPU-µs/delivery")
			b.ReportMetric(float64(current.Mallocs-before.Mallocs)/uploadCount, "allocations/upload")
			b.ReportMetric(float64(current.TotalAlloc-before.TotalAlloc)/uploadCount, "allocated_bytes/upload")
			b.ReportMetric(float64(peakHeap>>20), "peak-MiB")
			b.ReportMetric(f.clock.Now().Sub(dueAt).Seconds(), "seconds")
			b.ReportMetric(float64(f.batchCount)/uploadCount, "batches/upload")
			for _, name := range []string{"written_bytes", "pebble_reads", "pebble_scans", "transactions", "queue_rows", "release_rounds"} {
				b.ReportMetric(float64(counter.GetAll()[name]-countsBefore[name])/uploadCount, name+"/upload")
			}
		})
	}
}
