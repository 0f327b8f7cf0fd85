package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/relay"
)

func (c *relayCommands) newSignUpCommand() *cobra.Command {
	return &cobra.Command{
		Use:       "sign-up [open|invitation|closed]",
		Short:     "Show or change who can create an account, without a restart",
		Args:      cobra.MaximumNArgs(1),
		ValidArgs: []string{string(admission.SignUpOpen), string(admission.SignUpByInvitation), string(admission.SignUpClosed)},
		RunE: func(command *cobra.Command, arguments []string) error {
			var settings relay.SignUpSettings
			if len(arguments) > 0 {
				settings.Mode = admission.SignUpMode(arguments[0])
			}
			current, err := relay.SetSignUp(command.Context(), c.directory, settings)
			if err != nil {
				return c.addStartHint(err)
			}
			return c.app.printResult(current, func(w io.Writer) { fmt.Fprintln(w, describeSignUp(current.Mode)) })
		},
	}
}

func describeSignUp(mode admission.SignUpMode) string {
	if mode == admission.SignUpByInvitation {
		return "Sign-up is by invitation. Create one with 'vostok relay invite'."
	}
	return fmt.Sprintf("Sign-up is %s.", mode)
}

func (c *relayCommands) newInviteCommand() *cobra.Command {
	var request relay.InvitationRequest
	command := &cobra.Command{
		Use:   "invite",
		Short: "Create a link with which people can sign up while sign-up is by invitation",
		Args:  cobra.NoArgs,
		Example: `  vostok relay invite --uses 20 --valid-for 30d
  vostok relay invite --revoke 'dcaccount:https://chat.example.org/new?invitation=...'`,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := relay.Invite(command.Context(), c.directory, request)
			if err != nil {
				return c.addStartHint(err)
			}
			if result.Link != "" && result.Mode != admission.SignUpByInvitation {
				c.app.printWarning(fmt.Sprintf("sign-up is %s, so the invitation has no effect until 'vostok relay sign-up invitation'", result.Mode))
			}
			return c.app.printResult(result, func(w io.Writer) {
				if result.Link == "" {
					fmt.Fprintln(w, "Revoked the invitation.")
					return
				}
				fmt.Fprintf(w, "%s\nUses: %d. It expires on %s.\n", result.Link, result.RemainingUses, result.ExpiresAt.Format(time.RFC1123))
			})
		},
	}
	command.Flags().Uint64Var(&request.Uses, "uses", 1, "`NUMBER` of accounts that the invitation can create")
	command.Flags().TextVar(&request.Lifetime, "valid-for", relay.Duration(7*24*time.Hour), "`DURATION` until it expires, such as 12h or 30d")
	command.Flags().StringVar(&request.RevokedLink, "revoke", "", "revoke the invitation with this `LINK` instead")
	return command
}
