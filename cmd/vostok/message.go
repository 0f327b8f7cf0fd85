package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
)

func newSendCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "send CONTACT TEXT",
		Short:   "Send a message to a contact, named by name, address or fingerprint",
		Example: `  vostok send Bob "See you at eight"`,
		Args:    requireArguments("CONTACT", "TEXT"),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			contact, err := findContact(device, arguments[0])
			if err != nil {
				return err
			}
			message, err := device.Send(command.Context(), contact.Fingerprint, arguments[1])
			if err != nil {
				return err
			}
			if message.State == client.MessageStateFailed {
				return fmt.Errorf("send to %s: %s", formatContactName(contact), message.Failure)
			}
			return app.printResult(message, func(w io.Writer) {
				if message.State == client.MessageStateQueued {
					fmt.Fprintln(w, "Saved, but your relay has not accepted it yet. 'vostok sync' or 'vostok run' will send it.")
				} else {
					fmt.Fprintf(w, "Sent to %s.\n", formatContactName(contact))
				}
			})
		}),
	}
}

func newInboxCommand(app *application) *cobra.Command {
	query := client.MessageQuery{IncomingOnly: true}
	command := &cobra.Command{
		Use:     "inbox",
		Short:   "List the received messages that sync or run has stored, oldest first",
		Example: "  vostok sync && vostok inbox --limit 20",
		Args:    requireArguments(),
		RunE: app.runWithProfile(func(_ *cobra.Command, device *client.Client, _ []string) error {
			messages, err := device.ListMessages(query)
			if err != nil {
				return err
			}
			contacts, err := device.ListContacts()
			if err != nil {
				return err
			}
			return app.printResult(append([]client.Message{}, messages...), func(w io.Writer) {
				names := make(map[client.Fingerprint]string, len(contacts))
				for _, contact := range contacts {
					names[contact.Fingerprint] = formatContactName(contact)
				}
				for _, message := range messages {
					printMessage(w, names[message.Contact], message)
				}
			})
		}),
	}
	command.Flags().IntVar(&query.Limit, "limit", 0, "list only the newest `N` messages")
	return command
}

// printMessage indents further lines of the text, so that none can pass for
// another message.
func printMessage(w io.Writer, senderName string, message client.Message) {
	fmt.Fprintf(w, "%s  %s: %s\n", formatTime(message.StoredAt), senderName, strings.ReplaceAll(message.Text, "\n", "\n    "))
}
