package cpulimit

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// RestrictCores confines process pid to coreCount of the cores that the caller
// may use, or to all of them if coreCount is 0. Successive values of group get
// different cores as far as there are enough.
func RestrictCores(pid, coreCount, group int) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return fmt.Errorf("read the CPU affinity: %w", err)
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	if coreCount > 0 {
		allowed.Zero()
		for index := range coreCount {
			allowed.Set(cores[(group*coreCount+index)%len(cores)])
		}
	}
	return updateThreads(pid, func(thread int) error { return unix.SchedSetaffinity(thread, &allowed) })
}
