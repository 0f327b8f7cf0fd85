package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"
)

// ProcessCommand is the subcommand of `vostok sim` that calls [Serve].
const ProcessCommand = "clients"

// Process is the parent's handle of one client process. Call Seed, RunSchedule
// and Finish in that order, and always Stop.
type Process struct {
	command  *exec.Cmd
	logPath  string
	input    io.WriteCloser
	finished chan reply
	// exited is closed after the process has exited.
	exited chan struct{}

	mutex  sync.Mutex
	counts Counts
}

// StartProcess starts executable as a client process for the users of
// settings.Partition. The process exits when its parent does.
func StartProcess(executable string, settings Settings) (*Process, error) {
	logPath := filepath.Join(settings.Directory, fmt.Sprintf("clients-%d.log", settings.Partition.Index))
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	p := &Process{
		command:  exec.Command(executable, "sim", ProcessCommand),
		logPath:  logPath,
		finished: make(chan reply, 1),
		exited:   make(chan struct{}),
	}
	p.command.Stderr = log
	input, inputErr := p.command.StdinPipe()
	output, outputErr := p.command.StdoutPipe()
	if err = errors.Join(inputErr, outputErr); err == nil {
		err = p.command.Start()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start client process: %w", err), log.Close())
	}
	p.input = input
	go p.readReplies(output)
	if err := errors.Join(log.Close(), json.NewEncoder(input).Encode(settings)); err != nil {
		p.Stop()
		return nil, fmt.Errorf("configure client process: %w", err)
	}
	return p, nil
}

func (p *Process) readReplies(output io.Reader) {
	defer close(p.exited)
	decoder := json.NewDecoder(output)
	for {
		var received reply
		if decoder.Decode(&received) != nil {
			break
		}
		p.mutex.Lock()
		p.counts = received.Counts
		p.mutex.Unlock()
		if received.Finished {
			p.finished <- received
		}
	}
	_ = p.command.Wait() // call reports the exit status from ProcessState.
}

func (p *Process) call(ctx context.Context, sent request) error {
	// A failed write means that the process has exited, which is reported below.
	_ = json.NewEncoder(p.input).Encode(sent)
	select {
	case received := <-p.finished:
		if received.Error != "" {
			return errors.New(received.Error)
		}
		return nil
	case <-p.exited:
		return fmt.Errorf("client process ended with %s; see %s", p.command.ProcessState, p.logPath)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Seed creates the profiles of the process's devices.
func (p *Process) Seed(ctx context.Context) error {
	return p.call(ctx, request{Operation: operationSeed})
}

// RunSchedule connects the online devices at once, and returns when every
// scheduled action is complete. The schedule is relative to start, a time on
// the network's clock. Online devices keep running.
func (p *Process) RunSchedule(ctx context.Context, start time.Time) error {
	return p.call(ctx, request{Operation: operationRun, Start: start})
}

// Finish lets the online devices fetch what is waiting, and closes them.
func (p *Process) Finish(ctx context.Context) error {
	return p.call(ctx, request{Operation: operationFinish})
}

// GetCounts returns the counts that the process reported last.
func (p *Process) GetCounts() Counts {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.counts
}

// Stop kills the process and waits for its exit. Recorded events survive.
func (p *Process) Stop() {
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	<-p.exited
}
