package localnet

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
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

// readContextSwitches sums over the threads of a process. It skips those that exit meanwhile.
func readContextSwitches(pid int) (total int64) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	for _, path := range paths {
		status, _ := os.ReadFile(path)
		for _, field := range bytes.Split(status, []byte("voluntary_ctxt_switches:"))[1:] {
			var count int64
			_, _ = fmt.Sscan(string(field), &count)
			total += count
		}
	}
	return total
}

// chooseSourceAddress returns one of many loopback addresses for a connection to a
// loopback address. Each has its own range of ephemeral ports.
func chooseSourceAddress() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 255, 0, byte(1+rand.IntN(250)))}
}
