package localnet

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"example.org/vostok/relay"
)

// RelayCommand describes one `vostok relay run`.
type RelayCommand struct {
	// Executable is the vostok binary, and Directory the relay's.
	Executable, Directory string
	// NetworkFile is empty for the internet.
	NetworkFile string
	// LogFile is the file to which the output is appended.
	LogFile string
	// Wrapper precedes the command line, for instance to pin it to cores.
	Wrapper []string
	// Environment holds additional NAME=value entries.
	Environment []string

	// isSimulated adds --simulated, which skips fsync.
	isSimulated bool
	// isDetached lets the process outlive this one.
	isDetached bool
}

// RelayProcess is one run of a relay. Its methods are safe for concurrent use.
type RelayProcess struct {
	command            *exec.Cmd
	directory, logFile string
	// exited closes once command.ProcessState and exitErr are set.
	exited  chan struct{}
	exitErr error
}

// Start does not wait until the relay serves. A Network calls it for its nodes, and a test
// for a relay whose directory it manages itself.
func (c RelayCommand) Start() (*RelayProcess, error) {
	log, err := os.OpenFile(c.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close() //nolint:errcheck // Only the child writes to it.
	commandLine := slices.Concat(c.Wrapper, []string{c.Executable, "relay", "run", "--dir", c.Directory, "--network", c.NetworkFile})
	if c.isSimulated {
		commandLine = append(commandLine, "--simulated")
	}
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Env = slices.Concat(os.Environ(), c.Environment)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = makeProcessAttributes(c.isDetached)
	if err := command.Start(); err != nil {
		return nil, err
	}
	started := &RelayProcess{command: command, directory: c.Directory, logFile: c.LogFile, exited: make(chan struct{})}
	go func() {
		started.exitErr = command.Wait()
		close(started.exited)
	}()
	return started, nil
}

// Signal sends signal to the process. It returns os.ErrProcessDone if that has exited.
func (p *RelayProcess) Signal(signal os.Signal) error { return p.command.Process.Signal(signal) }

// Wait returns once the process has exited, with an error unless its status is 0.
func (p *RelayProcess) Wait() error {
	<-p.exited
	return p.exitErr
}

func (p *RelayProcess) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// WaitUntilServing returns nil once the relay answers on its admin socket. It fails if the process exits first.
func (p *RelayProcess) WaitUntilServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		_, err := relay.GetStatus(ctx, p.directory)
		if err == nil {
			return nil
		}
		select {
		case <-p.exited:
			return p.describeExit()
		case <-ctx.Done():
			return fmt.Errorf("wait for the start: %w (last attempt: %w)", ctx.Err(), err)
		case <-time.After(startPollInterval):
		}
	}
}

func (p *RelayProcess) describeExit() error {
	log, _ := os.ReadFile(p.logFile) // The exit is the error to report.
	if index := max(bytes.LastIndex(log, []byte("panic: ")), bytes.LastIndex(log, []byte("fatal error: "))); index >= 0 {
		log = log[index:min(len(log), index+logExcerptLength)]
	}
	return fmt.Errorf("process ended with %v; from its log:\n%s", p.command.ProcessState, bytes.TrimSpace(log[max(0, len(log)-logExcerptLength):]))
}
