package stock

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	loopbackHost = "127.0.0.1"
	startTimeout = time.Minute
	pollInterval = 10 * time.Millisecond
	// clockTick is the unit of the times in /proc/PID/stat.
	clockTick = 10 * time.Millisecond
)

func formatLoopback(port int) string { return net.JoinHostPort(loopbackHost, strconv.Itoa(port)) }

// process is a server that leads its own session and process group.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

func startProcess(arguments []string, logPath string) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
	if err := errors.Join(command.Start(), logFile.Close()); err != nil {
		return nil, err
	}
	started := &process{command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // waitUntilListening reports an early exit.
		close(started.exited)
	}()
	return started, nil
}

func (p *process) waitUntilListening(ctx context.Context, port int) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		if connection, err := net.Dial("tcp", formatLoopback(port)); err == nil {
			return connection.Close()
		}
		select {
		case <-p.exited:
			return fmt.Errorf("%s ended with %v", p.command.Path, p.command.ProcessState)
		case <-ctx.Done():
			return fmt.Errorf("wait for %s on port %d: %w", p.command.Path, port, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
}

// killGroup kills the server with its children.
func (p *process) killGroup() error {
	if err := syscall.Kill(-p.command.Process.Pid, syscall.SIGKILL); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("kill %s: %w", p.command.Path, err)
	}
	<-p.exited
	return nil
}

// measureSessionCPUTime adds up the processes of a session and the children that
// they have waited for.
func measureSessionCPUTime(sessionID int) (time.Duration, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return 0, err
	}
	var tickCount int
	for _, candidate := range processes {
		// Stat fails for a process that has just exited.
		if stat, err := candidate.Stat(); err == nil && stat.Session == sessionID {
			tickCount += int(stat.UTime+stat.STime) + stat.CUTime + stat.CSTime
		}
	}
	return time.Duration(tickCount) * clockTick, nil
}
