package check

import "time"

// AddInterval adds the latency from start to end.
func (h *Histogram) AddInterval(start, end time.Duration) { h.addInterval(start, end) }

// Merge adds the samples of other.
func (h *Histogram) Merge(other Histogram) { h.merge(other) }
