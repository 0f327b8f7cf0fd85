package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/bytesize"
	"example.org/vostok/internal/terminal"
	"example.org/vostok/relay"
)

const (
	stockDKIMKeyFile       = "/etc/dkimkeys/opendkim.private"
	importProgressInterval = 2 * time.Second
)

func (c *relayCommands) newImportCommand() *cobra.Command {
	var options relay.ImportOptions
	command := &cobra.Command{
		Use:   "import MAILBOXES_DIRECTORY",
		Short: "Take over the accounts, mail, push tokens and DKIM key of a stock chatmail relay",
		Long: `Take over the accounts, mail, push tokens and DKIM key of a stock chatmail relay.

The new relay must be stopped. The stock relay may be running, and is not modified.
Run the command again to resume it, and once more after you have stopped the stock
relay, to copy the last changes.`,
		Example: "  vostok relay import --dir /var/lib/vostok /home/vmail/mail/chat.example.org",
		Args:    requireArguments("MAILBOXES_DIRECTORY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, err := os.Stat(options.DKIMKeyFile); os.IsNotExist(err) && !command.Flags().Changed("dkim-key") {
				options.DKIMKeyFile = ""
			}
			reportedAt := time.Now()
			options.MailboxesDirectory, options.ReportProgress = arguments[0], func(doneCount, totalCount int) {
				if time.Since(reportedAt) >= importProgressInterval {
					reportedAt = time.Now()
					fmt.Fprintf(command.ErrOrStderr(), "Imported %d of %d mailboxes.\n", doneCount, totalCount)
				}
			}
			summary, err := relay.Import(command.Context(), c.directory, options)
			if err == nil {
				err = c.app.printResult(summary, func(w io.Writer) { printImportSummary(w, summary) })
			}
			if err == nil && c.app.networkFile == "" {
				c.warnOfCAARecords(command)
			}
			if err == nil && summary.ProblemCount > 0 {
				return addHint(fmt.Errorf("the import had %d problems", summary.ProblemCount), "everything else is imported; repair them and run it again, or go on without")
			}
			return err
		},
	}
	command.Flags().StringVar(&options.DKIMKeyFile, "dkim-key", stockDKIMKeyFile, "the stock relay's DKIM key, a `FILE` named SELECTOR.private; empty keeps the new key")
	return command
}

// warnOfCAARecords runs at each import, the first of which precedes the stop of the stock relay.
func (c *relayCommands) warnOfCAARecords(command *cobra.Command) {
	config, err := relay.LoadConfig(c.directory)
	if err == nil {
		err = config.CheckCAA(command.Context())
	}
	if err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "warning: %s\nBefore you stop the stock relay, give the domain a CAA record without 'accounturi', or none, and wait for its TTL.\n",
			terminal.EscapeLine(err.Error()))
	}
}

func printImportSummary(w io.Writer, summary relay.ImportSummary) {
	for _, problem := range summary.Problems {
		fmt.Fprintf(w, "%s: %s\n", terminal.EscapeLine(problem.Mailbox), terminal.EscapeLine(problem.Cause))
	}
	fmt.Fprintf(w, "Accounts: %d, of which %d are new. Messages: %d added (%s), %d deleted. Push tokens: %d.\n",
		summary.Accounts, summary.NewAccounts, summary.Messages, bytesize.Format(summary.Bytes), summary.DeletedMessages, summary.PushTokens)
	if summary.DeletedAccounts > 0 {
		fmt.Fprintf(w, "Deleted accounts that the source no longer has: %d.\n", summary.DeletedAccounts)
	}
	if summary.KeepsDKIMKey {
		fmt.Fprintln(w, "The relay keeps its DKIM key, because it has served accounts with it. Publish the record from 'vostok relay dns', if you have not.")
	} else if summary.DKIMSelector == "" {
		fmt.Fprintln(w, "No DKIM key was imported. Name it with --dkim-key, or publish the record from 'vostok relay dns'.")
	} else {
		fmt.Fprintf(w, "The relay signs with the imported DKIM key (selector %s), so that DNS record stays.\n", summary.DKIMSelector)
	}
}
