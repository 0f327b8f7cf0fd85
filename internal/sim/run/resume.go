package run

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/localnet"
)

const (
	checkpointFileName = "checkpoint.json"
	// checkpointInterval is the precision of the start of a recorded power loss.
	checkpointInterval = 2 * time.Second
	powerLossFaultKind = "host_power_loss"
)

// checkpoint is what a host without users needs to rejoin a run after a power loss.
type checkpoint struct {
	Seed networkSeed
	// Start is the origin of the schedule, and Elapsed the time since then at which this was written.
	Start   time.Time
	Elapsed time.Duration
}

// startCheckpoints keeps the checkpoint of a host without users current, until stop is called.
func (r *runner) startCheckpoints(ctx context.Context, seed networkSeed) (stop func() error) {
	if !r.result.HasOnlyRelays {
		return func() error { return nil }
	}
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		defer close(result)
		// The files that the simulator gave the relays must be as durable as an operator's.
		if err := syncTree(r.settings.Directory); err != nil {
			result <- fmt.Errorf("sync the work directory: %w", err)
			return
		}
		for ticks := time.Tick(checkpointInterval); ; {
			content, err := json.Marshal(checkpoint{Seed: seed, Start: r.start, Elapsed: r.clock.Now().Sub(r.start)})
			if err = errors.Join(err, atomicfile.Write(filepath.Join(r.settings.Directory, checkpointFileName), content, 0o600)); err != nil {
				result <- fmt.Errorf("write the checkpoint: %w", err)
				return
			}
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
	}()
	return func() error {
		cancel()
		return <-result
	}
}

// syncTree syncs the files and directories below root. sync(2) would also wait for the
// writes of all other processes. Running relays may delete files meanwhile.
func syncTree(root string) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.IsDir() || entry.Type().IsRegular()) {
			var file *os.File
			if file, err = os.Open(path); err == nil {
				err = errors.Join(file.Sync(), file.Close())
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func (r *runner) readCheckpoint() (saved checkpoint, err error) {
	content, err := os.ReadFile(filepath.Join(r.settings.Directory, checkpointFileName))
	if err != nil {
		return saved, fmt.Errorf("only a host without users can resume, from a work directory whose schedule has started: %w", err)
	}
	if err := json.Unmarshal(content, &saved); err != nil {
		return saved, fmt.Errorf("read %s: %w", checkpointFileName, err)
	}
	return saved, nil
}

// rejoinRun replaces chooseStart once the relays serve again. It records their outage.
func (r *runner) rejoinRun(ctx context.Context, saved checkpoint) error {
	r.start, r.result.IsResumed = saved.Start, true
	if err := r.peers.Rejoin(ctx); err != nil {
		return err
	}
	// Until the chat ends, every host is in the same loop of rounds.
	settings, elapsed := r.settings.Scenario, r.clock.Now().Sub(r.start)
	if end := settings.Chat.Start.Duration + settings.Chat.Duration.Duration; elapsed >= end {
		return fmt.Errorf("cannot resume at %v of the schedule, because its chat ended at %v", elapsed.Round(time.Second), end)
	}
	r.faults.SkipPastFaults(elapsed)
	var outages []history.Event
	for index, domain := range localnet.ListDomains(settings.Relays.Count) {
		for _, node := range r.relays.ListNodes(domain) {
			outage := history.Event{
				Kind: history.FaultFired, Text: powerLossFaultKind, Mailbox: history.Digest(domain), Reference: saved.Elapsed, At: elapsed,
				Flags: history.Outage | history.Effective,
			}
			if settings.Relays.IsReplicated(index + 1) {
				outage.Count = uint32(node.Number())
			}
			outages = append(outages, outage)
		}
	}
	return r.recordEvents(outages...)
}
