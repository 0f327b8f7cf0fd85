//go:build !linux

package localnet

import (
	"errors"
	"net"
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

var errNeedsLinux = errors.New("measuring a running process needs Linux")

func makeProcessAttributes(isDetached bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: isDetached}
}

func readCPUTime(int) (time.Duration, error) { return 0, errNeedsLinux }

func readPeakMemory(int) (int64, error) { return 0, errNeedsLinux }

// readCommandLine returns the arguments of a process, separated by spaces. It
// is empty if the process has exited.
func readCommandLine(pid int) string {
	arguments, _ := exec.Command("ps", "-ww", "-o", "args=", "-p", strconv.Itoa(pid)).Output()
	return string(arguments)
}

func readContextSwitches(int) int64 { return 0 }

// chooseSourceAddress leaves the choice to the system, which may have only one loopback address.
func chooseSourceAddress() net.Addr { return nil }
