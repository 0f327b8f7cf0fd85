package clock

import (
	"errors"
	"os"
	"strings"
	"time"
)

// Uptime is a reading of a clock that cannot be set, that all processes share, and that runs while
// the system is suspended. Only readings with the same non-empty BootID are comparable.
type Uptime struct {
	BootID  string        `json:"boot_id"`
	Elapsed time.Duration `json:"elapsed"`
}

// ReadUptime returns the uptime, which follows the scale and Jump. Its BootID is empty if the system
// reports none.
func (c *Clock) ReadUptime() Uptime {
	source := c.getSource()
	uptime := source.readUptime()
	uptime.Elapsed = time.Duration(float64(uptime.Elapsed)*c.scale) + source.sumJumps() - source.initialOffset
	return uptime
}

// readSystemUptime returns the zero value on a system without Linux's /proc.
func readSystemUptime() Uptime {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	content, readErr := os.ReadFile("/proc/uptime")
	seconds, _, _ := strings.Cut(string(content), " ")
	elapsed, err := time.ParseDuration(seconds + "s")
	if errors.Join(bootErr, readErr, err) != nil {
		return Uptime{}
	}
	return Uptime{BootID: strings.TrimSpace(string(bootID)), Elapsed: elapsed}
}
