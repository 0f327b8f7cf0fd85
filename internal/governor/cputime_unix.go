//go:build unix

package governor

import (
	"syscall"
	"time"
)

// readCPUTime returns the user and system time of this process.
func readCPUTime() (cpuTime time.Duration, isSupported bool) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err == nil
}
