package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.org/vostok/internal/bytesize"
	"example.org/vostok/internal/clock"
	"example.org/vostok/relay"
)

// watchMinimizable returns a channel that is closed once running can become minimal, unless ctx ends first.
func watchMinimizable(ctx context.Context, running *relay.Server) <-chan struct{} {
	isReady := make(chan struct{})
	go func() {
		if running.WaitUntilMinimizable(ctx) == nil {
			close(isReady)
		}
	}()
	return isReady
}

// minimizeAfterRun logs its result. After a failure, the original runs again.
func (c *relayCommands) minimizeAfterRun(ctx context.Context, logger *slog.Logger) error {
	var summary relay.MinimizeSummary
	relayClock, err := c.loadClock()
	if err == nil {
		summary, err = relay.MinimizeInPlace(ctx, c.directory, relay.MinimizeOptions{Clock: relayClock})
	}
	if err != nil {
		if ctx.Err() == nil {
			logger.Error("cannot replace the relay with a minimal one", "error", err)
		}
		return err
	}
	logger.Info("the shutdown is complete, and a minimal relay has replaced this one",
		"accounts", summary.Accounts, "unfetched_messages", summary.Messages, "original", filepath.Join(c.directory, relay.OriginalDirectoryName))
	return nil
}

// loadClock returns the clock of --network, or nil.
func (c *relayCommands) loadClock() (*clock.Clock, error) {
	relays, err := c.loadNetwork()
	if relays == nil {
		return nil, err
	}
	return relays.Clock(), err
}

// confirmEndOfDrains asks on a terminal. A script gets a warning.
func (c *relayCommands) confirmEndOfDrains(ctx context.Context, drainCount int) error {
	c.app.printWarning(fmt.Sprintf("this ends the drains that are still running (%d), and new mail to their old addresses bounces", drainCount))
	if input, isFile := c.app.stdin.(*os.File); !isFile || !term.IsTerminal(int(input.Fd())) {
		return nil
	}
	fmt.Fprint(c.app.stderr, "Continue? [y/N] ")
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(c.app.stdin).ReadString('\n') // The end of the input is a refusal.
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
		return addHint(errors.New("the relay is unchanged"), "run it until 'vostok relay status' shows no draining address")
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *relayCommands) newMinimizeCommand() *cobra.Command {
	var options relay.MinimizeOptions
	command := &cobra.Command{
		Use:   "minimize [NEW_DIR]",
		Short: "End a shutdown with a tiny relay that only tells returning users what to do",
		Long: `End a shutdown with a tiny relay that only tells returning users what to do.

Its accounts can log in, and find the notice and the chat that they never fetched.
It accepts no mail and no sign-up. 'vostok relay run' does this by itself once the
date has passed and stopping is safe; this command does not wait for that, and
ends the drains that are still running.

The relay must be stopped. Without NEW_DIR, the minimal relay takes over its directory.
The original keeps its data, but is sealed, and no longer starts.`,
		Example: `  vostok relay minimize --dir /var/lib/vostok
  vostok relay minimize --dir /var/lib/vostok /mnt/disk/vostok`,
		Args: func(command *cobra.Command, arguments []string) error {
			return requireArguments()(command, arguments[min(len(arguments), 1):])
		},
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var summary relay.MinimizeSummary
			var nextStep string
			if options.Clock, err = c.loadClock(); err != nil {
				return err
			}
			options.ConfirmEndOfDrains = func(drainCount int) error { return c.confirmEndOfDrains(command.Context(), drainCount) }
			if len(arguments) == 0 {
				summary, err = relay.MinimizeInPlace(command.Context(), c.directory, options)
				nextStep = fmt.Sprintf("The original is sealed in %s. Start the minimal relay: vostok relay run --dir %s", filepath.Join(c.directory, relay.OriginalDirectoryName), c.directory)
			} else if err = relay.ResumeMinimization(c.directory); err == nil {
				summary, err = relay.Minimize(command.Context(), c.directory, arguments[0], options)
				nextStep = "The original is sealed. Copy the new directory to the machine that keeps the domain, and run: vostok relay run --dir " + arguments[0]
			}
			if errors.Is(err, relay.ErrQueueNotEmpty) {
				return addHint(err, "run the relay until 'vostok relay status' shows none, or give them up with --discard-queue")
			} else if errors.Is(err, syscall.EAGAIN) {
				return addHint(err, "stop the relay first")
			} else if err != nil {
				return err
			}
			return c.app.printResult(summary, func(w io.Writer) {
				fmt.Fprintf(w, "Accounts: %d. Unfetched messages: %d (%s).\n", summary.Accounts, summary.Messages, bytesize.Format(summary.Bytes))
				if summary.DamagedMessages > 0 {
					fmt.Fprintf(w, "Damaged messages, each replaced by a notice: %d.\n", summary.DamagedMessages)
				}
				if summary.ContinuedForwards > 0 {
					fmt.Fprintf(w, "Forwards that the minimal relay will send: %d.\n", summary.ContinuedForwards)
				}
				if droppedCount := max(summary.QueuedDeliveries-summary.ContinuedForwards, 0); droppedCount > 0 || summary.UnfinishedChanges > 0 {
					fmt.Fprintf(w, "Not sent: %d queued deliveries and %d relay changes.\n", droppedCount, summary.UnfinishedChanges)
				}
				fmt.Fprintln(w, nextStep)
			})
		},
	}
	command.Flags().BoolVar(&options.DiscardsQueue, "discard-queue", false, "give up the mail and the updates that wait for other relays")
	return command
}
