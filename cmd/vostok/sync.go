package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
)

func newSyncCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "sync",
		Short:   "Fetch mail and do all other pending work once",
		Example: "  vostok sync && vostok inbox",
		Args:    requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			var result struct {
				NewMessages     int `json:"new_messages"`
				UpdatedContacts int `json:"updated_contacts"`
			}
			updatedContacts := make(map[client.Fingerprint]bool)
			countEvent := func(event client.Event) {
				switch event := event.(type) {
				case client.MessageStored:
					result.NewMessages++
				case client.ContactUpdated:
					updatedContacts[event.Contact.Fingerprint] = true
					result.UpdatedContacts = len(updatedContacts)
				}
			}
			if err := app.useProfile(countEvent, func(device *client.Client) error { return syncWithAdvice(command.Context(), device) }); err != nil {
				return err
			}
			return app.printResult(result, func(w io.Writer) {
				fmt.Fprintf(w, "New messages: %d. Updated contacts: %d.\n", result.NewMessages, result.UpdatedContacts)
			})
		},
	}
}

// syncWithAdvice adds the user's next step to the failure of a relay.
func syncWithAdvice(ctx context.Context, device *client.Client) error {
	err := device.Sync(ctx)
	// If the profile cannot be read, err says so.
	if advice, _ := device.DescribeUnreachableRelay(); err != nil && advice != "" {
		return addHint(err, "%s", advice)
	}
	return err
}

func newRunCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "run",
		Short:   "Stay online and print messages and relay changes as they arrive",
		Long:    "Stay online until interrupted. With --json, print one object per line and event.\nOther commands work on the profile meanwhile.",
		Example: "  vostok run\n  vostok run --json",
		Args:    requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runWithQueuedOutput(command.Context(), runAndPrintEvents)
		},
	}
}

func runAndPrintEvents(ctx context.Context, app *application) error {
	var running *client.Client
	app.printsEvents = true
	onEvent := func(event client.Event) {
		if err := app.printEvent(running, event); err != nil {
			app.printError(err)
		}
	}
	return app.useProfile(onEvent, func(device *client.Client) error {
		running = device
		return device.Run(ctx)
	})
}

// printEvent prints the events that concern a user, and skips the others.
func (app *application) printEvent(device *client.Client, event client.Event) error {
	switch event := event.(type) {
	case client.MailboxOnline:
		return app.printResult(map[string]any{"event": "online", "address": event.Mailbox}, func(w io.Writer) {
			fmt.Fprintln(w, "Online at", event.Mailbox)
		})
	case client.MessageStored:
		return app.printResult(map[string]any{"event": "message", "message": event.Message}, func(w io.Writer) {
			newMessagePrinter(device).printMessage(w, event.Message)
		})
	case client.MessageFailed:
		return app.printResult(map[string]any{"event": "failure", "message": event.Message}, func(w io.Writer) {
			fmt.Fprintf(w, "Message %d was not delivered: %q\n", event.Message.ID, event.Message.Failure)
		})
	case client.ShutdownAnnounced:
		return app.printResult(map[string]any{"event": "shutdown", "notice": event.Notice}, func(w io.Writer) {
			fmt.Fprintln(w, "Notice:", describeShutdown(device, event.Notice))
			if event.Notice.Message != "" {
				fmt.Fprintln(w, "Notice:", quoteOperatorMessage(event.Notice))
			}
		})
	case client.AutoMovePlanned:
		return app.printResult(map[string]any{"event": "auto_move", "move": event.Move}, func(w io.Writer) {
			fmt.Fprintln(w, "Notice:", describeAutoMove(event.Move))
		})
	case client.AddressReplaced:
		return app.printResult(map[string]any{"event": "replaced", "address": event.Address, "addresses": event.Addresses}, func(w io.Writer) {
			fmt.Fprintln(w, "Notice:", describeReplacement(event))
		})
	case client.ContactUpdated:
		return app.printResult(map[string]any{"event": "contact", "contact": event.Contact}, func(w io.Writer) {
			fmt.Fprintln(w, formatContactName(event.Contact), "is at", address.Join(event.Contact.Addresses, ", "))
		})
	}
	return nil
}

func formatTime(moment time.Time) string {
	return moment.Local().Format("2006-01-02 15:04")
}
