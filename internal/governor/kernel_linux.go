package governor

import (
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Whenever a process wakes, and after each fsync, the runtime's monitor thread starts to
// poll every 20 µs. On one processor, where no thread sleeps in order to steal work, a
// long slack delays little else than that polling. The kernel's default is 50 µs.
// A slack above the duration of a commit also keeps that thread from handing the processor
// to another during each fsync; see journal/small-relays.md.
const serialTimerSlack, parallelTimerSlack = 8 * time.Millisecond, 500 * time.Microsecond

// setTimerSlack sets how late the kernel may end the sleeps of all threads. In a
// build with cgo it has an effect only with CAP_SYS_NICE.
func setTimerSlack(isSerial bool) {
	slack := parallelTimerSlack
	if isSerial {
		slack = serialTimerSlack
	}
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0); errno == 0 {
		return
	}
	threads, _ := os.ReadDir("/proc/self/task") // A failure only costs CPU time.
	for _, thread := range threads {
		_ = os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", strconv.AppendInt(nil, int64(slack), 10), 0)
	}
}

// countAllowedCores returns the size of the process's CPU affinity mask, which can
// change while it runs.
func countAllowedCores() int {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return runtime.NumCPU()
	}
	return allowed.Count()
}

// readMachineTimes returns zeros if /proc/stat cannot be read.
func readMachineTimes() machineTimes {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return machineTimes{}
	}
	stat, _ := files.Stat()
	times := stat.CPUTotal
	return machineTimes{busy: times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ, stolen: times.Steal}
}
