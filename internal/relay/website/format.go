package website

import (
	"fmt"
	"html/template"
	"strings"
	"time"

	"example.org/vostok/internal/bytesize"
)

var functions = template.FuncMap{"formatDuration": FormatDuration, "formatSize": formatSize, "formatTime": FormatTime}

// FormatDuration rounds duration down to the largest unit of which it has at
// least two, or exactly one.
func FormatDuration(duration time.Duration) string {
	const day = 24 * time.Hour
	for _, unit := range []struct {
		name   string
		length time.Duration
	}{{"year", 365 * day}, {"day", day}, {"hour", time.Hour}, {"minute", time.Minute}, {"second", time.Second}} {
		if duration == unit.length {
			return "1 " + unit.name
		} else if duration >= 2*unit.length {
			return fmt.Sprintf("%d %ss", duration/unit.length, unit.name)
		}
	}
	return duration.Truncate(time.Millisecond).String()
}

// FormatTime returns a moment with its time of day and zone.
func FormatTime(moment time.Time) string { return moment.UTC().Format("2 January 2006, 15:04 UTC") }

func formatSize(byteCount int64) string {
	return strings.Replace(bytesize.Format(byteCount), ".0 ", " ", 1)
}
