//go:build unix

package listener

import (
	"math"
	"syscall"
)

// GetDescriptorLimit returns how many files and sockets the process can have open.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
