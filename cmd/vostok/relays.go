package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.org/vostok/client"
	"example.org/vostok/internal/terminal"
)

func newRelaysCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "relays",
		Short: "List the relays that you can move to",
		Long: `List your relays, the suggestions and partners that their operators have named,
and a sample of the public list, with capacity and closing date. Each relay is
asked, and so sees this device's IP address.`,
		Example: "  vostok relays\n  vostok relays --json",
		Args:    requireArguments(),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, _ []string) error {
			relays, err := device.ListRelays(command.Context())
			if err != nil {
				return err
			}
			return app.printResult(relays, func(w io.Writer) { printRelays(w, relays) })
		}),
	}
	command.AddCommand(newTrustCommand(app))
	return command
}

func newTrustCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "trust RELAY KEY",
		Short: "Accept the new key of a relay with a self-signed certificate",
		Long: `Accept the new key of a relay with a self-signed certificate, on this device. The error of
the failed connection shows KEY. Whoever has that key gets your password, so ask the operator first.`,
		Example: "  vostok relays trust 192.0.2.7 9f86d081…",
		Args:    requireArguments("RELAY", "KEY"),
		RunE: app.runWithProfile(func(_ *cobra.Command, device *client.Client, arguments []string) error {
			if err := device.TrustRelayKey(arguments[0], arguments[1]); err != nil {
				return err
			}
			return app.printResult(map[string]string{"relay": arguments[0], "key": arguments[1]}, func(w io.Writer) {
				fmt.Fprintln(w, "This device now accepts that key.")
			})
		}),
	}
}

// printRelays prints nothing that a relay has supplied, except for validated domains, numbers and dates.
func printRelays(w io.Writer, relays []client.ListedRelay) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "RELAY\tLISTED AS\tFREE ACCOUNTS\tCLOSES")
	for _, relay := range relays {
		source := map[client.RelaySource]string{
			client.RelaySourceCurrent: "yours", client.RelaySourceSuggestion: "suggested by ", client.RelaySourcePartner: "partner of ", client.RelaySourcePublic: "public list",
		}[relay.Source] + relay.NamedBy
		capacity, closingDate := "unreachable", "-"
		if relay.IsStock {
			capacity = "unknown (stock relay)"
		} else if relay.FreeAccounts != nil {
			capacity = strconv.FormatUint(*relay.FreeAccounts, 10)
		}
		if !relay.ClosingDate.IsZero() {
			closingDate = relay.ClosingDate.Local().Format(time.DateOnly)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", relay.Domain, source, capacity, closingDate)
	}
	_ = table.Flush() // A failure of w has no remedy.
	if slices.ContainsFunc(relays, func(relay client.ListedRelay) bool { return relay.Source == client.RelaySourcePublic }) {
		fmt.Fprintln(w, "Anybody can enter the public list, and a relay sees whom you write to: choose an operator that you trust.")
	} else {
		fmt.Fprintln(w, "No further relay is known. Any Vostok or chatmail relay will do, such as that of a contact.")
	}
}

// askForRelay follows ErrNoSuggestion, which is cause. It prints the relays on stderr, and reads the name of
// one from a terminal. Otherwise it returns cause, with a hint that shows usage.
func (app *application) askForRelay(ctx context.Context, device *client.Client, cause error, usage string) (string, error) {
	relays, err := device.ListRelays(ctx)
	if err != nil {
		return "", errors.Join(cause, err)
	}
	printRelays(app.stderr, relays)
	cause = addHint(cause, "name the new relay: %s", usage)
	if input, isFile := app.stdin.(*os.File); app.jsonOutput || !isFile || !term.IsTerminal(int(input.Fd())) {
		return "", cause
	}
	fmt.Fprintf(app.stderr, "%s\nName the new relay, or press Enter to change nothing: ", terminal.EscapeText(cause.Error()))
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(app.stdin).ReadString('\n') // The end of the input is an empty answer.
		answers <- strings.TrimSpace(line)
	}()
	select {
	case relay := <-answers:
		if relay == "" {
			return "", errors.New("no relay was named, and nothing has changed")
		}
		return relay, nil
	case <-ctx.Done():
		return "", ctx.Err()
	}
}
