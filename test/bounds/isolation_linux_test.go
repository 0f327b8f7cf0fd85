package bounds

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// cgroupVariable names a memory cgroup in which the tests may create others. The target
// must then discover its cap. Otherwise RLIMIT_DATA enforces it, and limits.memory_bytes states it.
const cgroupVariable = "VOSTOK_TEST_CGROUP"

// createMemoryCgroup returns the directory of a new cgroup with memoryCapBytes, or "".
func createMemoryCgroup(t testing.TB) string {
	parent := os.Getenv(cgroupVariable)
	if parent == "" {
		return ""
	}
	directory, err := os.MkdirTemp(parent, "vostok-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.Remove(directory)) })
	limitPath := filepath.Join(directory, "memory.max")
	if _, err := os.Stat(limitPath); err != nil {
		limitPath = filepath.Join(directory, "memory.limit_in_bytes") // Version 1.
	}
	require.NoError(t, os.WriteFile(limitPath, []byte(strconv.Itoa(memoryCapBytes)), 0))
	return directory
}

// coreAssignment has lists for taskset. The zero value pins nothing.
type coreAssignment struct{ target, bystander string }

// partitionCores gives half of the allowed cores to the target and one to the bystander,
// and confines this process, which generates the flood, to the others until b ends.
func partitionCores(b *testing.B) coreAssignment {
	var allowed, generator unix.CPUSet
	require.NoError(b, unix.SchedGetaffinity(0, &allowed))
	if allowed.Count() < 4 {
		b.Skipf("the benchmark has %d cores, expected at least 4", allowed.Count())
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			if cores = append(cores, strconv.Itoa(core)); len(cores) > allowed.Count()/2+1 {
				generator.Set(core)
			}
		}
	}
	setAffinity(b, &generator)
	b.Cleanup(func() { setAffinity(b, &allowed) })
	return coreAssignment{target: strings.Join(cores[:len(cores)/2], ","), bystander: cores[len(cores)/2]}
}

func setAffinity(t testing.TB, cores *unix.CPUSet) {
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if err := unix.SchedSetaffinity(id, cores); !errors.Is(err, unix.ESRCH) {
			require.NoError(t, err)
		}
	}
}

// writeLauncher writes a script that runs the binary, and applies to the target relay
// the memory cap and each limit that is not zero.
func writeLauncher(t testing.TB, path string, descriptorLimit int, cgroup, cores string) {
	var limits strings.Builder
	if descriptorLimit > 0 {
		fmt.Fprintf(&limits, "ulimit -n %d\n", descriptorLimit)
	}
	if cgroup != "" {
		fmt.Fprintf(&limits, "echo $$ > %q\n", filepath.Join(cgroup, "cgroup.procs"))
	} else {
		fmt.Fprintf(&limits, "ulimit -d %d\n", memoryCapBytes>>10)
	}
	if cores != "" {
		fmt.Fprintf(&limits, "taskset -cp %s $$ > /dev/null\n", cores)
	}
	script := fmt.Sprintf("#!/bin/sh -e\ncase \"$*\" in *%s*)\n%s;; esac\nexec %q \"$@\"\n", targetDomain, &limits, executable)
	require.NoError(t, os.WriteFile(path, []byte(script), 0o700))
}
