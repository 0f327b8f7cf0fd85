package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/terminal"
)

func newGroupCommand(app *application) *cobra.Command {
	return newParentCommand("group", "Create group chats, write to them and change their members",
		newGroupCreateCommand(app),
		newGroupListCommand(app),
		newGroupSendCommand(app),
		newGroupMemberCommand(app, "add", "Add a contact to a group", (*client.Client).AddGroupMember),
		newGroupMemberCommand(app, "remove", "Remove a member from a group", (*client.Client).RemoveGroupMember),
		&cobra.Command{
			Use:               "rename GROUP NAME",
			Short:             "Rename a group",
			Example:           `  vostok group rename Hiking "Hiking 2027"`,
			Args:              requireArguments("GROUP", "NAME"),
			ValidArgsFunction: app.completeArguments(listGroupNames),
			RunE: app.runGroupChange(func(ctx context.Context, device *client.Client, id string, arguments []string) (client.Group, error) {
				return device.RenameGroup(ctx, id, arguments[1])
			}),
		},
		&cobra.Command{
			Use:               "leave GROUP",
			Short:             "Leave a group",
			Example:           "  vostok group leave Hiking",
			Args:              requireArguments("GROUP"),
			ValidArgsFunction: app.completeArguments(listGroupNames),
			RunE: app.runGroupChange(func(ctx context.Context, device *client.Client, id string, _ []string) (client.Group, error) {
				return device.RemoveGroupMember(ctx, id, device.Fingerprint())
			}),
		},
	)
}

func newGroupCreateCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "create NAME [CONTACT...]",
		Short:   "Create a group; its members see it with its first message",
		Example: "  vostok group create Hiking Bob Carol\n  vostok group send Hiking \"Saturday at nine?\"",
		Args: func(command *cobra.Command, arguments []string) error {
			return requireArguments("NAME")(command, arguments[:min(len(arguments), 1)])
		},
		RunE: app.runWithProfile(func(_ *cobra.Command, device *client.Client, arguments []string) error {
			contacts, err := device.FindContacts(arguments[1:])
			if err != nil {
				return addContactHint(err)
			}
			var members []client.Fingerprint
			for _, contact := range contacts {
				members = append(members, contact.Fingerprint)
			}
			group, err := device.CreateGroup(arguments[0], members...)
			if err != nil {
				return err
			}
			return app.printResult(group, func(w io.Writer) { printGroups(w, device, group) })
		}),
	}
}

func newGroupListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List groups with their members",
		Example: "  vostok group list",
		Args:    requireArguments(),
		RunE: app.runWithProfile(func(_ *cobra.Command, device *client.Client, _ []string) error {
			groups, err := device.ListGroups()
			if err != nil {
				return err
			}
			return app.printResult(groups, func(w io.Writer) { printGroups(w, device, groups...) })
		}),
	}
}

func newGroupSendCommand(app *application) *cobra.Command {
	command := newDraftCommand(app, "GROUP", func(device *client.Client, query string) (client.Draft, string, error) {
		group, err := findGroup(device, query)
		return client.Draft{Group: group.ID}, formatGroupName(group), err
	})
	command.Short = "Send a message to a group, named by name or ID"
	command.Example = "  vostok group send Hiking \"Saturday at nine?\"\n  vostok group send Hiking --file route.gpx"
	command.ValidArgsFunction = app.completeArguments(listGroupNames)
	return command
}

func newGroupMemberCommand(app *application, verb, summary string, change func(*client.Client, context.Context, string, client.Fingerprint) (client.Group, error)) *cobra.Command {
	return &cobra.Command{
		Use:               verb + " GROUP CONTACT",
		Short:             summary,
		Example:           "  vostok group " + verb + " Hiking Dave",
		Args:              requireArguments("GROUP", "CONTACT"),
		ValidArgsFunction: app.completeArguments(listGroupNames, listContactNames),
		RunE: app.runGroupChange(func(ctx context.Context, device *client.Client, id string, arguments []string) (client.Group, error) {
			// A member whose key has not arrived is no contact, and has only a fingerprint.
			if fingerprint, err := cert.ParseFingerprint(arguments[1]); err == nil {
				return change(device, ctx, id, fingerprint)
			}
			contact, err := findContact(device, arguments[1])
			if err != nil {
				return client.Group{}, err
			}
			return change(device, ctx, id, contact.Fingerprint)
		}),
	}
}

// runGroupChange returns the body of a command whose first argument is a group.
func (app *application) runGroupChange(change func(ctx context.Context, device *client.Client, id string, arguments []string) (client.Group, error)) func(*cobra.Command, []string) error {
	return app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
		group, err := findGroup(device, arguments[0])
		if err != nil {
			return err
		}
		if group, err = change(command.Context(), device, group.ID, arguments); err != nil {
			return err
		}
		return app.printResult(group, func(w io.Writer) { printGroups(w, device, group) })
	})
}

// findGroup is Client.FindGroup, with a hint in each error.
func findGroup(device *client.Client, query string) (client.Group, error) {
	group, err := device.FindGroup(query)
	switch {
	case errors.Is(err, client.ErrGroupNotFound):
		err = addHint(err, "see 'vostok group list', or create it with 'vostok group create NAME CONTACT...'")
	case errors.Is(err, client.ErrAmbiguousGroup):
		err = addHint(err, "name the group by ID; see 'vostok group list'")
	}
	return group, err
}

func formatGroupName(group client.Group) string {
	return terminal.EscapeLine(cmp.Or(group.Name, group.ID))
}

func printGroups(w io.Writer, device *client.Client, groups ...client.Group) {
	printer := newMessagePrinter(device)
	for _, group := range groups {
		var names []string
		for _, member := range group.Members {
			names = append(names, printer.getContactName(member))
		}
		fmt.Fprintf(w, "%s (%s): %s\n", formatGroupName(group), group.ID, strings.Join(names, ", "))
	}
}

// warnOfSharedGroups is for a move that hides the new addresses from blocked contacts.
func (app *application) warnOfSharedGroups(device *client.Client) error {
	groups, err := device.ListGroupsWithBlockedMembers()
	for _, group := range groups {
		app.printWarning(fmt.Sprintf("a blocked contact is in your group %s, where a member who uses Delta Chat would pass your new address on: remove the contact, or leave", formatGroupName(group)))
	}
	return err
}
