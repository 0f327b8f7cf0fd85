package main

import (
	_ "embed" // for demoScenario
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/internal/sim/run"
	"example.org/vostok/internal/sim/scenario"
)

//go:embed demo.toml
var demoScenario []byte

func newDemoCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a local network and show a relay shutdown from start to finish",
		Args:  requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := scenario.Parse(demoScenario)
			if err != nil {
				return err
			}
			fmt.Fprintf(app.stderr, `%d users chat on %d relays, which run as processes on this machine.
The operator of relay1.test announces its shutdown, and suggests two other relays.
No user types a command: their devices move by themselves, over %v here instead
of 48 hours. Some contacts are offline, miss the move and still write to the old
addresses. Updates are held for %v, instead of 12 minutes.

`, settings.Accounts.Count, settings.Relays.Count, settings.FindAutomaticWave().Duration, settings.Timers.Hold)
			display := newProgressDisplay(app.stderr)
			result, err := run.Run(command.Context(), settings, run.Options{
				OnProgress: func(progress run.Progress) { showDemoProgress(display, progress) },
			})
			if err != nil {
				return err
			}
			printText := result.Print
			if result.Passed {
				printText = func(w io.Writer) { printDemoResult(w, result) }
			}
			return errors.Join(app.printResult(result, printText), result.Err())
		},
	}
}

func showDemoProgress(display *progressDisplay, progress run.Progress) {
	actual, expected := progress.Actual, progress.Expected
	title := map[run.Phase]string{
		run.PhaseRelays:   "Starting the relays",
		run.PhaseProfiles: "Creating the users",
		run.PhaseSchedule: "Devices move, and users chat",
		run.PhaseSettle:   "Waiting for empty queues",
		run.PhaseAudit:    "Offline contacts return",
		run.PhaseCheck:    "Checking the five promises",
	}[progress.Phase]
	if len(progress.StoppedRelays) > 0 {
		title = "relay1.test has stopped. " + title
	}
	display.show(title,
		progressBar{"users moved", actual.Changes, expected.Changes},
		progressBar{"online contacts updated", actual.AppliedUpdates, expected.AppliedUpdates},
		progressBar{"messages received", actual.StoredMessages, expected.StoredMessages},
		progressBar{"profiles checked", actual.AuditedUsers, expected.AuditedUsers})
}

func printDemoResult(w io.Writer, result *report.Report) {
	fmt.Fprintf(w, "\n%d users moved automatically, and each of their %d contacts has the new address.\n",
		result.Counters[check.CounterAutomaticMoves], result.Promises.Reach.Checked)
	fmt.Fprintf(w, "%d messages went to old addresses, and each arrived exactly once.\n\n", result.Counters[check.CounterChatViaOldAddress])
	for _, promise := range result.Promises.List() {
		if promise.Checked > 0 {
			fmt.Fprintf(w, "  %-14s %5d checked, %d violations\n", promise.Name, promise.Checked, promise.Violations)
		}
	}
}
