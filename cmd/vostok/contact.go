package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/terminal"
)

func newContactCommand(app *application) *cobra.Command {
	return newParentCommand("contact", "Export your vCard; import, list, rename, block and delete contacts",
		newContactExportCommand(app),
		newContactImportCommand(app),
		newContactListCommand(app),
		newContactEditCommand(app, "block", "Discard a contact's messages and send them no updates", (*client.Client).BlockAfterRefresh),
		newContactEditCommand(app, "unblock", "Reverse block", func(device *client.Client, _ context.Context, contact client.Fingerprint) error {
			return device.Unblock(contact)
		}),
		newContactRenameCommand(app),
		newContactDeleteCommand(app),
	)
}

func newContactExportCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "export",
		Short:   "Print your own vCard",
		Example: "  vostok contact export > alice.vcf",
		Args:    requireArguments(),
		RunE: app.runWithProfile(func(_ *cobra.Command, device *client.Client, _ []string) error {
			card, err := device.ExportContact()
			if err != nil {
				return err
			}
			if app.jsonOutput {
				return app.printResult(map[string]string{"vcard": string(card)}, nil)
			}
			_, err = app.stdout.Write(card) // printResult would escape the CR of each line end.
			return err
		}),
	}
}

func newContactImportCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "import FILE",
		Short:   "Import vCards, an OpenPGP key or a revocation from a file, or from standard input for -",
		Example: "  vostok contact import bob.vcf",
		Args:    requireArguments("FILE"),
		RunE: app.runWithProfile(func(_ *cobra.Command, device *client.Client, arguments []string) error {
			input := io.NopCloser(app.stdin)
			if path := arguments[0]; path != "-" {
				var err error
				if input, err = os.Open(path); err != nil {
					return err
				}
			}
			defer input.Close()
			imported, err := device.ImportContacts(input)
			if err != nil {
				return fmt.Errorf("import %s: %w", arguments[0], err)
			}
			if len(imported.Contacts) == 0 {
				return errors.Join(append(imported.Rejected, fmt.Errorf("%s holds no usable vCard", arguments[0]))...)
			}
			result := struct {
				Imported int      `json:"imported"`
				Rejected []string `json:"rejected"`
			}{len(imported.Contacts), []string{}}
			for _, cause := range imported.Rejected {
				result.Rejected = append(result.Rejected, cause.Error())
				app.printError(cause)
			}
			return app.printResult(result, func(w io.Writer) {
				fmt.Fprintf(w, "Imported %d of %d vCards.\n", result.Imported, result.Imported+len(result.Rejected))
			})
		}),
	}
}

func newContactListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List contacts with their current addresses",
		Example: "  vostok contact list\n  vostok contact list --json",
		Args:    requireArguments(),
		RunE: app.runWithProfile(func(_ *cobra.Command, device *client.Client, _ []string) error {
			contacts, err := device.ListContacts()
			if err != nil {
				return err
			}
			return app.printResult(append([]client.Contact{}, contacts...), func(w io.Writer) { printContacts(w, contacts...) })
		}),
	}
}

func newContactEditCommand(app *application, verb, summary string, edit func(*client.Client, context.Context, client.Fingerprint) error) *cobra.Command {
	return &cobra.Command{
		Use:               verb + " CONTACT",
		Short:             summary,
		Example:           "  vostok contact " + verb + " Mallory",
		Args:              requireArguments("CONTACT"),
		ValidArgsFunction: app.completeArguments(listContactNames),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			return app.editContact(device, arguments[0], func(contact client.Fingerprint) error {
				err := edit(device, command.Context(), contact)
				if err == nil {
					app.publishContactChanges(command, device)
				}
				return err
			})
		}),
	}
}

func newContactRenameCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:               "rename CONTACT NAME",
		Short:             "Set the name under which you see a contact",
		Example:           `  vostok contact rename k3v9x2m1q@relay.example.org "Bob at work"`,
		Args:              requireArguments("CONTACT", "NAME"),
		ValidArgsFunction: app.completeArguments(listContactNames),
		RunE: app.runWithProfile(func(_ *cobra.Command, device *client.Client, arguments []string) error {
			return app.editContact(device, arguments[0], func(contact client.Fingerprint) error { return device.RenameContact(contact, arguments[1]) })
		}),
	}
}

func newContactDeleteCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:               "delete CONTACT",
		Short:             "Delete a contact and your chat with them, on all your devices",
		Long:              "Delete a contact and your chat with them, on all your devices. They get no more\nupdates, and return if either of you writes again. To prevent that, block them first.",
		Example:           "  vostok contact delete Mallory",
		Args:              requireArguments("CONTACT"),
		ValidArgsFunction: app.completeArguments(listContactNames),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			contact, err := findContact(device, arguments[0])
			if err != nil {
				return err
			}
			if err := device.DeleteContact(contact.Fingerprint); err != nil {
				return err
			}
			app.publishContactChanges(command, device)
			return app.printResult(contact, func(w io.Writer) { fmt.Fprintf(w, "Deleted %s.\n", formatContactName(contact)) })
		}),
	}
}

// publishContactChanges only warns of a failure, because the edit is saved.
func (app *application) publishContactChanges(command *cobra.Command, device *client.Client) {
	if err := device.PublishContactChanges(command.Context()); err != nil {
		app.printWarning("your relays and other devices may not know of this yet; run 'vostok sync': " + err.Error())
	}
}

// editContact calls edit for the contact that query names, and prints the result.
func (app *application) editContact(device *client.Client, query string, edit func(client.Fingerprint) error) error {
	contact, err := findContact(device, query)
	if err != nil {
		return err
	}
	if err := edit(contact.Fingerprint); err != nil {
		return err
	}
	if contact, err = device.GetContact(contact.Fingerprint); err != nil {
		return err
	}
	return app.printResult(contact, func(w io.Writer) { printContacts(w, contact) })
}

// findContact is Client.FindContact, with a hint in each error.
func findContact(device *client.Client, query string) (client.Contact, error) {
	contact, err := device.FindContact(query)
	return contact, addContactHint(err)
}

func addContactHint(err error) error {
	switch {
	case errors.Is(err, client.ErrContactNotFound):
		return addHint(err, "see 'vostok contact list', or add the contact with 'vostok join LINK' or 'vostok contact import FILE'")
	case errors.Is(err, client.ErrAmbiguousContact):
		return addHint(err, "name the contact by fingerprint; see 'vostok contact list'")
	}
	return err
}

// formatContactName returns the contact's name, or else an address, on one line.
func formatContactName(contact client.Contact) string {
	return terminal.EscapeLine(cmp.Or(contact.Name, address.Join(contact.Addresses, ", "), string(contact.Fingerprint)))
}

func printContacts(w io.Writer, contacts ...client.Contact) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tFINGERPRINT\tADDRESSES")
	for _, contact := range contacts {
		addresses := address.Join(contact.Addresses, ", ")
		if contact.Blocked {
			addresses += " (blocked)"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", terminal.EscapeLine(contact.Name), contact.Fingerprint, addresses)
	}
	_ = table.Flush() // w is the in-memory buffer of printResult.
}
