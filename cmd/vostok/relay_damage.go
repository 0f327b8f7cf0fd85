package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.org/vostok/relay"
)

func (c *relayCommands) newAcceptDamageCommand() *cobra.Command {
	var loss lossFlag
	return loss.addTo(&cobra.Command{
		Use:   "accept-damage",
		Short: "Give up the damaged data that 'relay status' names, instead of restoring a backup",
		Long: `Give up the damaged data that 'relay status' names. The relay is then healthy, can be
backed up and takes sign-ups again. Users get a notice instead of each damaged message.
On three nodes it refuses while another node may have an intact copy.

With --accept-loss it also gives up the witnesses that a restored relay is waiting for.
An address that only they have can then be taken by anyone.`,
		Args: requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			accepted, err := relay.AcceptDamage(command.Context(), c.directory, loss.listOptions()...)
			if err != nil {
				return c.addStartHint(err)
			}
			return c.app.printResult(accepted, func(w io.Writer) {
				fmt.Fprintf(w, "Gave up %d damaged messages or parts of messages.\n", accepted.BlobCount)
				if accepted.Loss != "" {
					fmt.Fprintln(w, "Accepted the loss:", accepted.Loss)
				}
				for _, domain := range accepted.Witnesses {
					fmt.Fprintln(w, "Gave up the copies on", domain)
				}
			})
		},
	})
}
