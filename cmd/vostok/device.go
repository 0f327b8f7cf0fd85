package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
	"example.org/vostok/internal/terminal"
)

func newDeviceCommand(app *application) *cobra.Command {
	return newParentCommand("device", "Link, list and remove the devices that share your account",
		newDeviceExportCommand(app),
		newDeviceImportCommand(app),
		newDeviceListCommand(app),
		newDeviceRemoveCommand(app),
	)
}

func newDeviceExportCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "export FILE",
		Short: "Write a file that links another device",
		Long: `Write a file that links another device. It holds your secret key, your passwords
and your messages, unencrypted: copy it over a channel that you trust, and delete
it after the import.`,
		Example: "  vostok device export laptop.link",
		Args:    requireOutputFile,
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			if err := device.ExportDevice(command.Context(), arguments[0]); err != nil {
				return err
			}
			return app.printResult(map[string]string{"file": arguments[0]}, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s. It holds your secret key.\nOn the new device, run 'vostok device import FILE', then delete the file.\n", arguments[0])
			})
		}),
	}
}

func newDeviceImportCommand(app *application) *cobra.Command {
	var name string
	command := &cobra.Command{
		Use:     "import FILE",
		Short:   "Create this device's profile from the file of 'device export'",
		Example: "  vostok device import laptop.link --name laptop",
		Args:    requireArguments("FILE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			var linkFile io.ReadCloser
			linkFile, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer linkFile.Close()
			return app.createProfile(false, func(directory string, options client.Options) (*client.Client, error) {
				device, err := client.ImportDevice(command.Context(), directory, linkFile, name, options)
				if errors.Is(err, client.ErrProfileExists) {
					err = addHint(err, "import into a new profile, with --profile DIR")
				} else if err != nil {
					err = addHint(fmt.Errorf("import %s: %w", arguments[0], err), "write the file with 'vostok device export FILE' on a linked device")
				}
				return device, err
			})
		},
	}
	command.Flags().StringVar(&name, "name", "", "the `NAME` of this device in 'device list'")
	return command
}

func newDeviceListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the linked devices, as of the last sync",
		Example: "  vostok sync && vostok device list",
		Args:    requireArguments(),
		RunE: app.runWithProfile(func(_ *cobra.Command, device *client.Client, _ []string) error {
			devices, err := device.ListDevices()
			if err != nil {
				return err
			}
			return app.printResult(devices, func(w io.Writer) {
				table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
				fmt.Fprintln(table, "ID\tLINKED\tNAME")
				for _, linked := range devices {
					name := terminal.EscapeLine(linked.Name)
					if linked.Current {
						name += " (this device)"
					} else if linked.Reserved {
						name += " (link file, not imported yet)"
					}
					fmt.Fprintf(table, "%s\t%s\t%s\n", linked.ID, formatTime(linked.LinkedAt), strings.TrimSpace(name))
				}
				_ = table.Flush() // w is the in-memory buffer of printResult.
			})
		}),
	}
}

func newDeviceRemoveCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "remove DEVICE",
		Short: "Unlink a device, named by name, by ID or by the start of its ID",
		Long: `Unlink a device, so that your relays keep no more mail for it. The device still
holds your key. If it was stolen, create a new profile instead.`,
		Example:           "  vostok device remove laptop",
		Args:              requireArguments("DEVICE"),
		ValidArgsFunction: app.completeArguments(listOtherDeviceIDs),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			removed, err := device.RemoveDevice(command.Context(), arguments[0])
			if errors.Is(err, client.ErrDeviceNotFound) {
				return addHint(err, "see 'vostok device list'")
			} else if err != nil {
				return err
			}
			return app.printResult(removed, func(w io.Writer) { fmt.Fprintf(w, "Removed device %s.\n", removed.ID) })
		}),
	}
}
