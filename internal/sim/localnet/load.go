package localnet

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"example.org/vostok/relay"
)

// Load is one reading of a relay node.
type Load struct {
	// Name is unique to the node.
	Name string
	// CPUTime is the total since Start, across restarts.
	CPUTime time.Duration
	// Status is nil if it was not requested or the node did not answer.
	Status *relay.Status
}

// SampleLoads returns a reading of each node. It requests the status only from
// the relays in statusDomains, because answering costs a relay CPU time.
func (n *Network) SampleLoads(ctx context.Context, statusDomains []string) ([]Load, error) {
	loads := make([]Load, len(n.nodes))
	for index, current := range n.nodes {
		loads[index].Name = filepath.Base(current.directory)
		for run := current.process.Load(); run != nil; run = run.previous {
			cpuTime, err := run.measureCPUTime()
			if err != nil {
				return nil, err
			}
			loads[index].CPUTime += cpuTime
		}
	}
	for index, current := range n.nodes {
		if !slices.Contains(statusDomains, current.entry.Domain) {
			continue
		}
		if status, err := relay.GetStatus(ctx, current.directory); err == nil {
			loads[index].Status = &status
		}
	}
	return loads, nil
}
