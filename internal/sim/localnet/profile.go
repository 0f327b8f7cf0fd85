package localnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.org/vostok/relay"
)

// killProfileTimeout is how long a kill waits for the process's CPU profile.
const killProfileTimeout = time.Second

// cpuProfileTarget says where the CPU profile of a process is saved.
type cpuProfileTarget struct{ directory, phase string }

// StartCPUProfiles saves the running CPU profiles, and starts new ones in each relay process,
// also after a restart. Each is saved to directory as NODE.PHASE.PID.pprof when it ends.
func (n *Network) StartCPUProfiles(ctx context.Context, directory, phase string) error {
	if err := errors.Join(n.SaveCPUProfiles(ctx), os.MkdirAll(directory, 0o755)); err != nil {
		return err
	}
	n.cpuProfileTarget.Store(&cpuProfileTarget{directory, phase})
	return n.forEachNode(ctx, func(ctx context.Context, current *Node) error { return current.startCPUProfile(ctx) })
}

// SaveCPUProfiles ends the profiles that StartCPUProfiles started, and saves each with a
// heap profile, whose name ends in .heap.
func (n *Network) SaveCPUProfiles(ctx context.Context) error {
	n.cpuProfileTarget.Store(nil)
	return n.forEachNode(ctx, func(ctx context.Context, current *Node) error { return current.saveCPUProfile(ctx) })
}

func (n *Node) startCPUProfile(ctx context.Context) error {
	target, latest := n.network.cpuProfileTarget.Load(), n.process.Load()
	if target == nil || latest == nil || !latest.cpuProfileTarget.CompareAndSwap(nil, target) {
		return nil
	}
	if err := relay.StartCPUProfile(ctx, n.directory); !errors.Is(err, relay.ErrNotRunning) {
		return err
	}
	return nil
}

func (n *Node) saveCPUProfile(ctx context.Context) error {
	latest := n.process.Load()
	if latest == nil {
		return nil
	}
	target := latest.cpuProfileTarget.Swap(nil)
	if target == nil {
		return nil
	}
	profile, err := relay.StopCPUProfile(ctx, n.directory)
	if errors.Is(err, relay.ErrNotRunning) || err == nil && len(profile) == 0 {
		return nil
	} else if err != nil {
		return err
	}
	path := filepath.Join(target.directory, fmt.Sprintf("%s.%s.%d", filepath.Base(n.directory), target.phase, latest.command.Process.Pid))
	if err := os.WriteFile(path+".pprof", profile, 0o644); err != nil {
		return err
	}
	if profile, _ = relay.GetHeapProfile(ctx, n.directory); len(profile) == 0 {
		return nil // A fault has ended the process meanwhile.
	}
	return os.WriteFile(path+".heap", profile, 0o644)
}
