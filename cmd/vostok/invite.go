package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/skip2/go-qrcode"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.org/vostok/client"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/terminal"
)

const (
	// qrModulePixels is the width of one square of a QR code in an image.
	qrModulePixels = 8
	// joinPollInterval is in real time.
	joinPollInterval = 500 * time.Millisecond
)

func newInviteCommand(app *application) *cobra.Command {
	var groupQuery, imagePath string
	var isReset bool
	command := &cobra.Command{
		Use:   "invite",
		Short: "Print a link and a QR code with which Vostok or Delta Chat users reach you",
		Long: `Print a link, and on a terminal its QR code. Whoever opens it in Delta Chat or
with 'vostok join' becomes your contact, or a member of the group. This device
answers them during 'vostok sync', 'run' or 'chat'.`,
		Example: "  vostok invite\n  vostok invite --group Hiking --image hiking.png",
		Args:    requireArguments(),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, _ []string) (err error) {
			var group client.Group
			if command.Flags().Changed("group") {
				group, err = findGroup(device, groupQuery)
			}
			if err == nil && isReset {
				err = device.WithdrawInviteLink(group.ID)
			}
			if err != nil {
				return err
			}
			link, err := device.GetInviteLink(group.ID)
			if err != nil {
				return err
			}
			return app.printInvitation(link, imagePath)
		}),
	}
	command.Flags().StringVar(&groupQuery, "group", "", "invite to `GROUP`")
	command.Flags().StringVar(&imagePath, "image", "", "also write the QR code to a new PNG `FILE`")
	command.Flags().BoolVar(&isReset, "reset", false, "withdraw the previous link, and make a new one")
	return command
}

func (app *application) printInvitation(link, imagePath string) error {
	code, err := qrcode.New(link, qrcode.Low)
	if err != nil {
		return fmt.Errorf("make QR code: %w", err)
	}
	if imagePath != "" {
		image, err := os.OpenFile(imagePath, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		if err := errors.Join(code.Write(-qrModulePixels, image), image.Close()); err != nil {
			return err
		}
	}
	if output, isFile := app.stdout.(*os.File); isFile && !app.jsonOutput && term.IsTerminal(int(output.Fd())) {
		// The colours are fixed, because scanners need dark squares on a light ground.
		fmt.Fprint(output, "\x1b[97;40m", code.ToSmallString(false), "\x1b[m")
	}
	return app.printResult(map[string]string{"link": link}, func(w io.Writer) { fmt.Fprintln(w, link) })
}

func newJoinCommand(app *application) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:     "join LINK",
		Short:   "Accept an invite link of Vostok or Delta Chat, to a chat or a group",
		Example: "  vostok join 'https://i.delta.chat/#1927…'",
		Args:    requireArguments("LINK"),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			invitation, err := device.Join(command.Context(), arguments[0])
			if err != nil {
				return addHint(err, "put the whole link in single quotes")
			}
			result := struct {
				client.Invitation
				IsJoined bool `json:"joined"`
			}{invitation, waitUntilJoined(command.Context(), device, invitation, timeout)}
			name := terminal.EscapeLine(cmp.Or(invitation.Name, invitation.Contact.String()))
			return app.printResult(result, func(w io.Writer) {
				switch {
				case !result.IsJoined:
					fmt.Fprintf(w, "%s has not answered yet. 'vostok sync' and 'vostok run' keep asking for about a month. If they have withdrawn the link, or it names only a closed relay, you need a new one.\n", name)
				case invitation.Group != "":
					fmt.Fprintf(w, "Joined %s.\n", terminal.EscapeLine(invitation.GroupName))
				default:
					fmt.Fprintf(w, "%s is now your contact.\n", name)
				}
			})
		}),
	}
	command.Flags().DurationVar(&timeout, "timeout", 15*time.Second, "how long to wait for the inviter's answer")
	return command
}

// waitUntilJoined reports whether the inviter has answered within timeout.
func waitUntilJoined(ctx context.Context, device *client.Client, invitation client.Invitation, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		_, err := device.GetContact(invitation.Contact)
		group, _ := device.GetGroup(invitation.Group)
		if err == nil && (invitation.Group == "" || slices.Contains(group.Members, device.Fingerprint())) {
			return true
		}
		if clock.System().Sleep(ctx, joinPollInterval) != nil {
			return false
		}
		_ = device.Sync(ctx) // What fails stays pending.
	}
}
