package localnet

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// makeProcessAttributes keeps the terminal's signals from a child. Unless it is
// detached, the kernel kills it when this process ends.
func makeProcessAttributes(isDetached bool) *syscall.SysProcAttr {
	if isDetached {
		return &syscall.SysProcAttr{Setsid: true}
	}
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// readCPUTime reads the CPU clock of a process, as clock_getcpuclockid(3) does.
// It counts nanoseconds; /proc/PID/stat would drop up to 20 ms for each relay.
func readCPUTime(pid int) (time.Duration, error) {
	const schedulerClock = 2
	var reading unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &reading); err != nil {
		return 0, fmt.Errorf("read the CPU clock of process %d: %w", pid, err)
	}
	return time.Duration(reading.Nano()), nil
}

func readPeakMemory(pid int) (int64, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return 0, err
	}
	_, value, _ := bytes.Cut(status, []byte("VmHWM:"))
	var kibibytes int64
	_, err = fmt.Sscan(string(value), &kibibytes)
	return kibibytes << 10, err
}

// readCommandLine returns the arguments of a process, separated by spaces. It
// is empty if the process has exited.
func readCommandLine(pid int) string {
	arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return string(bytes.ReplaceAll(arguments, []byte{0}, []byte{' '}))
}
