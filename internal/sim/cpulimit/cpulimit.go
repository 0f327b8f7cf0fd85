// Package cpulimit changes the scheduling of a running process, so that the
// processes of a simulation compete less for the cores of one host. It needs Linux.
package cpulimit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"syscall"
)

// SetNiceness sets the nice value of process pid. Lowering it needs privileges.
func SetNiceness(pid, niceness int) error {
	return updateThreads(pid, func(thread int) error { return syscall.Setpriority(syscall.PRIO_PROCESS, thread, niceness) })
}

// updateThreads calls update once for each thread of pid. A new thread inherits
// the settings of its creator, so it repeats until it finds no further thread.
// A process that has exited is no error.
func updateThreads(pid int, update func(thread int) error) error {
	updated := map[int]bool{}
	for previousCount := -1; previousCount != len(updated); {
		previousCount = len(updated)
		entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ESRCH) {
			return fmt.Errorf("list the threads of process %d: %w", pid, err)
		}
		for _, entry := range entries {
			thread, err := strconv.Atoi(entry.Name())
			if err == nil && !updated[thread] {
				updated[thread], err = true, update(thread)
			}
			if err != nil && !errors.Is(err, syscall.ESRCH) {
				return fmt.Errorf("change the scheduling of process %d: %w", pid, err)
			}
		}
	}
	return nil
}
