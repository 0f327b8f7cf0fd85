package activity

import (
	"crypto/ed25519"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"
)

// maxIntervalCount keeps a log below about 8 kB.
const maxIntervalCount = 300

// Recorder samples the machine's counters until Finish is called. It is safe for concurrent use.
type Recorder struct {
	started time.Time
	stop    func()

	mutex        sync.Mutex
	log          Log
	totals       map[Resource]int64
	spans        []recordedSpan
	readRelayCPU func() time.Duration
}

type recordedSpan struct {
	phase      string
	start, end time.Time
	workCount  int
}

// Start starts a Recorder.
func Start() *Recorder {
	r := &Recorder{
		log: Log{
			CoreCount: runtime.NumCPU(), VerificationMicroseconds: measureVerification(),
			IntervalSeconds: 1, Consumed: map[Resource][]int64{},
		},
		started: time.Now(), totals: readMachineTotals(),
	}
	stopped := make(chan struct{})
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for wait := time.Second; ; wait = r.addSample() {
			select {
			case <-time.After(wait):
			case <-stopped:
				r.addSample()
				return
			}
		}
	})
	r.stop = sync.OnceFunc(func() {
		close(stopped)
		sampler.Wait()
	})
	return r
}

// measureVerification takes the fastest of several attempts, which no other process has interrupted.
func measureVerification() (microseconds float64) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey, signature := ed25519.PublicKey(key[ed25519.SeedSize:]), ed25519.Sign(key, nil)
	fastest := time.Hour
	for range 100 {
		started := time.Now()
		ed25519.Verify(publicKey, nil, signature)
		fastest = min(fastest, time.Since(started))
	}
	return float64(fastest.Microseconds())
}

// SetRelayCPUSource sets the function that returns the relays' total CPU time. It may be nil.
func (r *Recorder) SetRelayCPUSource(read func() time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readRelayCPU = read
}

// addSample returns the time until the end of the next interval.
func (r *Recorder) addSample() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totals := readMachineTotals()
	if r.readRelayCPU != nil {
		totals[RelayCPU] = r.readRelayCPU().Milliseconds() / 10
	}
	for resource, total := range totals {
		r.log.Consumed[resource] = addToInterval(r.log.Consumed[resource], r.findLastInterval(), max(total-r.totals[resource], 0))
		r.totals[resource] = max(total, r.totals[resource])
	}
	if r.findLastInterval() >= maxIntervalCount {
		r.log.doubleInterval()
	}
	interval := time.Duration(r.log.IntervalSeconds) * time.Second
	return interval - time.Since(r.started)%interval
}

// findLastInterval returns the index of the interval that has just ended, or is about to.
func (r *Recorder) findLastInterval() int {
	return max(int(math.Ceil(time.Since(r.started).Seconds()/float64(r.log.IntervalSeconds)-0.25))-1, 0)
}

func addToInterval(series []int64, index int, amount int64) []int64 {
	series = append(series, make([]int64, max(index+1-len(series), 0))...)
	series[index] += amount
	return series
}

func (l *Log) doubleInterval() {
	l.IntervalSeconds *= 2
	for resource, series := range l.Consumed {
		var merged []int64
		for index, amount := range series {
			merged = addToInterval(merged, index/2, amount)
		}
		l.Consumed[resource] = merged
	}
}

// AddSpan records the host's own part of a phase, in place of an earlier span of that phase.
func (r *Recorder) AddSpan(phase string, start, end time.Time, workCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.spans = slices.DeleteFunc(r.spans, func(span recordedSpan) bool { return span.phase == phase })
	r.spans = append(r.spans, recordedSpan{phase, start, end, workCount})
}

// Stop ends the sampling. It may be called repeatedly.
func (r *Recorder) Stop() { r.stop() }

// Finish stops r, and returns its log with all times relative to origin.
func (r *Recorder) Finish(role, name string, origin time.Time) *Log {
	r.stop()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	toSeconds := func(at time.Time) float64 { return float64(at.Sub(origin).Milliseconds()) / 1000 }
	log := r.log
	log.Role, log.Name, log.Start = role, name, toSeconds(r.started)
	for _, span := range r.spans {
		log.Spans = append(log.Spans, Span{span.phase, toSeconds(span.start), toSeconds(span.end), span.workCount})
	}
	return &log
}
