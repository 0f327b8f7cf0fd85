package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
	"example.org/vostok/internal/terminal"
	"example.org/vostok/internal/textfile"
)

func newSendCommand(app *application) *cobra.Command {
	command := newDraftCommand(app, "CONTACT", func(device *client.Client, query string) (client.Draft, string, error) {
		contact, err := findContact(device, query)
		return client.Draft{Contact: contact.Fingerprint}, formatContactName(contact), err
	})
	command.Short = "Send a message to a contact, named by name, address or fingerprint"
	command.Example = "  vostok send Bob \"See you at eight\"\n  vostok send Bob \"The plan\" --file plan.pdf\n  vostok send Bob - < report.txt"
	command.ValidArgsFunction = app.completeArguments(listContactNames)
	return command
}

// newDraftCommand returns a send command. findChat turns its first argument into
// an addressed draft and the name of the chat.
func newDraftCommand(app *application, chatArgument string, findChat func(*client.Client, string) (client.Draft, string, error)) *cobra.Command {
	var filePaths []string
	var idempotencyKey string
	command := &cobra.Command{
		Use:  "send " + chatArgument + " TEXT",
		Long: "Send a message. If TEXT is -, read it from standard input. To send a TEXT that is or\nstarts with a hyphen, put -- before it.",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(filePaths) > 0 && len(arguments) == 1 {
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
			// After "--", a hyphen is text, so that a script can pass on whatever it has received.
			if dashIndex := command.ArgsLenAtDash(); draft.Text == "-" && (dashIndex < 0 || dashIndex > 1) {
				if draft.Text, err = readDraftText(command.Context(), app.stdin); err != nil {
					return err
				}
			}
			draft.IdempotencyKey = idempotencyKey
			drafts, err := attachFiles(draft, filePaths)
			if err != nil {
				return err
			}
			messages, err := device.SendDrafts(command.Context(), drafts)
			if errors.Is(err, client.ErrContactBlocked) {
				return addHint(err, "run 'vostok contact unblock %s' first", draft.Contact)
			}
			if err == nil && !app.jsonOutput { // A script can ask later, and should not have to wait.
				messages, err = device.ConfirmDeliveries(command.Context(), messages)
			}
			for _, message := range messages {
				err = errors.Join(err, app.printSendResult(message, chatName))
			}
			if len(messages) > 0 && draft.Group != "" {
				err = errors.Join(err, app.warnOfUnreachedMembers(device, draft.Group))
			}
			return err
		}),
	}
	command.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return addHint(err, "put -- before a TEXT that starts with a hyphen, or run '%s --help'", command.CommandPath())
	})
	command.Flags().StringArrayVar(&filePaths, "file", nil,
		fmt.Sprintf("attach `FILE`, of at most %d MiB; TEXT is then optional, and each further file is a message of its own", client.MaxFileSize>>20))
	command.Flags().StringVar(&idempotencyKey, "idempotency-key", "", "send nothing if a message with this `KEY` was sent to the chat before")
	return command
}

// attachFiles returns one draft per file, of which the first has the text. It reads all files
// first, so that a wrong path sends nothing.
func attachFiles(draft client.Draft, paths []string) ([]client.Draft, error) {
	drafts := slices.Repeat([]client.Draft{draft}, max(len(paths), 1))
	for index, path := range paths {
		file, err := readDraftFile(path)
		if err != nil {
			return nil, err
		}
		if len(file.Data) > client.MaxFileSize {
			return nil, fmt.Errorf("file %q is larger than the limit of %d MiB", file.Name, client.MaxFileSize>>20)
		}
		if drafts[index].File = file; index > 0 {
			drafts[index].Text = ""
		}
		if index > 0 && draft.IdempotencyKey != "" {
			drafts[index].IdempotencyKey += fmt.Sprintf("\x00%d", index)
		}
	}
	return drafts, nil
}

func (app *application) printSendResult(message client.Message, chatName string) error {
	if message.State == client.MessageStateFailed {
		return fmt.Errorf("send to %s: %s", chatName, message.Failure)
	}
	return app.printResult(message, func(w io.Writer) {
		switch {
		case message.State == client.MessageStateQueued:
			fmt.Fprintln(w, "Saved, but your relay has not accepted it yet. 'vostok sync' or 'vostok run' will send it.")
		case message.Delivery == client.DeliveryDelivered:
			fmt.Fprintf(w, "Sent to %s, and stored by their relay.\n", chatName)
		case message.Delivery == client.DeliveryWaiting:
			fmt.Fprintf(w, "Your relay has accepted it, but it is waiting: %s\n'vostok sync' and 'vostok run' keep trying, and 'vostok status' shows who lacks it.\n",
				terminal.EscapeLine(message.DeliveryReason))
		default:
			fmt.Fprintf(w, "Sent to %s, but not confirmed by their relay yet.\n", chatName)
		}
	})
}

// warnOfUnreachedMembers names the members who do not get a group message now.
func (app *application) warnOfUnreachedMembers(device *client.Client, groupID string) error {
	group, err := device.GetGroup(groupID)
	for _, member := range group.Members {
		switch contact, err := device.GetContact(member); {
		case member == device.Fingerprint():
		case errors.Is(err, client.ErrContactNotFound):
			app.printWarning(fmt.Sprintf("member %s gets the message once their key has arrived", member))
		case err != nil:
			return err
		case contact.Blocked:
			app.printWarning(fmt.Sprintf("member %s is blocked, and does not get the message", formatContactName(contact)))
		}
	}
	return err
}

// readDraftText returns the text of input with LF line ends, and without those at its end.
func readDraftText(ctx context.Context, input io.Reader) (string, error) {
	// UTF-16 and CRLF each double the size of a text.
	const maxInputSize = 4*client.MaxTextSize + 8
	var content []byte
	done := make(chan error, 1)
	go func() { // A read from a terminal cannot be cancelled.
		var err error
		content, err = io.ReadAll(io.LimitReader(input, maxInputSize+1))
		done <- err
	}()
	select {
	case <-ctx.Done():
		return "", context.Cause(ctx)
	case err := <-done:
		if err != nil {
			return "", fmt.Errorf("read standard input: %w", err)
		}
	}
	if len(content) > maxInputSize {
		return "", addHint(fmt.Errorf("message text is larger than the limit of %d MiB", client.MaxTextSize>>20), "attach it with --file")
	}
	return strings.TrimRight(strings.ReplaceAll(string(textfile.Decode(content)), "\r\n", "\n"), "\n"), nil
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
