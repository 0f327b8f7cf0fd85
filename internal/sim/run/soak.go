package run

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/internal/sim/scenario"
)

// SoakOptions configure a series of runs of one scenario.
type SoakOptions struct {
	// Directory gets a subdirectory for each seed with its report. The stores,
	// logs and history of a run stay there only if it fails.
	Directory string
	// SeedCount runs use consecutive seeds from FirstSeed, Concurrency at a time.
	FirstSeed              uint64
	SeedCount, Concurrency int
	// OnResult is called after each run, one call at a time. err is nil if it passed.
	OnResult func(seed uint64, err error)
}

// SoakResult sums the reports of a series.
type SoakResult struct {
	FirstSeed   uint64           `json:"first_seed"`
	RunCount    int              `json:"run_count"`
	FailedSeeds []uint64         `json:"failed_seeds"`
	Promises    check.Promises   `json:"promises"`
	FaultsFired map[string]int64 `json:"faults_fired"`
	SecondSets  map[string]int64 `json:"second_sets"`
	Exemptions  map[string]int64 `json:"excused"`
}

// Soak runs a scenario with many seeds. If ctx ends, it returns the result of
// the runs that have finished, together with the error.
func Soak(ctx context.Context, settings *scenario.Scenario, options SoakOptions) (SoakResult, error) {
	result := SoakResult{FirstSeed: options.FirstSeed, FailedSeeds: []uint64{}}
	total := check.NewSummary()
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(options.Concurrency)
	for index := 0; index < options.SeedCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			seeded := *settings
			seeded.Seed = options.FirstSeed + uint64(index)
			outcome, err := runSeed(ctx, &seeded, filepath.Join(options.Directory, fmt.Sprint("seed-", seeded.Seed)))
			if ctx.Err() != nil {
				return ctx.Err()
			}
			mutex.Lock()
			defer mutex.Unlock()
			if result.RunCount++; err != nil {
				result.FailedSeeds = append(result.FailedSeeds, seeded.Seed)
			}
			if outcome != nil {
				total.Merge(&check.Summary{Promises: outcome.Promises, FaultsFired: outcome.FaultsFired, SecondSets: outcome.SecondSets, Exemptions: outcome.Exemptions})
			}
			options.OnResult(seeded.Seed, err)
			return nil
		})
	}
	err := group.Wait()
	slices.Sort(result.FailedSeeds)
	result.Promises, result.FaultsFired, result.SecondSets, result.Exemptions = total.Promises, total.FaultsFired, total.SecondSets, total.Exemptions
	return result, err
}

// runSeed returns an error unless the run passes.
func runSeed(ctx context.Context, settings *scenario.Scenario, directory string) (*report.Report, error) {
	work := filepath.Join(directory, "work")
	outcome, err := Run(ctx, settings, Options{ReportDirectory: directory, WorkDirectory: work})
	if err == nil {
		err = outcome.Err()
	}
	if err == nil || ctx.Err() != nil {
		err = errors.Join(err, os.RemoveAll(work))
	}
	return outcome, err
}
