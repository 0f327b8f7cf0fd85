//go:build unix

package holder

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"runtime"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/testutil"
)

// BenchmarkRelease measures a large holder with its queue and store: from the request bodies to the end of
// the hold, from there to the transport at the rate of a leader in the surge, and one listing of each upload.
// In "outage", 30 domains are down for the first 20 seconds. b.N is the number of uploads: run it with -benchtime 6000x.
func BenchmarkRelease(b *testing.B) {
	const recipientCount, uploadsPerSecond, hold, outage = 400, 330, 4 * time.Minute, 20 * time.Second
	for _, name := range []string{"healthy", "outage"} {
		b.Run(name, func(b *testing.B) {
			if b.N == 1 {
				return
			}
			f := newFixture(b, b.TempDir(), store.Options{})
			buildBody := f.prepareBodies(b.N, recipientCount)
			dueAt := f.clock.Now().Add(hold)
			measurePhase(b, "upload", func() {
				runForEachUpload(b, func(ctx context.Context, number int) error {
					var upload api.Upload
					body := buildBody(number)
					defer blobPool.Put(body)
					if err := api.DecodeBody(body, &upload); err != nil {
						return err
					}
					defer upload.RecycleGroups()
					upload.Hold = api.Duration(dueAt.Sub(f.clock.Now()) + time.Duration(number)*time.Second/uploadsPerSecond)
					return encodeReply(f.holder.Put(ctx, formatOwner(number), upload))
				})
			})
			if name == "outage" {
				f.setDown(func(domain string) bool {
					return strings.HasSuffix(domain, "7.test") && f.clock.Now().Sub(dueAt) < outage
				})
			}
			countsBefore, peakHeap := counter.GetAll(), uint64(0)
			measurePhase(b, "release", func() {
				var current runtime.MemStats
				for f.clock.Jump(dueAt.Sub(f.clock.Now())); f.holder.GetStats() != (Stats{}); time.Sleep(time.Second) {
					runtime.ReadMemStats(&current)
					peakHeap = max(peakHeap, current.HeapAlloc)
				}
			})
			require.Equal(b, b.N*recipientCount, f.countDeliveries())
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(peakHeap>>20), "peak-MiB")
			for _, name := range []string{"written_bytes", "pebble_reads", "pebble_scans", "transactions", "queue_rows", "release_rounds"} {
				b.ReportMetric(float64(counter.GetAll()[name]-countsBefore[name])/float64(b.N), name+"/upload")
			}
			measurePhase(b, "list", func() {
				runForEachUpload(b, func(ctx context.Context, number int) error {
					return encodeReply(f.holder.List(ctx, formatOwner(number), false))
				})
			})
		})
	}
}

// prepareBodies returns a function that builds the request body of each of uploadCount uploads with one copy.
func (f *fixture) prepareBodies(uploadCount, recipientCount int) func(number int) []byte {
	const templateCount = 64
	templates, uploads := make([][]byte, templateCount), make([][]byte, uploadCount)
	for number := range templates {
		templates[number] = api.AppendGroup(nil, f.buildUpload(number, recipientCount, 0).Groups[0])
	}
	var groupIDs []byte
	for index := range recipientCount {
		groupIDs = binary.BigEndian.AppendUint64(groupIDs, uint64(index+1))
	}
	encodedIDs, err := json.Marshal(groupIDs)
	require.NoError(f.t, err)
	prefix := fmt.Appendf(nil, `{"group_ids":%s,`, encodedIDs)
	for number := range uploads {
		upload := f.buildUpload(number, 0, 0)
		upload.Groups = nil
		body, _, err := api.EncodeBody(upload)
		require.NoError(f.t, err)
		uploads[number] = bytes.TrimPrefix(body, []byte("{"))
	}
	return func(number int) []byte {
		groups := templates[number%templateCount]
		return append(append(append(blobPool.Get(len(prefix)+len(uploads[number])+len(groups)), prefix...), uploads[number]...), groups...)
	}
}

func encodeReply(list api.UploadList, err error) error {
	if err == nil {
		_, err = json.Marshal(list)
	}
	return err
}

func runForEachUpload(b *testing.B, request func(ctx context.Context, number int) error) {
	var requests errgroup.Group
	requests.SetLimit(64)
	for number := range b.N {
		requests.Go(func() error {
			return request(store.WithOwner(b.Context(), store.Owner("account:"+formatOwner(number))), number)
		})
	}
	require.NoError(b, requests.Wait())
}

// measurePhase reports the CPU time and the allocations of the process during run.
func measurePhase(b *testing.B, phase string, run func()) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	cpuBefore := testutil.MeasureCPUTime()
	pprof.Do(b.Context(), pprof.Labels("phase", phase), func(context.Context) { run() })
	b.ReportMetric(float64((testutil.MeasureCPUTime()-cpuBefore).Microseconds())/float64(b.N), phase+"-CPU-µs/upload")
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/float64(b.N), phase+"-allocations/upload")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/1000/float64(b.N), phase+"-kB/upload")
}
