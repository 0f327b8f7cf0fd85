package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/terminal"
)

// maxListedContacts keeps the text short while thousands of updates are held.
const maxListedContacts = 10

func newStatusCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show your addresses, the last change, the drains, and who still lacks what",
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
	for _, notice := range status.Shutdowns {
		if notice.Message != "" {
			printField("Shutdown", "%s", quoteOperatorMessage(notice))
		}
	}
	for _, move := range status.AutoMoves {
		printField("Auto move", "%s", describeAutoMove(move))
	}
	if status.Problem != "" {
		printField("Problem", "%s", terminal.EscapeLine(status.Problem))
	}
	for _, relay := range status.Relays {
		if relay.Problem != "" {
			printField("Unreachable", "%s (%s)", relay.Address, terminal.EscapeLine(relay.Problem))
		}
	}
	for _, contact := range status.Pending[:min(len(status.Pending), maxListedContacts)] {
		printField("Pending", "%s", terminal.EscapeLine(describePending(contact)))
	}
	if count := len(status.Pending) - maxListedContacts; count > 0 {
		printField("Pending", "%d more; 'vostok status --json' lists all", count)
	}
	for _, join := range status.PendingJoins {
		description := cmp.Or(join.Name, join.Contact.String()) + " has not answered your use of their invite link"
		if join.Group != "" {
			description += " to " + join.GroupName
		}
		printField("Joining", "%s", terminal.EscapeLine(description))
	}
	for _, drain := range status.Drains {
		description := drain.Address.String()
		if !drain.EndsAt.IsZero() {
			description += " until " + formatTime(drain.EndsAt)
		}
		if !drain.Forwarding && (drain.EndsAt.IsZero() || drain.Problem != "") {
			// The relay has not answered this device, but may have answered another.
			description += ", forwarding not confirmed"
		} else if !drain.Forwarding {
			description += ", not forwarded"
		}
		if drain.Problem != "" {
			description += " (" + terminal.EscapeLine(drain.Problem) + ")"
		}
		printField("Draining", "%s", description)
	}
	if relays := status.SecondAddressRelays; len(relays) > 0 {
		printField("Hint", "a second address keeps you reachable if your relay fails: 'vostok address add RELAY' on one of its partners (%s)", strings.Join(relays, ", "))
	}
}

func describePending(contact client.PendingContact) string {
	var parts []string
	if contact.UpdateReason != "" {
		parts = append(parts, "your new addresses ("+contact.UpdateReason+")")
	}
	if contact.MessageCount == 1 {
		parts = append(parts, "1 message ("+contact.MessageReason+")")
	} else if contact.MessageCount > 1 {
		parts = append(parts, fmt.Sprintf("%d messages (%s)", contact.MessageCount, contact.MessageReason))
	}
	return cmp.Or(contact.Name, address.Join(contact.Addresses, ", "), contact.Fingerprint.String()) + " lacks " + strings.Join(parts, " and ")
}

func newAddressForgetCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "forget ADDRESS",
		Short: "Stop fetching a draining address on this device",
		Long: `Stop fetching a draining address on this device, for example because its relay is permanently
down. A relay that works keeps forwarding. Mail that it does not forward no longer arrives here.`,
		Example: "  vostok address forget k3v9x2m1q@old.example.org",
		Args:    requireArguments("ADDRESS"),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			if err := device.ForgetAddress(command.Context(), arguments[0]); errors.Is(err, client.ErrNotDraining) {
				return addHint(err, "'vostok status' lists the draining addresses")
			} else if err != nil {
				return err
			}
			return app.printResult(map[string]string{"address": arguments[0]}, func(w io.Writer) {
				fmt.Fprintf(w, "This device no longer fetches %s.\n", arguments[0])
			})
		}),
	}
}

// describeProgress returns one line about the last change, without remote text.
func describeProgress(status client.Status) string {
	switch status.WaitingFor {
	case client.WaitSync:
		return "Waiting for 'vostok sync' or 'vostok run' to finish the change"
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
	if status.Contacts.Refused > 0 {
		return "Some contacts' relays refuse the update; this device tries again while it is online"
	}
	return "Finished"
}
