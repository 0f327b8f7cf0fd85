package localnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/relay"
)

// Up starts a network whose relays outlive this process and connect to each
// other directly. It returns the path of the network file.
//
// If the directory already holds a network, Up starts the relays that are down,
// with their ports and data. Domains, Replicated and TimeScale must then be empty
// or match.
func Up(ctx context.Context, options Options) (networkFile string, err error) {
	n, err := load(options)
	if errors.Is(err, os.ErrNotExist) {
		n, err = Create(ctx, options)
	}
	if err != nil {
		return "", err
	}
	err = n.forEachNode(ctx, func(ctx context.Context, current *Node) error {
		if _, err := relay.GetStatus(ctx, current.directory); err == nil || current.isRunning() {
			return nil
		}
		return n.startNode(ctx, current, nil)
	})
	if err == nil {
		err = n.waitUntilRedundant(ctx)
	}
	if err := errors.Join(err, n.writeNetworkFiles()); err != nil {
		return "", errors.Join(err, n.Stop(ctx))
	}
	for _, current := range n.nodes {
		current.ports.release()
	}
	return n.NetworkFile(), nil
}

// Down stops the relays that Up started in directory, and returns how many were
// running. Their data stays.
func Down(ctx context.Context, directory string) (stoppedCount int, err error) {
	n, err := load(Options{Directory: directory})
	if err != nil {
		return 0, err
	}
	var count atomic.Int64
	err = n.forEachNode(ctx, func(ctx context.Context, current *Node) error {
		if current.isRunning() {
			count.Add(1)
		}
		return current.stopDetached(ctx)
	})
	return int(count.Load()), errors.Join(err, n.writeNetworkFiles())
}

// load reads an existing network from its network file.
func load(options Options) (*Network, error) {
	n, err := newNetwork(options)
	if err != nil {
		return nil, err
	}
	if n.file, err = network.ReadFile(n.NetworkFile()); err != nil {
		return nil, err
	}
	if options.TimeScale != 0 && options.TimeScale != n.file.TimeScale {
		return nil, fmt.Errorf("%s holds a network with time scale %g, not %g", options.Directory, n.file.TimeScale, options.TimeScale)
	}
	nodeCounts := map[string]int{}
	for _, entry := range n.file.Relays {
		nodeCounts[entry.Domain]++
		n.addNode(entry, nodeCounts[entry.Domain], portBlock{}).pid.Store(int64(entry.PID))
	}
	if count := len(options.Domains); count != 0 && count != len(nodeCounts) {
		return nil, fmt.Errorf("%s holds a network of %d relays, not %d", options.Directory, len(nodeCounts), count)
	}
	if len(options.Replicated) > 0 && len(n.nodes) == len(nodeCounts) {
		return nil, fmt.Errorf("%s holds a network without replicas", options.Directory)
	}
	if options.HasPartners && len(nodeCounts) > 1 {
		if config, err := relay.LoadConfig(n.nodes[0].directory); err == nil && len(config.PartnerRelays) == 0 {
			return nil, fmt.Errorf("%s holds a network without partners", options.Directory)
		}
	}
	return n, nil
}

// isRunning reports whether the recorded process ID is still this relay: the
// system may have given it to another program.
func (n *Node) isRunning() bool {
	pid := int(n.pid.Load())
	if pid <= 0 {
		return false
	}
	_, arguments, _ := strings.Cut(readCommandLine(pid), " relay run --dir ")
	directory, _, _ := strings.Cut(arguments, " --network ")
	actual, actualErr := os.Stat(directory)
	expected, expectedErr := os.Stat(n.directory)
	return actualErr == nil && expectedErr == nil && os.SameFile(actual, expected)
}

func (n *Node) stopDetached(ctx context.Context) error {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		if !n.isRunning() {
			break
		}
		if err := syscall.Kill(int(n.pid.Load()), signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return err
		}
		for deadline := time.Now().Add(stopTimeout); n.isRunning() && time.Now().Before(deadline); {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(startPollInterval):
			}
		}
	}
	if n.isRunning() {
		return fmt.Errorf("process %d still runs after SIGKILL", n.pid.Load())
	}
	n.pid.Store(0)
	return nil
}
