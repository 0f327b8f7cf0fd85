package main

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/localnet"
)

func newSimHistoryCommand(app *application) *cobra.Command {
	var users []uint
	command := &cobra.Command{
		Use:     "history DIR",
		Short:   "Print the faults of a run and the events of some users, in order of time",
		Long:    "Print the faults of a run and the events of some users, in order of time.\nDIR is the --dir of 'sim run', which a failed run keeps and names.",
		Example: "  vostok sim history work --user 4 --user 94",
		Args:    requireArguments("DIR"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			events := []history.Event{}
			err := history.ReadDirectory(filepath.Join(arguments[0], "history"), func(event history.Event) {
				if event.Kind == history.FaultFired || slices.Contains(users, uint(event.User)) && event.Kind != history.RecipientListed {
					events = append(events, event)
				}
			})
			if err != nil {
				return err
			}
			slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
			domains := map[uint64]string{}
			for _, domain := range localnet.ListDomains(localnet.MaxRelayCount) {
				domains[history.Digest(domain)] = domain
			}
			return app.printResult(events, func(w io.Writer) {
				for _, event := range events {
					line := event.String()
					if domain, found := domains[event.Mailbox]; found {
						line = strings.Replace(line, fmt.Sprintf("mailbox=%016x", event.Mailbox), "relay="+domain, 1)
					}
					if domain, found := domains[event.List]; found {
						line = strings.Replace(line, fmt.Sprintf("list=%016x", event.List), "via="+domain, 1)
					}
					fmt.Fprintln(w, line)
				}
			})
		},
	}
	command.Flags().UintSliceVar(&users, "user", nil, "index of a user whose events to print")
	return command
}
