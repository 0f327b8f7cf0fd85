package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/tui"
)

func newMessageCommand(app *application) *cobra.Command {
	return newParentCommand("message", "Edit, delete or react to a message",
		newAmendCommand(app, "edit MESSAGE_ID TEXT", "Replace the text of your message, for everyone", `12 "See you at nine"`, (*client.Client).EditMessage),
		newAmendCommand(app, "react MESSAGE_ID EMOJI", `Set your reaction to a message; "" withdraws it`, "12 👍", (*client.Client).ReactToMessage),
		&cobra.Command{
			Use:     "delete MESSAGE_ID",
			Short:   "Delete your message for everyone, or another's on this device",
			Example: "  vostok history --ids\n  vostok message delete 12",
			Args:    requireArguments("MESSAGE_ID"),
			RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
				message, err := findMessage(device, arguments[0])
				if err != nil {
					return err
				}
				isForEveryone, err := device.DeleteMessage(command.Context(), message.ID)
				if err != nil {
					return err
				}
				return app.printResult(map[string]bool{"for_everyone": isForEveryone}, func(w io.Writer) { fmt.Fprintln(w, tui.DescribeDeletion(isForEveryone)) })
			}),
		},
	)
}

func newAmendCommand(app *application, usage, summary, example string, amend func(*client.Client, context.Context, int64, string) error) *cobra.Command {
	words := strings.Fields(usage)
	return &cobra.Command{
		Use:     usage,
		Short:   summary,
		Example: "  vostok history --ids\n  vostok message " + words[0] + " " + example,
		Args:    requireArguments(words[1:]...),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			message, err := findMessage(device, arguments[0])
			if err != nil {
				return err
			}
			if err := amend(device, command.Context(), message.ID, arguments[1]); err != nil {
				return err
			}
			if message, err = device.GetMessage(message.ID); err != nil {
				return err
			}
			return app.printResult(message, func(w io.Writer) { newMessagePrinter(device).printMessage(w, message) })
		}),
	}
}

func newTimerCommand(app *application) *cobra.Command {
	var isGroup bool
	command := &cobra.Command{
		Use:     "timer CHAT [DURATION]",
		Short:   "Show or set the time after which a chat's messages disappear",
		Example: "  vostok timer Bob 7d\n  vostok timer --group Hiking off",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) < 2 {
				return requireArguments("CHAT")(command, arguments)
			}
			return requireArguments("CHAT", "DURATION")(command, arguments)
		},
		ValidArgsFunction: app.completeArguments(listContactNames),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			chat, err := findChat(device, arguments[0], isGroup)
			if err != nil {
				return err
			}
			var duration time.Duration
			if len(arguments) == 1 {
				duration, err = device.GetTimer(chat)
			} else if duration, err = tui.ParseTimer(arguments[1]); err == nil {
				err = device.SetTimer(command.Context(), chat, duration)
			}
			if err != nil {
				return err
			}
			return app.printResult(map[string]float64{"seconds": duration.Seconds()}, func(w io.Writer) {
				if duration == 0 {
					fmt.Fprintln(w, "Messages do not disappear.")
				} else {
					fmt.Fprintf(w, "New messages disappear after %s.\n", clock.FormatDuration(duration))
				}
			})
		}),
	}
	command.Flags().BoolVar(&isGroup, "group", false, "CHAT names a group instead of a contact")
	return command
}

func findChat(device *client.Client, query string, isGroup bool) (client.Chat, error) {
	if isGroup {
		group, err := findGroup(device, query)
		return client.Chat{Group: group.ID}, err
	}
	contact, err := findContact(device, query)
	return client.Chat{Contact: contact.Fingerprint}, err
}
