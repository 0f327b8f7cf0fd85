package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/bytesize"
	"example.org/vostok/internal/terminal"
	"example.org/vostok/relay"
)

func (c *relayCommands) newAccountCommand() *cobra.Command {
	return newParentCommand("account", "List, inspect, create, suspend, ban or delete the accounts of a running relay",
		c.newAccountListCommand(),
		c.newAccountActionCommand(relay.AccountShow, "Show what an account uses, and its drain"),
		c.newAccountActionCommand(relay.AccountCreate, "Create an account with a generated password, even if sign-ups are closed"),
		c.newAccountActionCommand(relay.AccountSuspend, "Refuse an account's logins and submissions; its mail still arrives"),
		c.newAccountActionCommand(relay.AccountBan, "Refuse an account's logins and incoming mail, and end its drain; its stored mail stays"),
		c.newAccountActionCommand(relay.AccountResume, "Undo suspend or ban"),
		c.newAccountActionCommand(relay.AccountDelete, "Erase an account and its mail; nobody gets its address again"))
}

func (c *relayCommands) newAccountListCommand() *cobra.Command {
	var query relay.AccountQuery
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the accounts that use the most",
		Example: "  vostok relay account list --state dormant --sort unfetched\n  vostok relay account list --problems",
		Args:    requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			list, err := relay.ListAccounts(command.Context(), c.directory, query)
			if err != nil {
				return c.addStartHint(err)
			}
			return c.app.printResult(list, func(w io.Writer) { printAccountList(w, list) })
		},
	}
	command.Flags().StringVar(&query.SortBy, "sort", "bytes", "`KEY` to sort by, greatest first: bytes, messages, unfetched or last-login")
	command.Flags().StringVar(&query.State, "state", "", "only the accounts in `STATE`: "+strings.Join(relay.AccountStates(), ", "))
	command.Flags().BoolVar(&query.HasProblem, "problems", false, "only full mailboxes and failing forwards")
	command.Flags().IntVar(&query.Limit, "limit", 20, "list at most `N` accounts")
	return command
}

func printAccountList(w io.Writer, list relay.AccountList) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ADDRESS\tSTATE\tSIZE\tMESSAGES\tUNFETCHED\tLAST LOGIN\tPROBLEM")
	for _, info := range list.Accounts {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\t%s\n", info.Address, info.State, bytesize.Format(info.Bytes),
			info.Messages, info.UnfetchedMessages, formatLastLogin(info), formatAccountProblem(info))
	}
	_ = table.Flush() // printResult reports the errors of w.
	fmt.Fprintf(w, "Listed %d of %d accounts.\n", len(list.Accounts), list.MatchCount)
}

func formatLastLogin(info relay.AccountInfo) string {
	if info.IsConnected {
		return "connected"
	}
	if info.LastLogin.IsZero() {
		return "-"
	}
	return info.LastLogin.Format(time.DateOnly)
}

func formatAccountProblem(info relay.AccountInfo) string {
	var problems []string
	if info.IsFull {
		problems = append(problems, "the mailbox is full")
	}
	if info.ForwardProblem != "" {
		problems = append(problems, terminal.EscapeLine(info.ForwardProblem))
	}
	return strings.Join(problems, "; ")
}

func (c *relayCommands) newAccountActionCommand(action relay.AccountAction, description string) *cobra.Command {
	isConfirmed := true
	command := &cobra.Command{
		Use:   string(action) + " ADDRESS",
		Short: description,
		Args:  requireArguments("ADDRESS"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !isConfirmed {
				return addHint(errors.New("deleting an account cannot be undone"), "add --yes, or use 'vostok relay account ban', which keeps the mail")
			}
			info, err := relay.ManageAccount(command.Context(), c.directory, relay.AccountRequest{Action: action, Address: arguments[0]})
			if err != nil {
				return c.addStartHint(err)
			}
			return c.app.printResult(info, func(w io.Writer) { printAccount(w, info) })
		},
	}
	if action == relay.AccountDelete {
		command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the deletion")
	}
	return command
}

func printAccount(w io.Writer, info relay.AccountInfo) {
	printField := func(label, format string, arguments ...any) {
		fmt.Fprintf(w, "%-12s"+format+"\n", append([]any{label + ":"}, arguments...)...)
	}
	printField("Address", "%s", info.Address)
	if info.Password != "" {
		printField("Password", "%s", info.Password)
		return
	}
	printField("State", "%s", info.State)
	printField("Last login", "%s", formatLastLogin(info))
	printField("Messages", "%d (%s), %d unfetched", info.Messages, bytesize.Format(info.Bytes), info.UnfetchedMessages)
	printField("Devices", "%d linked", info.Devices)
	if !info.DrainEndsAt.IsZero() {
		printField("Drain", "to %s until %s, %d messages unconfirmed", info.ForwardTo, info.DrainEndsAt.Format(time.DateOnly), info.UnforwardedMessages)
	}
	if problem := formatAccountProblem(info); problem != "" {
		printField("Problem", "%s", problem)
	}
}

// listMailboxCommands returns the relay's subcommands that concern its accounts.
func (c *relayCommands) listMailboxCommands() []*cobra.Command {
	return []*cobra.Command{c.newAccountCommand(), c.newImportCommand(), c.newMinimizeCommand()}
}
