package timeline_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/sim/timeline"
)

func TestRecordReadsDecayAfterTheirLastHighInterval(t *testing.T) {
	for expected, reads := range map[string]timeline.Series{
		"peak 0":   {0, 0},
		"peak 100": {1000, 50, 100},
		"peak 100; below a tenth of that from 25 s after the last change": {0, 1000, 50, 100, 99, 0},
	} {
		course := timeline.Timeline{IntervalSeconds: 10, LastChange: 15 * time.Second, RecordReads: reads}
		if actual := course.SummarizeRecordReads().String(); actual != expected {
			t.Errorf("the summary of %v is %q, expected %q", reads, actual, expected)
		}
	}
}
