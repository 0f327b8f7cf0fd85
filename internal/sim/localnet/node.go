package localnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/cpulimit"
)

const (
	// LogFileName is the file in a relay's directory that gets its output.
	LogFileName = "relay.log"

	startTimeout      = 2 * time.Minute
	stopTimeout       = 10 * time.Second
	startPollInterval = 10 * time.Millisecond
	logExcerptLength  = 2000
	// killSampleTimeout is how long a kill waits for the process's last counters.
	killSampleTimeout = 50 * time.Millisecond
)

// Node is one relay process, across its restarts. Its methods are safe for
// concurrent use, except that Kill and Start must not overlap.
type Node struct {
	network *Network
	name    string
	number  int
	// networkFile replaces the shared network file of the relays, if set.
	networkFile    string
	hasDeviceProxy bool
	environment    []string
	entry          network.Node
	directory      string
	ports          portBlock
	pid            atomic.Int64
	process        atomic.Pointer[process] // the latest one; nil before the first start
}

// process is a RelayProcess of a Node, with its measurements.
type process struct {
	*RelayProcess
	previous *process
	// isStopping is true if this package ends the process.
	isStopping      atomic.Bool
	peakMemoryBytes atomic.Int64
	// operations holds the counters of its last status.
	operations atomic.Pointer[map[string]uint64]
	// cpuProfileTarget is set while the process is profiled.
	cpuProfileTarget atomic.Pointer[cpuProfileTarget]
}

// Name returns the domain, with a suffix for nodes 2 and 3 of a replicated relay.
func (n *Node) Name() string { return n.name }

// Domain returns the domain of the node's relay.
func (n *Node) Domain() string { return n.entry.Domain }

// Directory returns the directory for `vostok relay --dir`.
func (n *Node) Directory() string { return n.directory }

// AddEnvironment adds a NAME=value entry to every later process. Call it before
// Network.Start.
func (n *Node) AddEnvironment(entry string) { n.environment = append(n.environment, entry) }

// Start starts a process with additional NAME=value environment entries, and
// returns once it answers on its admin socket. The previous one must have exited.
func (n *Node) Start(ctx context.Context, environment ...string) error {
	if err := n.network.startNode(ctx, n, environment); err != nil {
		return fmt.Errorf("relay %s: %w", n.name, err)
	}
	return errors.Join(n.network.writeNetworkFiles(), n.startCPUProfile(ctx))
}

// Signal sends a signal, such as SIGSTOP, to the process.
func (n *Node) Signal(signal os.Signal) error { return n.process.Load().Signal(signal) }

// Exited returns a channel that closes when the current process has exited.
func (n *Node) Exited() <-chan struct{} { return n.process.Load().exited }

// Kill ends the process with SIGKILL and waits for its exit. It returns an error
// if the process had ended in any other way, so that no restart hides a panic.
func (n *Node) Kill() error {
	latest := n.process.Load()
	if latest == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), killProfileTimeout)
	defer cancel()
	_ = n.saveCPUProfile(ctx) // A paused process does not answer, and loses its profile.
	n.sampleOperations(context.Background(), killSampleTimeout)
	latest.signal(os.Kill)
	<-latest.exited
	if status, ok := latest.command.ProcessState.Sys().(syscall.WaitStatus); ok && status.Signal() != syscall.SIGKILL {
		return fmt.Errorf("relay %s: %w", n.name, latest.describeExit())
	}
	return nil
}

// startNode returns once the relay answers on its admin socket. A network
// without proxies is detached: its processes outlive this one.
func (n *Network) startNode(ctx context.Context, current *Node, environment []string) error {
	isDetached := !n.hasStartedProxies
	networkFile := cmp.Or(current.networkFile, filepath.Join(n.options.Directory, federationFileName))
	if isDetached {
		networkFile = n.NetworkFile()
	}
	running, err := RelayCommand{
		Executable: n.options.Executable, Directory: current.directory, NetworkFile: networkFile, LogFile: filepath.Join(current.directory, LogFileName),
		Environment: slices.Concat(n.options.Environment, current.environment, environment), isSimulated: !isDetached, isDetached: isDetached,
	}.Start()
	if err != nil {
		return err
	}
	started := &process{RelayProcess: running, previous: current.process.Load()}
	current.process.Store(started)
	current.pid.Store(int64(running.command.Process.Pid))
	if err := running.WaitUntilServing(ctx); err != nil {
		if running.hasExited() {
			started.isStopping.Store(true) // The failure is reported here, not again by Stop.
		}
		return err
	}
	// A relay that started on fewer cores would not use more after LimitCores(0).
	if n.coreLimit.Load() == 0 {
		return nil
	}
	return current.applyCoreLimit()
}

// LimitCores confines each relay process, also after a restart, to coreCount
// cores. 0 removes the limit.
func (n *Network) LimitCores(coreCount int) error {
	if n.coreLimit.Swap(int64(coreCount)) == int64(coreCount) {
		return nil
	}
	for _, current := range n.nodes {
		if err := current.applyCoreLimit(); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) applyCoreLimit() error {
	latest := n.process.Load()
	if latest == nil || latest.hasExited() {
		return nil
	}
	group := slices.Index(n.network.nodes, n)
	if n.network.options.SharesCores {
		group = os.Getpid() // Simultaneous runs then seldom use the same cores.
	}
	return cpulimit.RestrictCores(latest.command.Process.Pid, int(n.network.coreLimit.Load()), group)
}

// findFailure returns an error if the latest process exited by itself.
func (n *Node) findFailure() error {
	if latest := n.process.Load(); latest != nil && latest.hasExited() && !latest.isStopping.Load() {
		return latest.describeExit()
	}
	return nil
}

// signal marks the process as stopping and sends it a signal.
func (p *process) signal(signal os.Signal) {
	p.isStopping.Store(true)
	p.samplePeakMemory()
	_ = p.Signal(signal) // It fails only if the process has exited.
}

func (n *Node) stop(ctx context.Context) error {
	latest := n.process.Load()
	if latest == nil {
		return nil
	}
	if err := n.findFailure(); err != nil {
		latest.isStopping.Store(true)
		return fmt.Errorf("relay %s: %w", n.name, err)
	}
	latest.signal(syscall.SIGTERM)
	select {
	case <-latest.exited:
	case <-ctx.Done():
	case <-time.After(stopTimeout):
	}
	latest.signal(os.Kill)
	<-latest.exited
	return nil
}
