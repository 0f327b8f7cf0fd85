package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"example.org/vostok/relay"
)

func (c *relayCommands) newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "check",
		Short:   "Verify the DNS records, the certificate and the ports of the running relay",
		Example: "  vostok relay check --dir /var/lib/vostok",
		Args:    requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := relay.LoadConfig(c.directory)
			if err != nil {
				return err
			}
			relays, err := c.loadNetwork()
			if err != nil {
				return err
			}
			findings := relay.Check(command.Context(), config, relays)
			err = c.app.printResult(findings, func(w io.Writer) {
				for _, finding := range findings {
					fmt.Fprintf(w, "%-8s %-11s %s\n", finding.Severity, finding.Check, finding.Message)
				}
			})
			if err == nil && slices.ContainsFunc(findings, func(finding relay.Finding) bool { return finding.Severity == relay.SeverityError }) {
				return errors.New("some checks failed")
			}
			return err
		},
	}
}

func (c *relayCommands) newDNSCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "dns",
		Short:   "Print the DNS records to publish, in zone file format",
		Example: "  vostok relay dns --dir /var/lib/vostok",
		Args:    requireArguments(),
		RunE: func(*cobra.Command, []string) error {
			config, err := relay.LoadConfig(c.directory)
			if err != nil {
				return err
			}
			records, err := config.ListDNSRecords()
			if err != nil {
				return err
			}
			return c.app.printResult(records, func(w io.Writer) { printDNSRecords(w, records) })
		},
	}
}

func printDNSRecords(w io.Writer, records []relay.DNSRecord) {
	for _, record := range records {
		fmt.Fprintln(w, record)
	}
}
