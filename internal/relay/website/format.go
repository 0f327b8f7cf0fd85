package website

import (
	"html/template"
	"strings"
	"time"

	"example.org/vostok/internal/bytesize"
	"example.org/vostok/internal/clock"
)

var functions = template.FuncMap{"formatDuration": clock.FormatDuration, "formatSize": formatSize, "formatTime": FormatTime, "formatTimeLeft": formatTimeLeft}

const day = 24 * time.Hour

// formatTimeLeft rounds duration down to the largest unit of which it has at least two.
func formatTimeLeft(duration time.Duration) string {
	for _, unit := range []time.Duration{day, time.Hour, time.Minute, time.Second} {
		if duration >= 2*unit {
			return clock.FormatDuration(duration.Truncate(unit))
		}
	}
	return clock.FormatDuration(duration)
}

// FormatTime returns a moment with its time of day and zone.
func FormatTime(moment time.Time) string { return moment.UTC().Format("2 January 2006, 15:04 UTC") }

func formatSize(byteCount int64) string {
	return strings.Replace(bytesize.Format(byteCount), ".0 ", " ", 1)
}
