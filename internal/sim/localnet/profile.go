package localnet

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"example.org/vostok/internal/relay/server"
)

// StartCPUProfiles starts a CPU profile in each running relay.
func (n *Network) StartCPUProfiles(ctx context.Context) error {
	return n.forEachNode(ctx, func(ctx context.Context, current *Node) error {
		if err := server.StartCPUProfile(ctx, current.directory); !errors.Is(err, server.ErrNotRunning) {
			return err
		}
		return nil
	})
}

// SaveCPUProfiles ends the profiles and writes one file for each relay to
// directory. The profile of a relay that was killed meanwhile is lost.
func (n *Network) SaveCPUProfiles(ctx context.Context, directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return n.forEachNode(ctx, func(ctx context.Context, current *Node) error {
		profile, err := server.StopCPUProfile(ctx, current.directory)
		if errors.Is(err, server.ErrNotRunning) || err == nil && len(profile) == 0 {
			return nil
		} else if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(directory, filepath.Base(current.directory)+".pprof"), profile, 0o644)
	})
}
