package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
)

func newSendCommand(app *application) *cobra.Command {
	command := newDraftCommand(app, "CONTACT", func(device *client.Client, query string) (client.Draft, string, error) {
		contact, err := findContact(device, query)
		return client.Draft{Contact: contact.Fingerprint}, formatContactName(contact), err
	})
	command.Short = "Send a message to a contact, named by name, address or fingerprint"
	command.Example = "  vostok send Bob \"See you at eight\"\n  vostok send Bob \"The plan\" --file plan.pdf"
	command.ValidArgsFunction = app.completeArguments(listContactNames)
	return command
}

// newDraftCommand returns a send command. findChat turns its first argument into
// an addressed draft and the name of the chat.
func newDraftCommand(app *application, chatArgument string, findChat func(*client.Client, string) (client.Draft, string, error)) *cobra.Command {
	var filePath string
	command := &cobra.Command{
		Use: "send " + chatArgument + " TEXT",
		Args: func(command *cobra.Command, arguments []string) error {
			if filePath != "" && len(arguments) == 1 {
				return nil
			}
			if len(arguments) > 2 {
				return addHint(fmt.Errorf("unexpected argument %q", arguments[2]), "put quotes around a TEXT or a name that has spaces")
			}
			return requireArguments(chatArgument, "TEXT")(command, arguments)
		},
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			draft, chatName, err := findChat(device, arguments[0])
			if err != nil {
				return err
			}
			if len(arguments) > 1 {
				draft.Text = arguments[1]
			}
			if filePath != "" {
				if draft.File, err = readDraftFile(filePath); err != nil {
					return err
				}
			}
			message, err := device.SendDraft(command.Context(), draft)
			if errors.Is(err, client.ErrContactBlocked) {
				return addHint(err, "run 'vostok contact unblock %s' first", draft.Contact)
			} else if err != nil {
				return err
			}
			if message.State == client.MessageStateFailed {
				return fmt.Errorf("send to %s: %s", chatName, message.Failure)
			}
			return app.printResult(message, func(w io.Writer) {
				if message.State == client.MessageStateQueued {
					fmt.Fprintln(w, "Saved, but your relay has not accepted it yet. 'vostok sync' or 'vostok run' will send it.")
				} else {
					fmt.Fprintf(w, "Sent to %s.\n", chatName)
				}
			})
		}),
	}
	command.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return addHint(err, "put -- before a TEXT that starts with a hyphen, or run '%s --help'", command.CommandPath())
	})
	command.Flags().StringVar(&filePath, "file", "", fmt.Sprintf("attach `FILE`, of at most %d MiB; TEXT is then optional", client.MaxFileSize>>20))
	return command
}

// readDraftFile reads at most one byte beyond the limit, which SendDraft refuses.
func readDraftFile(path string) (*client.File, error) {
	var input io.ReadCloser
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	data, err := io.ReadAll(io.LimitReader(input, client.MaxFileSize+1))
	return &client.File{Name: filepath.Base(path), Data: data}, err
}
