package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
)

func newStatusCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show your addresses, the progress of the last change, and the drains",
		Args:  requireArguments(),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, _ []string) error {
			status, err := device.GetStatus(command.Context())
			if err != nil {
				return err
			}
			return app.printResult(status, func(w io.Writer) { printStatus(w, status) })
		}),
	}
}

func printStatus(w io.Writer, status client.Status) {
	printField := func(label, format string, arguments ...any) {
		fmt.Fprintf(w, "%-13s%s\n", label+":", fmt.Sprintf(format, arguments...))
	}
	printField("Addresses", "%s", address.Join(status.Addresses, ", "))
	printField("Fingerprint", "%s", status.Fingerprint)
	if status.State != client.ChangeStateUnchanged {
		printField("Last change", "%s", status.State)
		if !status.ReleaseAt.IsZero() {
			printField("Release", "%s, by %s", formatTime(status.ReleaseAt), status.OutboxRelay)
		}
		contacts := status.Contacts
		printField("Contacts", "%d reached, %d pending, %d refused, %d left out", contacts.Reached, contacts.Pending, contacts.Refused, contacts.LeftOut)
	}
	if status.Problem != "" {
		printField("Problem", "%s", status.Problem)
	}
	for _, drain := range status.Drains {
		description := drain.Address.String()
		if !drain.EndsAt.IsZero() {
			description += " until " + formatTime(drain.EndsAt)
		}
		if !drain.Forwarding {
			description += ", not forwarded"
		}
		if drain.Problem != "" {
			description += " (" + drain.Problem + ")"
		}
		printField("Draining", "%s", description)
	}
}
