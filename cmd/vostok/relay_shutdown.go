package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/format/notice"
	"example.org/vostok/relay"
)

func (c *relayCommands) newShutdownCommand() *cobra.Command {
	var (
		dateText, messagePath string
		suggestions           []string
		withdraw              bool
	)
	command := &cobra.Command{
		Use:   "shutdown --date DATE [--suggest RELAY...] [--message FILE]",
		Short: "Announce that the relay will close: stop sign-ups and tell every user",
		Long: `Announce that the relay will close: stop sign-ups and tell every user.

Users who have not moved get a reminder 30, 7 and 1 days before the date. Run the
command again, with all its flags, to replace the notice.

The relay keeps running past the date. Once stopping is safe, it becomes a minimal
relay, which tells returning users what to do.`,
		Example: `  vostok relay shutdown --date 2030-06-30 --suggest chat.example.net chat.example.com
  vostok relay shutdown --withdraw`,
		RunE: func(command *cobra.Command, arguments []string) error {
			var notice *relay.ShutdownNotice
			switch {
			case len(arguments) > 0 && len(suggestions) == 0:
				return addUsageHint(command, fmt.Errorf("unexpected argument %q", arguments[0]))
			case withdraw && (dateText != "" || len(suggestions) > 0 || messagePath != ""):
				return addUsageHint(command, errors.New("--withdraw takes none of --date, --suggest and --message"))
			case !withdraw:
				date, err := parseShutdownDate(dateText)
				if err != nil {
					return addUsageHint(command, err)
				}
				notice = &relay.ShutdownNotice{Date: date, SuggestedRelays: append(suggestions, arguments...)}
				if command.Flags().Changed("message") {
					if notice.Message, err = readShutdownMessage(messagePath); err != nil {
						return fmt.Errorf("--message %s: %w", messagePath, err)
					}
				}
			}
			result, err := relay.SetShutdown(command.Context(), c.directory, notice)
			if err != nil {
				return c.addStartHint(err)
			}
			for _, warning := range result.Warnings {
				c.app.printWarning(warning)
			}
			return c.app.printResult(result, func(w io.Writer) { printShutdownResult(w, result.Notice) })
		},
	}
	command.Flags().StringVar(&dateText, "date", "", "`DATE` of the shutdown: YYYY-MM-DD (00:00 UTC) or an RFC 3339 time")
	command.Flags().StringSliceVar(&suggestions, "suggest", nil, "one or more `RELAY`s that users can move to (default: the partner relays)")
	command.Flags().StringVar(&messagePath, "message", "", "plain text `FILE` with your own words to the users, of up to 4 KiB")
	command.Flags().BoolVar(&withdraw, "withdraw", false, "withdraw the notice and open sign-ups again")
	return command
}

func readShutdownMessage(path string) (string, error) {
	const maxFileBytes = 1 << 20 // Decoding and trimming shorten a file, so ParseMessage has the exact limit.
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close() //nolint:errcheck // Nothing was written.
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return "", err
	} else if len(content) > maxFileBytes {
		return "", fmt.Errorf("the file exceeds %d bytes", notice.MaxMessageBytes)
	}
	message, err := notice.ParseMessage(content)
	if err == nil && message == "" {
		err = errors.New("the file has no text")
	}
	return message, err
}

func parseShutdownDate(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, errors.New("missing flag --date")
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if date, err := time.Parse(layout, text); err == nil {
			return date, nil
		}
	}
	return time.Time{}, fmt.Errorf("--date is %q, expected YYYY-MM-DD or an RFC 3339 time", text)
}

func printShutdownResult(w io.Writer, notice *relay.ShutdownNotice) {
	if notice == nil {
		fmt.Fprintln(w, "No shutdown is announced.")
		return
	}
	fmt.Fprintf(w, "Announced the shutdown for %s. Sign-ups are closed, and every account gets a mail.\n", notice.Date.Format(time.DateOnly))
	if len(notice.SuggestedRelays) > 0 {
		fmt.Fprintln(w, "Suggested relays:", strings.Join(notice.SuggestedRelays, ", "))
	}
	fmt.Fprintln(w, "Delta Chat users who have not subscribed see only a private move link under Settings, Connectivity, so point them to it.")
	fmt.Fprintln(w, "Follow the moves with 'vostok relay status'.")
}

func (c *relayCommands) newForwardCommand() *cobra.Command {
	var stop bool
	command := &cobra.Command{
		Use:   "forward ADDRESS NEW_ADDRESS...",
		Short: "Drain an address for a user whose app cannot ask for that",
		Long: `Drain an address for a user whose app cannot ask for that, such as Delta Chat.

The relay forwards the stored and all new mail. When the drain ends, the address
is retired. The drain lasts for retention.drain after the app's last login here.
This command gives a retired address a new drain.`,
		Example: `  vostok relay forward alice@chat.example.org alice@chat.example.net
  vostok relay forward --stop alice@chat.example.org`,
		Args: func(command *cobra.Command, arguments []string) error {
			if stop {
				return requireArguments("ADDRESS")(command, arguments)
			}
			return requireArguments("ADDRESS", "NEW_ADDRESS")(command, arguments[:min(len(arguments), 2)])
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := relay.SetForward(command.Context(), c.directory, relay.Forward{Address: arguments[0], ForwardTo: arguments[1:]})
			if err != nil {
				return c.addStartHint(err)
			}
			return c.app.printResult(result, func(w io.Writer) {
				if stop {
					fmt.Fprintf(w, "%s is not forwarded.\n", result.Address)
					return
				}
				fmt.Fprintf(w, "%s is forwarded to %s until %s.\n",
					result.Address, strings.Join(result.ForwardTo, ", "), result.EndsAt.Format(time.DateOnly))
				fmt.Fprintf(w, "See whether the new address takes the mail with 'vostok relay account show %s'.\n", result.Address)
			})
		},
	}
	command.Flags().BoolVar(&stop, "stop", false, "stop forwarding; the address stays active unless its user has removed it")
	return command
}
