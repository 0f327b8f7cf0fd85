package main

import (
	"cmp"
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
	"example.org/vostok/internal/tui"
)

func newInboxCommand(app *application) *cobra.Command {
	query := listingQuery{MessageQuery: client.MessageQuery{IncomingOnly: true}}
	command := &cobra.Command{
		Use:     "inbox",
		Short:   "List the received messages that sync or run has stored, in that order",
		Example: "  vostok sync && vostok inbox --limit 20",
		Args:    requireArguments(),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, _ []string) error {
			return app.printListing(command, device, query)
		}),
	}
	addQueryFlags(command, &query)
	return command
}

func newHistoryCommand(app *application) *cobra.Command {
	query := listingQuery{MessageQuery: client.MessageQuery{SenderOrder: true}}
	var groupQuery string
	command := &cobra.Command{
		Use:     "history [CONTACT]",
		Short:   "List sent and received messages, of all chats or of one, as they were written",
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
			return app.printListing(command, device, query)
		}),
	}
	addQueryFlags(command, &query)
	command.Flags().StringVar(&groupQuery, "group", "", "list the messages of `GROUP`")
	return command
}

func newSearchCommand(app *application) *cobra.Command {
	query := listingQuery{MessageQuery: client.MessageQuery{SenderOrder: true}, showsIDs: true}
	command := &cobra.Command{
		Use:     "search TEXT",
		Short:   "List the messages whose text or file name contains TEXT, in any letter case",
		Example: "  vostok search \"train ticket\"",
		Args:    requireArguments("TEXT"),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			if query.Search = arguments[0]; query.Search == "" {
				return errors.New("TEXT is empty")
			}
			return app.printListing(command, device, query)
		}),
	}
	addQueryFlags(command, &query)
	return command
}

// listingQuery holds the flags of a command that lists messages.
type listingQuery struct {
	client.MessageQuery
	showsIDs bool
}

func addQueryFlags(command *cobra.Command, query *listingQuery) {
	command.Flags().IntVar(&query.Limit, "limit", 0, "list only the newest `N` messages, or with --after the next N")
	command.Flags().Int64Var(&query.AfterID, "after", 0, "list only the messages stored after the one with this `ID`, in the order of their IDs")
	command.Flags().BoolVar(&query.showsIDs, "ids", query.showsIDs, "print the ID of each message")
}

// printListing pages by ID under --after, so that the last ID of a page starts the next.
func (app *application) printListing(command *cobra.Command, device *client.Client, query listingQuery) error {
	if command.Flags().Changed("after") {
		query.FromOldest, query.SenderOrder = true, false
	}
	return app.printMessages(command.Context(), device, query.MessageQuery, query.showsIDs)
}

// messagePrinter prints messages with the names of their contacts and groups.
type messagePrinter struct {
	device       *client.Client
	contactNames map[client.Fingerprint]string
	groupNames   map[string]string
	showsIDs     bool
}

func newMessagePrinter(device *client.Client) messagePrinter {
	return messagePrinter{device, map[client.Fingerprint]string{device.Fingerprint(): "you"}, map[string]string{}, false}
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
	if message.Outgoing {
		label += " (" + cmp.Or(string(message.Delivery), string(message.State)) + ")"
	}
	if p.showsIDs {
		fmt.Fprintf(w, "#%d  ", message.ID)
	}
	for _, part := range [...]string{formatTime(tui.GetShownTime(message)), "  ", label, ": ", strings.ReplaceAll(message.Text, "\n", "\n    "), "\n"} {
		_, _ = io.WriteString(w, part) // As with Fprintf, a failed write is not reported.
	}
	for _, note := range tui.ListNotes(message, p.getContactName) {
		fmt.Fprintf(w, "  %s\n", terminal.EscapeLine(note))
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
			message, err := findMessage(device, arguments[0])
			if err != nil {
				return err
			}
			paths, err := saveAttachments(device, message, outputDirectory)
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

func findMessage(device *client.Client, idText string) (client.Message, error) {
	const hint = "'vostok history --ids' shows the ID of each message"
	id, err := strconv.ParseInt(strings.TrimPrefix(idText, "#"), 10, 64)
	if err != nil {
		return client.Message{}, addHint(fmt.Errorf("message ID %q is not a number", idText), hint)
	}
	message, err := device.GetMessage(id)
	if err != nil {
		return message, addHint(err, hint)
	}
	return message, nil
}

func saveAttachments(device *client.Client, message client.Message, outputDirectory string) (paths []string, err error) {
	if len(message.Attachments) == 0 {
		return nil, addHint(fmt.Errorf("message %d has no file", message.ID), "'vostok inbox' shows the ID of each message that has a file")
	}
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return nil, err
	}
	for index := range message.Attachments {
		file, err := device.ReadAttachment(message.ID, index)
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
