package counter

import (
	"slices"
	"sync/atomic"
	"time"
)

// bounds are the upper bounds of a Histogram's buckets, but for the last.
var bounds = [...]time.Duration{
	time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond, 100 * time.Millisecond,
	300 * time.Millisecond, time.Second, 3 * time.Second, 10 * time.Second, time.Minute,
}

// Histogram counts durations. It is safe for concurrent use.
type Histogram struct {
	Name        string
	Description string
	counts      [len(bounds) + 1]atomic.Uint64
	sum         atomic.Int64
}

// NewHistogram registers a histogram. Call it for a package-level variable.
func NewHistogram(name, description string) *Histogram {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	histogram := &Histogram{Name: name, Description: description}
	registry.histograms = append(registry.histograms, histogram)
	return histogram
}

// ObserveSince counts the time since start.
func (h *Histogram) ObserveSince(start time.Time) {
	duration := time.Since(start)
	index, _ := slices.BinarySearch(bounds[:], duration)
	h.counts[index].Add(1)
	h.sum.Add(int64(duration))
}

// Get returns the number of durations, their sum, and how many are at most each
// bound in seconds.
func (h *Histogram) Get() (count uint64, sum time.Duration, cumulative map[float64]uint64) {
	cumulative = map[float64]uint64{}
	for index, bound := range bounds {
		count += h.counts[index].Load()
		cumulative[bound.Seconds()] = count
	}
	return count + h.counts[len(bounds)].Load(), time.Duration(h.sum.Load()), cumulative
}

// ListHistograms returns all histograms. The caller must not modify the slice.
func ListHistograms() []*Histogram {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	return registry.histograms
}
