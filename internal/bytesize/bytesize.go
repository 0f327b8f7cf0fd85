// Package bytesize formats sizes for people.
package bytesize

import "fmt"

// Format returns byteCount in the largest binary unit of which it has at least one.
func Format(byteCount int64) string {
	text, value := fmt.Sprintf("%d bytes", byteCount), float64(byteCount)
	for _, unit := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if value /= 1024; value >= 1 {
			text = fmt.Sprintf("%.1f %s", value, unit)
		}
	}
	return text
}
