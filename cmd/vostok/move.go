package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
)

func newMoveCommand(app *application) *cobra.Command {
	var options client.MoveOptions
	var wait bool
	command := &cobra.Command{
		Use:   "move [RELAY]",
		Short: "Replace your addresses with one on another relay, and tell your contacts",
		Long: `Replace your addresses with one on RELAY. Mail to the old addresses keeps
arriving for 30 days. The new relay holds the updates for your contacts for 12
minutes, in case you change your mind, and then delivers them whether or not
this device is online.

Without RELAY, replace only the addresses whose relays are closing or down, with
one on a suggestion or a partner of your relays. If there is none, list other
relays and ask for one. If another device has already moved, nothing changes.`,
		Example: "  vostok move other.example.net\n  vostok move other.example.net --now --wait\n  vostok move",
		Args:    allowRelayArgument,
		RunE: app.runChange(func(ctx context.Context, device *client.Client, relay string) (client.ChangeResult, error) {
			var result client.ChangeResult
			var err error
			if relay != "" {
				result, err = device.Move(ctx, relay, options)
			} else {
				result, err = app.replaceAddresses(ctx, device, options)
			}
			if err == nil && (options.NoForward || options.RetireLocator) {
				err = app.warnOfSharedGroups(device)
			}
			if err != nil || !wait {
				return result, err
			}
			return app.waitForMove(ctx, device, result)
		}),
	}
	command.Flags().BoolVar(&options.Now, "now", false, "release the updates without the hold")
	command.Flags().BoolVar(&options.NoForward, "no-forward", false, "keep the new address from the old relays; your devices fetch the old mailboxes themselves")
	command.Flags().BoolVar(&options.RetireLocator, "retire-locator", false, "keep everyone who gets no update, such as blocked contacts, from looking up the new address")
	command.Flags().BoolVar(&wait, "wait", false, "stay online and show the progress until every reachable contact has the update")
	return command
}

// allowRelayArgument accepts an optional RELAY.
func allowRelayArgument(command *cobra.Command, arguments []string) error {
	if len(arguments) == 1 && arguments[0] == "" {
		// An unset shell variable must not select a suggested relay.
		return addUsageHint(command, errors.New("RELAY is empty"))
	}
	return requireArguments()(command, arguments[min(len(arguments), 1):])
}

// replaceAddresses is a move without RELAY.
func (app *application) replaceAddresses(ctx context.Context, device *client.Client, options client.MoveOptions) (client.ChangeResult, error) {
	result, err := device.ReplaceAddresses(ctx, "", options)
	if err == nil && result.State == client.ChangeStateUnchanged {
		app.printWarning("your account has already moved, and none of its relays is closing; 'vostok move RELAY' moves it again")
	}
	if !errors.Is(err, client.ErrNoSuggestion) {
		return result, err
	}
	usage := "'vostok move RELAY'"
	if addresses, _ := device.ListAddresses(); len(addresses) > 1 { // ReplaceAddresses has just read them.
		usage = "'vostok address add RELAY' and 'vostok address remove ADDRESS' keep your other addresses"
	}
	relay, err := app.askForRelay(ctx, device, err, usage)
	if err != nil {
		return result, err
	}
	return device.ReplaceAddresses(ctx, relay, options)
}

// addAddress selects the relay if that is empty.
func (app *application) addAddress(ctx context.Context, device *client.Client, relay string) (client.ChangeResult, error) {
	if relay == "" {
		result, err := device.AddSuggestedAddress(ctx)
		if !errors.Is(err, client.ErrNoSuggestion) {
			return result, err
		}
		if relay, err = app.askForRelay(ctx, device, err, "'vostok address add RELAY'"); err != nil {
			return result, err
		}
	}
	return device.AddAddress(ctx, relay)
}

// waitForMove shows the progress on stderr, and returns result with its final state.
func (app *application) waitForMove(ctx context.Context, device *client.Client, result client.ChangeResult) (client.ChangeResult, error) {
	display := newProgressDisplay(app.stderr)
	status, err := device.WaitUntilServed(ctx, func(status client.Status) {
		contacts := status.Contacts
		total := contacts.Reached + contacts.Redirected + contacts.Pending + contacts.Refused
		display.show(describeProgress(status), progressBar{label: "contacts reached", count: contacts.Reached, total: total})
	})
	if err != nil {
		return result, addHint(fmt.Errorf("stopped waiting: %w", err), "the move to %s is saved; follow it with 'vostok status'", result.Address)
	}
	result.State, result.Problem = status.State, status.Problem
	return result, nil
}

func newAddressCommand(app *application) *cobra.Command {
	return newParentCommand("address", "Add or remove one of your up to five addresses",
		&cobra.Command{
			Use:     "add [RELAY]",
			Short:   "Add an address on RELAY, or else on a suggestion or a partner of your relays",
			Example: "  vostok address add other.example.net\n  vostok address add",
			Args:    allowRelayArgument,
			RunE:    app.runChange(app.addAddress),
		},
		&cobra.Command{
			Use:               "remove ADDRESS",
			Short:             "Remove an address and start its 30-day drain",
			Example:           "  vostok address remove k3v9x2m1q@relay.example.org",
			Args:              requireArguments("ADDRESS"),
			ValidArgsFunction: app.completeArguments(listOwnAddresses),
			RunE: app.runChange(func(ctx context.Context, device *client.Client, removed string) (client.ChangeResult, error) {
				return device.RemoveAddress(ctx, removed)
			}),
		},
		newAddressForgetCommand(app),
	)
}

// runChange returns the body of a command that changes the relay list.
func (app *application) runChange(change func(context.Context, *client.Client, string) (client.ChangeResult, error)) func(*cobra.Command, []string) error {
	return app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
		defer debug.SetGCPercent(debug.SetGCPercent(bulkGCPercent))
		// There is at most one argument.
		result, err := change(command.Context(), device, strings.Join(arguments, ""))
		if err != nil {
			return err
		}
		return app.printResult(result, func(w io.Writer) {
			fmt.Fprintln(w, "Your addresses:", address.Join(result.Addresses, ", "))
			switch result.State {
			case client.ChangeStateSaved:
				fmt.Fprintf(w, "Saved, but this device must not stay offline yet: %s\n'vostok sync' or 'vostok run' will finish the change.\n", result.Problem)
			case client.ChangeStateServed:
				fmt.Fprintln(w, "Every contact whose relay is reachable has the update.")
			case client.ChangeStateUnchanged:
				fmt.Fprintln(w, "Nothing changed.")
			default:
				fmt.Fprintln(w, "The updates for your contacts are queued, and this device may go offline. See 'vostok status'.")
			}
		})
	})
}
