package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/run"
	"example.org/vostok/internal/sim/scenario"
)

// progressLineInterval is the time between two progress lines of one phase.
const progressLineInterval = 5 * time.Second

func newSimRunCommand(app *application) *cobra.Command {
	var options run.Options
	var seed uint64
	command := &cobra.Command{
		Use:   "run SCENARIO --report DIR",
		Short: "Run a scenario file on real relays and clients, and check the promises",
		Example: `  vostok sim run scenarios/smoke --report out
  vostok sim run scenarios/flood --report out --seed 7`,
		Args: requireArguments("SCENARIO"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.ReportDirectory == "" {
				return addUsageHint(command, errors.New("missing flag --report"))
			}
			settings, err := scenario.Load(arguments[0])
			if err != nil {
				return err
			}
			if command.Flags().Changed("seed") {
				settings.Seed = seed
			}
			options.OnProgress = newProgressPrinter(app.stderr)
			result, err := run.Run(command.Context(), settings, options)
			if err != nil {
				return err
			}
			return errors.Join(app.printResult(result, result.Print), result.Err())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.ReportDirectory, "report", "", "`DIR` that receives report.json and report.html")
	flags.StringVar(&options.WorkDirectory, "dir", "", "empty `DIR` that keeps the stores, profiles, history and logs (default: temporary)")
	flags.Uint64Var(&seed, "seed", 0, "replace the scenario's seed with `N`")
	return command
}

// newProgressPrinter returns a function that prints a line for each new phase,
// and then one per progressLineInterval.
func newProgressPrinter(output io.Writer) func(run.Progress) {
	var printed run.Progress
	return func(progress run.Progress) {
		if progress.Phase != printed.Phase || progress.Elapsed-printed.Elapsed >= progressLineInterval {
			fmt.Fprintln(output, progress)
			printed = progress
		}
	}
}

func newSimClientsCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:    host.ProcessCommand,
		Short:  "Run the devices of one client process of a simulation",
		Hidden: true,
		Args:   requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			return host.Serve(command.Context(), app.stdin, app.stdout, slog.New(slog.NewTextHandler(app.stderr, nil)))
		},
	}
}
