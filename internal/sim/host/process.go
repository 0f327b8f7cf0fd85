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
	"slices"
	"sync"
	"time"
)

// ProcessCommand is the subcommand of `vostok sim` that calls [Serve].
const ProcessCommand = "clients"

// Process is the parent's handle of one client process, across its restarts.
// Call Seed, RunSchedule and Finish in that order, or only Audit or RunFinalPhase, and always
// Stop. The other methods may be called meanwhile.
type Process struct {
	executable string

	mutex    sync.Mutex
	settings Settings
	current  *instance
	// earlierCounts are the sum over the instances before current.
	earlierCounts Counts
}

// instance is one run of a client process. Process.mutex guards counts and
// isExitExpected.
type instance struct {
	command  *exec.Cmd
	input    io.WriteCloser
	finished chan reply
	// exited is closed after the exit, and replaced after the restart.
	exited, replaced chan struct{}
	counts           Counts
	isExitExpected   bool
}

// StartProcess starts executable as the client process settings.ProcessIndex.
// The process exits when its parent does.
func StartProcess(executable string, settings Settings) (*Process, error) {
	p := &Process{executable: executable, settings: settings}
	var err error
	p.current, err = p.startInstance(nil)
	return p, err
}

func (p *Process) getLogPath() string {
	return filepath.Join(p.settings.Directory, fmt.Sprintf("clients-%d.log", p.settings.ProcessIndex))
}

func (p *Process) startInstance(environment []string) (*instance, error) {
	log, err := os.OpenFile(p.getLogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close() //nolint:errcheck // Only the child writes to it.
	started := &instance{
		command:  exec.Command(p.executable, "sim", ProcessCommand),
		finished: make(chan reply, 1), exited: make(chan struct{}), replaced: make(chan struct{}),
		isExitExpected: len(environment) > 0,
	}
	started.command.Env, started.command.Stderr = slices.Concat(os.Environ(), p.settings.Environment, environment), log
	input, inputErr := started.command.StdinPipe()
	output, outputErr := started.command.StdoutPipe()
	if err = errors.Join(inputErr, outputErr); err == nil {
		err = started.command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start client process: %w", err)
	}
	started.input = input
	go p.readReplies(started, output)
	started.send(p.settings)
	return started, nil
}

// send ignores a failed write: the process has then exited, which call reports.
func (i *instance) send(message any) { _ = json.NewEncoder(i.input).Encode(message) }

func (p *Process) readReplies(source *instance, output io.Reader) {
	defer close(source.exited)
	for decoder := json.NewDecoder(output); ; {
		var received reply
		if decoder.Decode(&received) != nil {
			break
		}
		p.mutex.Lock()
		source.counts = received.Counts
		p.mutex.Unlock()
		if received.Finished {
			source.finished <- received
		}
	}
	_ = source.command.Wait() // call reports the exit status from ProcessState.
}

func (p *Process) getCurrent() *instance {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current
}

// call repeats the request to each restarted instance until one replies.
func (p *Process) call(ctx context.Context, sent request) error {
	for {
		current := p.getCurrent()
		current.send(sent)
		select {
		case received := <-current.finished:
			if received.Error != "" {
				return errors.New(received.Error)
			}
			return nil
		case <-current.exited:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		p.mutex.Lock()
		isExitExpected := current.isExitExpected
		p.mutex.Unlock()
		if !isExitExpected {
			return fmt.Errorf("client process ended with %s; see %s", current.command.ProcessState, p.getLogPath())
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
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
	p.mutex.Lock()
	p.settings.ResumedStart = start
	p.mutex.Unlock()
	return p.call(ctx, request{Operation: operationRun, Start: start})
}

// Finish lets the online devices fetch what is waiting, and closes them.
func (p *Process) Finish(ctx context.Context) error {
	return p.call(ctx, request{Operation: operationFinish})
}

// Audit records the final state of the process's share of the users. No other
// kind of client process may run. start is the origin of the schedule.
func (p *Process) Audit(ctx context.Context, start time.Time) error {
	return p.call(ctx, request{Operation: operationAudit, Start: start})
}

// AuditAllDevices follows Audit in a scenario with a final phase, and syncs all surviving devices.
func (p *Process) AuditAllDevices(ctx context.Context, start time.Time) error {
	return p.call(ctx, request{Operation: operationAuditDevices, Start: start})
}

// RunFinalPhase follows AuditAllDevices, and runs all surviving devices before it records their state.
func (p *Process) RunFinalPhase(ctx context.Context, start time.Time) error {
	return p.call(ctx, request{Operation: operationFinal, Start: start})
}

// GetCounts returns the counts that the process reported last.
func (p *Process) GetCounts() Counts {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts := p.earlierCounts
	counts.Add(p.current.counts)
	return counts
}

// Stop kills the process and waits for its exit. Recorded events survive. A call
// in progress waits for Start.
func (p *Process) Stop() {
	p.mutex.Lock()
	current := p.current
	current.isExitExpected = true
	p.mutex.Unlock()
	_ = current.command.Process.Kill() // It fails only if the process has exited.
	<-current.exited
}

// Start stops the process if it runs, and starts one that resumes the schedule.
// It skips devices whose profile directory is gone. environment holds further
// NAME=value entries. With any, such as a crash point, the process may end by
// itself, and a call in progress then waits for the next Start.
func (p *Process) Start(_ context.Context, environment ...string) error {
	p.Stop()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	started, err := p.startInstance(environment)
	if err != nil {
		return err
	}
	p.earlierCounts.Add(p.current.counts)
	close(p.current.replaced)
	p.current = started
	return nil
}

// Signal sends a signal to the process.
func (p *Process) Signal(signal os.Signal) error {
	return p.getCurrent().command.Process.Signal(signal)
}

// Exited returns a channel that is closed when the current process has exited.
func (p *Process) Exited() <-chan struct{} { return p.getCurrent().exited }
