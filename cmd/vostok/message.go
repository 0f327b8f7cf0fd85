package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
	"example.org/vostok/internal/terminal"
)

func newInboxCommand(app *application) *cobra.Command {
	query := client.MessageQuery{IncomingOnly: true}
	command := &cobra.Command{
		Use:     "inbox",
		Short:   "List the received messages that sync or run has stored, oldest first",
		Example: "  vostok sync && vostok inbox --limit 20",
		Args:    requireArguments(),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, _ []string) error {
			return app.printMessages(command.Context(), device, query)
		}),
	}
	addQueryFlags(command, &query)
	return command
}

func newHistoryCommand(app *application) *cobra.Command {
	var query client.MessageQuery
	var groupQuery string
	command := &cobra.Command{
		Use:     "history [CONTACT]",
		Short:   "List sent and received messages, of all chats or of one, oldest first",
		Example: "  vostok history Bob --limit 20\n  vostok history --group Hiking",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("group") || len(arguments) == 0 {
				return requireArguments()(command, arguments)
			}
			return requireArguments("CONTACT")(command, arguments)
		},
		ValidArgsFunction: app.completeArguments(listContactNames),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			if command.Flags().Changed("group") {
				group, err := findGroup(device, groupQuery)
				if err != nil {
					return err
				}
				query.Group = group.ID
			} else if len(arguments) > 0 {
				contact, err := findContact(device, arguments[0])
				if err != nil {
					return err
				}
				query.Contact = contact.Fingerprint
			}
			return app.printMessages(command.Context(), device, query)
		}),
	}
	addQueryFlags(command, &query)
	command.Flags().StringVar(&groupQuery, "group", "", "list the messages of `GROUP`")
	return command
}

func addQueryFlags(command *cobra.Command, query *client.MessageQuery) {
	command.Flags().IntVar(&query.Limit, "limit", 0, "list only the newest `N` messages")
	command.Flags().Int64Var(&query.AfterID, "after", 0, "list only the messages stored after the one with this `ID`")
}

// messagePrinter prints messages with the names of their contacts and groups.
type messagePrinter struct {
	device       *client.Client
	contactNames map[client.Fingerprint]string
	groupNames   map[string]string
}

func newMessagePrinter(device *client.Client) messagePrinter {
	return messagePrinter{device, map[client.Fingerprint]string{device.Fingerprint(): "you"}, map[string]string{}}
}

// getContactName falls back to the fingerprint, as for a group member whose key
// has not arrived.
func (p messagePrinter) getContactName(fingerprint client.Fingerprint) string {
	if p.contactNames[fingerprint] == "" {
		contact, _ := p.device.GetContact(fingerprint)
		contact.Fingerprint = fingerprint
		p.contactNames[fingerprint] = formatContactName(contact)
	}
	return p.contactNames[fingerprint]
}

func (p messagePrinter) getGroupName(id string) string {
	if p.groupNames[id] == "" {
		group, _ := p.device.GetGroup(id)
		group.ID = id
		p.groupNames[id] = formatGroupName(group)
	}
	return p.groupNames[id]
}

func (p messagePrinter) printMessages(w io.Writer, messages []client.Message) {
	for _, message := range messages {
		p.printMessage(w, message)
	}
}

// printMessage indents further lines of the text, so that none can pass for
// another message.
func (p messagePrinter) printMessage(w io.Writer, message client.Message) {
	var label string
	switch {
	case message.Outgoing && message.Group != "":
		label = "you to " + p.getGroupName(message.Group)
	case message.Outgoing:
		label = "you to " + p.getContactName(message.Contact)
	case message.Group != "":
		label = p.getContactName(message.Contact) + " in " + p.getGroupName(message.Group)
	default:
		label = p.getContactName(message.Contact)
	}
	if message.State == client.MessageStateQueued || message.State == client.MessageStateFailed {
		label += " (" + string(message.State) + ")"
	}
	for _, part := range [...]string{formatTime(message.StoredAt), "  ", label, ": ", strings.ReplaceAll(message.Text, "\n", "\n    "), "\n"} {
		_, _ = io.WriteString(w, part) // As with Fprintf, a failed write is not reported.
	}
	for _, attachment := range message.Attachments {
		fmt.Fprintf(w, "  file %s, %d bytes: vostok attachment save %d\n", terminal.EscapeLine(attachment.Name), attachment.Size, message.ID)
	}
}

func newAttachmentCommand(app *application) *cobra.Command {
	var outputDirectory string
	save := &cobra.Command{
		Use:     "save MESSAGE_ID",
		Short:   "Save the files of a message under their names, replacing nothing",
		Example: "  vostok inbox\n  vostok attachment save 12 --dir ~/Downloads",
		Args:    requireArguments("MESSAGE_ID"),
		RunE: app.runWithProfile(func(_ *cobra.Command, device *client.Client, arguments []string) error {
			paths, err := saveAttachments(device, arguments[0], outputDirectory)
			if errors.Is(err, fs.ErrExist) {
				return addHint(err, "name another directory with --dir DIR")
			} else if err != nil {
				return err
			}
			return app.printResult(map[string][]string{"files": paths}, func(w io.Writer) {
				fmt.Fprintln(w, "Saved", strings.Join(paths, ", "))
			})
		}),
	}
	save.Flags().StringVar(&outputDirectory, "dir", ".", "the `DIR` to save in")
	return newParentCommand("attachment", "Save the files of a message", save)
}

func saveAttachments(device *client.Client, idText, outputDirectory string) (paths []string, err error) {
	const hint = "'vostok inbox' shows the ID of each message that has a file"
	id, err := strconv.ParseInt(idText, 10, 64)
	if err != nil {
		return nil, addHint(fmt.Errorf("message ID %q is not a number", idText), hint)
	}
	message, err := device.GetMessage(id)
	if err == nil && len(message.Attachments) == 0 {
		err = fmt.Errorf("message %d has no file", id)
	}
	if err != nil {
		return nil, addHint(err, hint)
	}
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return nil, err
	}
	for index := range message.Attachments {
		file, err := device.ReadAttachment(id, index)
		if err != nil {
			return nil, err
		}
		path := filepath.Join(outputDirectory, file.Name)
		output, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
		if err != nil {
			return nil, err
		}
		_, err = output.Write(file.Data)
		if err := errors.Join(err, output.Close()); err != nil {
			return nil, errors.Join(err, os.Remove(path))
		}
		paths = append(paths, path)
	}
	return paths, nil
}
