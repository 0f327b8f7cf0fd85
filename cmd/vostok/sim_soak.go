package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/sim/run"
	"example.org/vostok/internal/terminal"
)

func newSimSoakCommand(app *application) *cobra.Command {
	var options run.SoakOptions
	var parsed simRunFlags
	command := &cobra.Command{
		Use:     "soak SCENARIO --report DIR",
		Short:   "Run a scenario with many fresh seeds, and keep the runs that fail",
		Example: "  vostok sim soak scenarios/faults --report soak --seeds 200 --parallel 8",
		Args:    requireArguments("SCENARIO"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Directory == "" {
				return addUsageHint(command, errors.New("missing flag --report"))
			}
			if options.SeedCount < 1 || options.Concurrency < 1 {
				return fmt.Errorf("--seeds is %d and --parallel is %d, expected at least 1 each", options.SeedCount, options.Concurrency)
			}
			if parsed.seed == "" {
				parsed.seed = fmt.Sprint(rand.Uint32())
			}
			settings, err := parsed.loadScenario(arguments[0])
			if err != nil {
				return err
			}
			options.FirstSeed = settings.Seed
			options.OnResult = func(seed uint64, err error) {
				if err == nil {
					fmt.Fprintf(app.stderr, "seed %d passed\n", seed)
				} else {
					fmt.Fprintf(app.stderr, "seed %d failed: %s\n", seed, terminal.EscapeText(err.Error()))
				}
			}
			result, err := run.Soak(command.Context(), settings, options)
			if len(result.FailedSeeds) > 0 {
				err = errors.Join(err, fmt.Errorf("%d of %d runs failed; their logs are in %s", len(result.FailedSeeds), result.RunCount, options.Directory))
			}
			return errors.Join(app.printResult(result, func(w io.Writer) { printSoakResult(w, result) }), err)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "report", "", "`DIR` that receives a subdirectory for each seed")
	flags.IntVar(&options.SeedCount, "seeds", 20, "number of runs")
	flags.IntVar(&options.Concurrency, "parallel", 1, "number of runs at a time")
	flags.StringVar(&parsed.seed, "first-seed", "", "use consecutive seeds from `N` (default: random)")
	flags.StringArrayVar(&parsed.overrides, "set", nil, "replace a value of the scenario, as `KEY=VALUE` (repeatable)")
	return command
}

func printSoakResult(w io.Writer, result run.SoakResult) {
	fmt.Fprintf(w, "Runs: %d, from seed %d. Failed seeds: %v.\n", result.RunCount, result.FirstSeed, result.FailedSeeds)
	for _, promise := range result.Promises.List() {
		fmt.Fprintf(w, "%s: %d checked, %d violations\n", promise.Name, promise.Checked, promise.Violations)
	}
	printCounts := func(prefix string, counts map[string]int64) {
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(w, "%s %s: %d\n", prefix, name, counts[name])
		}
	}
	printCounts("fault", result.FaultsFired)
	printCounts("second set", result.SecondSets)
	printCounts("exemptions", result.Exemptions)
}
