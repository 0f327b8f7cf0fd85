package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"text/tabwriter"

	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/run"
	"example.org/vostok/internal/sim/scenario"
	"example.org/vostok/internal/testnet/stock"
)

type options struct {
	scenarioPath      string
	overrides         []string
	executable        string
	peerDeliveryCount int
}

// measurement is one row of the result.
type measurement struct {
	name          string
	deliveryCount int64
	cpuSeconds    float64
}

func (m measurement) computeRate() float64 { return float64(m.deliveryCount) / m.cpuSeconds }

func main() {
	var parsed options
	flag.StringVar(&parsed.scenarioPath, "scenario", "scenarios/flood", "scenario `file`, with one change per mover")
	flag.Func("set", "replace a value of the scenario, as `KEY=VALUE` (repeatable)", func(override string) error {
		parsed.overrides = append(parsed.overrides, override)
		return nil
	})
	flag.StringVar(&parsed.executable, "vostok", "bin/vostok", "`path` of the vostok command")
	flag.IntVar(&parsed.peerDeliveryCount, "peer-deliveries", 15_000, "give the peer a random sample of the movers with about `N` deliveries; 0 means all")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := compareSystems(ctx, parsed)
	if stop(); err != nil {
		log.Fatal("peer: ", err)
	}
}

func compareSystems(ctx context.Context, parsed options) error {
	if err := stock.CheckRequirements(); err != nil {
		return err
	}
	settings, err := scenario.Load(parsed.scenarioPath)
	if err != nil {
		return err
	}
	if settings, err = settings.ApplyOverrides(parsed.overrides); err != nil {
		return err
	}
	chunks, err := buildChunks(population.New(settings), parsed.peerDeliveryCount)
	if err != nil {
		return err
	}
	peers, err := measurePeer(ctx, chunks)
	if err != nil {
		return err
	}
	vostok, err := measureVostok(ctx, settings, parsed.executable)
	if err != nil {
		return err
	}

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "system\tdeliveries\tCPU-seconds\tper CPU-second\tratio")
	bestPeerRate := 0.0
	for _, row := range append(peers, vostok) {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.0f\t%.1f\n", row.name, row.deliveryCount, row.cpuSeconds, row.computeRate(), vostok.computeRate()/row.computeRate())
		if row != vostok {
			bestPeerRate = max(bestPeerRate, row.computeRate())
		}
	}
	fmt.Fprintf(table, "ratio to the faster peer: %.1f\n", vostok.computeRate()/bestPeerRate)
	return table.Flush()
}

// measureVostok runs the whole scenario, and fails unless every promise holds.
func measureVostok(ctx context.Context, settings *scenario.Scenario, executable string) (measurement, error) {
	executable, err := filepath.Abs(executable)
	if err != nil {
		return measurement{}, err
	}
	var lastPhase run.Phase
	result, err := run.Run(ctx, settings, run.Options{Executable: executable, OnProgress: func(progress run.Progress) {
		if progress.Phase != lastPhase {
			lastPhase = progress.Phase
			log.Print("Vostok: ", progress.Phase)
		}
	}})
	if err != nil {
		return measurement{}, err
	}
	result.Print(os.Stdout)
	if err := result.Err(); err != nil {
		return measurement{}, fmt.Errorf("the run of Vostok failed its checks: %w", err)
	}
	return measurement{name: "Vostok, all relays", deliveryCount: result.ContactDeliveries, cpuSeconds: result.RelayCPUSeconds}, nil
}
