package clock

import (
	"fmt"
	"time"
)

// FormatDuration returns duration exactly, in the largest unit that divides it.
func FormatDuration(duration time.Duration) string {
	const day = 24 * time.Hour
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
