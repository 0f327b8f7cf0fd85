//go:build linux

package blackbox

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// executable is the vostok command under test.
var executable string

// must is for steps of the harness itself, which no injected fault can break.
func must[T any](value T, err error) T {
	mustSucceed(err)
	return value
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

// newCommand returns a vostok command that does not outlive the test process.
func newCommand(ctx context.Context, crashPoint string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=2", "VOSTOK_CRASH_POINT="+crashPoint)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// runCommand runs vostok with --json, and decodes the output into result unless that is nil.
func runCommand(ctx context.Context, crashPoint string, result any, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, *settleTimeout)
	defer cancel()
	command := newCommand(ctx, crashPoint, append([]string{"--json"}, arguments...)...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("vostok %v: %w: %s", arguments, err, stderr.Bytes())
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(output, result)
}

// daemon is a `relay run` or `run` process that can be started many times.
type daemon struct {
	arguments []string
	logPath   string
	history   *history
	// onLine, if set, gets each line of stdout and the time at which the process started.
	onLine func(line []byte, startedAt time.Time)

	mutex   sync.Mutex
	process *os.Process
	exited  chan struct{}
	// mayFail is true if the running process has a fault after which it may exit with an error.
	mayFail bool
}

func (d *daemon) allowFailure() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.mayFail = true
}

// getProcessID returns 0 unless the process is running.
func (d *daemon) getProcessID() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.process == nil {
		return 0
	}
	return d.process.Pid
}

// start does nothing if the process is running.
func (d *daemon) start(crashPoint string) { d.startProcess(crashPoint, false) }

func (d *daemon) startProcess(crashPoint string, mayFail bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.process != nil {
		return
	}
	log := must(os.OpenFile(d.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	startedAt := time.Now()
	fmt.Fprintln(log, "harness: start at", startedAt.Format(time.StampMilli), crashPoint)
	command := newCommand(context.Background(), crashPoint, d.arguments...)
	command.Stderr = log
	lines := bufio.NewScanner(must(command.StdoutPipe()))
	mustSucceed(command.Start())
	mustSucceed(log.Close())
	exited := make(chan struct{})
	d.process, d.exited, d.mayFail = command.Process, exited, mayFail
	go func() {
		defer close(exited)
		for lines.Scan() {
			if d.onLine != nil {
				d.onLine(lines.Bytes(), startedAt)
			}
		}
		_ = command.Wait()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if command.ProcessState.ExitCode() > 0 && !d.mayFail {
			d.history.update(func(h *history) { h.FailedProcesses = append(h.FailedProcesses, d.logPath) })
		}
		d.process = nil
	}()
}

// sendSignal returns a channel that is closed once the process has exited.
func (d *daemon) sendSignal(signal syscall.Signal) <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.process != nil {
		_ = d.process.Signal(signal) // It may have just reached its crash point.
	}
	if d.exited == nil {
		d.exited = make(chan struct{})
		close(d.exited)
	}
	return d.exited
}

func (d *daemon) kill() { <-d.sendSignal(syscall.SIGKILL) }

// crashAt restarts the process with a crash point, and again without one once
// it has crashed or timeout has passed.
func (d *daemon) crashAt(crashPoint string, timeout time.Duration) {
	d.kill()
	d.start(crashPoint)
	select {
	case <-d.sendSignal(0):
	case <-time.After(timeout):
	}
	d.kill()
	d.start("")
}

// waitUntil calls probe until it succeeds or settleTimeout has passed, and returns its last error.
func waitUntil(probe func() error) error {
	deadline := time.Now().Add(*settleTimeout)
	for delay := 50 * time.Millisecond; ; delay = min(delay*5/4, time.Second) {
		if err := probe(); err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(delay)
	}
}

// forEachParallel calls function for every item, 16 at a time.
func forEachParallel[T any](items []T, function func(T)) {
	var calls sync.WaitGroup
	slots := make(chan struct{}, 16)
	for _, item := range items {
		slots <- struct{}{}
		calls.Go(func() {
			defer func() { <-slots }()
			function(item)
		})
	}
	calls.Wait()
}
