package website

import (
	"fmt"
	"html/template"
	"strings"
	"time"

	"example.org/vostok/internal/bytesize"
)

var functions = template.FuncMap{"formatDuration": FormatDuration, "formatSize": formatSize, "formatTime": FormatTime, "formatTimeLeft": formatTimeLeft}

const day = 24 * time.Hour

// FormatDuration returns duration exactly, in the largest unit that divides it.
func FormatDuration(duration time.Duration) string {
	for _, unit := range []struct {
		name   string
		length time.Duration
	}{{"year", 365 * day}, {"day", day}, {"hour", time.Hour}, {"minute", time.Minute}, {"second", time.Second}} {
		if duration == unit.length {
			return "1 " + unit.name
		} else if duration > 0 && duration%unit.length == 0 {
			return fmt.Sprintf("%d %ss", duration/unit.length, unit.name)
		}
	}
	return duration.Truncate(time.Millisecond).String()
}

// formatTimeLeft rounds duration down to the largest unit of which it has at least two.
func formatTimeLeft(duration time.Duration) string {
	for _, unit := range []time.Duration{day, time.Hour, time.Minute, time.Second} {
		if duration >= 2*unit {
			return FormatDuration(duration.Truncate(unit))
		}
	}
	return FormatDuration(duration)
}

// FormatTime returns a moment with its time of day and zone.
func FormatTime(moment time.Time) string { return moment.UTC().Format("2 January 2006, 15:04 UTC") }

func formatSize(byteCount int64) string {
	return strings.Replace(bytesize.Format(byteCount), ".0 ", " ", 1)
}
