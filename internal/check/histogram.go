package check

import (
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// Bucket n holds latencies up to firstBucketLimit * bucketRatio^n, so a
	// quantile is at most 4% too high, and three years take 650 buckets.
	firstBucketLimit = time.Millisecond
	bucketRatio      = 1.04
)

// Histogram is a mergeable distribution of latencies.
type Histogram struct {
	Buckets map[int]int64 `json:"buckets,omitempty"`
	Max     time.Duration `json:"max_nanoseconds"`
	// Unfinished counts operations that never completed. They rank as infinite.
	Unfinished int64 `json:"unfinished"`
}

// AddInterval adds the latency from start to end.
func (h *Histogram) AddInterval(start, end time.Duration) {
	if end == forever {
		h.Unfinished++
		return
	}
	latency := max(end-start, 0)
	ratio := float64(max(latency, firstBucketLimit)) / float64(firstBucketLimit)
	h.Buckets = addCount(h.Buckets, int(math.Ceil(math.Log(ratio)/math.Log(bucketRatio))), 1)
	h.Max = max(h.Max, latency)
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other Histogram) {
	for bucket, count := range other.Buckets {
		h.Buckets = addCount(h.Buckets, bucket, count)
	}
	h.Max = max(h.Max, other.Max)
	h.Unfinished += other.Unfinished
}

// Count returns the number of samples, including the unfinished ones.
func (h *Histogram) Count() int64 {
	total := h.Unfinished
	for _, count := range h.Buckets {
		total += count
	}
	return total
}

// ComputeQuantile returns an upper bound, in seconds, of the given fraction of
// the samples: +Inf if that includes an unfinished one, and 0 without samples.
func (h *Histogram) ComputeQuantile(fraction float64) float64 {
	rank := int64(math.Ceil(fraction * float64(h.Count())))
	if rank == 0 {
		return 0
	}
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		if rank -= h.Buckets[bucket]; rank <= 0 {
			return h.computeUpperBound(bucket)
		}
	}
	return math.Inf(1)
}

// CountWithin returns a lower bound of the number of samples of at most limit.
func (h *Histogram) CountWithin(limit time.Duration) (total int64) {
	for bucket, count := range h.Buckets {
		if h.computeUpperBound(bucket) <= limit.Seconds() {
			total += count
		}
	}
	return total
}

// computeUpperBound returns seconds.
func (h *Histogram) computeUpperBound(bucket int) float64 {
	return min(firstBucketLimit.Seconds()*math.Pow(bucketRatio, float64(bucket)), h.Max.Seconds())
}

func addCount[Key comparable](counts map[Key]int64, key Key, count int64) map[Key]int64 {
	if counts == nil {
		counts = map[Key]int64{}
	}
	counts[key] += count
	return counts
}
