package main

import (
	"cmp"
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
		printField("Progress", "%s", describeProgress(status))
		contacts := status.Contacts
		counts := fmt.Sprintf("%d reached, %d pending, %d refused, %d left out", contacts.Reached, contacts.Pending, contacts.Refused, contacts.LeftOut)
		if contacts.Redirected > 0 {
			counts += fmt.Sprintf(", %d redirected to a new address", contacts.Redirected)
		}
		if contacts.Repaired > 0 {
			counts += fmt.Sprintf(", %d told again after writing to an old address", contacts.Repaired)
		}
		printField("Contacts", "%s", counts)
	}
	if status.Problem != "" {
		printField("Problem", "%s", status.Problem)
	}
	for _, relay := range status.UncancelledRelays {
		printField("To cancel", "an earlier set of updates on %s; 'vostok sync' tries again", relay)
	}
	for _, drain := range status.Drains {
		description := drain.Address.String()
		if !drain.EndsAt.IsZero() {
			description += " until " + formatTime(drain.EndsAt)
		}
		if !drain.Forwarding && drain.EndsAt.IsZero() {
			// The relay has not answered this device, but may have answered another.
			description += ", forwarding not confirmed"
		} else if !drain.Forwarding {
			description += ", not forwarded"
		}
		if drain.Problem != "" {
			description += " (" + drain.Problem + ")"
		}
		printField("Draining", "%s", description)
	}
}

// describeProgress returns one line about the last change, without remote text.
func describeProgress(status client.Status) string {
	switch status.WaitingFor {
	case client.WaitSync:
		return "Waiting for 'vostok sync' or 'vostok run' to upload the updates"
	case client.WaitDevice:
		waiting := status.OutboxRelay + " has no outbox: the device that made the change must be online to send the updates"
		if !status.ReleaseAt.IsZero() {
			waiting += ", at " + formatTime(status.ReleaseAt) + " or later"
		}
		return waiting
	case client.WaitOutboxRelay:
		waiting := "Waiting for an answer from " + cmp.Or(status.OutboxRelay, "one of your relays")
		if !status.FailoverAt.IsZero() {
			waiting += "; if this device is online at " + formatTime(status.FailoverAt) + ", it uses another relay"
		}
		return waiting
	case client.WaitRelease:
		return status.OutboxRelay + " releases the updates at " + formatTime(status.ReleaseAt)
	case client.WaitDelivery:
		return status.OutboxRelay + " is delivering the updates"
	case client.WaitContactRelays:
		return status.OutboxRelay + " keeps trying the relays of the pending contacts"
	}
	return "Finished"
}
