package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.org/vostok/client"
	"example.org/vostok/internal/tui"
)

func newChatCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "chat",
		Short: "Chat in a full-screen terminal interface",
		Long: `Show the chat list, live messages, shutdown notices and the progress of a move.
The profile stays online meanwhile, as with 'vostok run'.

` + tui.Help,
		Example: "  vostok chat",
		Args:    requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			input, isInputFile := app.stdin.(*os.File)
			output, isOutputFile := app.stdout.(*os.File)
			if app.jsonOutput || !isInputFile || !isOutputFile || !term.IsTerminal(int(input.Fd())) || !term.IsTerminal(int(output.Fd())) {
				return addHint(errors.New("chat needs a terminal, and has no JSON output"), "in scripts, use 'vostok send' and 'vostok run --json'")
			}
			session := tui.NewSession(tui.Options{
				Input: input, Output: output, DescribeProgress: describeProgress, DescribeAutoMove: describeAutoMove,
				ReadFile: readDraftFile, SaveAttachments: saveAttachments,
				GetSize: func() (width, height int, err error) { return term.GetSize(int(output.Fd())) },
			})
			redirected := *app
			redirected.stderr, redirected.showsNotices = session, true
			return redirected.useProfile(session.OnEvent, func(device *client.Client) (err error) {
				previous, err := term.MakeRaw(int(input.Fd()))
				if err != nil {
					return fmt.Errorf("switch the terminal to raw mode: %w", err)
				}
				defer func() { err = errors.Join(err, term.Restore(int(input.Fd()), previous)) }()
				// A closed terminal ends the session like a quit, which saves the entered lines.
				ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
				defer stop()
				return session.Run(ctx, device)
			})
		},
	}
}
