package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/peer"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/internal/sim/run"
	"example.org/vostok/internal/sim/scenario"
)

// The time between two progress lines of one phase. The logs of many hosts are collected with their results.
const progressLineInterval, hostProgressLineInterval = 5 * time.Second, 30 * time.Second

// Simulated clients allocate much and keep little, and a large machine runs many
// client processes; see journal/many-hosts.md.
const simulationGCPercent, maxClientProcessors = 300, 8

// simRunFlags are the flags of `sim run` that are no field of run.Options.
type simRunFlags struct {
	seed                            string
	overrides                       []string
	hostsFile, startAt, stopAuditAt string
}

func newSimRunCommand(app *application) *cobra.Command {
	var options run.Options
	var parsed simRunFlags
	command := &cobra.Command{
		Use:   "run SCENARIO --report DIR",
		Short: "Run a scenario file on real relays and clients, and check the promises",
		Example: `  vostok sim run scenarios/smoke --report out
  vostok sim run scenarios/flood --report out --seed 7 --set accounts.count=8000
  vostok sim run scenarios/vostok --report out --hosts hosts.txt --host-index 12`,
		Args: requireArguments("SCENARIO"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.ReportDirectory == "" {
				return addUsageHint(command, errors.New("missing flag --report"))
			}
			if (parsed.hostsFile != "") != command.Flags().Changed("host-index") {
				return addUsageHint(command, errors.New("--hosts and --host-index must be given together"))
			}
			if err := parsed.fillOptions(&options); err != nil {
				return errors.Join(err, report.Remove(options.ReportDirectory))
			}
			settings, err := parsed.loadScenario(arguments[0])
			if err := errors.Join(err, options.RemoveEarlierResults()); err != nil {
				return err
			}
			defer debug.SetGCPercent(debug.SetGCPercent(simulationGCPercent))
			options.OnProgress = newProgressPrinter(app.stderr, progressLineInterval)
			if len(options.Hosts) > 1 {
				options.OnProgress = newProgressPrinter(app.stderr, hostProgressLineInterval)
				return runSimHost(command.Context(), app, settings, options)
			}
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
	flags.StringVar(&parsed.seed, "seed", "", "replace the scenario's seed with `N`")
	flags.StringArrayVar(&parsed.overrides, "set", nil, "replace a value of the scenario, as `KEY=VALUE` (repeatable)")
	flags.StringVar(&options.CPUProfileDirectory, "cpu-profiles", "", "write the CPU profiles of relays and clients to `DIR`")
	flags.StringVar(&parsed.hostsFile, "hosts", "", "`FILE` that lists the hosts of the run, one HOST or HOST:PORT per line")
	flags.IntVar(&options.HostIndex, "host-index", 0, "position `N` of this host in --hosts, from 0")
	flags.BoolVar(&options.IsResumed, "resume", false, "restart the relays in --dir after a power loss, and rejoin the run")
	flags.StringVar(&parsed.startAt, "start-at", "", "start the schedule no earlier than `TIME`, such as 2030-01-31T12:00:00Z")
	flags.StringVar(&parsed.stopAuditAt, "stop-audit-at", "", "audit no further user after `TIME`, and judge the others")
	flags.DurationVar(&options.SilenceTimeout, "silence-timeout", run.DefaultSilenceTimeout, "count a host as lost once it has not answered for `DURATION`")
	return command
}

func (f simRunFlags) loadScenario(path string) (*scenario.Scenario, error) {
	settings, err := scenario.Load(path)
	if err == nil && len(f.overrides) > 0 {
		settings, err = settings.ApplyOverrides(f.overrides)
	}
	if err != nil || f.seed == "" {
		return settings, err
	}
	if settings.Seed, err = strconv.ParseUint(f.seed, 10, 63); err != nil {
		return nil, fmt.Errorf("--seed is %q, expected 0 to %d", f.seed, math.MaxInt64)
	}
	return settings, nil
}

// parseTimeFlag returns the zero time for an empty value.
func parseTimeFlag(name, value string) (parsed time.Time, err error) {
	if value != "" {
		if parsed, err = time.Parse(time.RFC3339, value); err != nil {
			return parsed, fmt.Errorf("%s is %q, expected a time such as 2030-01-31T12:00:00Z", name, value)
		}
	}
	return parsed, nil
}

func (f simRunFlags) fillOptions(options *run.Options) (err error) {
	if options.StartAt, err = parseTimeFlag("--start-at", f.startAt); err != nil {
		return err
	}
	if options.StopAuditAt, err = parseTimeFlag("--stop-audit-at", f.stopAuditAt); err != nil {
		return err
	}
	if options.SilenceTimeout <= 0 {
		return fmt.Errorf("--silence-timeout is %v, expected a positive duration such as 45s", options.SilenceTimeout)
	}
	if f.hostsFile == "" {
		return nil
	}
	content, err := os.ReadFile(f.hostsFile)
	if err != nil {
		return fmt.Errorf("read host list: %w", err)
	}
	if options.Hosts, err = peer.ParseHosts(string(content)); err != nil {
		return fmt.Errorf("host list %s: %w", f.hostsFile, err)
	}
	return nil
}

// runSimHost runs one host's share. Its exit status is no verdict on the whole run.
func runSimHost(ctx context.Context, app *application, settings *scenario.Scenario, options run.Options) error {
	result, err := run.ExecuteShare(ctx, settings, options)
	if err != nil {
		return err
	}
	if len(result.Errors) > 0 {
		return addHint(fmt.Errorf("host %d failed: %s", result.Index, strings.Join(result.Errors, "; ")), "run 'vostok sim check' for the violations")
	}
	return app.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "Host %d of %d has finished. The first host that was not lost has the report in its --report directory.\n",
			result.Index, result.Run.HostCount)
	})
}

// newProgressPrinter returns a function that prints a line for each new phase,
// and then one per interval.
func newProgressPrinter(output io.Writer, interval time.Duration) func(run.Progress) {
	var printed run.Progress
	return func(progress run.Progress) {
		if progress.Phase != printed.Phase || progress.Elapsed-printed.Elapsed >= interval {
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
			defer debug.SetGCPercent(debug.SetGCPercent(simulationGCPercent))
			runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxClientProcessors))
			return host.Serve(command.Context(), app.stdin, app.stdout, slog.New(slog.NewTextHandler(app.stderr, nil)))
		},
	}
}
