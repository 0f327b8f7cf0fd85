package cpulimit

import (
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLimitsApplyToARunningProcess(t *testing.T) {
	command := exec.Command("sleep", "600")
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	pid := command.Process.Pid
	for _, test := range []struct{ coreCount, expected int }{{1, 1}, {0, runtime.NumCPU()}, {runtime.NumCPU() + 1, runtime.NumCPU()}} {
		var actual unix.CPUSet
		if err := RestrictCores(pid, test.coreCount, 3); err != nil || unix.SchedGetaffinity(pid, &actual) != nil || actual.Count() != test.expected {
			t.Errorf("coreCount %d gave %d cores and error %v, expected %d cores", test.coreCount, actual.Count(), err, test.expected)
		}
	}
	// The system call returns 20 minus the nice value.
	err := SetNiceness(pid, 19)
	if priority, _ := unix.Getpriority(unix.PRIO_PROCESS, pid); err != nil || priority != 1 {
		t.Errorf("niceness is %d with error %v, expected 19", 20-priority, err)
	}
	_, _ = command.Process.Kill(), command.Wait()
	if err := SetNiceness(pid, 19); err != nil {
		t.Errorf("error for an exited process is %v, expected none", err)
	}
}
