package timeline

import (
	"fmt"
	"math"
	"time"
)

// RecordReadSummary describes the reads of all record stores.
type RecordReadSummary struct {
	PeakPerSecond float64 `json:"peak_per_second"`
	// DecaySeconds is the time from the last change until the rate stays below a tenth of its peak.
	// It is nil if the run has ended before that.
	DecaySeconds *float64 `json:"decay_seconds"`
}

// SummarizeRecordReads evaluates RecordReads.
func (t *Timeline) SummarizeRecordReads() (summary RecordReadSummary) {
	peak, end := t.RecordReads.GetPeak(), len(t.RecordReads)
	if peak == 0 {
		return summary
	}
	for 10*t.RecordReads[end-1] < peak {
		end--
	}
	if summary.PeakPerSecond = math.Round(float64(peak) / float64(t.IntervalSeconds)); end < len(t.RecordReads) {
		summary.DecaySeconds = new(math.Round(max(time.Duration(end)*t.GetInterval()-t.RemoveJumps(t.LastChange), 0).Seconds()))
	}
	return summary
}

func (s RecordReadSummary) String() string {
	if s.DecaySeconds == nil {
		return fmt.Sprintf("peak %.0f", s.PeakPerSecond)
	}
	return fmt.Sprintf("peak %.0f; below a tenth of that from %.0f s after the last change", s.PeakPerSecond, *s.DecaySeconds)
}
