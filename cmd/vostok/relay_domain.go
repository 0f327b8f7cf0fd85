package main

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/terminal"
	"example.org/vostok/relay"
)

func (c *relayCommands) newDomainCommand() *cobra.Command {
	return newParentCommand("domain", "List, block or purge the other domains that a running relay exchanges mail with",
		c.newDomainActionCommand(relay.DomainList, "List the domains that have queued mail or are blocked"),
		c.newDomainActionCommand(relay.DomainBlock, "Refuse all mail to and from a domain and those below it, including what is queued"),
		c.newDomainActionCommand(relay.DomainUnblock, "Undo block"),
		c.newDomainActionCommand(relay.DomainPurge, "Refuse the mail that is queued for a domain, and tell its senders"))
}

func (c *relayCommands) newDomainActionCommand(action relay.DomainAction, description string) *cobra.Command {
	isConfirmed := true
	command := &cobra.Command{
		Use:   string(action) + " DOMAIN",
		Short: description,
		Args:  requireArguments("DOMAIN"),
		RunE: func(command *cobra.Command, arguments []string) error {
			request := relay.DomainRequest{Action: action}
			if len(arguments) > 0 {
				request.Domain = arguments[0]
			}
			if !isConfirmed {
				return addHint(errors.New("the mail that is queued for the domain would be refused, which cannot be undone"), "add --yes")
			}
			report, err := relay.ManageDomain(command.Context(), c.directory, request)
			if err != nil {
				return c.addStartHint(err)
			}
			return c.app.printResult(report, func(w io.Writer) { printDomainReport(w, request, report) })
		},
	}
	switch action {
	case relay.DomainList:
		command.Use, command.Args = string(action), requireArguments()
	case relay.DomainBlock, relay.DomainPurge:
		command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm that the queued mail is refused")
	}
	return command
}

func printDomainReport(w io.Writer, request relay.DomainRequest, report relay.DomainReport) {
	switch request.Action {
	case relay.DomainBlock:
		fmt.Fprintf(w, "Blocked %s.\n", request.Domain)
	case relay.DomainUnblock:
		fmt.Fprintf(w, "%s is not blocked.\n", request.Domain)
	case relay.DomainPurge:
		fmt.Fprintf(w, "Purged deliveries to %s: %d\n", request.Domain, report.PurgedDeliveries)
	default:
		if len(report.Queues)+len(report.Blocked) == 0 {
			fmt.Fprintln(w, "No mail is queued, and no domain is blocked.")
			return
		}
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "DOMAIN\tQUEUED\tDEFERRED\tHELD UPDATES\tSTATE")
		for _, queued := range report.Queues {
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\n", queued.Domain, queued.QueuedDeliveries, queued.DeferredDeliveries, queued.HeldUpdates, terminal.EscapeLine(queued.Reason))
		}
		for _, domain := range report.Blocked {
			fmt.Fprintf(table, "%s\t-\t-\t-\tblocked\n", domain)
		}
		_ = table.Flush() // printResult reports the errors of w.
	}
}
